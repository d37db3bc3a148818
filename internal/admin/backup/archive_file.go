package backup

import (
	"bytes"
	"context"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// archiveFile is the content.Version of a file in an Archive.
type archiveFile struct {
	archive *Archive
	id      format.FileID
	info    content.Info
}

// OpenVersion implements treecopy.Source. It checks that the edge block is the one that the sealed length names.
func (a *Archive) OpenVersion(ctx context.Context, id format.FileID) (content.Version, error) {
	state, err := a.loadState(id[:])
	if err != nil {
		return nil, err
	}
	f := &archiveFile{archive: a, id: id}
	if f.info, err = a.keys.OpenState(ctx, id, state); err != nil {
		return nil, err
	}
	var edgeWriteIDs []byte
	err = f.visitExtents(state.BlockCount-1, func(extent *wire.Extent, _ int64) (bool, error) {
		edgeWriteIDs = append(edgeWriteIDs, extent.WriteId...)
		return true, nil
	})
	if err == nil && !bytes.Equal(edgeWriteIDs, state.EdgeWriteId) {
		err = errcode.New(errcode.Corrupt, "file %s of the backup does not end with its edge block", id)
	}
	return f, err
}

// ReadAt implements treecopy.Source.
func (a *Archive) ReadAt(ctx context.Context, id format.FileID, buffer []byte, offset int64) (int, error) {
	file, err := a.OpenVersion(ctx, id)
	if err != nil {
		return 0, err
	}
	return file.ReadAt(ctx, buffer, offset)
}

func (f *archiveFile) Info() content.Info { return f.info }

func (f *archiveFile) Close() error { return nil }

// visitExtents visits the extents that end after block first, with the offsets of their sealed blocks.
func (f *archiveFile) visitExtents(first uint64, visit func(extent *wire.Extent, inputOffset int64) (bool, error)) error {
	return f.archive.scanPrefix(makeKey(prefixExtent, f.id[:]), binary.BigEndian.AppendUint64(nil, first), func(suffix, value []byte) (bool, error) {
		return visit(wire.DecodeStored[wire.Extent](value), int64(binary.BigEndian.Uint64(suffix[8:])))
	})
}

func getByteRange(extent *wire.Extent) (start, end int64) {
	start = int64(extent.FirstBlock) * format.BlockSize
	return start, start + int64(extent.BlockCount)*format.BlockSize
}

func (f *archiveFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	buffer = buffer[:max(0, min(int64(len(buffer)), f.info.Size-offset))]
	clear(buffer)
	return len(buffer), f.visitExtents(uint64(offset/format.BlockSize), func(extent *wire.Extent, inputOffset int64) (bool, error) {
		start, end := getByteRange(extent)
		if start >= offset+int64(len(buffer)) {
			return false, nil
		}
		sealed, plaintext := make([]byte, extent.BlockCount*format.SealedBlockSize), make([]byte, end-start)
		if _, err := f.archive.input.ReadAt(sealed, inputOffset); err != nil {
			return false, err
		}
		blocks := NewFragmentRange(f.archive.volumeID, f.id[:], extent)
		blocks.KeyEpoch = extent.KeyEpoch
		err := f.archive.keys.OpenBlocks(ctx, blocks, sealed, func(index uint64) []byte {
			return plaintext[(index-extent.FirstBlock)*format.BlockSize:][:format.BlockSize]
		})
		copy(buffer[max(0, start-offset):], plaintext[max(0, offset-start):])
		return true, err
	})
}

func (f *archiveFile) Seek(_ context.Context, offset int64, target content.SeekTarget) (int64, error) {
	found := offset
	err := f.visitExtents(uint64(offset/format.BlockSize), func(extent *wire.Extent, _ int64) (bool, error) {
		start, end := getByteRange(extent)
		if target == content.SeekData {
			found = max(offset, start)
		} else if start <= found {
			found = end
			return true, nil
		}
		return false, nil
	})
	if err == nil && (offset >= f.info.Size || target == content.SeekData && found >= f.info.Size) {
		err = errcode.New(errcode.NotFound, "file %v has no data from offset %d on", f.id, offset)
	}
	return min(found, f.info.Size), err
}
