// Package buffered adds read-ahead and optional write-back to a vfs.Inodes, for the mount. All
// buffers are bounded and in memory.
//
// # Read-ahead
//
// Prefetched data is returned only after a linearizable lookup, made during the read, has found its
// generation. Reads therefore stay linearizable.
//
// # Write-back
//
// No call observes a buffered write. Whatever reads a file's contents or attributes, or changes it in another way,
// first commits its buffered writes. So every byte, size and time that a program sees is the cluster's.
//
// File.Buffer buffers the writes and appends of an inode's only open File, while there is ample free space. They are
// committed in order, in atomic batches, at the latest after maxBatchAge. Every other change is committed before it returns.
//
// After a failed commit, the File's other buffered writes are discarded, and its later changes and Syncs fail with the
// same error. Until one has, the file gets no new name: see PrepareRename. PrepareDiscard protects the files that it may copy.
package buffered

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Volume is a vfs.Inodes whose contents are read and changed through a File. WaitForCommit must precede any
// method that depends on contents and that Volume does not override.
type Volume struct {
	*vfs.Inodes
	isWriteBack bool
	// lifetime is the context of commits, which must not end with the call that started them.
	lifetime    context.Context
	endLifetime context.CancelFunc

	prefetchedChunks *semaphore.Weighted
	bufferedBlocks   *semaphore.Weighted

	// spaceLimits is empty without write-back.
	spaceLimits []*spaceLimit

	// incompleteFiles has the last failed commit of each incomplete file.
	incompleteFiles *lru.Cache[format.FileID, *commitFailure]
	unreportedLoss  atomic.Pointer[error]

	mutex sync.Mutex
	// openFiles is empty without write-back. Each list is in the order of opening, so only its first File can have buffered writes.
	openFiles map[format.FileID][]*File
	openCount uint64
	// closedReaders has openCount at the last Close of a File that had been read.
	closedReaders *lru.Cache[format.FileID, uint64]
	// sourceFailures has the failed commits that PrepareDiscard has not reported for each source.
	sourceFailures *lru.Cache[format.FileID, []*commitFailure]
	// commitCount numbers the commits as they end, and lastCommits has the highest number among the
	// files with the same first byte of their ID.
	commitCount atomic.Uint64
	lastCommits [256]uint64
}

// New returns a Volume that writes through unless isWriteBack is set. The caller closes it.
func New(volume *vfs.Inodes, isWriteBack bool) *Volume {
	v := NewLazy(volume, isWriteBack)
	for _, limit := range v.spaceLimits {
		limit.refreshLimit(v.lifetime)
	}
	return v
}

// NewLazy is New, but leaves the query for free space to the first write.
func NewLazy(volume *vfs.Inodes, isWriteBack bool) *Volume {
	v := &Volume{
		Inodes:           volume,
		isWriteBack:      isWriteBack,
		prefetchedChunks: semaphore.NewWeighted(maxPrefetchedChunks),
		bufferedBlocks:   semaphore.NewWeighted(maxBufferedBlocks),
		openFiles:        map[format.FileID][]*File{},
	}
	v.incompleteFiles, _ = lru.New[format.FileID, *commitFailure](maxIncompleteFiles)
	v.closedReaders, _ = lru.New[format.FileID, uint64](maxSourceFiles)
	v.sourceFailures, _ = lru.New[format.FileID, []*commitFailure](maxSourceFiles)
	if isWriteBack {
		v.spaceLimits = v.newSpaceLimits()
	}
	v.lifetime, v.endLifetime = context.WithCancel(context.Background())
	return v
}

