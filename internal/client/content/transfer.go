package content

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Transfers of whole files keep up to TransferConcurrency chunks in flight. A chunk is a stripe, so that
// consecutive chunks go to different servers.
const (
	ChunkSize           = format.StripeBlocks * format.BlockSize
	TransferConcurrency = 8
)

// Version is one generation of a file, which does not change. Its methods are those of [Pin].
type Version interface {
	Info() Info
	ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error)
	Seek(ctx context.Context, offset int64, target SeekTarget) (int64, error)
	Close() error
}

// GetPaddedSize returns the end of the edge block. Transfers run to that offset, because stopping at
// size would show servers whether the edge block is empty.
func GetPaddedSize(size int64) int64 {
	return int64(format.GetBlockCount(size)) * format.BlockSize
}

// NewFinalWrite returns the changes that write data at offset and end the file there. They write the rest of the edge
// block too, so that servers cannot tell whether it is empty. In one commit, that needs no further block of a quota.
func NewFinalWrite(data []byte, offset int64) (batch Batch) {
	size := offset + int64(len(data))
	edgeOffset := max(offset, GetPaddedSize(size)-format.BlockSize)
	if edgeOffset > offset {
		batch = append(batch, NewWrite(data[:edgeOffset-offset], offset))
	}
	// The edge block of the largest file cannot be written.
	if end := max(size, min(GetPaddedSize(size), format.MaxFileSize)); end > edgeOffset {
		edgeData := make([]byte, end-edgeOffset)
		copy(edgeData, data[edgeOffset-offset:])
		batch = append(batch, NewWrite(edgeData, edgeOffset))
	}
	return append(batch, NewTruncate(size))
}

// MeasureHole returns the size of the hole at offset, up to end. The edge block never counts.
func MeasureHole(ctx context.Context, version Version, offset, end int64) (int64, error) {
	next, err := version.Seek(ctx, offset, SeekData)
	if errors.Is(err, errcode.NotFound) {
		next, err = max(offset, GetPaddedSize(version.Info().Size)-format.BlockSize), nil
	}
	return min(next, end) - offset, err
}
