package content

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// speculativeRead has the gets that a read has sent by the cached map, beside its lookup. They write to no buffer, and are not
// hedged, until the lookup has named their versions. It ends with discard. A nil value has no gets.
type speculativeRead struct{ fetches []startedFetch }

// startedFetch is the get of the pieces in one window.
type startedFetch struct {
	pieces []extent
	// transfer is nil once the get has ended.
	transfer *rpc.ActiveTransfer
	get      *replica.PendingGet
}

// startSpeculativeRead returns nil if the map of the blocks first to last is not cached. It starts as many gets as the
// client's window admits at once.
func (f *file) startSpeculativeRead(ctx context.Context, first, last uint64, buffer []byte, offset int64) *speculativeRead {
	predicted := f.predictMap(&wire.BlockRange{FirstBlock: first, BlockCount: uint32(last - first + 1)})
	if predicted == nil {
		return nil
	}
	s, client := new(speculativeRead), f.Volume.Client
	windows := splitWindows(f.listUncached(planRead(predicted, first, last, buffer, offset)))
	for _, pieces := range windows[:min(len(windows), session.TransferConcurrency)] {
		transfer := client.Pool().TryBeginTransfer(ctx, rpc.Transfer{Direction: rpc.Download, BlockCount: int(countBlocks(pieces))}, client.Config().Timeout)
		if transfer == nil {
			break
		}
		if get := client.Storage().StartGet(&transfer.Context, f.newGet(pieces)); get != nil {
			s.fetches = append(s.fetches, startedFetch{pieces, transfer, get})
		} else {
			transfer.Discard()
		}
	}
	return s
}

// listUncached returns the extents that readBlocks would fetch for plan.
func (f *file) listUncached(plan readPlan) (missing []extent) {
	if plan.last-plan.first >= maxCachedBlocks {
		return plan.extents
	}
	for _, whole := range plan.extents {
		for index := whole.first; index < whole.end; index++ {
			if !f.engine.blocks.copyVersion(f.getBlockKey(index), whole.writeID, nil) {
				missing = appendBlock(missing, whole.getPiece(index, 1))
			}
		}
	}
	return missing
}

// retainFetches discards the gets of other pieces than windows has. They would keep those from the client's window.
func (s *speculativeRead) retainFetches(windows [][]extent) {
	if s == nil {
		return
	}
	s.fetches = slices.DeleteFunc(s.fetches, func(fetch startedFetch) bool {
		// A later window starts only when an earlier one has ended, which may be waiting for this get's share of the client's window.
		isNeeded := slices.ContainsFunc(windows[:min(len(windows), session.TransferConcurrency)], fetch.hasPieces)
		if !isNeeded && fetch.transfer != nil {
			fetch.get.Abandon()
			fetch.transfer.Discard()
		}
		return !isNeeded
	})
}

func (s *speculativeRead) discard() { s.retainFetches(nil) }

// findFetch returns the get of pieces, or nil. Calls for different windows may be concurrent.
func (s *speculativeRead) findFetch(pieces []extent) *startedFetch {
	for index := 0; s != nil && index < len(s.fetches); index++ {
		if slices.Equal(s.fetches[index].pieces, pieces) {
			return &s.fetches[index]
		}
	}
	return nil
}

func (fetch *startedFetch) hasPieces(pieces []extent) bool { return slices.Equal(fetch.pieces, pieces) }

// finish also stops when ctx ends, which is that of the read or derived from it.
func (fetch *startedFetch) finish(ctx context.Context, verify func(sealed []byte) error) error {
	transfer := fetch.transfer
	fetch.transfer = nil
	return transfer.Resume(ctx, func(ctx context.Context) error { return fetch.get.Finish(ctx, verify) })
}
