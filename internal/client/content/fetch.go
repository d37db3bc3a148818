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
	// fetchPrefetch reads blocks that no program has asked for.
	fetchPrefetch
)

// fetchBlocks decrypts each block of the ascending extents into getDestination(index). It sends one
// request per window, unless speculation, which may be nil, has sent that.
func (f *file) fetchBlocks(ctx context.Context, extents []extent, mode fetchMode, speculation *speculativeRead, getDestination func(index uint64) []byte) error {
	windows := splitWindows(extents)
	speculation.retainFetches(windows)
	return session.RunParallel(ctx, windows, func(ctx context.Context, pieces []extent) error {
		verify := func(sealed []byte) error { return f.openBlocks(pieces, sealed, getDestination) }
		if err := f.fetchPieces(ctx, pieces, mode, speculation, verify); err != nil {
			return fmt.Errorf("read blocks [%d, %d) of file %v: %w", pieces[0].first, pieces[len(pieces)-1].end, f.ID, err)
		}
		return nil
	})
}

// splitWindows returns the pieces of ascending extents in each window.
func splitWindows(extents []extent) (windows [][]extent) {
	if len(extents) > 0 && extents[0].first/format.FragmentBlocks == (extents[len(extents)-1].end-1)/format.FragmentBlocks {
		return [][]extent{extents}
	}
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
	return windows
}

// fetchPieces reads extents of one window.
func (f *file) fetchPieces(ctx context.Context, pieces []extent, mode fetchMode, speculation *speculativeRead, verify func(sealed []byte) error) error {
	if started := speculation.findFetch(pieces); started != nil {
		return started.finish(ctx, verify)
	}
	client, request := f.Volume.Client, f.newGet(pieces)
	if request.IsPrefetch = mode == fetchPrefetch; request.IsPrefetch {
		f.isReadReported.Store(false)
	}
	get := (*replica.Client).GetBorrowed
	if mode == fetchPredicted {
		get = (*replica.Client).GetPredicted
	}
	return client.RunTransfer(ctx, rpc.Transfer{Direction: rpc.Download, BlockCount: int(countBlocks(pieces)), IsUrgent: mode == fetchUrgent}, func(ctx context.Context) error {
		return get(client.Storage(), ctx, request, verify)
	})
}

func (f *file) newGet(pieces []extent) *wire.GetRequest {
	request := &wire.GetRequest{Ranges: make([]*wire.FragmentRange, len(pieces))}
	for index, piece := range pieces {
		request.Ranges[index] = f.newFragmentRange(piece)
	}
	return request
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
