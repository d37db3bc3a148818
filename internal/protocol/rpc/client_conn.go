package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/peer"
)

const (
	dialTimeout = timing.CallTimeout / 6
	// clientHandshakeTimeout outlasts the queue of a server that all clients dial at once. A shorter one
	// would waste the server's work on handshakes that their clients have abandoned.
	clientHandshakeTimeout = 4 * dialTimeout
	// redialHandshakeTimeout applies instead after a failure, and doubles each time it expires. Of thousands
	// of handshakes with a restarting server a few hang, and must end before that server leads again.
	redialHandshakeTimeout = timing.TransferPause
	minRedialDelay         = timing.Tick / 10
	// MaxRedialDelay bounds how long calls fail at once after a failed dial.
	MaxRedialDelay = 5 * timing.Tick / 2
	// idleRedialFactor multiplies the backoff while no call needs the connection. It spreads the
	// handshakes of all clients over seconds after a server's restart.
	idleRedialFactor = 8
)

// pendingCall is a request that awaits its response.
type pendingCall struct {
	method *descriptor
	// response is decoded before the observer is told of a success. It is nil for a one-way request.
	response Message
	observer CallObserver
	// payload, if not nil, receives the pooled memory that response may alias.
	payload   *Buffer
	monitored peer.Call
	// step is the pool's Traffic.StepCount once the call is answered, at least.
	step int64
	// timeout has no Duration if the caller enforces it.
	timeout Timeout
	// credit is the time that the call has spent behind bulk bytes.
	credit time.Duration
}

// clientConn is one connection attempt and, if it succeeds, the connection. It is never reused after
// a failure.
type clientConn struct {
	// Ranking a server reads only failure and the start of monitor, which share a cache line.
	failure atomic.Pointer[connFailure]
	monitor peer.Monitor
	pool    *Pool
	target  endpoint
	sender  sender
	// serverName is set by the handshake. The pool's mutex guards it.
	serverName string
	// redialDelay is the backoff that applies if the server never answers on this connection.
	redialDelay time.Duration
	// handshakeTimeout limits this connection's handshake, and nextHandshakeTimeout its successor's.
	handshakeTimeout     time.Duration
	nextHandshakeTimeout atomic.Int64
	// handshakeEndTime is set before the first response is read.
	handshakeEndTime time.Time
	// isReadingBulk is set during the payload of a bulk response. The reader owns it, and borrowed.
	isReadingBulk bool
	// borrowed holds the current payload if its call has asked for that.
	borrowed Buffer
	// source is conn, or the result of loop.attach if the pool has an executor.
	source io.Reader
	loop   readLoop

	mutex           sync.Mutex
	conn            Conn
	batch           requestBatch
	isTickScheduled bool
	// idleCheckCount counts the checks of CloseIdleConnections since the last call.
	idleCheckCount int
	// recentCallCount counts the calls other than maintenance since its last check.
	recentCallCount int
	calls           callTable
}

type connFailure struct {
	err         error
	redialDelay time.Duration
	// redialTime applies to calls, and idleRedialTime to requests for the server's status.
	redialTime, idleRedialTime time.Time
}

func newClientConn(pool *Pool, target endpoint, previous *clientConn) *clientConn {
	c := &clientConn{pool: pool, target: target, redialDelay: minRedialDelay}
	c.monitor.Initialize(&pool.link, time.Now(), previous != nil)
	c.sender.initialize(&pool.queuedBytes)
	if pool.executor != nil {
		c.sender.setExecutor(pool.executor)
	}
	c.sender.isPeerReceiving = func() bool { return time.Since(c.getStatus().TransferTime) < writeTimeout/2 }
	c.handshakeTimeout = clientHandshakeTimeout
	c.nextHandshakeTimeout.Store(int64(redialHandshakeTimeout))
	if previous != nil {
		c.handshakeTimeout = time.Duration(previous.nextHandshakeTimeout.Load())
		c.redialDelay = min(max(2*previous.failure.Load().redialDelay, minRedialDelay), MaxRedialDelay)
	}
	return c
}

func (c *clientConn) isRedialDue(isCall bool) bool {
	failure := c.failure.Load()
	return failure != nil && (isCall && !time.Now().Before(failure.redialTime) || !time.Now().Before(failure.idleRedialTime))
}

