package meta

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// usageIdleTimeout is the time without a commit after which a volume's usage is no longer polled.
	usageIdleTimeout = 10 * time.Second
	maxPolledVolumes = 16384
)

// usageCache holds what the volumes with a quota use in each shard, as of the last poll. It stands in for the shards
// of which this server has no replica, so that a commit need not wait for them. It is unused from feature level 2 on.
type usageCache struct {
	// volumeAdded starts a poll before it is due.
	volumeAdded chan struct{}

	mutex    failstop.Mutex
	byVolume map[uint64]*volumeUsage
}

type volumeUsage struct {
	// blockCounts has shard i at index i-1. It is nil until the first poll, and is replaced, never modified.
	blockCounts []uint64
	useTime     time.Time
	waiters     []func([]uint64, error)
}

func newUsageCache() *usageCache {
	return &usageCache{volumeAdded: make(chan struct{}, 1), byVolume: map[uint64]*volumeUsage{}}
}

// getBlockCounts passes a volume's block counts to done: at once, or after the volume's first poll.
func (c *usageCache) getBlockCounts(volume uint64, done func([]uint64, error)) {
	c.mutex.Lock()
	usage := c.byVolume[volume]
	if usage == nil && len(c.byVolume) >= maxPolledVolumes {
		c.mutex.Unlock()
		done(nil, errcode.New(errcode.Overloaded, "%d volumes with a quota are growing at once", maxPolledVolumes))
		return
	}
	if usage == nil {
		usage = &volumeUsage{}
		c.byVolume[volume] = usage
		select {
		case c.volumeAdded <- struct{}{}:
		default:
		}
	}
	blockCounts := usage.blockCounts
	if usage.useTime = time.Now(); blockCounts == nil {
		usage.waiters = append(usage.waiters, done)
	}
	c.mutex.Unlock()
	if blockCounts != nil {
		done(blockCounts, nil)
	}
}

// listActiveVolumes forgets the other volumes.
func (c *usageCache) listActiveVolumes() []uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.byVolume, func(_ uint64, usage *volumeUsage) bool {
		return usage.blockCounts != nil && time.Since(usage.useTime) > usageIdleTimeout
	})
	return slices.Collect(maps.Keys(c.byVolume))
}

// recordPoll keeps the previous count of a shard that did not answer.
func (c *usageCache) recordPoll(volumes []uint64, factsByShard []*wire.ShardFacts) {
	for volumeIndex, volume := range volumes {
		c.mutex.Lock()
		usage, blockCounts := c.byVolume[volume], make([]uint64, len(factsByShard))
		copy(blockCounts, usage.blockCounts)
		for shardIndex, facts := range factsByShard {
			if facts != nil {
				blockCounts[shardIndex] = facts.UsedBlocks[volumeIndex]
			}
		}
		waiters := usage.waiters
		usage.blockCounts, usage.waiters = blockCounts, nil
		c.mutex.Unlock()
		for _, done := range waiters {
			done(blockCounts, nil)
		}
	}
}

// pollUsage sends one query to each shard for all volumes together.
func (s *Server) pollUsage(ctx context.Context) {
	for {
		select {
		case <-time.After(s.config.PollInterval):
		case <-s.usage.volumeAdded:
		case <-ctx.Done():
			return
		}
		if volumes := s.usage.listActiveVolumes(); len(volumes) > 0 {
			facts, _ := s.queryAllShards(ctx, &wire.ShardQuery{UsageVolumes: volumes}, s.queryShard)
			s.usage.recordPoll(volumes, facts)
		}
	}
}
