package rpc_test

import (
	"bytes"
	"context"
	"crypto/x509"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

var (
	tunneledMethod = rpc.NewMethod[message, message](1000, "Tunneled", rpc.RoleMeta, rpc.RoleMeta, rpc.RoleClient)
	tunnelCaller   = rpc.Peer{Role: rpc.RoleMeta, Name: "caller"}
	tunnelProxy    = rpc.Peer{Role: rpc.RoleMeta, Name: "proxy"}
)

// tunnelFixture has a target that accepts no forwarded request, and a proxy of it.
type tunnelFixture struct {
	proxy                 *rpc.Server
	proxyAddress, address string
	callers               chan rpc.Peer
}

func newTunnelFixture(t *testing.T, newNetwork func(rpc.Peer) rpc.Network) *tunnelFixture {
	f := &tunnelFixture{callers: make(chan rpc.Peer, 1)}
	var target *rpc.Server
	target, f.address = startServer(t, newNetwork(serverPeer), "127.0.0.1:0")
	tunneledMethod.HandleInline(target, func(caller rpc.Peer, request *message, reply func(*message, error)) {
		f.callers <- caller
		reply(request, nil)
	})
	proxyNetwork := newNetwork(tunnelProxy)
	f.proxy, f.proxyAddress = startServer(t, proxyNetwork, "127.0.0.1:0")
	f.proxy.EnableForwarding(newPool(t, proxyNetwork), func(address string) bool { return address == f.address })
	return f
}

func (f *tunnelFixture) newRoutedPool(t *testing.T, network rpc.Network, address string) *rpc.Pool {
	pool := newPool(t, network)
	pool.SetRoutes(map[string]rpc.Route{address: {Proxy: f.proxyAddress}})
	return pool
}

func checkTunnel(t *testing.T, newNetwork func(rpc.Peer) rpc.Network) {
	f := newTunnelFixture(t, newNetwork)
	pool := f.newRoutedPool(t, newNetwork(tunnelCaller), f.address)
	pool.ExpectServerNames(rpc.RoleMeta, 1, map[string]string{f.address: serverPeer.Name})
	for _, size := range []int{1, 1 << 20} {
		request := &message{SealedBlocks: bytes.Repeat([]byte{7}, size)}
		response, err := tunneledMethod.Call(t.Context(), pool, f.address, request)
		require.NoError(t, err)
		require.True(t, bytes.Equal(request.SealedBlocks, response.SealedBlocks))
		require.Equal(t, tunnelCaller, <-f.callers)
	}
	require.NoError(t, tunneledMethod.Send(pool, f.address, newMessage(1)))
	require.Equal(t, tunnelCaller, <-f.callers)

	for caller, address := range map[rpc.Peer]string{clientPeer: f.address, tunnelCaller: f.proxyAddress} {
		_, err := tunneledMethod.Call(t.Context(), f.newRoutedPool(t, newNetwork(caller), address), address, newMessage(1))
		require.ErrorIs(t, err, errcode.Unavailable, "%s to %s", caller.Name, address)
	}

	f.proxy.Close()
	_, err := tunneledMethod.Call(t.Context(), pool, f.address, newMessage(1))
	require.ErrorIs(t, err, errcode.Unavailable)
	require.Empty(t, f.callers)
}

func TestTunnelAuthenticatesBothEnds(t *testing.T) {
	t.Run("TLS", func(t *testing.T) {
		authority := newAuthority(t)
		checkTunnel(t, func(peer rpc.Peer) rpc.Network { return rpc.NewTLSNetwork(issueConfig(t, authority, peer)) })
	})
	t.Run("Simulated", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			net := simnet.New(1)
			net.Partition([]string{tunnelCaller.Name}, []string{serverPeer.Name})
			checkTunnel(t, func(peer rpc.Peer) rpc.Network { return net.NewHost(peer.Name, peer) })
		})
	})
}

func TestRevocationOfTargetEndsTunnel(t *testing.T) {
	authority := newAuthority(t)
	f := newTunnelFixture(t, func(peer rpc.Peer) rpc.Network { return rpc.NewTLSNetwork(issueConfig(t, authority, peer)) })
	var isRevoked atomic.Bool
	network := rpc.NewCheckedTLSNetwork(issueConfig(t, authority, tunnelCaller), func(certificate *x509.Certificate) error {
		if isRevoked.Load() && certificate.Subject.CommonName == serverPeer.Name {
			return errcode.New(errcode.PermissionDenied, "the target is revoked")
		}
		return nil
	})
	pool := f.newRoutedPool(t, network, f.address)
	callTarget := func(ctx context.Context) error {
		_, err := tunneledMethod.Call(ctx, pool, f.address, newMessage(1))
		return err
	}
	require.NoError(t, callTarget(t.Context()))
	<-f.callers
	isRevoked.Store(true)
	network.RecheckConnections()
	require.Error(t, callTarget(t.Context()))
	require.Empty(t, f.callers)
}
