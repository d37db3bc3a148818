package rpc

// A tunnel is a connection between two metadata servers whose bytes a third one, the proxy, copies. The two ends
// authenticate each other, so the proxy can only delay or end the connection (journal/tunnels.md).

import (
	"context"
	"io"
	"net"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// TunnelRequest is an accepted Conn that may be the result of Network.DialTunnel. Its methods follow Handshake.
type TunnelRequest interface {
	Conn
	// GetTunnelTarget returns the address that the peer asks for, or "" for an ordinary connection.
	GetTunnelTarget() string
	// DialTunnelTarget returns a byte stream to that address, on which this node does not authenticate itself.
	DialTunnelTarget(ctx context.Context) (net.Conn, error)
}

// serveTunnel runs on the proxy until either connection ends, and returns the cause. The caller closes request.
func (s *Server) serveTunnel(request TunnelRequest, caller Peer) error {
	address, isTarget := request.GetTunnelTarget(), s.isForwardingTarget.Load()
	if caller.Role != RoleMeta || isTarget == nil || !(*isTarget)(address) {
		return errcode.New(errcode.PermissionDenied, "%s %q requests a tunnel to %q, expected a metadata server at both ends", caller.Role, caller.Name, address)
	}
	account, err := s.accounts.addConn(caller, s.maxConnCount)
	if err != nil {
		return err
	}
	defer account.conns.Add(-1)
	dialContext, cancel := context.WithTimeout(s.ctx, dialTimeout)
	defer cancel()
	target, err := request.DialTunnelTarget(dialContext)
	if err != nil {
		return err
	}
	closeBoth := func() {
		request.Close()
		target.Close()
	}
	defer context.AfterFunc(s.ctx, closeBoth)()
	defer closeBoth()
	s.goroutines.Go(func() {
		defer closeBoth()
		_, _ = io.Copy(request, target) // The other direction then fails too.
	})
	_, err = io.Copy(target, request)
	return err
}
