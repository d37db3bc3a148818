package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// useExecutorPool replaces the fixture's pool by one on a new executor.
func (f *fixture) useExecutorPool(t *testing.T, network rpc.Network) *executor.Executor {
	e := executor.New()
	t.Cleanup(e.Close)
	f.pool = newPool(t, network)
	f.pool.SetExecutor(e)
	return e
}

// blockingNetwork hides Attach, like a system without epoll.
type blockingNetwork struct{ rpc.Network }

func (n blockingNetwork) Dial(ctx context.Context, address string) (rpc.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return struct{ rpc.Conn }{conn}, err
}

func TestPoolOnExecutorCarriesEverySize(t *testing.T) {
	t.Run("simulated", func(t *testing.T) {
		runSimulated(t, func(t *testing.T, f *fixture) {
			f.useExecutorPool(t, f.net.NewHost("client", clientPeer))
			checkConcurrentEchoes(t, f)
		})
	})
	authority := newAuthority(t)
	clientConfig := issueConfig(t, authority, clientPeer)
	for name, network := range map[string]rpc.Network{"attached": rpc.NewTLSNetwork(clientConfig), "pumped": blockingNetwork{rpc.NewTLSNetwork(clientConfig)}} {
		t.Run(name, func(t *testing.T) {
			f := newTLSFixture(t, issueConfig(t, authority, serverPeer), clientConfig)
			f.useExecutorPool(t, network)
			checkConcurrentEchoes(t, f)
			require.NoError(t, f.call(t.Context(), inlineMethod, rpc.MaxMessageSize-5))
			f.server.Close()
			require.ErrorIs(t, f.call(t.Context(), inlineMethod, 1), errcode.Unavailable)
		})
	}
}

func TestEveryCallbackRunsOnThePoolsExecutor(t *testing.T) {
	for name, startCall := range map[string]func(*fixture) <-chan error{
		"response":  func(f *fixture) <-chan error { return f.start(echoMethod, 1, 0) },
		"timeout":   func(f *fixture) <-chan error { return f.start(testMethod, 1, time.Millisecond) },
		"too large": func(f *fixture) <-chan error { return f.start(echoMethod, rpc.MaxMessageSize, 0) },
		"no server": func(f *fixture) <-chan error { f.address = "absent:1"; return f.start(echoMethod, 1, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				testMethod.HandleCall(f.server, func(rpc.Call[message], *message) {})
				e := f.useExecutorPool(t, f.net.NewHost("client", clientPeer))
				e.Post(func() { time.Sleep(time.Second) })
				done := startCall(f)
				time.Sleep(time.Second - 1)
				require.Empty(t, done)
				time.Sleep(time.Nanosecond)
				synctest.Wait()
				require.Len(t, done, 1)
			})
		})
	}
}

func TestWorkerKeepsBorrowedRequest(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		testMethod.HandleBorrowedCall(f.server, func(call rpc.Call[message], request *message) {
			call.RunOnWorker(func(context.Context) (*message, error) {
				time.Sleep(time.Second)
				return request, nil
			})
		})
		for index := range byte(20) {
			payload := bytes.Repeat([]byte{index}, 1000)
			testMethod.Start(f.pool, f.address, &message{SealedBlocks: payload}, 0, func(response *message, _ error) {
				assert.Equal(t, payload, response.GetSealedBlocks())
			})
		}
		time.Sleep(2 * time.Second)
	})
}

func TestCallKnowsItsDeadlineAndTheEndOfItsConnection(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		calls := make(chan rpc.Call[message], 1)
		testMethod.HandleCall(f.server, func(call rpc.Call[message], _ *message) { calls <- call })
		f.start(testMethod, 1, time.Minute)
		call := <-calls
		deadline, hasDeadline := call.GetDeadline()
		require.True(t, hasDeadline)
		require.Equal(t, time.Minute, time.Until(deadline))
		require.False(t, call.IsAbandoned())
		f.pool.Close()
		synctest.Wait()
		require.True(t, call.IsAbandoned())
	})
}

func TestBusyConnectionYieldsItsExecutor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 4000
		network, e := simnet.New(1), executor.New()
		defer e.Close()
		server := rpc.NewServer(nil, e)
		defer server.Close()
		var callers []string
		testMethod.HandleCall(server, func(call rpc.Call[message], _ *message) {
			callers = append(callers, call.GetCaller().Name)
			call.Reply(nil, nil)
		})
		listener, err := network.NewHost("server", serverPeer).Listen("server:1")
		require.NoError(t, err)
		go server.Serve(listener) //nolint:errcheck // Close ends it.
		busy := newPool(t, network.NewHost("busy", rpc.Peer{Role: rpc.RoleClient, Name: "busy"}))
		other := newPool(t, network.NewHost("other", rpc.Peer{Role: rpc.RoleClient, Name: "other"}))
		require.NoError(t, errors.Join(testMethod.Send(busy, "server:1", newMessage(1)), testMethod.Send(other, "server:1", newMessage(1))))
		synctest.Wait()

		e.Post(func() { callers = nil; time.Sleep(time.Millisecond) })
		for range requestCount {
			require.NoError(t, testMethod.Send(busy, "server:1", newMessage(1)))
		}
		synctest.Wait()
		require.NoError(t, testMethod.Send(other, "server:1", newMessage(1)))
		time.Sleep(time.Millisecond)
		synctest.Wait()
		require.Len(t, callers, requestCount+1)
		require.Less(t, slices.Index(callers, "other"), requestCount/4)
	})
}
