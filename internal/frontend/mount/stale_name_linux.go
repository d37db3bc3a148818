package mount

// With Options.CacheTimeout, the kernel resolves a path from dentries that other clients may have
// outdated. Before a file is opened for writing, created, truncated or given attributes, the mount checks
// those dentries.
// If one is stale it replies ESTALE, and the kernel repeats the call with a LOOKUP for each component.
// It does that only once, so the repeated request must be recognized. See journal/stale-names.md.

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// maxFollowedLinks is MAXSYMLINKS of Linux.
	maxFollowedLinks = 40
	// maxConcurrentChecks bounds the lookups in progress for one path.
	maxConcurrentChecks = 32

	errStaleName = errnoError(syscall.ESTALE)
)

// resolutionTable has the pathResolution of each thread.
type resolutionTable = lru.Cache[uint32, pathResolution]

// pathResolution is what a thread has done since its last open.
type pathResolution struct {
	// links has the last symbolic links that it has read. The kernel reads each one that it follows.
	links []*node
	// refusedNames has the names of the file for which it got errStaleName, and file is their latest child.
	refusedNames []entryKey
	file         format.FileID
	// expiry is set while such a name is missing, since the call may have ended with ENOENT. Any later
	// call gets that answer from the kernel until then.
	expiry time.Time
}

func (r pathResolution) isRetry(key entryKey) bool {
	return slices.Contains(r.refusedNames, key) && (r.expiry.IsZero() || time.Now().Before(r.expiry))
}

func (f *fileSystem) recordFollowedLink(threadID uint32, link *node) {
	if f.options.CacheTimeout > 0 {
		resolution, _ := f.resolutions.Peek(threadID)
		resolution.links = slices.Concat([]*node{link}, resolution.links[:min(len(resolution.links), maxFollowedLinks-1)])
		f.resolutions.Add(threadID, resolution)
	}
}

// recordRetriedLookup reports whether a lookup follows errStaleName. info is zero if the lookup failed.
func (f *fileSystem) recordRetriedLookup(threadID uint32, key entryKey, info namespace.Info) bool {
	resolution, _ := f.resolutions.Peek(threadID)
	if !resolution.isRetry(key) {
		return false
	}
	if resolution.file, resolution.expiry = info.ID, (time.Time{}); info.ID == (format.FileID{}) {
		resolution.expiry = time.Now().Add(f.options.CacheTimeout)
	}
	f.resolutions.Add(threadID, resolution)
	return true
}

// checkFilePath precedes an open or a truncate by path. An alias is never opened, because a file must
// have one page cache and one size in the kernel.
func (f *fileSystem) checkFilePath(ctx context.Context, threadID uint32, file *node, isWrite bool) (err error) {
	resolution := f.takeResolution(threadID)
	isUnchecked := isWrite && f.options.CacheTimeout > 0 && resolution.file != file.id
	if !isUnchecked && !file.isAlias {
		return nil
	}
	dentries := f.nodes.listDentries(file)
	if !file.isAlias && len(dentries) > 0 {
		if err := f.checkDentries(ctx, file, resolution.links); !errors.Is(err, errStaleName) {
			return err
		}
	}
	if alias := file.anonymousEntry.Load(); alias != nil {
		f.waitForRenames(alias)
	}
	refusal := pathResolution{file: file.id}
	for _, d := range dentries {
		refusal.refusedNames = append(refusal.refusedNames, d.getKey())
	}
	f.resolutions.Add(threadID, refusal)
	return errStaleName
}

// checkAttributePath precedes a change of attributes. FUSE does not tell chmod from fchmod, which the kernel
// would not repeat. So it checks only if the inode has no descriptor, or the caller is seen to pass a path.
func (f *fileSystem) checkAttributePath(ctx context.Context, threadID uint32, n *node) error {
	if f.options.CacheTimeout == 0 || n.isAlias || n.id == format.RootID {
		return nil
	}
	attributes := n.lastSeen.Load().encoded
	if isOpenedByKernel := attributes.IsFifo() || attributes.IsChar() || attributes.IsBlock(); isOpenedByKernel || f.handles.isOpen(n.id) {
		if _, hasPath := readPathCall(threadID); !hasPath {
			return nil
		}
	}
	return f.checkFilePath(ctx, threadID, n, true)
}

// checkLockPath precedes a lock. An open for reading checks no dentry, so the first lock through its handle does. A lock
// on a replaced file would exclude nobody. The result is then EIO, on which flock(1) opens the path again, for writing.
func (f *fileSystem) checkLockPath(ctx context.Context, file *node, opened *openHandle) error {
	resolution := opened.uncheckedPath.Load()
	if resolution == nil {
		return nil
	}
	err := f.checkDentries(ctx, file, resolution.links)
	if errors.Is(err, errStaleName) {
		return errors.New("refused a lock through a read-only descriptor, because the cached path of its file is stale")
	}
	if err == nil {
		opened.uncheckedPath.Store(nil)
	}
	return err
}

// checkCreationPath precedes the creation of the file name in parent.
func (f *fileSystem) checkCreationPath(ctx context.Context, threadID uint32, parent *node, name string) error {
	resolution, key := f.takeResolution(threadID), entryKey{parent.id, name}
	if f.options.CacheTimeout == 0 || resolution.isRetry(key) {
		return nil
	}
	err := f.checkDentries(ctx, parent, resolution.links)
	if errors.Is(err, errStaleName) {
		f.resolutions.Add(threadID, pathResolution{refusedNames: []entryKey{key}})
	}
	return err
}

func (f *fileSystem) takeResolution(threadID uint32) pathResolution {
	resolution, ok := f.resolutions.Peek(threadID)
	if ok {
		f.resolutions.Remove(threadID)
	}
	return resolution
}

// checkDentries fails with errStaleName unless every dentry on the paths to n and links is current.
// It takes one round trip.
func (f *fileSystem) checkDentries(ctx context.Context, n *node, links []*node) error {
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentChecks)
	for _, d := range f.nodes.listPathDentries(append([]*node{n}, links...)...) {
		checks.Go(func() error {
			info, err := f.volume.Volume.Lookup(ctx, d.parent.id, d.name)
			if errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.FileDeleted) || err == nil && info.ID != d.child.id {
				return errStaleName
			}
			return err
		})
	}
	return checks.Wait()
}
