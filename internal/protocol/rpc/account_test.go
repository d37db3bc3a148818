package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

var otherPeer = rpc.Peer{Role: rpc.RoleClient, Name: "other"}

// connect returns a fixture for a new connection of peer from the given host.
func (f *fixture) connect(t *testing.T, host string, peer rpc.Peer) *fixture {
	connected := &fixture{net: f.net, server: f.server, address: f.address, pool: newPool(t, f.net.NewHost(host, peer))}
	require.NoError(t, connected.call(t.Context(), echoMethod, 1))
	return connected
}

func TestDecodedRequestsCountAgainstOneSharePerIdentity(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		var replies []func(*wire.Empty, error)
		rpc.NewMethod[wire.CommitRequest, wire.Empty](4, "Held", rpc.RoleMeta, rpc.RoleClient).HandleInline(f.server,
			func(_ rpc.Peer, request *wire.CommitRequest, reply func(*wire.Empty, error)) {
				request.Reset()
				replies = append(replies, reply)
			})
		// 32 KiB on the wire count as 4 MiB decoded.
		request := newRawRequest(bytes.Repeat(encodeField(5, nil), 16<<10))
		method := rpc.NewMethod[wire.Empty, wire.Empty](4, "Held", rpc.RoleMeta)
		send := func(from *fixture, count int) {
			for range count {
				require.NoError(t, method.Send(from.pool, f.address, request))
				synctest.Wait()
			}
		}
		const expectedCount = (768 << 20) / (4<<20 + 48<<10)
		for index := range 4 {
			connected := f.connect(t, fmt.Sprint("client", index), clientPeer)
			send(connected, 50)
			connected.pool.Close() // Its requests still count.
		}
		require.Len(t, replies, expectedCount)
		_, err := method.Call(t.Context(), f.pool, f.address, request)
		require.ErrorIs(t, err, errcode.Overloaded)

		send(f.connect(t, "other", otherPeer), 1)
		require.Len(t, replies, expectedCount+1)
		for _, reply := range replies {
			reply(nil, nil)
		}
		send(f, 1)
		require.Len(t, replies, expectedCount+2)
	})
}

func TestLargeResponsesWaitForTheirMemory(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		method := rpc.NewMethod[wire.ListDirectoryRequest, wire.Empty](4, "List", rpc.RoleMeta, rpc.RoleClient)
		started, released, done := make(chan rpc.Peer, 101), make(chan struct{}), make(chan error, 101)
		method.Handle(f.server, func(_ context.Context, caller rpc.Peer, _ *wire.ListDirectoryRequest) (*wire.Empty, error) {
			started <- caller
			<-released
			return &wire.Empty{}, nil
		})
		request := &wire.ListDirectoryRequest{}
		start := func(from *fixture, timeout time.Duration) {
			method.Start(from.pool, f.address, request, timeout, func(_ *wire.Empty, err error) { done <- err })
			synctest.Wait()
		}
		for range 100 {
			start(f, 0)
		}
		expectedCount := int(128 << 20 / request.EstimateResponseMemory())
		require.Len(t, started, expectedCount)
		start(f, time.Second)
		require.ErrorIs(t, <-done, errcode.Unavailable)
		require.NoError(t, f.call(t.Context(), echoMethod, 1), "a small request does not wait")
		start(f.connect(t, "other", otherPeer), 0)
		require.Len(t, started, expectedCount+1, "another client does not wait")

		close(released)
		for range 101 {
			require.NoError(t, <-done)
		}
		require.Len(t, started, 101, "the request that timed out did not run")
	})
}

func TestUnknownAndDuplicateFieldsAreRefused(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		for expected, encoded := range map[string][]byte{
			"has no field 9":             encodeField(9, []byte("padding")),
			"sealed_blocks occurs twice": bytes.Repeat(encodeField(1, []byte("padding")), 2),
		} {
			_, err := rpc.NewMethod[wire.Empty, wire.Empty](1, "Echo", rpc.RoleMeta).Call(t.Context(), f.pool, f.address, newRawRequest(encoded))
			require.ErrorIs(t, err, errcode.InvalidArgument)
			require.ErrorContains(t, err, expected)
		}
	})
}

func TestHandlersThatReserveThemselvesStayWithinTheLimits(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		const deviceCount, callsPerDevice, pageBytes = 40, 10, 5 << 20
		method, request := rpc.NewMethod[wire.ListDirectoryRequest, wire.Empty](4, "List", rpc.RoleMeta, rpc.RoleClient), &wire.ListDirectoryRequest{}
		page := &wire.SealedBlock{Data: make([]byte, pageBytes)}
		var waitingCount, buildingCount, retainingCount, answerCount atomic.Int64
		firstRoundEnded, built, secondRoundEnded := make(chan struct{}), make(chan struct{}), make(chan struct{})
		await := func(count *atomic.Int64, event chan struct{}) {
			count.Add(1)
			<-event
			count.Add(-1)
		}
		method.HandleWithMemory(f.server, func(_ context.Context, _ rpc.Peer, _ *wire.ListDirectoryRequest, memory rpc.ResponseMemory) (*wire.Empty, error) {
			await(&waitingCount, firstRoundEnded)
			if err := memory.Reserve(); err != nil {
				return nil, err
			}
			await(&buildingCount, built)
			if err := memory.Retain(page, 0, 0); err != nil {
				return nil, err
			}
			await(&retainingCount, secondRoundEnded)
			return &wire.Empty{}, nil
		})
		for index := range deviceCount {
			name := fmt.Sprint("device", index)
			device := f.connect(t, name, rpc.Peer{Role: rpc.RoleClient, Name: name})
			for range callsPerDevice {
				method.Start(device.pool, f.address, request, 0, func(_ *wire.Empty, err error) {
					if err == nil || errors.Is(err, errcode.Overloaded) {
						answerCount.Add(1)
					}
				})
			}
		}
		synctest.Wait()
		require.EqualValues(t, deviceCount*callsPerDevice, waitingCount.Load())
		close(firstRoundEnded)
		synctest.Wait()
		require.Equal(t, 512<<20/request.EstimateResponseMemory(), buildingCount.Load())
		close(built)
		synctest.Wait()
		require.Greater(t, retainingCount.Load()*pageBytes, int64(768<<20))
		require.LessOrEqual(t, retainingCount.Load()*pageBytes, int64(1<<30))
		close(secondRoundEnded)
		synctest.Wait()
		require.EqualValues(t, deviceCount*callsPerDevice, answerCount.Load())
	})
}
