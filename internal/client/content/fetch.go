package content

import (
	"context"
	"fmt"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// fetchMode is the purpose of a read from the storage servers.
type fetchMode int

const (
	fetchNormal fetchMode = iota
	// fetchPredicted reads versions that may have been deleted.
	fetchPredicted
	// fetchUrgent precedes the client's other transfers, because other clients wait for the file's lease.
	fetchUrgent
)

// fetchBlocks decrypts each block of the ascending extents into getDestination(index). It sends one
// request per window.
func (f *file) fetchBlocks(ctx context.Context, extents []extent, mode fetchMode, getDestination func(index uint64) []byte) error {
	var windows [][]extent
	lastWindow := ^uint64(0)
	for _, whole := range extents {
		for first, count := range format.SplitRange(whole.first, whole.end-whole.first, format.FragmentBlocks) {
			if window := first / format.FragmentBlocks; window != lastWindow {
				windows, lastWindow = append(windows, nil), window
			}
			pieces := &windows[len(windows)-1]
			*pieces = append(*pieces, whole.getPiece(first, count))
		}
	}
	return session.RunParallel(ctx, windows, func(ctx context.Context, pieces []extent) error {
		return f.fetchPieces(ctx, pieces, mode, getDestination)
	})
}

// fetchPieces reads extents of one window.
func (f *file) fetchPieces(ctx context.Context, pieces []extent, mode fetchMode, getDestination func(index uint64) []byte) error {
	client, blockCount := f.Volume.Client, 0
	request := &wire.GetRequest{Ranges: make([]*wire.FragmentRange, len(pieces))}
	for index, piece := range pieces {
		request.Ranges[index] = f.newFragmentRange(piece)
		blockCount += int(piece.end - piece.first)
	}
	get := (*replica.Client).Get
	if mode == fetchPredicted {
		get = (*replica.Client).GetPredicted
	}
	err := client.RunTransfer(ctx, rpc.Transfer{Direction: rpc.Download, BlockCount: blockCount, IsUrgent: mode == fetchUrgent}, func(ctx context.Context) error {
		return get(client.Storage(), ctx, request, func(sealed []byte) error { return f.openBlocks(pieces, sealed, getDestination) })
	})
	if err != nil {
		return fmt.Errorf("read blocks [%d, %d) of file %v: %w", pieces[0].first, pieces[len(pieces)-1].end, f.ID, err)
	}
	return nil
}

// openBlocks authenticates and decrypts the concatenated blocks of extents.
func (f *file) openBlocks(extents []extent, sealed []byte, getDestination func(index uint64) []byte) error {
	keys := f.GetKeys()
	for _, piece := range extents {
		for index := piece.first; index < piece.end; index++ {
			if len(sealed) < format.SealedBlockSize {
				return errcode.New(errcode.Corrupt, "reply ends before block %d", index)
			}
			if err := piece.openBlock(keys, getDestination(index), sealed[:format.SealedBlockSize], index); err != nil {
				return errcode.New(errcode.Corrupt, "block %d, write ID %v: %v", index, piece.writeID, err)
			}
			sealed = sealed[format.SealedBlockSize:]
		}
	}
	return nil
}

func (f *file) newFragmentRange(piece extent) *wire.FragmentRange {
	return &wire.FragmentRange{
		Volume:     uint64(f.Volume.ID),
		File:       f.ID[:],
		WriteId:    piece.writeID[:],
		FirstBlock: piece.first,
		BlockCount: uint32(piece.end - piece.first),
	}
}
