package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// message is any message with one bytes field.
type message = wire.GetResponse

var (
	echoMethod   = rpc.NewMethod[message, message](1, "Echo", rpc.RoleMeta, rpc.RoleClient)
	inlineMethod = rpc.NewMethod[message, message](2, "InlineEcho", rpc.RoleMeta, rpc.RoleClient)
	// testMethod has the handler that each test registers.
	testMethod = rpc.NewMethod[message, message](3, "Test", rpc.RoleMeta, rpc.RoleClient)

	serverPeer = rpc.Peer{Role: rpc.RoleMeta, Name: "server"}
	clientPeer = rpc.Peer{Role: rpc.RoleClient, Name: "client"}
)

func newMessage(size int) *message { return &message{SealedBlocks: make([]byte, size)} }

type fixture struct {
	net     *simnet.Net
	server  *rpc.Server
	pool    *rpc.Pool
	address string
}

// startServer serves the two echo methods until the test ends.
func startServer(t testing.TB, network rpc.Network, address string) (*rpc.Server, string) {
	server := rpc.NewServer(nil)
	echoMethod.Handle(server, func(_ context.Context, _ rpc.Peer, request *message) (*message, error) { return request, nil })
	inlineMethod.HandleInline(server, func(_ rpc.Peer, request *message, reply func(*message, error)) { reply(request, nil) })
	listener, err := network.Listen(address)
	require.NoError(t, err)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		server.Close()
		assert.NoError(t, <-served)
	})
	return server, listener.Address()
}

func newPool(t testing.TB, network rpc.Network) *rpc.Pool {
	pool := rpc.NewPool(network)
	t.Cleanup(pool.Close)
	return pool
}

// runSimulated runs test in a bubble, with an established connection.
func runSimulated(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{net: simnet.New(1)}
		f.server, f.address = startServer(t, f.net.NewHost("server", serverPeer), "server:1")
		f.pool = newPool(t, f.net.NewHost("client", clientPeer))
		require.NoError(t, f.call(t.Context(), echoMethod, 1))
		test(t, f)
	})
}

func (f *fixture) call(ctx context.Context, method *rpc.Method[message, message], size int) error {
	_, err := method.Call(ctx, f.pool, f.address, newMessage(size))
	return err
}

func (f *fixture) start(method *rpc.Method[message, message], size int, timeout time.Duration) <-chan error {
	done := make(chan error, 1)
	method.Start(f.pool, f.address, newMessage(size), timeout, func(_ *message, err error) { done <- err })
	return done
}

func (f *fixture) getStatus() rpc.ServerStatus {
	return f.pool.GetServerStatus(f.address, rpc.RoleMeta)
}

// handleUntilCanceled registers a handler that blocks, and returns a channel with the end of its ctx.
func (f *fixture) handleUntilCanceled() <-chan error {
	ended := make(chan error, 1)
	testMethod.Handle(f.server, func(ctx context.Context, _ rpc.Peer, _ *message) (*message, error) {
		<-ctx.Done()
		ended <- ctx.Err()
		return nil, ctx.Err()
	})
	return ended
}

// checkConcurrentEchoes sends distinct payloads of sizes around each buffer boundary.
func checkConcurrentEchoes(t *testing.T, f *fixture) {
	sizes := []int{0, 1, 100, 4140, 16 << 10, 68<<10 - 23, 68<<10 - 22, 256 << 10, 1<<20 + 7}
	var callers sync.WaitGroup
	for caller := range 16 {
		callers.Go(func() {
			method := []*rpc.Method[message, message]{echoMethod, inlineMethod}[caller%2]
			for index := range sizes {
				size := sizes[(index+caller)%len(sizes)]
				payload := bytes.Repeat([]byte{byte(caller), byte(index), 0xff}, size/3+1)[:size]
				response, err := method.Call(t.Context(), f.pool, f.address, &message{SealedBlocks: payload})
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(payload, response.GetSealedBlocks()), "caller %d, size %d", caller, size)
			}
		})
	}
	callers.Wait()
}

func TestResponsesMatchCallsUnderReorderingAndDuplication(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.net.SetFaults(simnet.Faults{MaxDelay: time.Millisecond, ReorderRate: 0.3, DuplicationRate: 0.3})
		checkConcurrentEchoes(t, f)
	})
}

