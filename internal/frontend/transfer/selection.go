package transfer

import (
	"context"
	"path"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// translatePattern turns the shell's [!...] into the [^...] of path.Match. isSupported is false for a pattern with
// [:class:], [=c=] or [.c.], whose characters path.Match would take literally.
func translatePattern(pattern string) (_ string, isSupported bool) {
	translated, isInClass := []byte(pattern), false
	for index := 0; index < len(pattern); index++ {
		next := pattern[index+1 : min(index+2, len(pattern))]
		switch character := pattern[index]; {
		case character == '\\':
			index++
		case character == '[' && isInClass && strings.ContainsAny(next, ":=.") && strings.Contains(pattern[index+2:], next+"]"):
			return "", false
		case character == '[' && !isInClass:
			if isInClass = true; next == "!" {
				translated[index+1] = '^'
			}
		case character == ']':
			isInClass = false
		}
	}
	return string(translated), true
}

func validatePatterns(patterns []string) error {
	for _, pattern := range patterns {
		translated, isSupported := translatePattern(pattern)
		if _, err := path.Match(translated, ""); err != nil || !isSupported || strings.Trim(pattern, "/") == "" || strings.Contains(pattern, "**") {
			return errcode.New(errcode.InvalidArgument, "exclusion %q is malformed, expected a name or path with *, ? and [...], and without ** or [:class:]", pattern)
		}
	}
	return nil
}

// isExcluded implements Options.Exclude for a path below the source.
func (c *copier) isExcluded(source string, isDirectory bool) bool {
	relative := "/" + strings.TrimPrefix(source, JoinPath(c.sourceRoot, ""))
	return slices.ContainsFunc(c.Exclude, func(pattern string) bool {
		pattern, _ = translatePattern(pattern)
		pattern, needsDirectory := strings.CutSuffix(pattern, "/")
		name := path.Base(relative)
		if strings.Contains(pattern, "/") {
			name, pattern = relative, path.Clean("/"+pattern)
		}
		isMatch, _ := path.Match(pattern, name)
		return isMatch && (isDirectory || !needsDirectory)
	})
}

// visitSource visits root and then everything below it that is not excluded.
func (c *copier) visitSource(ctx context.Context, root item, visit func(item) error) error {
	if err := visit(root); err != nil || !root.info.IsDir() {
		return err
	}
	entries, err := c.source.ReadDir(ctx, root.source)
	for index := 0; index < len(entries) && err == nil; index++ {
		entry := entries[index]
		if child := root.getChild(entry.Name()); !c.isExcluded(child.source, entry.IsDir()) {
			if child.info, err = entry.Info(); err == nil {
				err = c.visitSource(ctx, child, visit)
			}
			err = c.failures.recordUnlessFatal(ctx, err)
		}
	}
	return err
}
