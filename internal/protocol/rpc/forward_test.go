package rpc_test

import (
	"context"
	"sync/atomic"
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
	f.server.EnableDelivery(func(rpc.Peer) error { return nil })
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
		f.acceptForwardedCalls(t)
		require.NoError(t, callForwarded(f.pool, echoMethod, proxyAddress, f.address, newMessage(7<<20)))
		unknownMethod := rpc.NewMethod[message, message](1003, "Unknown", rpc.RoleMeta, rpc.RoleClient)
		require.ErrorIs(t, callForwarded(f.pool, unknownMethod, proxyAddress, f.address, newMessage(1)), errcode.UnsupportedVersion, "as in a direct call")
		require.ErrorIs(t, callForwarded(f.pool, echoMethod, proxyAddress, f.address, newMessage(rpc.MaxMessageSize-8)), errcode.Unavailable)
		require.ErrorContains(t, callForwarded(f.pool, echoMethod, proxyAddress, proxyAddress, newMessage(1)), "not the address of a metadata server")
	})
}

func TestProxyWithoutClusterIDDoesNotMakeCallerUnsupported(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.startProxy(t)
		f.acceptForwardedCalls(t)
		f.server.SetClusterID(1)
		method := rpc.NewMethod[message, message](1004, "NeedsClusterID", rpc.RoleMeta, rpc.RoleClient).RequireClusterID()
		method.Handle(f.server, func(_ context.Context, _ rpc.Peer, request *message) (*message, error) { return request, nil })
		require.ErrorIs(t, callForwarded(f.pool, method, proxyAddress, f.address, newMessage(1)), errcode.UnsupportedVersion)
		f.pool.SetClusterID(1)
		require.ErrorIs(t, callForwarded(f.pool, method, proxyAddress, f.address, newMessage(1)), errcode.Unavailable)
	})
}

// The proxy's envelope names a caller that has sent nothing.
func TestProxyCannotCallAsAnotherMetadataServer(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		method := rpc.NewMethod[message, message](1000, "BetweenServers", rpc.RoleMeta, rpc.RoleMeta)
		callers := make(chan rpc.Peer, 1)
		method.Handle(f.server, func(_ context.Context, caller rpc.Peer, request *message) (*message, error) {
			callers <- caller
			return request, nil
		})
		f.server.EnableDelivery(func(rpc.Peer) error { return nil })
		proxyPool := newPool(t, f.net.NewHost("proxy", rpc.Peer{Role: rpc.RoleMeta, Name: "proxy"}))
		require.ErrorContains(t, rpc.DeliverAsMetadataServer(t.Context(), proxyPool, f.address, "absent", 1000, newMessage(1)), "accepts no forwarded request")
		require.Empty(t, callers)
	})
}

func TestForwardedCallOfMetadataServerGainsNoRights(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		forwardable := rpc.NewMethod[message, message](1000, "Forwardable", rpc.RoleMeta, rpc.RoleMeta).AllowMetaForwarding()
		direct := rpc.NewMethod[message, message](1001, "Direct", rpc.RoleMeta, rpc.RoleMeta)
		forClients := rpc.NewMethod[message, message](1002, "ForClients", rpc.RoleMeta, rpc.RoleClient).AllowMetaForwarding()
		callers := make(chan rpc.Peer, 8)
		for _, method := range []*rpc.Method[message, message]{forwardable, direct, forClients} {
			method.Handle(f.server, func(_ context.Context, caller rpc.Peer, request *message) (*message, error) {
				callers <- caller
				return request, nil
			})
		}
		f.startProxy(t)
		f.server.EnableForwarding(newPool(t, f.net.NewHost("server", serverPeer)), func(string) bool { return false })
		peer := rpc.Peer{Role: rpc.RoleMeta, Name: "caller"}
		pool := newPool(t, f.net.NewHost("caller", peer))

		var isProxyRemoved atomic.Bool
		f.server.EnableDelivery(func(proxy rpc.Peer) error {
			if proxy.Name == "proxy" && isProxyRemoved.Load() {
				return errcode.New(errcode.Unavailable, "the proxy is removed")
			}
			return nil
		})
		require.NoError(t, callForwarded(pool, forwardable, proxyAddress, f.address, newMessage(1)))
		require.Equal(t, peer, <-callers)

		require.ErrorContains(t, callForwarded(pool, direct, proxyAddress, f.address, newMessage(1)), "accepts no forwarded request")
		require.ErrorIs(t, callForwarded(pool, forClients, proxyAddress, f.address, newMessage(1)), errcode.PermissionDenied)
		nested := rpc.NewMethod[message, message](0xfffc, "Nested", rpc.RoleMeta)
		require.ErrorContains(t, callForwarded(pool, nested, proxyAddress, f.address, newMessage(10)), "accepts no forwarded request")
		storagePool := newPool(t, f.net.NewHost("storage", rpc.Peer{Role: rpc.RoleStorage, Name: "storage"}))
		for _, otherPool := range []*rpc.Pool{f.pool, storagePool} {
			for _, method := range []*rpc.Method[message, message]{forwardable, nested} {
				require.ErrorIs(t, callForwarded(otherPool, method, proxyAddress, f.address, newMessage(10)), errcode.PermissionDenied)
			}
			_, err := nested.Call(t.Context(), otherPool, f.address, newMessage(10))
			require.ErrorIs(t, err, errcode.PermissionDenied)
		}

		isProxyRemoved.Store(true)
		require.ErrorContains(t, callForwarded(pool, forwardable, proxyAddress, f.address, newMessage(1)), "the proxy is removed")
		require.ErrorContains(t, callForwarded(f.pool, forClients, proxyAddress, f.address, newMessage(1)), "the proxy is removed")
		isProxyRemoved.Store(false)
		pool.SetClusterID(1)
		require.ErrorContains(t, callForwarded(pool, forwardable, proxyAddress, f.address, newMessage(1)), "has no cluster ID")
		require.Empty(t, callers)
	})
}