func TestHandlerErrorsCrossTheNetwork(t *testing.T) {
	notLeader := &errcode.Error{Code: errcode.NotLeader, Message: "group 3", Redirect: "meta2:1"}
	for name, c := range map[string]struct {
		returned error
		expected *errcode.Error
	}{
		"detailed":     {notLeader, notLeader},
		"wrapped":      {fmt.Errorf("commit: %w", notLeader), &errcode.Error{Code: errcode.NotLeader, Message: "commit: group 3", Redirect: "meta2:1"}},
		"bare code":    {errcode.NoSpace, &errcode.Error{Code: errcode.NoSpace}},
		"unclassified": {errors.New("defect"), errcode.New(errcode.Internal, "defect")},
		"context":      {context.Canceled, errcode.New(errcode.Unavailable, "context canceled")},
		"shutdown":     {errcode.Closed, errcode.New(errcode.Unavailable, "already closed")},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				testMethod.Handle(f.server, func(context.Context, rpc.Peer, *message) (*message, error) { return nil, c.returned })
				require.Equal(t, c.expected, f.call(t.Context(), testMethod, 1))
			})
		})
	}
}

func TestRolesAreEnforcedOnBothSides(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		metaOnly := rpc.NewMethod[message, message](4, "MetaOnly", rpc.RoleMeta, rpc.RoleMeta)
		storageServed := rpc.NewMethod[message, message](5, "StorageServed", rpc.RoleStorage, rpc.RoleClient)
		for _, method := range []*rpc.Method[message, message]{metaOnly, storageServed} {
			method.HandleInline(f.server, func(rpc.Peer, *message, func(*message, error)) { t.Errorf("%s was executed", method.Name()) })
			require.ErrorIs(t, f.call(t.Context(), method, 100), errcode.PermissionDenied)
		}
		require.ErrorIs(t, f.call(t.Context(), testMethod, 100), errcode.UnsupportedVersion)
		require.NoError(t, f.call(t.Context(), echoMethod, 1))
	})
}

func TestMessageSizeLimit(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		const largest = rpc.MaxMessageSize - 5 // The field's tag and length take 5 bytes.
		require.NoError(t, f.call(t.Context(), echoMethod, largest))
		require.ErrorIs(t, f.call(t.Context(), echoMethod, largest+1), errcode.TooLarge)
		testMethod.Handle(f.server, func(context.Context, rpc.Peer, *message) (*message, error) { return newMessage(largest + 1), nil })
		require.ErrorIs(t, f.call(t.Context(), testMethod, 1), errcode.TooLarge)
	})
}

func TestDeadlineReachesHandler(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		ended := f.handleUntilCanceled()
		f.net.SetFaults(simnet.Faults{MinDelay: time.Millisecond})
		ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
		defer cancel()
		start := time.Now()
		err := f.call(ctx, testMethod, 1)
		require.ErrorIs(t, err, errcode.Unavailable)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, context.DeadlineExceeded, <-ended)
		require.Equal(t, 7*time.Second+time.Millisecond, time.Since(start))
	})
}

func TestStartTimesOutWithoutReply(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		testMethod.HandleInline(f.server, func(rpc.Peer, *message, func(*message, error)) {})
		start := time.Now()
		require.ErrorIs(t, <-f.start(testMethod, 1, 250*time.Millisecond), errcode.Unavailable)
		require.WithinRange(t, time.Now(), start.Add(250*time.Millisecond), start.Add(350*time.Millisecond))
	})
}

func TestCloseEndsCallsAndHandlers(t *testing.T) {
	t.Run("pool", func(t *testing.T) {
		runSimulated(t, func(t *testing.T, f *fixture) {
			ended, done := f.handleUntilCanceled(), f.start(testMethod, 1, 0)
			synctest.Wait()
			f.pool.Close()
			require.ErrorIs(t, <-done, errcode.Closed)
			require.Equal(t, context.Canceled, <-ended)
			require.ErrorIs(t, f.call(t.Context(), echoMethod, 1), errcode.Closed)
		})
	})
	t.Run("server", func(t *testing.T) {
		runSimulated(t, func(t *testing.T, f *fixture) {
			ended, done := f.handleUntilCanceled(), f.start(testMethod, 1, 0)
			synctest.Wait()
			f.server.Close()
			require.Len(t, ended, 1)
			require.ErrorIs(t, <-done, errcode.Unavailable)
		})
	})
}

