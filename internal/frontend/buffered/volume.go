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
	"slices"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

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
	*Group
	id format.VolumeID

	// spaceLimits is empty without write-back.
	spaceLimits []*spaceLimit

	// incompleteFiles has the last failed commit of each incomplete file.
	incompleteFiles *lru.Cache[format.FileID, *commitFailure]

	// commitCount numbers the commits as they end, and lastCommits has the highest number among the
	// files with the same first byte of their ID. Group.mutex guards it.
	commitCount atomic.Uint64
	lastCommits [256]uint64
}

// New returns the only Volume of a new Group, which the caller closes.
func New(volume *vfs.Inodes, isWriteBack bool) *Volume {
	v := NewGroup(isWriteBack).NewVolume(0, volume)
	for _, limit := range v.spaceLimits {
		limit.refreshLimit(v.lifetime)
	}
	return v
}

// NewVolume sends no request. It replaces any earlier Volume with id, which must have no open File.
func (g *Group) NewVolume(id format.VolumeID, volume *vfs.Inodes) *Volume {
	v := &Volume{Inodes: volume, Group: g, id: id}
	v.incompleteFiles, _ = lru.New[format.FileID, *commitFailure](maxIncompleteFiles)
	if g.isWriteBack {
		v.spaceLimits = v.newSpaceLimits()
	}
	return v
}

func (v *Volume) getKey(id format.FileID) fileKey { return fileKey{v.id, id} }

// HasState reports whether v has a File that can buffer writes, or an incomplete file. Otherwise NewVolume may replace it.
func (v *Volume) HasState() bool {
	return v.incompleteFiles.Len() > 0 || slices.ContainsFunc(v.listWriters(), func(f *File) bool { return f.volume == v })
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
	return len(v.openFiles[v.getKey(id)]) == 1
}

// findWriter returns the File that can have buffered writes to a file, or nil.
func (v *Volume) findWriter(id format.FileID) *File {
	if !v.isWriteBack {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if files := v.openFiles[v.getKey(id)]; len(files) > 0 && files[0].buffer != nil {
		return files[0]
	}
	return nil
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
