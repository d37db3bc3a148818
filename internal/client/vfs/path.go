package vfs

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// maxSymlinkCount is the number of symbolic links that one path may traverse, as on Linux.
const maxSymlinkCount = 40

// symlinkPolicy says what to do with a symbolic link in the last component of a path.
type symlinkPolicy bool

const (
	followSymlink symlinkPolicy = true
	keepSymlink   symlinkPolicy = false
)

// location is a resolved path: an entry, which need not exist, of a directory that does.
type location struct {
	parent format.FileID
	// name is empty if the path is the root or ends in "." or "..".
	name   string
	exists bool
	info   namespace.Info
	// parentInfo is set if the entry does not exist. It lacks the attributes of the root.
	parentInfo namespace.Info
	// requiresDirectory is set if the path ends in a slash.
	requiresDirectory bool
	// resolvedNames lead from the root to the entry, without symbolic links before the last one.
	resolvedNames []string
	// entries are all that the resolution read, in order and with symbolic links. The last is that of name, if name is set.
	// They are also set if the resolution fails with NotFound or NotDirectory.
	entries namespace.Ancestry
}

func isDotName(name string) bool { return name == "." || name == ".." }

func splitPath(path string) []string {
	return strings.FieldsFunc(path, func(character rune) bool { return character == '/' })
}

// EvalSymlinks returns the absolute path without symbolic links that path leads to.
func (v *Volume) EvalSymlinks(ctx context.Context, path string) (_ string, err error) {
	defer wrapPathError(ctx, "evalsymlinks", path, &err)
	target, err := v.resolve(ctx, path, followSymlink)
	if err != nil {
		return "", err
	}
	return "/" + strings.Join(target.resolvedNames, "/"), nil
}

// resolveExisting is resolve for a path that must exist.
func (v *Volume) resolveExisting(ctx context.Context, path string, policy symlinkPolicy) (location, error) {
	target, err := v.resolve(ctx, path, policy)
	if err == nil && !target.exists {
		err = errcode.NotFound
	}
	return target, err
}

// resolveID returns the inode at path, following symbolic links. The root's needs no request.
func (v *Volume) resolveID(ctx context.Context, path string) (format.FileID, error) {
	if path == "/" {
		return format.RootID, nil
	}
	target, err := v.resolveExisting(ctx, path, followSymlink)
	return target.info.ID, err
}

// resolve walks path as POSIX does: ".." leaves the directory that a symbolic link led to.
func (v *Volume) resolve(ctx context.Context, path string, policy symlinkPolicy) (location, error) {
	return v.resolveOrCreate(ctx, path, policy, nil)
}