func TestHandlerPanicFailsOnlyItsCall(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		inlinePanic := rpc.NewMethod[message, message](4, "InlinePanic", rpc.RoleMeta, rpc.RoleClient)
		testMethod.Handle(f.server, func(context.Context, rpc.Peer, *message) (*message, error) { panic("defect") })
		inlinePanic.HandleInline(f.server, func(rpc.Peer, *message, func(*message, error)) { panic("defect") })
		first, second, third := f.start(testMethod, 1, 0), f.start(inlinePanic, 1, 0), f.start(echoMethod, 1, 0)
		require.ErrorIs(t, <-first, errcode.Internal)
		require.ErrorIs(t, <-second, errcode.Internal)
		require.NoError(t, <-third)
	})
}

func TestPanicInLaterStepFailsOnlyItsCall(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		testMethod.HandleCall(f.server, func(call rpc.Call[message], _ *message) {
			call.GetExecutor().Post(func() { call.RunStep(func() { panic("defect") }) })
		})
		require.ErrorIs(t, <-f.start(testMethod, 1, 0), errcode.Internal)
		require.NoError(t, <-f.start(echoMethod, 1, 0))
	})
}

func TestSlowCallIsNotTakenForSilence(t *testing.T) {
	// A delay that begins after the first ping counts as congestion, which adds 16 times 50 ms to the interval.
	for name, test := range map[string]struct {
		isDelayNew bool
		maxAge     time.Duration
	}{"distant": {false, 1100 * time.Millisecond}, "congested": {true, 1900 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				f.net.SetFaults(simnet.Faults{MinDelay: 25 * time.Millisecond})
				if !test.isDelayNew {
					f.pool = newPool(t, f.net.NewHost("client", clientPeer))
				}
				f.handleUntilCanceled()
				done := f.start(testMethod, 1, 0)
				time.Sleep(time.Millisecond) // Each sample then follows a tick.
				for step := range 600 {
					time.Sleep(100 * time.Millisecond)
					require.False(t, f.getStatus().Unresponsive)
					require.Less(t, time.Since(f.getStatus().AcknowledgedTime), test.maxAge, "step %d", step)
				}
				require.Empty(t, done)
				require.InDelta(t, 50*time.Millisecond, f.getStatus().RoundTrip, float64(time.Millisecond))
			})
		})
	}
}

func TestWaitingCallSlowsPingsUntilTheNextCall(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.handleUntilCanceled()
		f.start(testMethod, 1, 0)
		pingTimes := map[time.Time]bool{}
		time.Sleep(time.Millisecond) // Each sample then follows a tick.
		for step := range 200 {
			time.Sleep(100 * time.Millisecond)
			pingTimes[f.getStatus().AcknowledgedTime] = true
			maxAge := time.Second
			if step < 8 {
				maxAge = 400 * time.Millisecond // The pings have hardly backed off yet.
			}
			require.Less(t, time.Since(f.getStatus().AcknowledgedTime), maxAge, "step %d", step)
		}
		require.Less(t, len(pingTimes), 28, "pings in 20 s")

		f.net.Pause("server")
		f.start(echoMethod, 1, 0)
		time.Sleep(750 * time.Millisecond)
		require.True(t, f.getStatus().Unresponsive)
	})
}

func TestUsuallySlowCallsSendNoPings(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		testMethod.Handle(f.server, func(context.Context, rpc.Peer, *message) (*message, error) {
			time.Sleep(950 * time.Millisecond)
			return nil, nil
		})
		require.NoError(t, f.call(t.Context(), testMethod, 1))
		lastPingTime := f.getStatus().AcknowledgedTime
		for range 3 {
			require.NoError(t, f.call(t.Context(), echoMethod, 1))
			require.NoError(t, f.call(t.Context(), testMethod, 1))
		}
		require.Equal(t, lastPingTime, f.getStatus().AcknowledgedTime)

		f.net.Pause("server")
		f.start(testMethod, 1, 0)
		time.Sleep(1750 * time.Millisecond)
		require.True(t, f.getStatus().Unresponsive)
	})
}

