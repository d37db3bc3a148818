package mount

import (
	"bytes"
	"context"
	"fmt"
	"slices"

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

// writeMappedPages commits the stores in pages that the kernel writes back.
func (f *fileSystem) writeMappedPages(ctx context.Context, file *node, opened *openHandle, offset uint64, data []byte) (err error) {
	defer func() {
		if err != nil {
			// The mapping must not keep showing the stores. Dropping its pages waits for this reply.
			go f.synchronizeFile(file)
		}
	}()
	ctx = lock.WithScope(ctx, dependOnEveryLock)  // The caller is whoever caused the writeback, not who stored.
	if err := opened.file.Sync(ctx); err != nil { // The baselines include buffered changes.
		return err
	}
	for part := range slices.Chunk(data, content.MaxBatchLength*format.BlockSize) {
		if err := f.commitStores(ctx, file, offset/format.BlockSize, part); err != nil {
			return err
		}
		offset += uint64(len(part))
	}
	return nil
}

func (f *fileSystem) commitStores(ctx context.Context, file *node, firstBlock uint64, data []byte) error {
	pages := f.mappings.findPages(file.id) // The request holds the handle of a writable mapping.
	shrinks := slices.DeleteFunc(file.kernel.listPendingShrinks(), func(r sizeReply) bool { return hasExited(r.threadID) })
	exposedSize := file.kernel.getMaxExposedSize()
	var blocks []dirtyBlock
	for part := range slices.Chunk(data, format.BlockSize) {
		index := firstBlock + uint64(len(blocks))
		found, original, ok := pages.getBaseline(index)
		if !ok {
			return fmt.Errorf("the kernel wrote back block %d without having read it", index)
		}
		if found.cutOffset > 0 { // No program has seen the file extend past exposedSize, so zeros there are the kernel's.
			found.intactSize = max(found.cutOffset, lowerCutOffset(found.intactSize, index, exposedSize))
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
		pages.limitBaselines(maxBaselines, func() { f.synchronizeFile(file) })
	}
}
