// Package buffered adds read-ahead and optional write-back to a client.Volume, for the mount. All
// buffers are bounded and in memory.
//
// # Read-ahead
//
// Prefetched data is returned only after a linearizable lookup, made during the read, has found its
// generation. Reads therefore stay linearizable.
//
// # Write-back
//
// The changes of all open Files of one inode form one sequence. It is committed in order, in batches
// that are atomic, so other clients see a prefix of it. Reads and stats through this Volume see all of
// it. Sync commits the rest. A batch is committed earlier only if it reaches a size limit or
// maxBatchAge, or for File.ReadAtFinalOffsets. A change that exceeds the size limit alone, or a write for which there may be no space, is
// committed before Apply returns. If it does not fit, it fails alone.
//
// After a failed commit, the rest of the sequence is discarded, and every later change and Sync of the
// Files that were open for writing fails with the same error. If none of them has returned it, the file
// gets no new name until it is rewritten: see SyncForPublication.
package buffered

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Volume is a client.Volume whose attributes include the buffered changes. Contents are read and
// changed through a File. Any other method that depends on contents must be preceded by Sync.
type Volume struct {
	*client.Volume
	isWriteBack bool
	// lifetime is the context of commits, which must not end with the call that started them.
	lifetime    context.Context
	endLifetime context.CancelFunc

	prefetchedChunks *semaphore.Weighted
	bufferedBlocks   *semaphore.Weighted

	// addedBlocks counts the blocks of all changes so far, and finishedBlocks those that are committed or discarded.
	addedBlocks, finishedBlocks atomic.Uint64
	// addedHoleBlocks and finishedHoleBlocks do the same for the holes that they leave, which use only quota.
	addedHoleBlocks, finishedHoleBlocks atomic.Uint64
	spaceLimits                         []*spaceLimit
	// clusterLimit ignores the quota.
	clusterLimit *spaceLimit

	// incompleteFiles has each failed commit whose error one of its writers has not got from a change or File.Sync.
	incompleteFiles *lru.Cache[format.FileID, *commitFailure]
	unreportedLoss  atomic.Pointer[error]
	// openCount numbers the Files.
	openCount atomic.Uint64

	mutex   sync.Mutex
	buffers map[format.FileID]*writeBuffer
	// openBuffers also has the failed buffers that have been replaced in buffers, until their Files are closed.
	openBuffers map[*writeBuffer]bool
	// commitCount numbers the commits as they end, and lastCommits has the highest number among the
	// files with the same first byte of their ID.
	commitCount atomic.Uint64
	lastCommits [256]uint64
}

// New returns a Volume that writes through unless isWriteBack is set. The caller closes it.
func New(volume *client.Volume, isWriteBack bool) *Volume {
	v := &Volume{
		Volume:           volume,
		isWriteBack:      isWriteBack,
		prefetchedChunks: semaphore.NewWeighted(maxPrefetchedChunks),
		bufferedBlocks:   semaphore.NewWeighted(maxBufferedBlocks),
		buffers:          map[format.FileID]*writeBuffer{},
		openBuffers:      map[*writeBuffer]bool{},
	}
	v.incompleteFiles, _ = lru.New[format.FileID, *commitFailure](MaxIncompleteFiles)
	v.spaceLimits, v.clusterLimit = v.newSpaceLimits(), v.newCapacityLimit(v.GetClusterCapacity)
	v.lifetime, v.endLifetime = context.WithCancel(context.Background())
	return v
}

// Close commits the changes of the Files that are still open, and stops when ctx ends. It also fails after RecordUnreportedLoss.
func (v *Volume) Close(ctx context.Context) error {
	defer v.endLifetime()
	err := v.SyncAll(ctx)
	if loss := v.unreportedLoss.Load(); loss != nil {
		err = errors.Join(err, *loss)
	}
	return err
}

// RecordUnreportedLoss keeps the first failure of a commit of which its writer may not learn, for Close to return.
func (v *Volume) RecordUnreportedLoss(err error) { v.unreportedLoss.CompareAndSwap(nil, &err) }

// SyncAll commits the buffered changes of every file. It also fails if an open File has lost changes earlier.
func (v *Volume) SyncAll(ctx context.Context) (err error) {
	v.startAllCommits()
	for _, buffer := range v.listBuffers() {
		if syncErr := buffer.sync(ctx); syncErr != nil {
			err = errors.Join(err, fmt.Errorf("file %v: %w", buffer.id, syncErr))
		}
	}
	return err
}

// Sync commits the buffered changes of a file.
func (v *Volume) Sync(ctx context.Context, id format.FileID) error {
	if buffer := v.findBuffer(id); buffer != nil {
		return buffer.sync(ctx)
	}
	return nil
}

// WaitForCommit is Sync for a call that only has to follow the buffered changes. A failed commit has
// discarded those, so it leaves that error to their Files and to SyncForPublication.
func (v *Volume) WaitForCommit(ctx context.Context, id format.FileID) error {
	if buffer := v.findBuffer(id); buffer != nil {
		return buffer.waitForCommit(ctx)
	}
	return nil
}

