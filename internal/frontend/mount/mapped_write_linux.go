package mount

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// The kernel writes back whole pages, whose other bytes can be arbitrarily stale. This file commits only the
// bytes that differ from the page's baseline, and never extends the file (journal/mapped-writeback.md).

// dirtyBlock is a block of the page cache that the kernel writes back.
type dirtyBlock struct {
	baseline
	// original is the contents of the baseline, or nil if they are unknown.
	original *blockContents
	// data ends at the kernel's size of the file.
	data []byte
}

// mergeStores applies the stores to current, the block's contents in the file. It reports false if another
// writer may have changed a byte that has a store, or if stores cannot be told from the kernel's zeros.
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
		isAmbiguous := value == 0 && b.cutOffset > 0 && index >= int(b.cutOffset)
		if isAmbiguous || current[index] != b.original[index] && current[index] != value {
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
func (f *fileSystem) writeMappedPages(in *fuse.WriteIn, data []byte) fuse.Status {
	file, opened := f.nodes.get(in.NodeId), f.handles.get(in.Fh)
	w := &writeback{
		file: file, firstBlock: in.Offset / format.BlockSize, data: bytes.Clone(data), finished: make(chan struct{}),
		shrinks:     slices.DeleteFunc(file.kernel.listPendingShrinks(), func(r sizeReply) bool { return hasExited(r.threadID) }),
		exposedSize: file.kernel.getMaxExposedSize(),
	}
	f.stores.startCommit(w, func(ctx context.Context) error {
		defer f.activity.recordRequest(opcodeWrite, file)
		err := f.commitWriteback(ctx, opened, w)
		if err != nil && ctx.Err() == nil {
			f.logger.Error("stores into a mapping were lost", "file", file.id, "error", err)
			// The kernel returns this error without a request, so the mount cannot know whether a program gets it.
			f.volume.RecordUnreportedLoss(fmt.Errorf("stores into a mapping of file %v: %w", file.id, err))
			// The mapping must not keep showing the stores. Dropping its pages waits for the reply.
			go f.synchronizeFile(file)
		}
		return err
	})
	for {
		isEvicting, changed := file.pages.watchEviction()
		if (isEvicting || f.lifetime.Err() != nil) && f.stores.deferCommit(w) {
			return fuse.OK
		}
		select {
		case <-changed:
		case <-f.lifetime.Done():
		case <-w.finished:
			if w.err != nil {
				return fuse.Status(getErrno(w.err))
			}
			return fuse.OK
		}
	}
}

func (f *fileSystem) commitWriteback(ctx context.Context, opened *openHandle, w *writeback) error {
	releaseEndLease(w.file.endLease.Swap(nil))
	ctx = lock.WithScope(ctx, dependOnEveryLock)  // The caller is whoever caused the writeback, not who stored.
	if err := opened.file.Sync(ctx); err != nil { // The baselines include buffered changes.
		return err
	}
	ctx = opened.file.WithWriteHistory(ctx)
	firstBlock := w.firstBlock
	for part := range slices.Chunk(w.data, content.MaxBatchLength*format.BlockSize) {
		if err := f.commitStores(ctx, w, firstBlock, part); err != nil {
			return err
		}
		firstBlock += content.MaxBatchLength
	}
	return nil
}

func (f *fileSystem) commitStores(ctx context.Context, w *writeback, firstBlock uint64, data []byte) error {
	file, shrinks, exposedSize := w.file, w.shrinks, w.exposedSize
	pages := f.mappings.findPages(file.id) // The release of the mapping's handle waits for w.
	var blocks []dirtyBlock
	for part := range slices.Chunk(data, format.BlockSize) {
		index := firstBlock + uint64(len(blocks))
		found, original, ok := pages.getBaseline(index)
		if !ok {
			return fmt.Errorf("the kernel wrote back block %d without having read it", index)
		}
		if found.cutOffset > 0 { // No program has seen the file extend past exposedSize, so zeros there are the kernel's.
			exposedOffset := exposedSize - min(exposedSize, index*format.BlockSize)
			found.intactSize = max(found.cutOffset, uint16(min(uint64(found.intactSize), exposedOffset)))
		}
		for _, shrink := range shrinks {
			found.cutOffset = lowerCutOffset(found.cutOffset, index, shrink.size)
		}
		blocks = append(blocks, dirtyBlock{found, original, part})
	}
	err := f.volume.EditBlocks(ctx, file.id, firstBlock, len(blocks), func(index uint64, current []byte) error {
		if !blocks[index-firstBlock].mergeStores(current) {
			return errcode.New(errcode.Conflict, "stores into mapped block %d conflict with a change that the mapping has not seen", index)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for index, block := range blocks {
		pages.setBaseline(firstBlock+uint64(index), block.getNextBaseline(), len(block.data), 0)
	}
	return nil
}

// recordCachedRead precedes the reply to a read of requestSize bytes into the page cache.
func (f *fileSystem) recordCachedRead(ctx context.Context, file *node, offset uint64, requestSize int, data []byte) {
	if pages := f.mappings.findPages(file.id); pages != nil {
		pages.recordRead(offset, requestSize, data, f.limitToKernelSize(ctx, file, offset+uint64(len(data))))
		pages.limitBaselines(maxBaselines, func() {
			f.synchronizeFile(file)
			_ = f.stores.waitForFile(f.stores.lifetime, file.id) // The commits end with the same context.
		})
	}
}