func TestOneFastCallLowersTheShortestRoundTrip(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.pool = newPool(t, f.net.NewHost("client", clientPeer))
		for _, delay := range []time.Duration{15 * time.Millisecond, 2 * time.Millisecond, 20 * time.Millisecond} {
			f.net.SetFaults(simnet.Faults{MinDelay: delay})
			require.NoError(t, f.call(t.Context(), echoMethod, 1))
		}
		require.Equal(t, 4*time.Millisecond, f.pool.GetShortestRoundTrip())
	})
}

func TestPastCongestionDoesNotDelayDetection(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.pool = newPool(t, f.net.NewHost("client", clientPeer))
		for _, delay := range []time.Duration{40 * time.Millisecond, time.Millisecond} {
			f.net.SetFaults(simnet.Faults{MinDelay: delay})
			require.NoError(t, f.call(t.Context(), echoMethod, 1))
		}
		f.net.Pause("server")
		f.start(echoMethod, 1, 0)
		time.Sleep(750 * time.Millisecond)
		require.True(t, f.getStatus().Unresponsive)
	})
}

func TestStatusRequestsRedialLessOftenThanCalls(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		network := &dialCounter{Network: f.net.NewHost("client", clientPeer)}
		f.pool = newPool(t, network)
		f.server.Close()
		require.ErrorIs(t, f.call(t.Context(), echoMethod, 1), errcode.Unavailable)
		for range 1000 {
			require.True(t, f.getStatus().Unresponsive)
			time.Sleep(10 * time.Millisecond)
		}
		require.Less(t, network.count.Load(), int64(17))

		startServer(t, f.net.NewHost("server", serverPeer), f.address)
		time.Sleep(2 * time.Second)
		f.getStatus()
		synctest.Wait()
		require.False(t, f.getStatus().Unresponsive)
	})
}

func TestQueueingDelaySlowsPings(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.net.SetFaults(simnet.Faults{MinDelay: 100 * time.Millisecond})
		f.handleUntilCanceled()
		done := f.start(testMethod, 1, 0)
		time.Sleep(30 * time.Second)
		pingTimes := map[time.Time]bool{}
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			require.False(t, f.getStatus().Unresponsive)
			pingTimes[f.getStatus().AcknowledgedTime] = true
		}
		require.InDelta(t, 10, len(pingTimes), 2, "pings in 30 s")

		f.net.Pause("server")
		start := time.Now()
		require.ErrorIs(t, <-done, errcode.Unavailable)
		require.Less(t, time.Since(start), 7*time.Second)
	})
}

func TestSlowTransferIsNotTakenForSilence(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.net.SetFaults(simnet.Faults{BytesPerSecond: 100 << 10})
		start := time.Now()
		done := f.start(echoMethod, 1<<20, 0)
		for range 200 {
			time.Sleep(100 * time.Millisecond)
			require.False(t, f.getStatus().Unresponsive)
		}
		require.Less(t, f.getStatus().AcknowledgedTime.Sub(start), time.Millisecond, "pings wait behind the transfer")
		require.NoError(t, <-done)
	})
}

func TestSilentServerIsDetectedAndRecovers(t *testing.T) {
	client, server := []string{"client"}, []string{"server"}
	for name, inject := range map[string]func(*simnet.Net){
		"paused":            func(n *simnet.Net) { n.Pause("server") },
		"requests blocked":  func(n *simnet.Net) { n.PartitionOneWay(client, server) },
		"responses blocked": func(n *simnet.Net) { n.PartitionOneWay(server, client) },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				inject(f.net)
				start, done := time.Now(), f.start(echoMethod, 1, 0)
				time.Sleep(750 * time.Millisecond)
				require.True(t, f.getStatus().Unresponsive)
				require.ErrorIs(t, <-done, errcode.Unavailable)
				require.WithinRange(t, time.Now(), start.Add(3*time.Second), start.Add(3200*time.Millisecond))

				f.net.Heal()
				f.net.Resume("server")
				f.getStatus()
				synctest.Wait()
				require.False(t, f.getStatus().Unresponsive)
				require.NoError(t, f.call(t.Context(), echoMethod, 1))
			})
		})
	}
}

