package storage

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/receipt"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// putConcurrently puts large fragments, and returns how many copies the client uploaded in total.
func (c *testCluster) putConcurrently(putCount int, blockCount uint32) (puts []*wire.PutRequest, uploadCount int) {
	for range putCount {
		puts = append(puts, c.newPut(format.FileID{1}, 0, blockCount))
	}
	before := c.pool.GetTraffic()
	var tasks sync.WaitGroup
	for _, put := range puts {
		tasks.Go(func() {
			_, err := c.replicas.Put(c.newContext(), put)
			assert.NoError(c, err)
		})
	}
	tasks.Wait()
	return puts, int(c.pool.GetTraffic().Sub(before).ByteCount) / len(puts[0].SealedBlocks)
}

// setClientLink reconnects the client, so that it measures its distance again.
func (c *testCluster) setClientLink(link simnet.Faults) {
	c.net.SetHostFaults("client", link)
	c.net.ResetConnections("client")
	time.Sleep(time.Millisecond)
	c.getPlacement()
}

func TestLargePutIsUploadedOnceFromDistantClient(t *testing.T) {
	for name, test := range map[string]struct {
		link        simnet.Faults
		uploadCount int
	}{
		"LAN":       {simnet.Faults{MinDelay: time.Millisecond}, 3},
		"50 Mbit/s": {simnet.Faults{MinDelay: 15 * time.Millisecond, BytesPerSecond: 6 << 20}, 1},
		"3 Mbit/s":  {simnet.Faults{MinDelay: 50 * time.Millisecond, BytesPerSecond: 400 << 10}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, nil, func(c *testCluster) {
				c.setClientLink(test.link)
				puts, uploadCount := c.putConcurrently(6, format.FragmentBlocks)
				require.Equal(c, test.uploadCount*len(puts), uploadCount)
				time.Sleep(10 * time.Millisecond)
				for _, put := range puts {
					require.Equal(c, 3, c.countCopies(put.Range))
				}
			})
		})
	}
}

func TestSmallPutNeverWaitsForKeys(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		const roundTrip = 30 * time.Millisecond
		c.net.SetHostFaults("client", simnet.Faults{MinDelay: roundTrip / 2})
		for _, expectedUploadCount := range []int{3, 1, 1} {
			put := c.newPut(format.FileID{1}, 0, 1)
			before, start := c.pool.GetTraffic(), time.Now()
			_, err := c.replicas.Put(c.newContext(), put)
			require.NoError(c, err)
			require.Less(c, time.Since(start), 2*roundTrip, "on the virtual clock")
			require.EqualValues(c, expectedUploadCount, c.pool.GetTraffic().Sub(before).ByteCount/format.SealedBlockSize)
		}
	})
}

func TestOneFailedServerDelaysPutBriefly(t *testing.T) {
	for name, inject := range map[string]func(*testCluster){
		"paused":              func(c *testCluster) { c.net.Pause("s1") },
		"stopped":             func(c *testCluster) { require.NoError(c, c.servers["s1"].Close()) },
		"cut off from client": func(c *testCluster) { c.net.Partition([]string{"s1"}, []string{"client"}) },
		"cut off from peers":  func(c *testCluster) { c.net.Partition([]string{"s1"}, []string{"s0", "s2"}) },
	} {
		for state, test := range map[string]struct{ warmupCount, blockCount uint32 }{
			"large without keys": {0, 64}, "large with keys": {3, 64}, "small without keys": {0, 1}, "small with keys": {3, 1},
		} {
			t.Run(name+" "+state, func(t *testing.T) {
				runCluster(t, 3, nil, func(c *testCluster) {
					defer c.net.Resume("s1")
					c.setClientLink(simnet.Faults{MinDelay: 5 * time.Millisecond})
					for index := range uint32(12) {
						if index == test.warmupCount {
							inject(c)
						}
						start := time.Now()
						c.putConcurrently(1, test.blockCount)
						require.LessOrEqual(c, time.Since(start), 250*time.Millisecond, "put %d, on the virtual clock", index)
					}
				})
			})
		}
	}
}

func TestForwardingResumesAfterPeersRestart(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		c.putConcurrently(1, 8)
		for _, name := range []string{"s0", "s1", "s2"} {
			require.NoError(c, c.servers[name].Close())
			c.startServer(name, c.disks[name])
		}
		c.waitUntilHealthy()
		_, uploadCount := c.putConcurrently(1, 8)
		require.Equal(c, 3, uploadCount, "the cached keys are stale")
		time.Sleep(time.Second) // The failed forwarder counts as slow for this long.
		c.putConcurrently(1, 8) // It fetches the new keys.
		time.Sleep(time.Millisecond)
		_, uploadCount = c.putConcurrently(3, 8)
		require.Equal(c, 3, uploadCount)
	})
}

func TestForwardedPutNeedsAuthenticatorAndAccess(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		forwarder := rpc.NewPool(c.net.NewHost("forwarder", rpc.Peer{Role: rpc.RoleStorage, Name: "forwarder"}))
		defer forwarder.Close()
		forwardPut := func(origin rpc.Peer, modify func(*wire.PutRequest)) (copyCount int, err error) {
			put := c.newPut(format.FileID{1}, 0, 1)
			authenticator := c.servers["s0"].receiptSecret.DeriveKey(origin).ComputeAuthenticator(receipt.HashPut(put))
			put.Origin = &wire.PutOrigin{Role: uint32(origin.Role), Name: origin.Name, IsMember: origin.IsMember, Authenticator: authenticator}
			modify(put)
			_, err = wire.Put.Call(c.newContext(), forwarder, "s0:1", put)
			return c.countCopies(put.Range), err
		}
		owner, keepPut := rpc.Peer{Role: rpc.RoleClient, Name: "client"}, func(*wire.PutRequest) {}
		copyCount, err := forwardPut(owner, keepPut)
		require.NoError(c, err)
		require.Equal(c, 1, copyCount)

		for name, modify := range map[string]func(*wire.PutRequest){
			"no origin":     func(put *wire.PutRequest) { put.Origin = nil },
			"other role":    func(put *wire.PutRequest) { put.Origin.Role = uint32(rpc.RoleMeta) },
			"other content": func(put *wire.PutRequest) { put.SealedBlocks[100]++ },
			"other block":   func(put *wire.PutRequest) { put.Range.FirstBlock++ },
		} {
			copyCount, err := forwardPut(owner, modify)
			require.ErrorIs(c, err, errcode.PermissionDenied, name)
			require.Zero(c, copyCount, name)
		}
		for expected, origin := range map[string]rpc.Peer{
			"not a member of volume": {Role: rpc.RoleClient, Name: "client", IsMember: true},
			"does not belong to":     {Role: rpc.RoleClient, Name: "other"},
		} {
			copyCount, err := forwardPut(origin, keepPut)
			require.ErrorContains(c, err, expected)
			require.Zero(c, copyCount, expected)
		}
	})
}

func TestPutIsForwardedOnlyWithinItsGroup(t *testing.T) {
	runCluster(t, 3, nil, func(c *testCluster) {
		put := c.newPut(format.FileID{1}, 0, 1)
		for _, name := range []string{"s0", "meta", ""} {
			put.Forwards = []*wire.PutForward{{Server: name}}
			require.ErrorIs(c, c.sendPut(put, "s0"), errcode.StalePlacement)
		}
		put.Forwards = []*wire.PutForward{{Server: "s1"}, {Server: "s2"}, {Server: "s1"}}
		require.ErrorIs(c, c.sendPut(put, "s0"), errcode.InvalidArgument)
		require.Zero(c, c.countCopies(put.Range))
	})
}
