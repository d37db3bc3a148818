package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/wire"
)

// upload seals the blocks of a draft and makes them durable.
type upload struct {
	file      *file
	keys      *fileKeys
	operation *wire.OperationID
	blocks    map[uint64][]byte
	// useReserve lets the puts succeed on full disks.
	useReserve bool
	// lease, if not nil, is told of each stored fragment.
	lease *lease
}

// run puts each run of consecutive blocks under a fresh write ID, and returns the ascending extents
// once a quorum holds every fragment.
func (u *upload) run(ctx context.Context) ([]*wire.Extent, error) {
	type fragment struct {
		blocks extent
		parent *wire.Extent
	}
	var extents []*wire.Extent
	var fragments []fragment
	for _, run := range getRuns(slices.Sorted(maps.Keys(u.blocks))) {
		writeID := format.NewWriteID()
		parent := &wire.Extent{FirstBlock: run.first, BlockCount: uint32(run.end - run.first), WriteId: writeID[:], KeyEpoch: u.keys.epoch}
		extents = append(extents, parent)
		for first, count := range format.SplitRange(run.first, run.end-run.first, format.FragmentBlocks) {
			fragments = append(fragments, fragment{blocks: extent{first: first, end: first + count, writeID: writeID}, parent: parent})
		}
	}

	var mutex sync.Mutex
	return extents, runParallel(ctx, fragments, func(ctx context.Context, next fragment) error {
		epoch, err := u.putFragment(ctx, next.blocks)
		if err != nil {
			return fmt.Errorf("store blocks [%d, %d) of file %v: %w", next.blocks.first, next.blocks.end, u.file.id, err)
		}
		u.lease.noteProgress()
		mutex.Lock()
		defer mutex.Unlock()
		if next.parent.PlacementEpoch == 0 || epoch < next.parent.PlacementEpoch {
			next.parent.PlacementEpoch = epoch
		}
		return nil
	})
}

func (u *upload) putFragment(ctx context.Context, blocks extent) (placementEpoch uint64, err error) {
	sealed := make([]byte, (blocks.end-blocks.first)*format.SealedBlockSize)
	for index := blocks.first; index < blocks.end; index++ {
		destination := sealed[(index-blocks.first)*format.SealedBlockSize:][:format.SealedBlockSize]
		u.keys.SealBlock(destination, u.blocks[index], index, blocks.writeID)
	}
	client := u.file.volume.client
	ctx, cancel := client.withTimeout(ctx)
	defer cancel()
	return client.storage.Put(ctx, &wire.PutRequest{
		Range:        u.file.newFragmentRange(blocks),
		Operation:    u.operation,
		UseReserve:   u.useReserve,
		SealedBlocks: sealed,
	})
}

// getRuns groups ascending block indices into ranges.
func getRuns(indices []uint64) []extent {
	var runs []extent
	for _, index := range indices {
		runs = appendBlock(runs, index, format.WriteID{})
	}
	return runs
}
