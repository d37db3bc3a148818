package mount

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// The kernel writes back whole pages, whose other bytes can predate this mount's own writes. This file commits only the
// bytes that differ from the page's baseline, and only if no other client has changed the file since. It never extends the file.

// dirtyBlock is a block of the page cache that the kernel writes back.
type dirtyBlock struct {
	baseline
	// original is the contents of the baseline, or nil if they are unknown.
	original *blockContents
	// data ends at the kernel's size of the file.
	data []byte
}

// mergeStores applies the stores to current, the block's contents in the file. It reports false if the
// baseline's contents are unknown, or if stores cannot be told from the kernel's zeros.
func (b *dirtyBlock) mergeStores(current []byte) bool {
	if b.original == nil && !b.recoverOriginal(current) && !b.recoverOriginal(b.data) {
		return false
	}
	data := b.data[:min(len(b.data), len(current))]
	if b.cutOffset == 0 && len(data) <= int(b.intactSize) && bytes.Equal(current, b.original[:len(current)]) {
		copy(current, data)
		return true
	}
	for index, value := range data {
		if value == b.original[index] || value == 0 && index >= int(b.intactSize) {
			continue
		}
		if value == 0 && b.cutOffset > 0 && index >= int(b.cutOffset) {
			return false
		}
		current[index] = value
	}
	return true
}

// recoverOriginal sets original to candidate, if that has the baseline's digest.
func (b *dirtyBlock) recoverOriginal(candidate []byte) bool {
	contents := new(blockContents)
	if copy(contents[:], candidate); contents.getDigest() == b.digest {
		b.original = contents
	}
	return b.original != nil
}

// getNextBaseline returns the block's contents after its writeback, apart from the kernel's zeros past data.
func (b *dirtyBlock) getNextBaseline() *blockContents {
	contents := new(blockContents)
	if b.original != nil {
		*contents = *b.original
	}
	copy(contents[:], b.data)
	return contents
}

// writeMappedPages commits the stores in pages that the kernel writes back. It does not wait for that during an eviction.
func (c *pageCache) writeMappedPages(file *node, opened *openHandle, offset uint64, data []byte) fuse.Status {
	w := &writeback{
		file: file, firstBlock: offset / format.BlockSize, data: bytes.Clone(data), finished: make(chan struct{}), wasLeased: file.pages.hasUsablePin(),
		shrinks: slices.DeleteFunc(file.kernel.listPendingShrinks(), func(r sizeReply) bool { return caller.HasExited(r.threadID) }),
		pages:   c.mappings.findPages(file.id), // The release of the mapping's handle waits for w.
	}
	c.stores.startCommit(w, func(ctx context.Context) error {
		defer c.activity.recordRequest(opcodeWrite, file)
		err := c.commitWriteback(ctx, opened, w)
		if err != nil && ctx.Err() == nil {
			c.logger.Error("stores into a mapping were lost", "file", file.id, "error", err)
			// The kernel returns this error without a request, so the mount cannot know whether a program gets it.
			c.volume.RecordUnreportedLoss(fmt.Errorf("stores into a mapping of file %v: %w", file.id, err))
			c.mappings.poisonFile(file.id, nil)
			// The mapping must not keep showing the stores. Dropping its pages waits for the reply.
			go c.kernel.InodeNotify(file.nodeID, 0, 0)
		}
		return err
	})
	for {
		isEvicting, changed := file.pages.watchEviction()
		if (isEvicting || c.lifetime.Err() != nil) && c.stores.deferCommit(w) {
			return fuse.OK
		}
		select {
		case <-changed:
		case <-c.lifetime.Done():
		case <-w.finished:
			if w.err != nil {
				return fuse.Status(getErrno(w.err))
			}
			return fuse.OK
		}
	}
}

func (c *pageCache) commitWriteback(ctx context.Context, opened *openHandle, w *writeback) error {
	if err := opened.file.Sync(ctx); err != nil { // The baselines include buffered changes.
		return err
	}
	volume := opened.file.RequireHistory(buffered.Origin{LockScope: lock.IncludeEveryLock}) // The caller is whoever caused the writeback, not who stored.
	firstBlock := w.firstBlock
	for part := range slices.Chunk(w.data, content.MaxBatchLength*format.BlockSize) {
		if err := c.commitStores(ctx, volume, w, firstBlock, part); err != nil {
			return err
		}
		firstBlock += content.MaxBatchLength
	}
	return nil
}

func (c *pageCache) commitStores(ctx context.Context, volume *vfs.Inodes, w *writeback, firstBlock uint64, data []byte) error {
	if w.pages.isPoisoned.Load() {
		return errPoisoned
	}
	var blocks []dirtyBlock
	var sinceGeneration uint64 = math.MaxUint64
	for part := range slices.Chunk(data, format.BlockSize) {
		index := firstBlock + uint64(len(blocks))
		found, original, _ := w.pages.getBaseline(index)
		if found.generation == 0 {
			return fmt.Errorf("block %d was cached for loads only; open or lock the file before a store", index)
		}
		sinceGeneration = min(sinceGeneration, found.generation)
		for _, shrink := range w.shrinks {
			found.cutOffset = lowerCutOffset(found.cutOffset, index, shrink.size)
		}
		blocks = append(blocks, dirtyBlock{found, original, part})
	}
	if w.wasLeased && !slices.ContainsFunc(blocks, func(b dirtyBlock) bool { return b.original == nil || !bytes.HasPrefix(b.original[:], b.data) }) {
		sinceGeneration = 0 // No byte changes, so the commit may follow any other.
	}
	err := volume.EditBlocks(ctx, w.file.id, firstBlock, len(blocks), sinceGeneration, func(index uint64, current []byte) error {
		if !blocks[index-firstBlock].mergeStores(current) {
			return errcode.New(errcode.Conflict, "stores into mapped block %d cannot be told from a concurrent change of its page", index)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for index, block := range blocks {
		w.pages.setBaseline(firstBlock+uint64(index), block.getNextBaseline(), baseline{generation: block.generation, intactSize: uint16(len(block.data))})
	}
	return nil
}