// resolveOrCreate is resolve, and creates each missing name of path as newDirectory unless that is nil. Like mkdir -p,
// it creates no name of a symbolic link's target.
func (v *Volume) resolveOrCreate(ctx context.Context, path string, policy symlinkPolicy, newDirectory *namespace.NewInode) (location, error) {
	if err := ctx.Err(); err != nil {
		return location{}, err
	}
	if path == "" {
		return location{}, errcode.NotFound
	}
	target := location{requiresDirectory: strings.HasSuffix(path, "/")}
	// stack holds the root, whose attributes are not loaded, and the entries walked from there.
	stack := []namespace.Info{{ID: format.RootID, Mode: fs.ModeDir}}
	names := splitPath(path)
	// Only the last pathNameCount of names can be from path itself.
	for pathNameCount, symlinkCount := len(names), 0; len(names) > 0; {
		directory := stack[len(stack)-1]
		if !directory.Mode.IsDir() {
			return location{entries: target.entries}, errcode.NotDirectory
		}
		if isDotName(names[0]) {
			if names[0] == ".." {
				stack = stack[:max(1, len(stack)-1)]
			}
			names, target.name = names[1:], ""
			continue
		}

		batch := names
		if index := slices.IndexFunc(names, isDotName); index >= 0 {
			batch = names[:index]
		}
		parent := directory.ID
		infos, err := v.tree.ResolveFrom(ctx, parent, batch)
		if errors.Is(err, errcode.NotFound) && newDirectory != nil && len(names)-len(infos) <= pathNameCount {
			if len(infos) > 0 {
				directory = infos[len(infos)-1]
			}
			var created []namespace.Info
			created, err = v.createDirectories(ctx, directory, batch[len(infos):], *newDirectory)
			infos = append(infos, created...)
		}
		for index, info := range infos {
			target.entries, parent = append(target.entries, namespace.NewEntryCondition(parent, batch[index], info.ID)), info.ID
		}
		if errors.Is(err, errcode.NotFound) && len(infos) < len(batch) {
			target.entries = append(target.entries, namespace.EntryCondition{Parent: parent, Name: batch[len(infos)]})
		}
		target.resolvedNames = append(target.resolvedNames[:len(stack)-1], batch...)
		stack, names = append(stack, infos...), names[len(infos):]
		last := stack[len(stack)-1]
		if errors.Is(err, errcode.NotFound) && len(names) == 1 {
			target.parent, target.parentInfo, target.name = last.ID, last, names[0]
			return target, nil
		}
		if err != nil {
			return location{entries: target.entries}, err
		}
		target.parent, target.name = stack[len(stack)-2].ID, batch[len(infos)-1]

		if last.Mode.Type() == fs.ModeSymlink && (len(names) > 0 || policy == followSymlink) {
			if symlinkCount++; symlinkCount > maxSymlinkCount {
				return location{}, errcode.New(errcode.InvalidArgument, "path traverses more than %d symbolic links", maxSymlinkCount)
			}
			if len(names) == 0 && strings.HasSuffix(last.Target, "/") {
				target.requiresDirectory = true
			}
			stack = stack[:len(stack)-1]
			if strings.HasPrefix(last.Target, "/") {
				stack = stack[:1]
			}
			pathNameCount = min(pathNameCount, len(names))
			names, target.name = append(splitPath(last.Target), names...), ""
		}
	}

	target.exists, target.info, target.resolvedNames = true, stack[len(stack)-1], target.resolvedNames[:len(stack)-1]
	if target.requiresDirectory && !target.info.Mode.IsDir() {
		return location{entries: target.entries}, errcode.NotDirectory
	}
	var err error
	if len(stack) == 1 {
		target.info, err = v.tree.Stat(ctx, format.RootID)
	}
	return target, err
}

// listAncestors returns the entries that lead to the parent of l, which has a name.
func (l location) listAncestors() namespace.Ancestry { return l.entries[:len(l.entries)-1] }

// checkNamed fails for a location whose entry cannot be removed or renamed.
func (l location) checkNamed() error {
	if l.name == "" {
		return errcode.New(errcode.InvalidArgument, `path is the root or ends in "." or ".."`)
	}
	return nil
}

// checkVacant fails unless an inode of the given mode can be linked at l.
func (l location) checkVacant(mode fs.FileMode) error {
	if l.exists {
		return errcode.Exists
	}
	if l.requiresDirectory && !mode.IsDir() {
		return errcode.New(errcode.NotDirectory, "path ends in a slash")
	}
	return nil
}

// checkRegular fails unless mode is that of a regular file.
func checkRegular(mode fs.FileMode) error {
	if mode.IsDir() {
		return errcode.IsDirectory
	}
	if !mode.IsRegular() {
		return errcode.New(errcode.InvalidArgument, "mode is %v, expected a regular file", mode)
	}
	return nil
}

// resolveRegular returns the regular file at path, following symbolic links.
func (v *Volume) resolveRegular(ctx context.Context, path string) (namespace.Info, error) {
	target, err := v.resolveExisting(ctx, path, followSymlink)
	if err != nil {
		return namespace.Info{}, err
	}
	return target.info, cmp.Or(checkRegular(target.info.Mode), target.info.CheckContents())
}