type dialCounter struct {
	rpc.Network
	count atomic.Int64
}

func (d *dialCounter) Dial(ctx context.Context, address string) (rpc.Conn, error) {
	d.count.Add(1)
	return d.Network.Dial(ctx, address)
}

func TestDeadAddressFailsFastAndIsRedialledWithBackoff(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		network := &dialCounter{Network: f.net.NewHost("client", clientPeer)}
		f.pool = newPool(t, network)
		f.server.Close()
		start := time.Now()
		for range 1000 {
			require.ErrorIs(t, f.call(t.Context(), echoMethod, 1), errcode.Unavailable)
			time.Sleep(time.Millisecond)
		}
		require.Equal(t, time.Second, time.Since(start))
		require.Less(t, network.count.Load(), int64(15))

		startServer(t, f.net.NewHost("server", serverPeer), f.address)
		time.Sleep(250 * time.Millisecond)
		require.NoError(t, f.call(t.Context(), echoMethod, 1))
	})
}

func TestFullSendQueueFailsFast(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		testMethod.HandleInline(f.server, func(_ rpc.Peer, _ *message, reply func(*message, error)) { reply(nil, nil) })
		f.net.Pause("server")
		var accepted []<-chan error
		for {
			done := f.start(testMethod, 1<<20, 0)
			if synctest.Wait(); len(done) > 0 {
				require.ErrorIs(t, <-done, errcode.Overloaded)
				break
			}
			accepted = append(accepted, done)
			require.Less(t, len(accepted), 40)
		}
		f.net.Resume("server")
		for _, done := range accepted {
			require.NoError(t, <-done)
		}
		require.NoError(t, f.call(t.Context(), echoMethod, 1<<20))
	})
}

func TestServerRefusesRequestsPastItsInFlightLimit(t *testing.T) {
	for name, c := range map[string]struct{ size, expectedCount int }{
		"count": {0, 16 << 10},
		"bytes": {4<<20 - 5, 32},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				var replies []func(*message, error)
				testMethod.HandleInline(f.server, func(_ rpc.Peer, _ *message, reply func(*message, error)) { replies = append(replies, reply) })
				request := newMessage(c.size)
				for range c.expectedCount {
					require.NoError(t, testMethod.Send(f.pool, f.address, request))
					if c.size > 0 {
						synctest.Wait() // Keeps the client's send queue below its own limit.
					}
				}
				require.ErrorIs(t, f.call(t.Context(), testMethod, 1), errcode.Overloaded)
				require.Len(t, replies, c.expectedCount)
				replies[0](nil, nil)
				require.NoError(t, f.call(t.Context(), echoMethod, 1))
			})
		})
	}
}

func TestUnreadResponsesAreBounded(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		response, executedCount := newMessage(4<<20), 0
		testMethod.HandleInline(f.server, func(_ rpc.Peer, _ *message, reply func(*message, error)) {
			executedCount++
			reply(response, nil)
		})
		f.net.PartitionOneWay([]string{"server"}, []string{"client"})
		var last <-chan error
		for range 50 {
			last = f.start(testMethod, 1, 0)
			synctest.Wait()
		}
		require.InDelta(t, 32, executedCount, 1)
		f.net.Heal()
		require.ErrorIs(t, <-last, errcode.Overloaded)
	})
}

func TestOneWayRequestsArriveInOrderAndAreObserved(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		var expected, observed []int
		network := rpc.ObserveRequests(f.net.NewHost("observed", serverPeer), func(caller rpc.Peer, methodName string, request rpc.Message) {
			assert.Equal(t, clientPeer, caller)
			assert.Equal(t, "InlineEcho", methodName)
			observed = append(observed, len(request.(*message).SealedBlocks))
		})
		_, address := startServer(t, network, "observed:0")
		for size := 0; size < 200_000; size += 9999 {
			expected = append(expected, size, 1)
			require.NoError(t, inlineMethod.Send(f.pool, address, newMessage(size)))
			require.NoError(t, inlineMethod.Send(f.pool, address, newMessage(1)))
		}
		synctest.Wait()
		require.Equal(t, expected, observed)
	})
}
