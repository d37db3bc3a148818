package rpc

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/peer"
)

// Pool is the calling side: one lazily dialled, multiplexed connection per server. After a connection
// fails, calls to its server fail at once for a short backoff. A Pool is safe for concurrent use.
type Pool struct {
	network Network
	// executor is nil unless SetExecutor was called.
	executor    *executor.Executor
	ctx         context.Context
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	queuedBytes atomic.Int64
	traffic     trafficCounters
	tracer      atomic.Pointer[Tracer]
	isBatching  [RoleClient + 1]atomic.Bool
	isActive    atomic.Bool
	link        peer.Link
	ticker      connTicker
	routes      atomic.Pointer[map[string]Route]
	waiters     waiterStack
	windows     [Download + 1]window

	mutex sync.RWMutex
	// conns is nil after Close.
	conns       map[endpoint]*clientConn
	serverNames [RoleClient + 1]serverNames
	clusterID   uint64
}

// endpoint includes the role, so that no request is written before the server has proved it.
type endpoint struct {
	address string
	role    Role
	// proxy is empty unless the connection is a tunnel.
	proxy string
}

// NewPool returns a Pool without connections.
func NewPool(network Network) *Pool {
	ctx, cancel := context.WithCancel(context.Background())
	p := &Pool{network: network, ctx: ctx, cancel: cancel, conns: map[endpoint]*clientConn{}}
	for direction := range p.windows {
		p.windows[direction].link = &p.link
	}
	return p
}

// SetExecutor makes e read the pool's connections and run the callbacks of its calls, and lets the requests of one turn of e share a
// write. It must precede the first call. The caller closes e after the pool.
func (p *Pool) SetExecutor(e *executor.Executor) { p.executor = e }

// runCallbacks runs callbacks on the pool's executor, or at once if there is none or that is closed.
func (p *Pool) runCallbacks(callbacks func()) {
	if p.executor == nil || !p.executor.Post(callbacks) {
		callbacks()
	}
}

// reportFailure ends a call that has not started, but not on this stack.
func (p *Pool) reportFailure(observer CallObserver, err error) {
	if p.executor == nil || !p.executor.Post(func() { observer.HandleResult(err) }) {
		go observer.HandleResult(err)
	}
}

// Close fails all calls with Closed and waits for the connections to end. It must not be called from
// a callback.
func (p *Pool) Close() {
	p.mutex.Lock()
	conns := slices.Collect(maps.Values(p.conns))
	p.conns = nil
	p.mutex.Unlock()
	for _, conn := range conns {
		conn.fail(newPoolClosedError())
	}
	p.cancel()
	p.waiters.close()
	p.ticker.stop()
	p.goroutines.Wait()
}

func newPoolClosedError() error { return errcode.New(errcode.Closed, "connection pool") }

// ServerStatus is what a Pool has observed of a server.
type ServerStatus = peer.Status

// GetServerStatus does not block. If the connection has failed, it begins a new one, so a caller that
// avoids unresponsive servers still learns of their recovery.
func (p *Pool) GetServerStatus(address string, role Role) (status ServerStatus) {
	route := p.getRoute(address, role)
	if conn := p.getConn(endpoint{address, role, route.Proxy}, false); conn != nil {
		status = conn.getStatus()
	}
	status.RoundTrip, status.Unresponsive = max(status.RoundTrip, route.RoundTrip), status.Unresponsive || route.IsSilent
	return status
}

// GetLink returns what the pool's connections have observed together.
func (p *Pool) GetLink() *peer.Link { return &p.link }

// GetShortestRoundTrip returns the distance to the nearest responsive server, or 0 before the first answer.
func (p *Pool) GetShortestRoundTrip() time.Duration { return p.link.GetShortestRoundTrip() }

// ProbeServer pings a connected server, for a caller that must notice silence sooner than Unresponsive
// does. Called every timing.ProbeInterval, it keeps the ReceivedBytes of a live server growing, even during an
// upload. Concurrent callers share pings.
func (p *Pool) ProbeServer(address string, role Role) {
	if conn := p.getConn(p.getEndpoint(address, role), false); conn != nil && conn.monitor.TryProbe(time.Now()) {
		conn.sendPing()
	}
}

// getConn returns the connection to target, and replaces it if it has failed and its backoff is over.
// It returns nil if the pool is closed, or if there never was a connection and create is false.
func (p *Pool) getConn(target endpoint, create bool) *clientConn {
	p.mutex.RLock()
	conn := p.conns[target]
	p.mutex.RUnlock()
	if conn == nil && !create || conn != nil && !conn.isRedialDue(create) {
		return conn
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.conns != nil && p.conns[target] == conn {
		next := newClientConn(p, target, conn)
		next.announceClusterID()
		p.conns[target] = next
		p.goroutines.Go(next.connect)
	}
	return p.conns[target]
}

// startCall sends a request on conn, a result of getConn. Its observer receives a result later if and only if the error is nil.
func (p *Pool) startCall(conn *clientConn, call *pendingCall, request Message, timeout time.Duration) (callID uint64, err error) {
	h := header{payloadSize: request.SizeVT(), kind: kindRequest, methodID: call.method.id, timeoutMillis: encodeTimeout(timeout)}
	if h.payloadSize > MaxMessageSize {
		return 0, errcode.New(errcode.TooLarge, "%s request has %d bytes, limit %d", call.method.name, h.payloadSize, MaxMessageSize)
	}
	if conn == nil {
		return 0, newPoolClosedError()
	}
	if !call.method.isMaintenance && !p.isActive.Load() {
		p.isActive.Store(true)
	}
	p.traceRequest(call.method)
	call.step = p.traffic.recordRequest(h.payloadSize, call.response == nil)
	call.monitored.RequestSize = int32(h.payloadSize)
	callID, callCount, err := conn.addCall(call)
	if err != nil {
		return 0, err
	}
	h.callID = callID
	isBatching, isSent := p.isBatching[call.method.serverRole].Load(), false
	if !isBatching && callCount < coalesceCallCount {
		isSent, err = conn.sender.trySendAlone(h, request)
	}
	if !isSent {
		err = conn.sender.enqueue(h, request)
	}
	if err != nil {
		if _, ok := conn.takeCall(callID); ok || callID == oneWayCallID {
			return 0, err
		}
	}
	if isBatching {
		conn.addToBatch(h.payloadSize)
	} else if !isSent {
		conn.sender.flush(callCount)
	}
	return callID, nil
}
