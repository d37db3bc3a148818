package mount

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const (
	// maxWalks bounds a walkTable. It exceeds the number of requests in progress.
	maxWalks = 2048
	// walkTimeout bounds the age of an answer if two calls are taken for one.
	walkTimeout = time.Second
)

// walkTable has the pathWalk of each thread, for Options.PrefetchPaths.
type walkTable = lru.Cache[uint32, *pathWalk]

// pathWalk is the rest of a system call's path, which was resolved during the call's first LOOKUP.
//
// Each result answers one request, in the order of the path, and any other LOOKUP or GETATTR of the
// thread ends the walk. A later call differs in its arguments, or begins with an earlier component.
// docs/mount.md has the exception.
type pathWalk struct {
	call   pathCall
	expiry time.Time
	// pending has the entries that the kernel has yet to look up.
	pending []fetchedEntry
	// unread is the entry that it has just looked up, if a GETATTR of that may use the entry.
	unread *fetchedEntry
}

// takeWalk removes the walk of a thread from the table. The result is nil if it has none.
func (f *fileSystem) takeWalk(threadID uint32) *pathWalk {
	walk, ok := f.walks.Peek(threadID)
	if !ok || !f.walks.Remove(threadID) || time.Now().After(walk.expiry) {
		return nil
	}
	return walk
}

// lookUpInWalk answers a LOOKUP from the caller's walk, which it starts if necessary.
func (f *fileSystem) lookUpInWalk(ctx context.Context, threadID uint32, parent *node, name string) (entry fetchedEntry, ok bool) {
	walk := f.takeWalk(threadID)
	call, ok := readPathCall(threadID)
	if !ok {
		return entry, false
	}
	key := entryKey{parent.id, name}
	if walk == nil || walk.call != call || len(walk.pending) == 0 || walk.pending[0].key != key || !f.isEntryCurrent(parent, walk.pending[0]) {
		names := findRemainingNames(call.paths[:], name)
		if names == nil {
			return entry, false
		}
		entries, err := f.fetchEntries(ctx, parent, names)
		if len(entries) == 0 {
			return fetchedEntry{err: err}, true
		}
		walk = &pathWalk{call: call, expiry: time.Now().Add(walkTimeout), pending: entries}
	}
	entry, walk.pending, walk.unread = walk.pending[0], walk.pending[1:], nil
	// A call can end at a directory, and the next begin there with a GETATTR.
	if entry.err == nil && (len(walk.pending) > 0 || !entry.info.Mode.IsDir()) {
		walk.unread = &entry
		f.walks.Add(threadID, walk)
	}
	return entry, true
}

// fetchEntries resolves names from parent. The entries end at a missing name, or before any other error.
func (f *fileSystem) fetchEntries(ctx context.Context, parent *node, names []string) (entries []fetchedEntry, err error) {
	directory, fetchTime := parent.id, time.Now()
	infos, err := f.volume.ResolveFrom(ctx, directory, names)
	for index, info := range infos {
		entries = append(entries, fetchedEntry{entryKey{directory, names[index]}, info, nil, fetchTime})
		directory = info.ID
	}
	if errors.Is(err, errcode.NotFound) {
		entries = append(entries, fetchedEntry{key: entryKey{directory, names[len(infos)]}, err: err, fetchTime: fetchTime})
	}
	return entries, err
}

// statNode answers a GETATTR, from the caller's walk if it has one.
func (f *fileSystem) statNode(ctx context.Context, threadID uint32, n *node) (namespace.Info, error) {
	if f.walks == nil {
		return f.volume.Stat(ctx, n.id)
	}
	walk := f.takeWalk(threadID)
	if walk == nil || walk.unread == nil || walk.unread.info.ID != n.id || !f.areAttributesCurrent(*walk.unread) {
		return f.volume.Stat(ctx, n.id)
	}
	if call, ok := readPathCall(threadID); !ok || call != walk.call {
		return f.volume.Stat(ctx, n.id)
	}
	info := walk.unread.info
	walk.unread = nil
	f.walks.Add(threadID, walk)
	return info, nil
}

// findRemainingNames returns the components from name on, of the first of paths that has it. The result is
// nil if name occurs twice there, since its position is then unknown, or if ".." follows it.
func findRemainingNames(paths []string, name string) []string {
	for _, path := range paths {
		names := slices.DeleteFunc(strings.Split(path, "/"), func(component string) bool { return component == "" || component == "." })
		if index := slices.Index(names, name); index >= 0 {
			if rest := names[index+1:]; slices.Contains(rest, name) || slices.Contains(rest, "..") {
				return nil
			}
			return names[index:]
		}
	}
	return nil
}
