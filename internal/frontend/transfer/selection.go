package transfer

import (
	"context"
	"path"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func validatePatterns(patterns []string) error {
	for _, pattern := range patterns {
		if _, err := path.Match(pattern, ""); err != nil || strings.Trim(pattern, "/") == "" || strings.Contains(pattern, "**") {
			return errcode.New(errcode.InvalidArgument, "exclusion %q is malformed, expected a name or path with *, ? and [...], and without **", pattern)
		}
	}
	return nil
}

// isExcluded implements Options.Exclude for a path below the source.
func (c *copier) isExcluded(source string, isDirectory bool) bool {
	relative := "/" + strings.TrimPrefix(source, JoinPath(c.sourceRoot, ""))
	return slices.ContainsFunc(c.Exclude, func(pattern string) bool {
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
