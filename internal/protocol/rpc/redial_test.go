package rpc_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// slowHandshakeNetwork delays the handshake of each connection by the delay that was set when it was dialled.
type slowHandshakeNetwork struct {
	rpc.Network
	delay, dialCount atomic.Int64
}

type slowHandshakeConn struct {
	rpc.Conn
	delay time.Duration
}

func (n *slowHandshakeNetwork) Dial(ctx context.Context, address string) (rpc.Conn, error) {
	n.dialCount.Add(1)
	conn, err := n.Network.Dial(ctx, address)
	return slowHandshakeConn{conn, time.Duration(n.delay.Load())}, err
}

func (c slowHandshakeConn) Handshake(ctx context.Context) (rpc.Peer, error) {
	select {
	case <-time.After(c.delay):
		return c.Conn.Handshake(ctx)
	case <-ctx.Done():
		return rpc.Peer{}, ctx.Err()
	}
}

func TestRedialReplacesHungHandshakeAndOutlastsSlowOnes(t *testing.T) {
	for name, test := range map[string]struct {
		firstDelay, laterDelay, maxDuration time.Duration
		expectedDialCount                   int64
	}{
		"hung": {time.Hour, 0, 2500 * time.Millisecond, 2},
		"slow": {7 * time.Second, 7 * time.Second, 14 * time.Second, 3},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				network := &slowHandshakeNetwork{Network: f.net.NewHost("client", clientPeer)}
				f.pool = newPool(t, network)
				require.NoError(t, f.call(t.Context(), echoMethod, 1))
				network.delay.Store(int64(test.firstDelay))
				network.dialCount.Store(0)
				f.net.ResetConnections("server")
				time.Sleep(10 * time.Millisecond)

				for start := time.Now(); f.getStatus().Unresponsive; network.delay.Store(int64(test.laterDelay)) {
					require.Less(t, time.Since(start), test.maxDuration)
					time.Sleep(10 * time.Millisecond)
				}
				require.Equal(t, test.expectedDialCount, network.dialCount.Load())
			})
		})
	}
}

// hangingListener closes the first connection, and never serves the second.
type hangingListener struct {
	rpc.Listener
	hung rpc.Conn
}

func (l *hangingListener) Accept() (rpc.Conn, error) {
	if l.hung == nil {
		first, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		first.Close()
		if l.hung, err = l.Listener.Accept(); err != nil {
			return nil, err
		}
	}
	return l.Listener.Accept()
}

func TestRedialReplacesHungHandshakeOverTCP(t *testing.T) {
	t.Parallel()
	authority, server := newAuthority(t), rpc.NewServer(nil)
	listener, err := rpc.NewTLSNetwork(issueConfig(t, authority, serverPeer)).Listen("127.0.0.1:0")
	require.NoError(t, err)
	inlineMethod.HandleInline(server, func(_ rpc.Peer, request *message, reply func(*message, error)) { reply(request, nil) })
	go server.Serve(&hangingListener{Listener: listener}) //nolint:errcheck // It returns nil after Close.
	defer server.Close()

	f := &fixture{pool: newPool(t, rpc.NewTLSNetwork(issueConfig(t, authority, clientPeer))), address: listener.Address()}
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second) // A first handshake gets 20 s.
	defer cancel()
	for ; f.call(ctx, inlineMethod, 1) != nil; time.Sleep(10 * time.Millisecond) {
		require.NoError(t, ctx.Err())
	}
}
