package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// A recovery can lose the map that opened a shard, and keep the shard.
func TestOnlyShardOutsideTopologyCountsAsLost(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		for shard := uint32(1); shard <= testShardCount+1; shard++ {
			sets, resolutions := make([]blockSet, 1), make([]resolution, 1)
			sets[0].blocks.Set(0)
			for file := &sets[0].key.File; format.GetFileShard(*file, testShardCount) != shard; {
				*file = format.NewFileIDAmong(testShardCount, testShardCount+1)
			}
			err := c.servers["s0"].resolveInLostShards(c.newContext(), sets, []int{0}, resolutions)
			if shard <= testShardCount {
				require.ErrorIs(c, err, errcode.Unavailable)
				require.Zero(c, resolutions[0])
			} else {
				require.NoError(c, err)
				require.Equal(c, resolution{unreferenced: sets[0].blocks}, resolutions[0])
			}
		}
	})
}

func TestMoveAfterRecoveryWaitsForEveryShard(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		server := c.servers["s0"]
		// The lock keeps heartbeats from replacing the assignments below.
		require.NoError(c, server.heartbeats.lock.Acquire(c.newContext(), 1))
		defer server.heartbeats.lock.Release(1)
		original := server.assignment.Load()
		defer server.assignment.Store(original)
		reconcileMove := func(openShardCount int) error {
			recovered := *original
			recovered.PlacementMap = &wire.PlacementMap{Epoch: format.GetRecoveryBase(1), Servers: original.Servers, Groups: original.Groups}
			recovered.followers = original.followers[:openShardCount]
			server.assignment.Store(&recovered)
			_, err := server.reconcileGroup(c.newContext(), pass{fenceEpoch: original.Groups[0].Epoch})
			return err
		}
		require.NoError(c, reconcileMove(testShardCount))
		require.ErrorContains(c, reconcileMove(testShardCount-1), "the cluster has 2 shards")
	})
}

func TestFailingShardDoesNotBlockMissingQueue(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		server, r := c.servers["s0"], c.parseRange("s0", c.writeBlocks(c.createFile(1), 0, 1))
		time.Sleep(time.Minute)
		// The lock keeps heartbeats from replacing the assignment, whose added shard answers no call.
		require.NoError(c, server.heartbeats.lock.Acquire(c.newContext(), 1))
		defer server.heartbeats.lock.Release(1)
		extended, failing := *server.assignment.Load(), newFollower(testShardCount+1, feedCursors{})
		failing.isFailing.Store(true)
		extended.followers = append(slices.Clone(extended.followers), failing)
		defer server.assignment.Store(server.assignment.Swap(&extended))

		unresolvable := r
		for format.GetFileShard(unresolvable.File, testShardCount) != failing.shard {
			unresolvable.File = format.NewFileIDAmong(testShardCount, testShardCount+1)
		}
		_, err := server.store.Apply([]fragment.Change{{Kind: fragment.Delete, Key: r.Key(), Blocks: r.Blocks()}})
		require.NoError(c, err)
		for _, missing := range []fragment.Range{unresolvable, r} {
			require.True(c, server.missing.push(blockSet{key: missing.Key(), blocks: missing.Blocks()}, time.Now(), 2))
		}
		time.Sleep(2 * time.Second)
		require.Zero(c, server.missing.getLength())
		info, err := server.store.GetInfo(r.Key())
		require.NoError(c, err)
		require.Equal(c, r.Blocks(), info.Live)
	})
}
