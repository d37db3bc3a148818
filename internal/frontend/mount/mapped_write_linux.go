package mount

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/client"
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
	// cutOffset, unless 0, is where a pending shrink can have caused the zeros that end data.
	cutOffset int
}

// mergeStores applies the stores to current, the block's contents in the file. It reports false if another
// writer may have changed a byte that has a store, or if stores cannot be told from the kernel's zeros.
func (b *dirtyBlock) mergeStores(current []byte) bool {
	if b.original == nil && !b.recoverOriginal(current) && !b.recoverOriginal(b.data) {
		return false
	}
	data := b.data[:min(len(b.data), len(current))]
	if 0 < b.cutOffset && b.cutOffset < len(data) && slices.Max(b.original[b.cutOffset:len(data)]) > 0 {
		return false
	}
	if len(data) <= int(b.intactSize) && bytes.Equal(current, b.original[:len(current)]) {
		copy(current, data)
		return true
	}
	for index, value := range data {
		if value == b.original[index] || value == 0 && index >= int(b.intactSize) {
			continue
		}
		if current[index] != b.original[index] && current[index] != value {
			return false
		}
		current[index] = value
	}
	return true
}

// findCutOffset returns the cutOffset of the block with data that starts at offset.
func findCutOffset(shrinks []sizeReply, offset uint64, data []byte) (cutOffset int) {
	for _, shrink := range shrinks {
		if shrink.size <= offset || shrink.size >= offset+uint64(len(data)) {
			continue
		}
		start := int(shrink.size - offset)
		if (cutOffset == 0 || start < cutOffset) && slices.Max(data[start:]) == 0 && !hasExited(shrink.threadID) {
			cutOffset = start
		}
	}
	return cutOffset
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
	if err := opened.file.Sync(ctx); err != nil { // The baselines include buffered changes.
		return err
	}
	for part := range slices.Chunk(data, client.MaxBatchLength*format.BlockSize) {
		if err := f.commitStores(ctx, file, offset/format.BlockSize, part); err != nil {
			return err
		}
		offset += uint64(len(part))
	}
	return nil
}

func (f *fileSystem) commitStores(ctx context.Context, file *node, firstBlock uint64, data []byte) error {
	pages := f.mappings.findPages(file.id) // The request holds the handle of a writable mapping.
	shrinks := file.kernel.listPendingShrinks()
	var blocks []dirtyBlock
	for part := range slices.Chunk(data, format.BlockSize) {
		index := firstBlock + uint64(len(blocks))
		found, original, ok := pages.getBaseline(index)
		if !ok {
			return fmt.Errorf("the kernel wrote back block %d without having read it", index)
		}
		blocks = append(blocks, dirtyBlock{found, original, part, findCutOffset(shrinks, index*format.BlockSize, part)})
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
		pages.setBaseline(firstBlock+uint64(index), block.getNextBaseline(), len(block.data))
	}
	return nil
}

// recordCachedRead precedes the reply to a read of requestSize bytes into the page cache.
func (f *fileSystem) recordCachedRead(file *node, offset uint64, requestSize int, data []byte) {
	if pages := f.mappings.findPages(file.id); pages != nil {
		pages.recordRead(offset, requestSize, data)
		pages.limitBaselines(maxBaselines, func() { f.synchronizeFile(file) })
	}
}
