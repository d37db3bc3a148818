package dav

// Symbolic and hard links give a file several paths. Locks and mutations use the path without symbolic links, and
// a file with several hard links is searched for in each lock (journal/webdav.md).

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"slices"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// mutationTarget is what a request changes.
type mutationTarget struct {
	path, destination string
	changed           []scope
	// copySource is the source of a COPY without symbolic links. It is empty for one in a snapshot, which cannot change.
	copySource string
	// linkedFile is the file at path, if it has several hard links and the request may change its inode.
	linkedFile fs.FileInfo
}

// listExclusiveScopes returns the scopes that order the mutation with others. No path has a NUL.
func (t mutationTarget) listExclusiveScopes() []scope {
	if t.copySource != "" { // A shared lock would not do: each mutation below the source takes one too.
		return append(slices.Clip(t.changed), scope{t.path, true}, scope{t.copySource, true})
	}
	if t.linkedFile == nil {
		return t.changed
	}
	return append(slices.Clip(t.changed), scope{root: fmt.Sprintf("/\x00%x", getAttributes(t.linkedFile).ID)})
}

// acquireTarget waits until no other mutation overlaps the request's, replaces the request's paths with resolved
// ones, and loads the locks. No WebDAV request can put a symbolic link on those paths until end is called.
func (e *exchange) acquireTarget() (changed []scope, end func(), err error) {
	// The first attempt assumes that there is no link, so the usual request resolves its paths once.
	target, _ := e.describeTarget(func(name string) (string, error) { return name, nil })
	for range maxConditionalAttempts {
		held := target.listExclusiveScopes()
		if end, err = e.waitUntilExclusive(held...); err != nil {
			return nil, nil, err
		}
		if target, err = e.resolveTarget(); err == nil && slices.Equal(held, target.listExclusiveScopes()) {
			if err = e.adoptTarget(target); err == nil {
				return target.changed, end, nil
			}
		}
		if end(); err != nil {
			return nil, nil, err
		}
	}
	return nil, nil, newStatusError(http.StatusConflict, "the links of %q changed in each of %d attempts", e.path, maxConditionalAttempts)
}

// describeTarget applies resolve to the part of each path in which the request's method follows symbolic links.
func (e *exchange) describeTarget(resolve func(string) (string, error)) (target mutationTarget, err error) {
	resolveAll := func(name string) string {
		resolved, resolveError := resolve(name)
		err = cmp.Or(err, resolveError)
		return resolved
	}
	resolveParent := func(name string) string { return path.Join(resolveAll(path.Dir(name)), path.Base(name)) }
	switch e.request.Method {
	case "COPY": // A file is copied to the target of a link, and a directory replaces the link.
		target.path, target.destination = e.path, resolveParent(e.destination)
		target.changed = slices.Compact([]scope{{target.destination, true}, {resolveAll(e.destination), true}})
		if e.volume.root == "" {
			target.copySource = resolveAll(e.path)
		}
	case "MOVE":
		target.path, target.destination = resolveParent(e.path), resolveParent(e.destination)
		target.changed = []scope{{target.destination, true}, {target.path, true}}
	case "MKCOL", http.MethodDelete:
		target.path = resolveParent(e.path)
		target.changed = []scope{{target.path, e.request.Method == http.MethodDelete}}
	default:
		isRecursive, _ := e.parseDepth() // parseLock reports the error.
		target.path = resolveAll(e.path)
		target.changed = []scope{{target.path, isRecursive && e.request.Method == "LOCK"}}
	}
	return target, err
}

func (e *exchange) resolveTarget() (mutationTarget, error) {
	target, err := e.describeTarget(e.resolvePath)
	changesInode := slices.Contains([]string{http.MethodPut, "PROPPATCH", "LOCK"}, e.request.Method) || e.request.Method == "MOVE" && !e.modifyTime.IsZero()
	if err != nil || !changesInode {
		return target, err
	}
	info, err := e.volume.Stat(e.ctx, target.path)
	if isMissing(err) {
		return target, nil
	}
	if err == nil && !info.IsDir() && getAttributes(info).LinkCount > 1 {
		target.linkedFile = info
	}
	return target, err
}

// resolvePath returns name without symbolic links. Any number of its last components may be missing.
func (e *exchange) resolvePath(name string) (string, error) {
	if err := checkPathDepth(name); err != nil || name == "/" {
		return name, err
	}
	resolved, err := e.volume.EvalSymlinks(e.ctx, name)
	if !isMissing(err) {
		return resolved, err
	}
	resolved, err = e.resolvePath(path.Dir(name))
	return path.Join(resolved, path.Base(name)), err
}

func (e *exchange) adoptTarget(target mutationTarget) error {
	for index, list := range e.conditionLists {
		switch list.path {
		case e.path:
			e.conditionLists[index].path = target.path
		case e.destination:
			e.conditionLists[index].path = target.destination
		}
	}
	e.path, e.destination, e.copySource = target.path, target.destination, cmp.Or(target.copySource, target.path)
	e.hasHardLinks = target.linkedFile != nil
	if err := e.loadLocksForMutation(); err != nil || target.linkedFile == nil {
		return err
	}
	for index, l := range e.locks {
		if l.contains(e.path) {
			continue
		}
		root, err := e.volume.Lstat(e.ctx, l.root)
		var isFound bool
		if err == nil {
			isFound, err = e.containsFile(l.scope, root, target.linkedFile)
		}
		if isFound {
			e.locks[index].hardLink = e.path
		} else if err != nil && !isMissing(err) {
			return err
		}
	}
	return nil
}

// containsFile reports whether file has a hard link in searched, whose root has the attributes root.
func (e *exchange) containsFile(searched scope, root, file fs.FileInfo) (bool, error) {
	err := e.visitTree(searched, root, func(_ string, info fs.FileInfo) error {
		if vfs.SameFile(info, file) {
			return fs.SkipAll
		}
		return nil
	})
	if errors.Is(err, fs.SkipAll) {
		return true, nil
	}
	return false, err
}

// listLocks returns the loaded locks on name and on the path that it resolves to.
func (e *exchange) listLocks(name string) ([]lock, error) {
	if len(e.locks) == 0 {
		return nil, nil
	}
	resolved, err := e.resolvePath(name)
	return e.locks.listContaining(name, resolved), err
}
