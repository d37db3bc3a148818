package simnet

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"syscall"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// host is one incarnation of a process.
type host struct {
	net     *Net
	name    string
	peer    rpc.Peer
	crashed bool
}

func (h *host) Listen(address string) (rpc.Listener, error) {
	n := h.net
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if prefix, ok := strings.CutSuffix(address, ":0"); ok {
		n.lastPort++
		address = fmt.Sprintf("%s:%d", prefix, 32767+n.lastPort)
	}
	if h.crashed {
		return nil, fmt.Errorf("listen on %s: %w", address, syscall.ENETDOWN)
	}
	if n.listeners[address] != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, syscall.EADDRINUSE)
	}
	l := &listener{host: h, address: address, changed: sync.NewCond(&n.mutex)}
	n.listeners[address] = l
	n.addressOwners[address] = h.name
	return l, nil
}

// Dial blocks while either direction between the hosts is closed.
func (h *host) Dial(ctx context.Context, address string) (rpc.Conn, error) {
	return h.dial(ctx, address, func(*conn, *host) {})
}

// dial calls prepare with the mutex held, before the listener can accept.
func (h *host) dial(ctx context.Context, address string, prepare func(accepted *conn, acceptor *host)) (rpc.Conn, error) {
	n := h.net
	defer context.AfterFunc(ctx, func() { n.wakeWaiters(n.topologyChanged) })()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for {
		owner := n.addressOwners[address]
		switch {
		case h.crashed:
			return nil, fmt.Errorf("dial %s: %w", address, syscall.ENETDOWN)
		case ctx.Err() != nil:
			return nil, fmt.Errorf("dial %s: %w", address, ctx.Err())
		case !n.isOpenLocked(link{h.name, owner}) || !n.isOpenLocked(link{owner, h.name}):
			n.topologyChanged.Wait()
		case n.listeners[address] == nil:
			return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
		default:
			l := n.listeners[address]
			dialed, accepted := n.newConnPairLocked(h, l.host)
			prepare(accepted, l.host)
			l.backlog = append(l.backlog, accepted)
			l.changed.Broadcast()
			return dialed, nil
		}
	}
}

// wakeWaiters takes the mutex, so that a waiter cannot miss the broadcast.
func (n *Net) wakeWaiters(condition *sync.Cond) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	condition.Broadcast()
}

type listener struct {
	host    *host
	address string
	changed *sync.Cond
	backlog []*conn
	closed  bool
}

func (l *listener) Address() string { return l.address }

// UsesNoDescriptors exempts a server from the descriptor limit of the process.
func (*listener) UsesNoDescriptors() {}

func (l *listener) Accept() (rpc.Conn, error) {
	l.host.net.mutex.Lock()
	defer l.host.net.mutex.Unlock()
	for len(l.backlog) == 0 {
		if l.closed {
			return nil, net.ErrClosed
		}
		l.changed.Wait()
	}
	c := l.backlog[0]
	l.backlog = l.backlog[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.host.net.mutex.Lock()
	defer l.host.net.mutex.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if l.closed {
		return
	}
	for _, c := range l.backlog {
		c.resetLocked()
	}
	l.backlog, l.closed = nil, true
	delete(l.host.net.listeners, l.address)
	l.changed.Broadcast()
}
