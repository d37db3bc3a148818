package content

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// rekeyLookupBlocks is the most that one lookup covers.
	rekeyLookupBlocks = 65536
	// rekeyCommitBlocks is the most that one commit reseals.
	rekeyCommitBlocks = format.StripeBlocks
)

// RekeyContent reseals the blocks of a file whose key epoch is below epoch, and adds their number to blockCount.
// It makes progress under any load, because a block that it loses to another writer needs no resealing.
func (s *Store) RekeyContent(ctx context.Context, id format.FileID, epoch uint32, allowTrashed bool, blockCount *atomic.Int64) error {
	f := s.getFile(id)
	var damage error
	var damagedGeneration uint64
	backoff := retry.Backoff{Initial: time.Millisecond, Max: time.Second}
	for first, limit := uint64(0), uint64(rekeyCommitBlocks); ; {
		state, retired, next, err := s.findRetired(ctx, f, nil, epoch, first, limit)
		switch {
		case err != nil:
			return err
		case len(retired) == 0:
		case damage != nil && state.Generation == damagedGeneration:
			return damage
		default:
			if err = f.resealBlocks(ctx, state, retired, allowTrashed); err == nil {
				blockCount.Add(countBlocks(retired))
			}
		}
		switch {
		case err == nil && next >= state.BlockCount:
			return nil
		case err == nil:
			first, limit, damage = next, min(2*limit, rekeyCommitBlocks), nil
		case errcode.IsDamage(err) && damage == nil:
			damage, damagedGeneration = err, state.Generation // The version may just have been superseded.
		case errcode.IsDamage(err) && limit == 1:
			return err
		case errcode.IsDamage(err) || errors.Is(err, errcode.Conflict) || errors.Is(err, session.ErrReplaced):
			limit = max(limit/4, 1)
			backoff.Wait(ctx)
		default:
			return err
		}
	}
}

// findRetired returns up to limit of the blocks from first on that are under a retired epoch, and the
// index at which the search continues. pin is nil for the current generation.
func (s *Store) findRetired(ctx context.Context, f *file, pin *Pin, epoch uint32, first, limit uint64) (state *fileState, retired []extent, next uint64, err error) {
	next = min(first+rekeyLookupBlocks, format.MaxBlockCount)
	request := &wire.LookupRequest{Volume: uint64(s.volume.ID), File: f.ID[:], Ranges: []*wire.BlockRange{{FirstBlock: first, BlockCount: uint32(next - first)}}}
	if pin != nil {
		request.Pin = pin.id
	}
	reply, err := session.Call(ctx, s.volume.Client, f.Shard, wire.Lookup, request)
	if err != nil {
		return nil, nil, 0, err
	}
	current, err := f.openMap(ctx, reply)
	if err != nil {
		return nil, nil, 0, err
	}
	if len(current.extents) == 0 && next < current.state.BlockCount {
		next, err = s.skipHole(ctx, f, pin, next)
		return current.state, nil, next, err
	}
	for index, found := range current.extents {
		if reply.Extents[index].KeyEpoch >= epoch {
			continue
		}
		found.end = min(found.end, found.first+limit)
		retired = append(retired, found)
		if limit -= found.end - found.first; limit == 0 {
			return current.state, retired, found.end, nil
		}
	}
	return current.state, retired, next, nil
}

// skipHole returns an index such that no block from first up to it is under a retired epoch. Shards accept no new
// block under such an epoch, so a range that is a hole in a generation pinned now can never hold one.
func (s *Store) skipHole(ctx context.Context, f *file, pin *Pin, first uint64) (_ uint64, err error) {
	if pin == nil {
		if pin, err = s.Pin(ctx, f.ID); err != nil {
			return 0, err
		}
		defer pin.Close()
	}
	offset, err := pin.skipHole(ctx, first)
	return getBlockIndex(offset), err
}
