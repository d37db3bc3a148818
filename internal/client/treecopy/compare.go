package treecopy

import (
	"bytes"
	"context"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// HasEqualContents does not compare the entries of directories. A file that it finds damaged equals none. It reads
// two files with equal block counts even if their sizes differ, because servers would otherwise see whether the sizes are equal.
func HasEqualContents(ctx context.Context, first, second *Node) (bool, error) {
	switch {
	case first == nil || second == nil || first.Mode.Type() != second.Mode.Type() || content.GetPaddedSize(first.Size) != content.GetPaddedSize(second.Size):
		return false, nil
	case first.CheckContents() != nil || second.CheckContents() != nil:
		return false, nil //nolint:nilerr // Lost contents equal none.
	case !first.Mode.IsRegular():
		return first.Target == second.Target && first.Device == second.Device, nil
	case first.sharesBlocks(second):
		return true, nil
	}
	isEqual, err := hasEqualVersions(ctx, first, second)
	if errcode.IsDamage(err) {
		return false, nil
	}
	return isEqual, err
}

// sharesBlocks reports whether n and other are one generation of a regular file. Equal plaintext generations prove
// nothing, because servers cannot check that a commit only reseals.
func (n *Node) sharesBlocks(other *Node) bool {
	return n.Mode.IsRegular() && n.sharesHistory(other) && n.Generation == other.Generation
}

func hasEqualVersions(ctx context.Context, first, second *Node) (bool, error) {
	var pins [2]content.Version
	for index, side := range []*Node{first, second} {
		pin, err := side.tree.OpenVersion(ctx, side.ID)
		if err != nil {
			return false, err
		}
		defer pin.Close()
		pins[index] = pin
	}
	return hasEqualBytes(ctx, pins)
}

// hasEqualBytes starts with the edge block, where a different size looks to servers like different contents.
func hasEqualBytes(ctx context.Context, pins [2]content.Version) (bool, error) {
	end := content.GetPaddedSize(pins[0].Info().Size)
	buffers := [2][]byte{make([]byte, min(end, content.ChunkSize)), make([]byte, min(end, content.ChunkSize))}
	edgeOffset := end - format.BlockSize
	isEqual, err := hasEqualChunk(ctx, pins, buffers, edgeOffset)
	for offset := int64(0); offset < edgeOffset && isEqual; offset += content.ChunkSize {
		commonHoleSize := end - offset
		for _, pin := range pins {
			holeSize, err := content.MeasureHole(ctx, pin, offset, end)
			if err != nil {
				return false, err
			}
			commonHoleSize = min(commonHoleSize, holeSize)
		}
		offset += commonHoleSize
		isEqual, err = hasEqualChunk(ctx, pins, buffers, offset)
	}
	return isEqual, err
}

func hasEqualChunk(ctx context.Context, pins [2]content.Version, buffers [2][]byte, offset int64) (bool, error) {
	for index, pin := range pins {
		byteCount, err := pin.ReadAt(ctx, buffers[index], offset)
		if err != nil {
			return false, err
		}
		buffers[index] = buffers[index][:byteCount]
	}
	return bytes.Equal(buffers[0], buffers[1]), nil
}
