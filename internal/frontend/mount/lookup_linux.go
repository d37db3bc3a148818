package mount

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// maxCachedEntries bounds an entryCache.
const maxCachedEntries = 16384

type entryKey struct {
	parent format.FileID
	name   string
}

// fetchedEntry is the result of a lookup that began at fetchTime. err is nil or NotFound.
type fetchedEntry struct {
	info      namespace.Info
	err       error
	fetchTime time.Time
}

// entryCache holds subdirectories and missing names. The kernel checks search permission, with a GETATTR of the directory, before
// each LOOKUP of a system call. An entry is used only if no reply, including that one, has shown a
// change of the directory since it was fetched. So it was current at some instant of the call.
type entryCache = lru.Cache[entryKey, cachedEntry]

type cachedEntry struct {
	fetchedEntry
	// parentIndex is the highest change index of the parent that was known before the fetch.
	parentIndex uint64
}

// changeRecord tells whether a fetched entry is older than what the mount knows about a node.
type changeRecord struct {
	mutex sync.Mutex
	// index is the highest namespace.Info.ChangeIndex of any reply.
	index uint64
	// localTime is the end of this mount's last request that may have changed the node.
	localTime time.Time
}

func (r *changeRecord) raiseIndex(index uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.index = max(r.index, index)
}

func (r *changeRecord) getIndex() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.index
}

func (r *changeRecord) recordLocalChange() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.localTime = time.Now()
}

func (r *changeRecord) hasLocalChangeSince(start time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.localTime.Before(start)
}

func (f *fileSystem) Lookup(interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return f.handleLookup(interrupt, header, name, out, func(ctx context.Context, parent *node) (foundEntry, error) {
		if err := f.recheckPermission(parent, header.Caller, fuse.X_OK); err != nil {
			return foundEntry{}, err
		}
		key := entryKey{parent.id, name}
		info, err := f.lookUpEntry(ctx, parent, name)
		if err == nil && f.isNewSpelling(header.Pid, key) {
			err = errcode.NotFound
		}
		if errors.Is(err, errcode.NotFound) {
			f.nodes.removeName(key)
		}
		isRetriedOpen := f.recordRetriedLookup(header.Pid, key, err == nil)
		if err != nil {
			return foundEntry{}, err
		}
		if info.Mode.IsRegular() {
			f.fileLookups.Add(header.Pid, lookupResult{key, info.ID, info.ChangeIndex})
		}
		needsAlias, err := f.recordLookup(ctx, header.Pid, key, info)
		if info.Mode.IsDir() && !needsAlias && err == nil {
			f.prepareDirectoryMove(header.Pid, parent, info.ID)
		}
		return foundEntry{Info: info, needsAlias: needsAlias && !isRetriedOpen, isLookup: true}, err
	})
}

func (f *fileSystem) lookUpEntry(ctx context.Context, parent *node, name string) (namespace.Info, error) {
	key, parentIndex := entryKey{parent.id, name}, parent.changes.getIndex()
	if cached, ok := f.entries.Get(key); ok && cached.parentIndex == parentIndex && f.isEntryCurrent(parent, cached.fetchedEntry) {
		return cached.info, cached.err
	}
	entry := fetchedEntry{fetchTime: time.Now()}
	entry.info, entry.err = f.volume.Lookup(ctx, parent.id, name)
	if entry.info.Mode.IsDir() || errors.Is(entry.err, errcode.NotFound) {
		f.entries.Add(key, cachedEntry{entry, parentIndex})
	}
	return entry.info, entry.err
}

// isEntryCurrent reports whether entry would undo nothing that the kernel has learned since its fetch.
// The kernel itself checks that only for the time since it sent the request.
func (f *fileSystem) isEntryCurrent(parent *node, entry fetchedEntry) bool {
	return !parent.changes.hasLocalChangeSince(entry.fetchTime) && f.areAttributesCurrent(entry)
}

func (f *fileSystem) areAttributesCurrent(entry fetchedEntry) bool {
	child := f.nodes.find(entry.info.ID)
	if entry.err != nil || child == nil {
		return true
	}
	// The kernel uses no other stored attribute of a directory.
	return child.newestPermissions.Load().permissions == getPermissions(new(encodeAttributes(child.owner.applyTo(entry.info))))
}
