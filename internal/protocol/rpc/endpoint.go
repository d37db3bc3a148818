package rpc

import (
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/peer"
)

// Endpoint is a caller's handle on one server of a Pool. It remembers the connection, so its methods take no lock of the pool.
// It is safe for concurrent use.
type Endpoint struct {
	conn   atomic.Pointer[clientConn]
	pool   *Pool
	target endpoint
}

// NewEndpoint does not connect.
func (p *Pool) NewEndpoint(address string, role Role) *Endpoint {
	return &Endpoint{pool: p, target: endpoint{address: address, role: role}}
}

// GetAddress returns the argument of NewEndpoint.
func (e *Endpoint) GetAddress() string { return e.target.address }

// getConn is Pool.getConn. The pool replaces a connection only after it has failed.
func (e *Endpoint) getConn(create bool) *clientConn {
	conn := e.conn.Load()
	if conn == nil || conn.failure.Load() != nil {
		conn = e.pool.getConn(e.target, create)
		e.conn.Store(conn)
	}
	return conn
}

// getRoutedConn returns the connection for a call.
func (e *Endpoint) getRoutedConn() *clientConn {
	if routed := e.pool.getEndpoint(e.target.address, e.target.role); routed.proxy != "" {
		return e.pool.getConn(routed, true)
	}
	return e.getConn(true)
}

// GetStatus is Pool.GetServerStatus for the direct connection.
func (e *Endpoint) GetStatus() ServerStatus {
	if conn := e.getConn(false); conn != nil {
		return conn.getStatus()
	}
	return ServerStatus{}
}

// GetHealth is a cheaper GetStatus.
func (e *Endpoint) GetHealth() peer.Health {
	if conn := e.getConn(false); conn != nil {
		return conn.monitor.GetHealth()
	}
	return peer.Health{}
}

// RecordLateness sets the LateTime of the server.
func (e *Endpoint) RecordLateness() {
	if conn := e.getConn(false); conn != nil {
		conn.monitor.RecordLateness(time.Now())
	}
}

// RecordSlowAnswer is that of the server's peer.Monitor.
func (e *Endpoint) RecordSlowAnswer(latency time.Duration) {
	if conn := e.getConn(false); conn != nil {
		conn.monitor.RecordSlowAnswer(time.Now(), latency)
	}
}
