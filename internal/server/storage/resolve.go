package storage

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// pageSize is the number of fragments that background work handles at once.
const pageSize = 1024

// blockSet is some blocks of one fragment.
type blockSet struct {
	key    fragment.Key
	blocks fragment.Bitmap // not empty
	// operation is zero if the fragment is known to have committed.
	operation fragment.Operation
}

// getSpan returns the smallest range that contains the set.
func (set blockSet) getSpan() (span fragment.Range) {
	for r := range set.key.Ranges(set.blocks) {
		if span.BlockCount == 0 {
			span = r
		}
		span.BlockCount = uint32(r.FirstBlock-span.FirstBlock) + r.BlockCount
	}
	return span
}

// resolution divides a blockSet. Both bitmaps are empty while its operation is pending.
type resolution struct {
	referenced   fragment.Bitmap
	unreferenced fragment.Bitmap
}

// resolveBlocks asks the shards concurrently which blocks of at most pageSize sets are referenced.
func (s *Server) resolveBlocks(ctx context.Context, sets []blockSet) ([]resolution, error) {
	current := s.assignment.Load()
	indicesByShard := make([][]int, len(current.followers)+1)
	var indicesWithoutShard []int
	for index, set := range sets {
		if shard, err := current.findShard(set.key.File); err == nil {
			indicesByShard[shard] = append(indicesByShard[shard], index)
		} else {
			indicesWithoutShard = append(indicesWithoutShard, index)
		}
	}
	resolutions := make([]resolution, len(sets))
	var calls errgroup.Group
	if len(indicesWithoutShard) > 0 && current.getRecoveryNumber() > 0 { // Otherwise those sets stay pending.
		calls.Go(func() error { return s.resolveInLostShards(ctx, sets, indicesWithoutShard, resolutions) })
	}
	for shard, indices := range indicesByShard {
		if len(indices) > 0 {
			calls.Go(func() error { return s.resolveInShard(ctx, uint32(shard), sets, indices, resolutions) })
		}
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return resolutions, nil
}

// resolveInLostShards is resolveInShard for sets whose shards are not open. They were open at the puts, so a recovery
// has lost that. The map proves nothing more: a shard that the topology still has keeps its files, and opens again.
func (s *Server) resolveInLostShards(ctx context.Context, sets []blockSet, indices []int, resolutions []resolution) error {
	info, err := s.readTopology(ctx)
	if err != nil {
		return err
	}
	for _, index := range indices {
		if shard := format.GetFileShard(sets[index].key.File, info.ShardCount); int(shard) < len(info.Groups) {
			return errcode.New(errcode.Unavailable, "shard %d of file %s is not open yet", shard, sets[index].key.File)
		}
		resolutions[index].unreferenced = sets[index].blocks
	}
	return nil
}

// resolveInShard resolves the sets at indices, and stores the results at the same indices of resolutions.
func (s *Server) resolveInShard(ctx context.Context, shard uint32, sets []blockSet, indices []int, resolutions []resolution) error {
	request := &wire.ResolveFragmentsRequest{Shard: shard}
	for _, index := range indices {
		question := &wire.ResolveFragmentsRequest_Fragment{Range: encodeRange(sets[index].getSpan())}
		if id := sets[index].operation; id != (fragment.Operation{}) {
			question.Operation = &wire.OperationID{Session: id.Session, Slot: id.Slot, Sequence: id.Sequence, Nonce: id.Nonce}
		}
		request.Fragments = append(request.Fragments, question)
	}
	response, err := callMeta(ctx, s, shard, wire.ResolveFragments, request)
	if err != nil {
		return err
	}
	if len(response.Resolutions) != len(indices) {
		return errcode.New(errcode.Internal, "shard %d resolved %d fragments, expected %d", shard, len(response.Resolutions), len(indices))
	}
	for position, index := range indices {
		if resolutions[index], err = decodeResolution(sets[index], response.Resolutions[position]); err != nil {
			return err
		}
	}
	return nil
}

func decodeResolution(set blockSet, answer *wire.ResolveFragmentsResponse_Resolution) (resolution, error) {
	if answer.Pending {
		return resolution{}, nil
	}
	span := set.getSpan()
	if expected := int(span.BlockCount+7) / 8; len(answer.Referenced) != expected {
		return resolution{}, errcode.New(errcode.Internal, "resolution of %d blocks has a bitmap of %d bytes, expected %d", span.BlockCount, len(answer.Referenced), expected)
	}
	var referenced fragment.Bitmap
	for bit := range int(span.BlockCount) {
		if answer.Referenced[bit/8]&(1<<(bit%8)) != 0 {
			referenced.Set(int(span.FirstBlock%format.FragmentBlocks) + bit)
		}
	}
	return resolution{referenced: set.blocks.And(referenced), unreferenced: set.blocks.AndNot(referenced)}, nil
}

// findGarbage confirms the referenced blocks of stored fragments, and returns changes of the given
// kind for the blocks that can never be referenced, live or damaged.
func (s *Server) findGarbage(ctx context.Context, infos []fragment.Info, kind fragment.ChangeKind) (garbage []fragment.Change, err error) {
	var sets []blockSet
	var unconfirmed []fragment.Bitmap
	for _, info := range infos {
		if blocks := info.Live.Or(info.Damaged); !blocks.IsEmpty() {
			sets = append(sets, blockSet{key: info.Key, blocks: blocks, operation: info.Operation})
			unconfirmed = append(unconfirmed, info.Unconfirmed)
		}
	}
	pushCount := s.deletions.pushCount.Load()
	resolutions, err := s.resolveBlocks(ctx, sets)
	if err != nil {
		return nil, err
	}
	var confirmations []fragment.Change
	for index, resolution := range resolutions {
		if blocks := resolution.referenced.And(unconfirmed[index]); !blocks.IsEmpty() {
			confirmations = append(confirmations, fragment.Change{Kind: fragment.Confirm, Key: sets[index].key, Blocks: blocks})
		}
		if blocks := resolution.unreferenced.AndNot(unconfirmed[index]); !blocks.IsEmpty() {
			garbage = append(garbage, fragment.Change{Kind: kind, Key: sets[index].key, Blocks: blocks})
		}
		// Only this operation is known to have failed. A resumed restore puts the same write ID under another.
		if blocks := resolution.unreferenced.And(unconfirmed[index]); !blocks.IsEmpty() {
			garbage = append(garbage, fragment.Change{Kind: kind, Key: sets[index].key, Blocks: blocks, IsConditional: true, Operation: sets[index].operation})
		}
	}
	// Metadata servers that were wiped and created anew would call everything unreferenced. A
	// heartbeat after their answer shows that it came from this directory's cluster.
	if len(garbage) > 0 {
		if err := s.refreshAssignment(ctx); err != nil {
			return nil, err
		}
	}
	if len(confirmations) > 0 {
		err = s.confirmResolved(ctx, confirmations, pushCount)
	}
	return garbage, err
}

// resolveOrphans settles the fragments that the feed has not confirmed: those whose operation failed,
// copies that arrived after their commit, and those that applyDeletions has left.
func (s *Server) resolveOrphans(ctx context.Context) error {
	putBefore := s.config.WallClock()
	// The copies of refused writes can be what fills this server. If they stayed for OrphanAge, retries would fill
	// each server in turn, and no two would have space at once.
	if !s.hasRefusedPut.Swap(false) {
		putBefore = putBefore.Add(-s.config.OrphanAge)
	}
	listPage := func(after *fragment.Key) ([]fragment.Info, error) {
		return s.store.ListUnconfirmed(after, putBefore, pageSize)
	}
	return visitPages(ctx, listPage, func(infos []fragment.Info) error {
		return s.eraseGarbageNow(ctx, slices.DeleteFunc(slices.Clone(infos), func(info fragment.Info) bool { return s.isShardFailing(info.Key.File) }))
	})
}

// eraseGarbageNow is eraseGarbage without the delay. It erases because a block may have been truncated before its
// copy arrived here, or before a crash brought it back.
func (s *Server) eraseGarbageNow(ctx context.Context, infos []fragment.Info) error {
	decisionTime := time.Now()
	garbage, err := s.findGarbage(ctx, infos, fragment.Erase)
	if err == nil && len(garbage) > 0 {
		err = s.applyDeletions(garbage, decisionTime)
	}
	return err
}

// visitPages calls visit with each page of a listing of the store.
func visitPages(ctx context.Context, listPage func(after *fragment.Key) ([]fragment.Info, error), visit func([]fragment.Info) error) error {
	for after := (*fragment.Key)(nil); ctx.Err() == nil; {
		infos, err := listPage(after)
		if err != nil || len(infos) == 0 {
			return err
		}
		if err := visit(infos); err != nil || len(infos) < pageSize {
			return err
		}
		after = &infos[len(infos)-1].Key
	}
	return ctx.Err()
}
