package metaclient_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// serverNames are host names and addresses alike.
var serverNames = []string{"m0", "m1", "m2", "m3", "m4"}

// fakeCluster serves OpenSession on its leader only, and GetCluster everywhere.
type fakeCluster struct {
	net    *simnet.Net
	pool   *rpc.Pool
	client *metaclient.Client
	// leader is the name that followers redirect to.
	leader atomic.Value
	// stalled is a server that answers pings but no request.
	stalled atomic.Value
	// execute is the leader's handler.
	execute                                   func(context.Context) error
	epoch                                     atomic.Uint64
	requestCount, executedCount, refreshCount atomic.Int64
}

func runWithCluster(t *testing.T, test func(*testing.T, *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &fakeCluster{net: simnet.New(1), execute: func(context.Context) error { return nil }}
		c.net.SetFaults(simnet.Faults{MinDelay: time.Millisecond})
		c.leader.Store("m2")
		c.stalled.Store("")
		for _, name := range serverNames {
			c.startServer(t, name, rpc.RoleMeta)
		}
		c.pool = rpc.NewPool(c.net.NewHost("client", rpc.Peer{Role: rpc.RoleClient, Name: "client"}))
		t.Cleanup(c.pool.Close)
		c.client = metaclient.New(c.pool, serverNames)
		test(t, c)
	})
}

func (c *fakeCluster) startServer(t *testing.T, name string, role rpc.Role) {
	server := rpc.NewServer(nil)
	wire.OpenSession.Handle(server, func(ctx context.Context, _ rpc.Peer, _ *wire.SessionRequest) (*wire.Session, error) {
		c.requestCount.Add(1)
		if c.stalled.Load() == name {
			<-ctx.Done()
		}
		if leader := c.leader.Load().(string); leader != name {
			return nil, &errcode.Error{Code: errcode.NotLeader, Redirect: leader}
		}
		c.executedCount.Add(1)
		return &wire.Session{}, c.execute(ctx)
	})
	wire.GetCluster.Handle(server, func(_ context.Context, _ rpc.Peer, request *wire.GetClusterRequest) (*wire.ClusterInfo, error) {
		c.refreshCount.Add(1)
		if request.KnownEpoch != 0 && request.KnownEpoch == c.epoch.Load() {
			return &wire.ClusterInfo{MetaAddresses: serverNames}, nil
		}
		return &wire.ClusterInfo{MetaAddresses: serverNames, Placement: &wire.PlacementMap{Epoch: c.epoch.Load()}}, nil
	})
	network := c.net.NewHost(name, rpc.Peer{Role: role, Name: name})
	proxyPool := rpc.NewPool(network)
	t.Cleanup(proxyPool.Close)
	server.EnableForwarding(proxyPool, func(string) bool { return true })
	server.EnableDelivery(func(rpc.Peer) error { return nil })
	listener, err := network.Listen(name)
	require.NoError(t, err)
	go server.Serve(listener) //nolint:errcheck // A crash ends Serve with an error.
	t.Cleanup(server.Close)
}

// call returns the simulated duration of one call with a timeout of 30 s.
func (c *fakeCluster) call(t *testing.T) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	start := time.Now()
	_, err := metaclient.Call(ctx, c.client, 1, wire.OpenSession, &wire.SessionRequest{})
	return time.Since(start), err
}

func (c *fakeCluster) requireCall(t *testing.T) time.Duration {
	elapsed, err := c.call(t)
	require.NoError(t, err)
	return elapsed
}

func TestRedirectIsFollowedAndRemembered(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		require.Equal(t, 4*time.Millisecond, c.requireCall(t))
		require.Equal(t, 2*time.Millisecond, c.requireCall(t))
		require.EqualValues(t, 3, c.requestCount.Load())
		require.InDelta(t, 2*time.Millisecond, c.client.GetRoundTrip(), float64(time.Microsecond))
	})
}

