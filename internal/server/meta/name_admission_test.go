package meta

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestBurstOfCreationsWaitsOutsideTheLog(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		const roundTrip, creationCount = 20 * time.Millisecond, 1000
		newCreation := func(sessionID uint64, slot int) *wire.ChangeNamespaceRequest {
			request := c.newInodeCreation(sessionID, newFileID(), &wire.EntryKey{Parent: format.RootID[:], NameHash: []byte(rand.Text() + rand.Text())[:wire.NameHashSize]})
			request.Operation.Slot = uint32(slot)
			return request
		}
		pool := rpc.NewPool(c.network.NewHost("other", rpc.Peer{Role: rpc.RoleClient, Name: "other"}))
		defer pool.Close()
		other := *c
		other.client = metaclient.New(pool, c.client.GetAddresses())
		pool.SetClusterID(mustCall(c, format.ClusterGroup, wire.GetCluster, &wire.GetClusterRequest{}).Placement.ClusterId)
		sessionID, otherSessionID := c.openSession(), other.openSession()
		mustCall(c, volumeShard, wire.ChangeNamespace, newCreation(sessionID, 0))
		mustCall(&other, volumeShard, wire.ChangeNamespace, newCreation(otherSessionID, 0))
		for index, config := range c.configs {
			c.network.SetLinkFaults(config.Name, c.configs[(index+1)%len(c.configs)].Name, simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
		}

		var creations errgroup.Group
		for slot := range creationCount {
			request := newCreation(sessionID, slot)
			creations.Go(func() error {
				_, err := call(c, volumeShard, wire.ChangeNamespace, request)
				return err
			})
		}
		time.Sleep(roundTrip / 4)
		var unappliedCount int
		for _, server := range c.servers {
			unappliedCount = max(unappliedCount, len(server.node.Group(volumeShard).ListUnappliedCommands()))
		}
		require.Positive(c, unappliedCount)
		require.Less(c, unappliedCount, 70)
		start := time.Now()
		mustCall(&other, volumeShard, wire.ChangeNamespace, newCreation(otherSessionID, 0))
		require.Less(c, time.Since(start), 3*roundTrip, "the creation of another device")
		require.NoError(c, creations.Wait())
	})
}