// connect establishes the connection. Responses are read on the pool's executor, or else on a new goroutine, whose
// stack the handshake has not grown.
func (c *clientConn) connect() {
	conn, err := c.dial()
	if err != nil {
		c.fail(c.classifyError(err))
		return
	}
	c.mutex.Lock()
	c.conn, c.handshakeEndTime = conn, time.Now()
	c.monitor.RecordHandshake()
	c.mutex.Unlock()
	if c.failure.Load() != nil {
		conn.Close()
	} else {
		c.sendPing()
		c.sender.start(conn)
	}
	if c.pool.executor == nil {
		c.pool.goroutines.Go(func() { c.fail(c.classifyError(c.readResponses())) })
		return
	}
	c.pool.goroutines.Add(1)
	c.loop.start(&frameReader{source: c, handler: c}, func(cause error) {
		c.fail(c.classifyError(cause))
		c.pool.goroutines.Done()
	})
}

func (c *clientConn) dial() (conn Conn, err error) {
	dialContext, cancelDial := context.WithTimeout(c.pool.ctx, dialTimeout)
	defer cancelDial()
	if c.target.proxy == "" {
		conn, err = c.pool.network.Dial(dialContext, c.target.address)
	} else {
		conn, err = c.pool.network.DialTunnel(dialContext, c.target.proxy, c.target.address)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.pool.ctx, c.handshakeTimeout)
	defer cancel()
	server, err := conn.Handshake(ctx)
	if ctx.Err() != nil {
		c.nextHandshakeTimeout.Store(int64(min(2*c.handshakeTimeout, clientHandshakeTimeout)))
	}
	if err == nil && server.Role != c.target.role {
		err = errcode.New(errcode.PermissionDenied, "server %q has role %s, expected %s", server.Name, server.Role, c.target.role)
	}
	if err == nil {
		err = c.pool.admitServer(c, server.Name)
	}
	if c.source = conn; err == nil && c.pool.executor != nil {
		c.source, err = c.loop.attach(c.pool.executor, conn)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// ErrRefused is wrapped by an error that concerns the connection
// to one server, rather than the request. Another server may accept the same request.
var ErrRefused = errors.New("handshake refused")

// ErrNotSent matches the error of a request that was never written to a connection.
var ErrNotSent = errors.New("request not sent")

type notSentError struct{ error }

func (e notSentError) Is(target error) bool { return target == ErrNotSent }
func (e notSentError) Unwrap() error        { return e.error }

// classifyError keeps the class of errors that a retry cannot fix. All others become Unavailable.
func (c *clientConn) classifyError(err error) error {
	if errors.Is(err, errcode.PermissionDenied) || errors.Is(err, errcode.UnsupportedVersion) {
		return fmt.Errorf("connection to %s: %w: %w", c.target.address, ErrRefused, err)
	}
	if !c.monitor.IsEstablished() && isClosedByPeer(err) { // A server at its limit spends no handshake on an explanation.
		err = fmt.Errorf("closed before the server's first message (%w); its log tells whether it is at its limit of connections, which follows from that of file descriptors", err)
	}
	return errcode.New(errcode.Unavailable, "connection to %s: %v", c.target.address, err)
}

// isClosedByPeer includes net.ErrClosed, because the sender closes the connection after a failed write.
func isClosedByPeer(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) || errors.Is(err, net.ErrClosed)
}

// fail ends the connection and all its calls. Only the first failure counts.
func (c *clientConn) fail(err error) {
	failure := &connFailure{err: err}
	if !c.monitor.IsEstablished() {
		now, delay := time.Now(), c.redialDelay/2+rand.N(c.redialDelay/2)
		failure.redialDelay, failure.redialTime, failure.idleRedialTime = c.redialDelay, now.Add(delay), now.Add(idleRedialFactor*delay)
	}
	c.mutex.Lock()
	if !c.failure.CompareAndSwap(nil, failure) {
		c.mutex.Unlock()
		return
	}
	c.monitor.RecordFailure()
	conn, observers := c.conn, make([]CallObserver, 0, c.calls.count)
	for callID, call := range c.calls.listCalls() {
		observers = append(observers, call.observer)
		c.calls.removeCall(callID)
	}
	c.batch.reset()
	c.mutex.Unlock()

	c.sender.close()
	if conn != nil {
		conn.Close()
	}
	if conn == nil {
		err = notSentError{err}
	}
	c.pool.runCallbacks(func() {
		for _, observer := range observers {
			observer.HandleResult(err)
		}
	})
}

// addCall registers call, and returns its ID and the number of calls in flight.
func (c *clientConn) addCall(call *pendingCall) (callID uint64, callCount int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if failure := c.failure.Load(); failure != nil {
		return 0, 0, failure.err
	}
	if queuedBytes := c.sender.queuedBytes.Load(); queuedBytes >= maxClientQueuedBytes || c.calls.count >= maxConnCalls ||
		queuedBytes >= guaranteedQueuedBytes && c.pool.queuedBytes.Load() >= maxPoolQueuedBytes {
		return 0, 0, errcode.New(errcode.Overloaded, "connection to %s has %d calls in flight and %d unsent bytes",
			c.target.address, c.calls.count, queuedBytes)
	}
	if c.idleCheckCount = 0; !call.method.isLongPoll {
		c.scheduleTickLocked()
	}
	if !call.method.isMaintenance {
		c.recentCallCount++
	}
	call.monitored = c.monitor.RecordRequest(time.Now(), call.method.id, call.monitored.RequestSize)
	if call.response == nil {
		return oneWayCallID, 0, nil
	}
	callID = c.calls.addCall(call)
	return callID, c.calls.count, nil
}

// takeCall unregisters a call. The goroutine for which it reports true owns the call's completion.
func (c *clientConn) takeCall(callID uint64) (pendingCall, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.calls.findCall(callID)
	if found == nil {
		return pendingCall{}, false
	}
	defer c.calls.removeCall(callID)
	return *found, true
}

func (c *clientConn) isBorrowing(callID uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := c.calls.findCall(callID)
	return call != nil && call.payload != nil
}

// Read reports the connection's bytes to the monitor.
func (c *clientConn) Read(destination []byte) (int, error) {
	size, err := c.source.Read(destination)
	if size > 0 {
		c.monitor.RecordRead(time.Now(), size, c.isReadingBulk)
	}
	return size, err
}

func (c *clientConn) readResponses() error {
	reader := &frameReader{source: c, handler: c}
	for {
		if err := reader.readFrame(); err != nil {
			return err
		}
	}
}

func (c *clientConn) handlePreamble() { c.monitor.RecordEstablishment() }

// beginFrame returns a buffer that the decoded response aliases.
func (c *clientConn) beginFrame(h header) ([]byte, error) {
	switch {
	case h.kind == kindResponse || h.kind == kindError:
		if c.isReadingBulk = h.payloadSize >= peer.MinBulkSize; c.isReadingBulk && h.kind == kindResponse && c.isBorrowing(h.callID) {
			c.borrowed = AcquireBuffer(h.payloadSize)
			return c.borrowed.GetBytes()[:h.payloadSize], nil
		}
		return make([]byte, h.payloadSize), nil
	case h.kind == kindPong && h.payloadSize == 0:
		return nil, nil
	}
	return nil, newUnexpectedFrameError(h)
}

func (c *clientConn) endFrame(h header, payload []byte) {
	if c.isReadingBulk = false; h.kind == kindPong {
		c.recordPong(h.callID)
		return
	}
	c.handleResponse(h, payload)
	if c.pool.isBatching[c.target.role].Load() {
		c.flushCompleteBatch()
	}
}

func (c *clientConn) handleResponse(h header, payload []byte) {
	call, ok := c.takeCall(h.callID)
	if !ok {
		c.borrowed.Release()
		return // The call has timed out or was canceled.
	}
	if call.payload != nil {
		*call.payload, c.borrowed = c.borrowed, Buffer{}
	}
	c.monitor.RecordResponse(time.Now(), call.monitored)
	c.pool.traffic.recordResponse(h.payloadSize, call.step)
	c.traceResponse(&call)
	var callErr, err error
	if h.kind == kindError {
		remote := new(errorPayload)
		err = remote.UnmarshalVTUnsafe(payload)
		callErr = c.classifyRemoteError(call.method, (*errcode.Error)(remote))
	} else {
		err = call.response.UnmarshalVTUnsafe(payload)
	}
	if err != nil {
		callErr = errcode.New(errcode.Unavailable, "decode %s response from %s: %v", call.method.name, c.target.address, err)
	}
	call.observer.HandleResult(callErr)
}