func TestFailoverAddsLittleToElection(t *testing.T) {
	const electionTime = 1200 * time.Millisecond
	client, others, leader := []string{"client"}, []string{"client", "m0", "m1", "m3", "m4"}, []string{"m2"}
	for name, fault := range map[string]struct {
		inject func(*fakeCluster)
		// isForwardable is set if the followers still reach the old leader.
		isForwardable bool
	}{
		"crashed":               {inject: func(c *fakeCluster) { c.net.Crash("m2") }},
		"paused":                {inject: func(c *fakeCluster) { c.net.Pause("m2") }},
		"requests blocked":      {inject: func(c *fakeCluster) { c.net.PartitionOneWay(client, leader) }, isForwardable: true},
		"responses blocked":     {inject: func(c *fakeCluster) { c.net.PartitionOneWay(leader, client) }, isForwardable: true},
		"all requests blocked":  {inject: func(c *fakeCluster) { c.net.PartitionOneWay(others, leader) }},
		"all responses blocked": {inject: func(c *fakeCluster) { c.net.PartitionOneWay(leader, others) }},
		"handler stalled":       {inject: func(c *fakeCluster) { c.stalled.Store("m2") }},
		"two paused":            {inject: func(c *fakeCluster) { c.net.Pause("m2"); c.net.Pause("m3") }},
	} {
		for _, successor := range []string{"m0", "m1", "m4"} {
			t.Run(name+"/"+successor, func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, c *fakeCluster) {
					c.requireCall(t)
					fault.inject(c)
					faultTime := time.Now()
					time.AfterFunc(electionTime, func() { c.leader.Store(successor) })
					if fault.isForwardable {
						// These calls do not wait for the election: the old leader answers them.
						require.Less(t, c.requireCall(t), time.Second)
						require.Equal(t, 6*time.Millisecond, c.requireCall(t), "one redirect and one forwarded request")
						time.Sleep(electionTime - time.Since(faultTime))
						synctest.Wait()
					}
					c.requireCall(t)
					require.Less(t, time.Since(faultTime), electionTime+600*time.Millisecond)
					require.Less(t, c.requestCount.Load(), int64(30))
					require.Equal(t, 2*time.Millisecond, c.requireCall(t))
				})
			})
		}
	}
}

func TestUnreachableLeaderGetsForwardedCalls(t *testing.T) {
	client, leader := []string{"client"}, []string{"m2"}
	for name, inject := range map[string]func(*simnet.Net){
		"requests blocked":  func(net *simnet.Net) { net.PartitionOneWay(client, leader) },
		"responses blocked": func(net *simnet.Net) { net.PartitionOneWay(leader, client) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *fakeCluster) {
				c.requireCall(t)
				inject(c.net)
				require.Less(t, c.requireCall(t), time.Second)
				c.executedCount.Store(0)
				for range 100 {
					require.Less(t, c.requireCall(t), 10*time.Millisecond)
					time.Sleep(200 * time.Millisecond)
				}
				require.EqualValues(t, 100, c.executedCount.Load())

				c.net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, LossRate: 0.05, DuplicationRate: 0.1, ResetRate: 0.01})
				for range 100 {
					c.requireCall(t)
				}

				c.net.SetFaults(simnet.Faults{MinDelay: time.Millisecond})
				c.net.Heal()
				for range 3 {
					time.Sleep(time.Second)
					c.requireCall(t)
				}
				require.Equal(t, 2*time.Millisecond, c.requireCall(t), "calls are direct again")
			})
		})
	}
}

func TestLongCallIsNeitherAbandonedNorFlooded(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.execute = func(ctx context.Context) error {
			select {
			case <-time.After(20 * time.Second):
			case <-ctx.Done():
			}
			return ctx.Err()
		}
		require.Equal(t, 20*time.Second+4*time.Millisecond, c.requireCall(t))
		require.EqualValues(t, 1, c.executedCount.Load())
		require.LessOrEqual(t, c.requestCount.Load(), int64(40))
	})
}

