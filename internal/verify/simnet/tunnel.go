package simnet

import (
	"cmp"
	"context"
	"net"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// tunnel is shared by both ends of the connection to a proxy. It stands for the handshake between the caller and the target.
type tunnel struct {
	address string
	proxy   *host
	// target is nil until the proxy has connected.
	target *rpc.Peer
}

// DialTunnel implements rpc.Network. Faults apply to the frames on both links.
func (h *host) DialTunnel(ctx context.Context, proxyAddress, address string) (rpc.Conn, error) {
	t := &tunnel{address: address}
	c, err := h.dial(ctx, proxyAddress, func(accepted *conn, acceptor *host) { accepted.tunnel, t.proxy = t, acceptor })
	if err != nil {
		return nil, err
	}
	return tunnelConn{c, t}, nil
}

// tunnelConn is the caller's end. As under TLS, it cannot be attached.
type tunnelConn struct {
	rpc.Conn
	tunnel *tunnel
}

func (t tunnelConn) Handshake(ctx context.Context) (rpc.Peer, error) {
	c := t.Conn.(*conn)
	defer context.AfterFunc(ctx, func() { c.net.wakeWaiters(c.input.changed) })()
	c.net.mutex.Lock()
	defer c.net.mutex.Unlock()
	for t.tunnel.target == nil {
		if err := cmp.Or(ctx.Err(), c.err, c.input.endErr); err != nil {
			return rpc.Peer{}, err
		}
		c.input.changed.Wait()
	}
	return *t.tunnel.target, nil
}

// GetTunnelTarget implements rpc.TunnelRequest.
func (c *conn) GetTunnelTarget() string {
	if c.tunnel == nil {
		return ""
	}
	return c.tunnel.address
}

// DialTunnelTarget implements rpc.TunnelRequest.
func (c *conn) DialTunnelTarget(ctx context.Context) (net.Conn, error) {
	return c.tunnel.proxy.dial(ctx, c.tunnel.address, func(accepted *conn, acceptor *host) {
		accepted.remotePeer, c.tunnel.target = c.remotePeer, &acceptor.peer
		c.output.notifyChange()
	})
}
