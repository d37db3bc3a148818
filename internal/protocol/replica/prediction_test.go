package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestDeletedVersionIsReportedDespiteHungDisk(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.withLock(func() { c.servers[1].stalled = true })
		request := &wire.GetRequest{Ranges: []*wire.FragmentRange{newRange(0, 1)}}
		for range 3 { // Each replica is asked first once.
			start := time.Now()
			require.ErrorIs(t, c.client.GetPredicted(newContext(t), request, nil), errcode.DataMissing)
			require.Less(t, time.Since(start), 200*time.Millisecond)
		}

		c.moveGroup([]uint32{0, 1, 2}, nil)
		c.withLock(func() { c.placement.Servers[1].Down = true })
		_, err := c.putBlock(t, 1) // It learns of the new map.
		require.NoError(t, err)
		start := time.Now()
		require.ErrorIs(t, c.getBlocks(t, 0), replica.ErrReplicaUnreachable)
		require.Less(t, time.Since(start), 3*time.Second)
	})
}
