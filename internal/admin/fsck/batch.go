package fsck

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxBatchRanges bounds the random reads that one request costs a disk.
const maxBatchRanges = 32

// batch is the ranges of one Get request. They belong to one volume and one placement group.
type batch struct {
	ranges     []*wire.FragmentRange
	blockCount uint32
}

func (b batch) canAppend(blocks *wire.FragmentRange) bool {
	return len(b.ranges) < maxBatchRanges && b.blockCount+blocks.BlockCount <= format.FragmentBlocks && b.ranges[0].Volume == blocks.Volume
}

func splitIntoBatches(ranges []*wire.FragmentRange) (batches []batch) {
	for _, blocks := range ranges {
		if len(batches) == 0 || !batches[len(batches)-1].canAppend(blocks) {
			batches = append(batches, batch{})
		}
		last := &batches[len(batches)-1]
		last.ranges, last.blockCount = append(last.ranges, blocks), last.blockCount+blocks.BlockCount
	}
	return batches
}

// checkBatch adds the result of b to report. An intact batch costs one request per replica. After any
// failure, its ranges are checked individually.
func (c *checker) checkBatch(ctx context.Context, shard, group uint32, b batch, report *Report) error {
	if len(b.ranges) > 1 && c.isIntact(ctx, group, b) {
		report.BlockCount += uint64(b.blockCount)
		return nil
	}
	for _, blocks := range b.ranges {
		if err := c.checkRange(ctx, shard, group, blocks, report); err != nil {
			return err
		}
	}
	return nil
}

// isIntact reports whether every server of group supplies a good copy of every block of b.
func (c *checker) isIntact(ctx context.Context, group uint32, b batch) bool {
	cluster, err := c.meta.GetCluster(ctx)
	if err != nil {
		return false
	}
	servers := cluster.Placement.Groups[group].Servers
	for _, index := range servers {
		response, err := c.sendGet(ctx, groupReplica{cluster.Placement.Servers[index].Address, group}, &wire.GetRequest{Ranges: b.ranges})
		if err != nil || len(response.SealedBlocks) != int(b.blockCount)*format.SealedBlockSize {
			return false
		}
		remaining := response.SealedBlocks
		for _, blocks := range b.ranges {
			size := int(blocks.BlockCount) * format.SealedBlockSize
			if c.Authenticate != nil && c.Authenticate(ctx, blocks, remaining[:size]) != nil {
				return false
			}
			remaining = remaining[size:]
		}
	}
	return len(servers) > 0
}