func TestCallsSurviveLossDuplicationAndResets(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.net.SetFaults(simnet.Faults{MaxDelay: time.Millisecond, LossRate: 0.05, DuplicationRate: 0.1, ReorderRate: 0.1, ResetRate: 0.01})
		for range 500 {
			c.requireCall(t)
		}
		require.Greater(t, c.executedCount.Load(), int64(500))
	})
}

func TestOverloadedIsRetriedOnTheSameServerWithBackoff(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		end := time.Now().Add(time.Second)
		c.execute = func(context.Context) error {
			if time.Now().Before(end) {
				return errcode.Overloaded
			}
			return errcode.FileDeleted
		}
		_, err := c.call(t)
		require.ErrorIs(t, err, errcode.FileDeleted)
		require.Equal(t, c.executedCount.Load()+1, c.requestCount.Load())
		require.Less(t, c.executedCount.Load(), int64(20))
	})
}

func TestTimeoutNamesLastCause(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.leader.Store("")
		elapsed, err := c.call(t)
		require.Equal(t, 30*time.Second, elapsed)
		require.Equal(t, errcode.Unavailable, errcode.GetCode(err))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorContains(t, err, "not the leader")
	})
}

func TestRefusalIsFinalOnlyFromMajority(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		replaceServer := func(name string) {
			c.net.Crash(name)
			c.startServer(t, name, rpc.RoleStorage)
		}
		replaceServer("m1")
		c.requireCall(t)
		replaceServer("m2")
		replaceServer("m3")
		replaceServer("m4")
		_, err := c.call(t)
		require.ErrorIs(t, err, errcode.PermissionDenied)
	})
}

func TestClusterAddressesReplaceSeeds(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.client = metaclient.New(c.pool, slices.Clone(serverNames[:1]))
		_, err := c.client.GetCluster(t.Context())
		require.NoError(t, err)
		c.net.Crash("m0")
		c.requireCall(t)

		c.client = metaclient.New(c.pool, nil)
		_, err = c.call(t)
		require.ErrorIs(t, err, errcode.InvalidArgument)
	})
}

func TestClusterCache(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		getEpoch := func(load func(context.Context) (*wire.ClusterInfo, error)) uint64 {
			cluster, err := load(t.Context())
			assert.NoError(t, err)
			return cluster.GetPlacement().GetEpoch()
		}
		require.Zero(t, getEpoch(c.client.GetCluster))
		c.epoch.Store(1)
		require.Zero(t, getEpoch(c.client.GetCluster))
		c.client.NotePlacementEpoch(1)
		require.EqualValues(t, 1, getEpoch(c.client.GetCluster))

		// Refreshes that begin while another's response is in transit share one new read.
		var refreshes sync.WaitGroup
		refreshes.Go(func() { assert.EqualValues(t, 1, getEpoch(c.client.RefreshCluster)) })
		time.Sleep(1500 * time.Microsecond)
		c.epoch.Store(2)
		for range 100 {
			refreshes.Go(func() { assert.EqualValues(t, 2, getEpoch(c.client.RefreshCluster)) })
		}
		refreshes.Wait()
		require.EqualValues(t, 4, c.refreshCount.Load())
	})
}

func TestCongestedLeaderGetsOneCopyOfEachRequest(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.execute = func(context.Context) error {
			time.Sleep(2500 * time.Millisecond)
			return nil
		}
		c.requireCall(t)
		time.Sleep(time.Second)
		c.requestCount.Store(0)
		for range 10 {
			c.requireCall(t)
		}
		require.EqualValues(t, 10, c.requestCount.Load())

		c.execute = func(context.Context) error { return nil }
		time.Sleep(time.Minute)
		c.stalled.Store("m2")
		c.leader.Store("m0")
		require.Less(t, c.requireCall(t), 600*time.Millisecond, "the latency peak has decayed")
	})
}

func TestRefreshKeepsUnchangedPlacement(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.epoch.Store(7)
		first, err := c.client.GetCluster(t.Context())
		require.NoError(t, err)
		second, err := c.client.RefreshCluster(t.Context())
		require.NoError(t, err)
		require.Same(t, first.Placement, second.Placement)
	})
}
