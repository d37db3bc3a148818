package rpc

// A tunnel is a TLS connection inside a TLS connection to the proxy. The outer one negotiates tunnelProtocol, and starts with
//
//	address size (1) | the target's address

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const tunnelProtocol = "blindfs-tunnel"

// DialTunnel implements Network.
func (n *TLSNetwork) DialTunnel(ctx context.Context, proxyAddress, address string) (Conn, error) {
	if len(address) > math.MaxUint8 {
		return nil, fmt.Errorf("address of a tunnel's target has %d bytes, limit %d", len(address), math.MaxUint8)
	}
	outer, err := n.dialTLS(ctx, proxyAddress, tunnelProtocol)
	if err != nil {
		return nil, err
	}
	if _, err = outer.Handshake(ctx); err == nil && outer.ConnectionState().NegotiatedProtocol != tunnelProtocol {
		err = errcode.New(errcode.UnsupportedVersion, "it does not support %s", tunnelProtocol)
	}
	if err == nil {
		_, err = outer.Write(append([]byte{byte(len(address))}, address...))
	}
	if err != nil {
		outer.Close()
		return nil, errcode.New(errcode.Unavailable, "proxy %s: %v", proxyAddress, err) // Its refusal is not the target's.
	}
	return &tlsTunnel{tls.Client(outer, n.sessions.Load().newClientConfig(address)), outer}, nil
}

// tlsTunnel is the caller's end of a tunnel.
type tlsTunnel struct {
	*tls.Conn
	outer *tlsConn
}

func (c *tlsTunnel) Handshake(ctx context.Context) (Peer, error) {
	if err := c.HandshakeContext(ctx); err != nil {
		return Peer{}, classifyTLSError(err)
	}
	return c.outer.network.admitPeer(c, c.ConnectionState())
}

func (c *tlsTunnel) Read(destination []byte) (int, error) { return readClassified(c.Conn, destination) }

func (c *tlsTunnel) Close() error {
	c.outer.network.serverConns.Delete(c)
	return c.outer.Close()
}

// acceptedTLSConn implements TunnelRequest.
type acceptedTLSConn struct {
	*tlsConn
	tunnelTarget string
}

func (c *acceptedTLSConn) Handshake(ctx context.Context) (Peer, error) {
	peer, err := c.tlsConn.Handshake(ctx)
	if err != nil || c.ConnectionState().NegotiatedProtocol != tunnelProtocol {
		return peer, err
	}
	defer context.AfterFunc(ctx, func() { c.Close() })()
	var size [1]byte
	if _, err := io.ReadFull(c, size[:]); err != nil {
		return peer, err
	}
	address := make([]byte, size[0])
	_, err = io.ReadFull(c, address)
	c.tunnelTarget = string(address)
	return peer, err
}

func (c *acceptedTLSConn) GetTunnelTarget() string { return c.tunnelTarget }

func (c *acceptedTLSConn) DialTunnelTarget(ctx context.Context) (net.Conn, error) {
	return c.network.resolver.dialAddress(ctx, &net.Dialer{KeepAliveConfig: idleKeepAlive}, c.tunnelTarget)
}
