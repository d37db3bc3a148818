package rpc_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const proxyAddress = "proxy:1"

// startProxy starts a server that forwards to the fixture's.
func (f *fixture) startProxy(t *testing.T) {
	network := f.net.NewHost("proxy", rpc.Peer{Role: rpc.RoleMeta, Name: "proxy"})
	proxy, _ := startServer(t, network, proxyAddress)
	proxy.EnableForwarding(newPool(t, network), func(address string) bool { return address == f.address })
}

func (f *fixture) acceptForwardedCalls(t *testing.T) {
	f.server.EnableForwarding(newPool(t, f.net.NewHost("server", serverPeer)), func(string) bool { return false })
}

func callForwarded[Request any](pool *rpc.Pool, method *rpc.Method[Request, message], proxy, address string, request *Request) error {
	done := make(chan error, 1)
	method.StartForwarded(pool, proxy, address, request, rpc.Timeout{Duration: time.Second}, func(_ *message, err error) { done <- err })
	return <-done
}

func TestForwardedCallKeepsIdentityAndChecks(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.startProxy(t)
		f.acceptForwardedCalls(t)
		callers := make(chan rpc.Peer, 1)
		testMethod.Handle(f.server, func(_ context.Context, caller rpc.Peer, _ *message) (*message, error) {
			callers <- caller
			return nil, errcode.FileDeleted
		})
		for _, peer := range []rpc.Peer{clientPeer, rpc.NewMemberPeer([]byte("key"))} {
			pool := newPool(t, f.net.NewHost("caller", peer))
			require.ErrorIs(t, callForwarded(pool, testMethod, proxyAddress, f.address, newMessage(1)), errcode.FileDeleted)
			require.Equal(t, peer, <-callers)
		}

		storagePool := newPool(t, f.net.NewHost("storage", rpc.Peer{Role: rpc.RoleStorage, Name: "storage"}))
		require.ErrorIs(t, callForwarded(storagePool, echoMethod, proxyAddress, f.address, newMessage(1)), errcode.PermissionDenied)
		mistypedEcho := rpc.NewMethod[wire.Session, message](1, "Echo", rpc.RoleMeta)
		require.ErrorContains(t, callForwarded(f.pool, mistypedEcho, proxyAddress, f.address, &wire.Session{PlacementEpoch: 1}), "has no field 3")
		for methodID, expected := range map[uint16]error{0xfffe: errcode.InvalidArgument, 0xffff: errcode.PermissionDenied} {
			nested := rpc.NewMethod[message, message](methodID, "Nested", rpc.RoleMeta)
			require.ErrorIs(t, callForwarded(f.pool, nested, proxyAddress, f.address, newMessage(10)), expected)
		}
	})
}

func TestFailureToForwardIsTransient(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.startProxy(t)
		require.ErrorIs(t, callForwarded(f.pool, echoMethod, f.address, proxyAddress, newMessage(1)), errcode.Unavailable, "the proxy is not upgraded")
		require.ErrorIs(t, callForwarded(f.pool, echoMethod, proxyAddress, f.address, newMessage(1)), errcode.Unavailable, "the target is not upgraded")
		f.acceptForwardedCalls(t)
		require.NoError(t, callForwarded(f.pool, echoMethod, proxyAddress, f.address, newMessage(7<<20)))
		require.ErrorIs(t, callForwarded(f.pool, echoMethod, proxyAddress, f.address, newMessage(rpc.MaxMessageSize-8)), errcode.Unavailable)
		require.ErrorContains(t, callForwarded(f.pool, echoMethod, proxyAddress, proxyAddress, newMessage(1)), "not the address of a metadata server")
	})
}
