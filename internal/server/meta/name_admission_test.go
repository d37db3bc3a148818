package meta

import (
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
		var doneCount atomic.Int64
		for slot := range creationCount {
			request := newCreation(sessionID, slot)
			creations.Go(func() error {
				_, err := call(c, volumeShard, wire.ChangeNamespace, request)
				doneCount.Add(1)
				return err
			})
		}
		time.Sleep(roundTrip / 4)
		otherRequest := newCreation(otherSessionID, 0)
		creations.Go(func() error {
			_, err := call(&other, volumeShard, wire.ChangeNamespace, otherRequest)
			assert.Less(c, doneCount.Load(), int64(creationCount/4), "creations that preceded that of another device")
			return err
		})
		time.Sleep(roundTrip)
		var unappliedCount int
		for _, server := range c.servers {
			unappliedCount = max(unappliedCount, len(server.node.Group(volumeShard).ListUnappliedCommands()))
		}
		assert.Positive(c, unappliedCount)
		assert.Less(c, unappliedCount, creationCount/4, "commands in the log after the first round")
		require.NoError(c, creations.Wait())
	})
}

func TestLongerRoundsAdmitMoreCreations(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		const shortRoundTrip, longRoundTrip, clientCount, roundCount = 2 * time.Millisecond, 40 * time.Millisecond, 300, 5
		setRoundTrip := func(roundTrip time.Duration) {
			for index, config := range c.configs {
				c.network.SetLinkFaults(config.Name, c.configs[(index+1)%len(c.configs)].Name, simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
			}
		}
		sessionID := c.openSession()
		time.Sleep(10 * time.Second) // The shard elects its first leader.
		setRoundTrip(shortRoundTrip)
		var clients errgroup.Group
		var doneCount atomic.Int64
		var isStopped atomic.Bool
		for slot := range clientCount {
			request := c.newInodeCreation(sessionID, newFileID(), nil)
			request.Operation.Slot = uint32(slot)
			clients.Go(func() (err error) {
				for err == nil && !isStopped.Load() {
					file := newFileID()
					request = wire.DecodeStored[wire.ChangeNamespaceRequest](wire.MustMarshal(request))
					request.Operation.Sequence++
					request.GetCreate().File = file[:]
					_, err = call(c, volumeShard, wire.ChangeNamespace, request)
					doneCount.Add(1)
				}
				return err
			})
		}
		time.Sleep(5 * shortRoundTrip)
		setRoundTrip(longRoundTrip)
		time.Sleep(roundCount * longRoundTrip)
		doneCount.Store(0)
		time.Sleep(roundCount * longRoundTrip)
		assert.Greater(c, doneCount.Load()/roundCount, int64(clientCount/3), "creations per round")
		isStopped.Store(true)
		require.NoError(c, clients.Wait())
	})
}