// HasFailures reports whether a failed commit still affects a later call or Close.
func (v *Volume) HasFailures() bool {
	return v.incompleteFiles.Len() > 0 || v.sourceFailures.Len() > 0 || v.unreportedLoss.Load() != nil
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

// SyncAll commits the buffered writes of every file. It also fails if an open File has lost writes earlier.
func (v *Volume) SyncAll(ctx context.Context) (err error) {
	for _, writer := range v.startAllCommits() {
		syncErr := writer.waitForCommit(ctx)
		if failure := writer.getFailure(); failure != nil {
			syncErr = failure.cause
		}
		if syncErr != nil {
			err = errors.Join(err, fmt.Errorf("file %v: %w", writer.id, syncErr))
		}
	}
	return err
}

// WaitForCommit returns once each buffered write of a file is committed or discarded. It fails only if ctx ends.
func (v *Volume) WaitForCommit(ctx context.Context, id format.FileID) error {
	if writer := v.findWriter(id); writer != nil {
		return writer.waitForCommit(ctx)
	}
	return nil
}

// Truncate is vfs.Inodes.Truncate.
func (v *Volume) Truncate(ctx context.Context, required vfs.Checks, id format.FileID, length int64) error {
	if err := v.WaitForCommit(ctx, id); err != nil {
		return err
	}
	return v.commitChange(ctx, required, id, content.NewTruncate(length))
}

// commitChange commits a change that is in no batch.
func (v *Volume) commitChange(ctx context.Context, required vfs.Checks, id format.FileID, change content.Change) error {
	if change.IsTruncate() {
		if err := v.PrepareDiscard(ctx, id); err != nil {
			return err
		}
	}
	batch := content.Batch{change}
	if err := v.Require(required).Commit(ctx, id, batch); err != nil {
		return err
	}
	if batch.ReplacesContents() {
		v.incompleteFiles.Remove(id)
	}
	if writer := v.findWriter(id); writer != nil {
		writer.buffer.mutex.Lock()
		defer writer.buffer.mutex.Unlock()
		writer.buffer.minimumSize = getSizeAfter(change, writer.buffer.minimumSize)
	}
	return nil
}

// SetAttributes is vfs.Inodes.SetAttributes.
func (v *Volume) SetAttributes(ctx context.Context, scope lock.Scope, id format.FileID, change namespace.AttributeChange) (namespace.Info, error) {
	if err := v.WaitForCommit(ctx, id); err != nil {
		return namespace.Info{}, err
	}
	return v.Require(vfs.Checks{LockScope: scope}).SetAttributes(ctx, id, change)
}

// Stat is vfs.Inodes.Stat.
func (v *Volume) Stat(ctx context.Context, id format.FileID) (namespace.Info, error) {
	if err := v.WaitForCommit(ctx, id); err != nil {
		return namespace.Info{}, err
	}
	return v.Inodes.Stat(ctx, id)
}

// Lookup is vfs.Inodes.Lookup.
func (v *Volume) Lookup(ctx context.Context, parent format.FileID, name string) (namespace.Info, error) {
	precedingCommit := v.commitCount.Load()
	info, err := v.Inodes.Lookup(ctx, parent, name)
	if err != nil || !v.isWriteBack || !info.Mode.IsRegular() {
		return info, err
	}
	if err := v.WaitForCommit(ctx, info.ID); err != nil {
		return namespace.Info{}, err
	}
	if v.getLastCommit(info.ID) > precedingCommit { // info may lack that batch.
		return v.Inodes.Stat(ctx, info.ID)
	}
	return info, nil
}

// hasOneFile is false without write-back. A second File could be a reader, which would never reach the end of a log
// whose appends are faster than its reads.
func (v *Volume) hasOneFile(id format.FileID) bool {
	if !v.isWriteBack {
		return false
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return len(v.openFiles[id]) == 1
}

// findWriter returns the File that can have buffered writes to a file, or nil.
func (v *Volume) findWriter(id format.FileID) *File {
	if !v.isWriteBack {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if files := v.openFiles[id]; len(files) > 0 && files[0].buffer != nil {
		return files[0]
	}
	return nil
}

// listWriters returns each result of findWriter.
func (v *Volume) listWriters() (writers []*File) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, files := range v.openFiles {
		if files[0].buffer != nil {
			writers = append(writers, files[0])
		}
	}
	return writers
}

// startAllCommits returns listWriters.
func (v *Volume) startAllCommits() []*File {
	writers := v.listWriters()
	for _, writer := range writers {
		writer.buffer.mutex.Lock()
		if len(writer.buffer.pending.batch) > 0 {
			writer.buffer.timer.Reset(0)
		}
		writer.buffer.mutex.Unlock()
	}
	return writers
}

func (v *Volume) recordCommit(id format.FileID) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.lastCommits[id[0]] = v.commitCount.Add(1)
}

func (v *Volume) getLastCommit(id format.FileID) uint64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.lastCommits[id[0]]
}
