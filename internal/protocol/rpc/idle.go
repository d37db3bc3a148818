package rpc

import (
	"context"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const (
	// IdleTimeout is the time without a call after which CloseIdleConnections may close a connection.
	IdleTimeout    = 90 * time.Second
	idleCheckCount = 6
)

// AsMaintenance declares that an idle client calls the method too, so that it does not count for TakeActivity.
func (m *Method[Request, Response]) AsMaintenance() *Method[Request, Response] {
	m.isMaintenance = true
	return m
}

// AsLongPoll declares that the server holds a call until it has news. Waiting for it causes no pings, so only the
// caller's context ends a call to a silent server.
func (m *Method[Request, Response]) AsLongPoll() *Method[Request, Response] {
	m.isLongPoll = true
	return m
}

// TakeActivity reports whether a call other than maintenance has started since its own last call.
func (p *Pool) TakeActivity() bool { return p.isActive.Swap(false) }

// CloseIdleConnections runs until ctx ends. The pool forgets a connection that it closes, so its server does not count as
// unresponsive, and only the next call dials it again.
//
// A busy caller would soon need them again. So the connections to the servers of one role stay while they are no more than its calls
// within IdleTimeout, which is as many as those calls could have opened (journal/storage-connections.md).
func (p *Pool) CloseIdleConnections(ctx context.Context) {
	var callCounts [idleCheckCount]roleCounts // The newest is first.
	for range periodic.Ticks(ctx, IdleTimeout/idleCheckCount) {
		var connCounts, totalCallCounts roleCounts
		copy(callCounts[1:], callCounts[:])
		callCounts[0], connCounts = p.takeCallCounts()
		for _, counts := range callCounts {
			for role, count := range counts {
				totalCallCounts[role] += count
			}
		}
		p.closeConnections(func(conn *clientConn) bool {
			return conn.countIdleChecks(1) && connCounts[conn.target.role] > totalCallCounts[conn.target.role]
		})
	}
}

// roleCounts is indexed by the Role of the servers.
type roleCounts [RoleClient + 1]int

// takeCallCounts returns the calls other than maintenance since its own last call, and the connections.
func (p *Pool) takeCallCounts() (callCounts, connCounts roleCounts) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for target, conn := range p.conns {
		conn.mutex.Lock()
		callCounts[target.role] += conn.recentCallCount
		conn.recentCallCount = 0
		conn.mutex.Unlock()
		connCounts[target.role]++
	}
	return callCounts, connCounts
}

// CloseConnectionIfInactive closes a connection without calls in the same way, unless TakeActivity would report true.
func (p *Pool) CloseConnectionIfInactive(address string, role Role) {
	p.closeConnections(func(conn *clientConn) bool {
		return conn.target == endpoint{address: address, role: role} && !p.isActive.Load() && conn.countIdleChecks(idleCheckCount+1)
	})
}

func (p *Pool) closeConnections(isIdle func(*clientConn) bool) {
	var idle []*clientConn
	p.mutex.Lock()
	for target, conn := range p.conns {
		if isIdle(conn) {
			idle = append(idle, conn)
			delete(p.conns, target)
		}
	}
	p.mutex.Unlock()
	for _, conn := range idle {
		conn.fail(errcode.New(errcode.Unavailable, "connection to %s was closed because it was idle", conn.target.address))
	}
}

// countIdleChecks reports whether the connection has been idle for IdleTimeout. A failed one is never idle: it holds no
// resources, and records that its server is unresponsive.
func (c *clientConn) countIdleChecks(count int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.idleCheckCount += count; c.calls.count > 0 || c.sender.queuedBytes.Load() > 0 || c.monitor.GetHealth().Unresponsive {
		c.idleCheckCount = 0
	}
	return c.idleCheckCount > idleCheckCount
}