// Truncate is client.Volume.Truncate, ordered after the buffered changes.
func (v *Volume) Truncate(ctx context.Context, id format.FileID, length int64) error {
	if err := v.WaitForCommit(ctx, id); err != nil {
		return err
	}
	err := v.commitBatch(ctx, id, content.Batch{content.NewTruncate(length)}, v.Commit)
	if buffer := v.findBuffer(id); buffer != nil && err == nil {
		buffer.recordSize(length)
	}
	return err
}

// Create is client.Volume.Create. It takes no space that buffered changes need.
func (v *Volume) Create(ctx context.Context, parent format.FileID, name string, inode namespace.NewInode) (namespace.Info, error) {
	defer v.countCreation(ctx, inode)()
	return v.Volume.Create(ctx, parent, name, inode)
}

// CreateUnlinked is client.Volume.CreateUnlinked. It takes no space that buffered changes need.
func (v *Volume) CreateUnlinked(ctx context.Context, inode namespace.NewInode) (namespace.Info, *namespace.Handle, error) {
	defer v.countCreation(ctx, inode)()
	return v.Volume.CreateUnlinked(ctx, inode)
}

// Link is client.Volume.Link. It commits the buffered changes first, so that a temporary file gets its
// name only when it is complete.
func (v *Volume) Link(ctx context.Context, id, parent format.FileID, name string, replace bool) (namespace.Info, error) {
	if err := v.SyncForPublication(ctx, id); err != nil {
		return namespace.Info{}, err
	}
	return v.Volume.Link(ctx, id, parent, name, replace)
}

// SetAttributes is client.Volume.SetAttributes. A later commit would replace the modification time, so
// the buffered changes are committed before that is set.
func (v *Volume) SetAttributes(ctx context.Context, id format.FileID, change namespace.AttributeChange) (namespace.Info, error) {
	if change.ModifyTime != nil {
		if err := v.WaitForCommit(ctx, id); err != nil {
			return namespace.Info{}, err
		}
	}
	return v.overlayInfo(ctx, func() (namespace.Info, error) { return v.Volume.SetAttributes(ctx, id, change) })
}

// Stat is client.Volume.Stat.
func (v *Volume) Stat(ctx context.Context, id format.FileID) (namespace.Info, error) {
	return v.overlayInfo(ctx, func() (namespace.Info, error) { return v.Volume.Stat(ctx, id) })
}

// Lookup is client.Volume.Lookup.
func (v *Volume) Lookup(ctx context.Context, parent format.FileID, name string) (namespace.Info, error) {
	return v.overlayInfo(ctx, func() (namespace.Info, error) { return v.Volume.Lookup(ctx, parent, name) })
}

// overlayInfo applies the buffered changes of a file to the Info that fetch returns.
func (v *Volume) overlayInfo(ctx context.Context, fetch func() (namespace.Info, error)) (namespace.Info, error) {
	precedingCommit := v.commitCount.Load()
	info, err := fetch()
	if err != nil || !v.isWriteBack || !info.Mode.IsRegular() {
		return info, err
	}
	id := info.ID
	pending, release, err := v.holdPending(ctx, id)
	if err != nil {
		return namespace.Info{}, err
	}
	defer release()
	if v.getLastCommit(id) > precedingCommit {
		// info may lack a batch that has left the buffer.
		if info, err = v.Volume.Stat(ctx, id); err != nil {
			return namespace.Info{}, err
		}
	}
	if len(pending.batch) > 0 {
		info.Size = pending.batch.Overlay(nil, 0, info.Size)
		info.StoredBlockCount = format.GetBlockCount(info.Size)
		info.ModifyTime, info.ChangeTime = pending.changeTime, pending.changeTime
	}
	return info, nil
}

// MarkModeChecked marks a file's buffered changes whose commit has not started, if there are any.
func (v *Volume) MarkModeChecked(id format.FileID) {
	if buffer := v.findBuffer(id); buffer != nil {
		buffer.mutex.Lock()
		defer buffer.mutex.Unlock()
		buffer.pending.isModeChecked = len(buffer.pending.batch) > 0
	}
}

// IsModeChecked reports whether MarkModeChecked has marked the pending batch of a file.
func (v *Volume) IsModeChecked(id format.FileID) bool {
	buffer := v.findBuffer(id)
	if buffer == nil {
		return false
	}
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	return buffer.pending.isModeChecked
}

func (v *Volume) findBuffer(id format.FileID) *writeBuffer {
	if !v.isWriteBack {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.buffers[id]
}

func (v *Volume) listBuffers() []*writeBuffer {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.Collect(maps.Keys(v.openBuffers))
}

func (v *Volume) startAllCommits() {
	for _, buffer := range v.listBuffers() {
		buffer.timer.Reset(0)
	}
}

func (v *Volume) getLastCommit(id format.FileID) uint64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.lastCommits[id[0]]
}
