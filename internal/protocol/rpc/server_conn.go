package rpc

import (
	"context"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// progressInterval is how long a server receives without sending before it sends an unsolicited pong.
// The client's ping may be queued behind a long upload.
const progressInterval = 2 * timing.Tick

// serverConn is an authenticated connection of a Server.
type serverConn struct {
	server   *Server
	conn     Conn
	peer     Peer
	observer Observer
	ctx      context.Context
	cancel   context.CancelFunc
	sender   sender
	usage    usage
	account  *account
	// sent is set by each frame sent and cleared by each read.
	sent atomic.Bool

	// The executor of loop owns the rest.
	loop   readLoop
	source io.Reader
	// clusterID is what the peer has announced, or 0.
	clusterID uint64
	// incoming is the admitted request whose payload is being read, or nil.
	incoming *serverCall
	// unansweredTime is the time of the last report of progress, or of the first read after any other frame sent.
	unansweredTime time.Time
}

// serveConn passes conn to an executor. onEnd gets the cause of the connection's end, and must close it.
func serveConn(server *Server, conn Conn, peer Peer, observer Observer, onEnd func(error)) {
	account, err := server.accounts.addConn(peer, server.maxConnCount)
	if err != nil {
		onEnd(err)
		return
	}
	c := &serverConn{server: server, conn: conn, peer: peer, account: account, observer: observer, unansweredTime: time.Now()}
	if c.source, err = c.loop.attach(server.selectExecutor(peer), conn); err != nil {
		account.conns.Add(-1)
		onEnd(err)
		return
	}
	if peer.Role == RoleClient {
		server.accounts.clientConnCount.Add(1)
	}
	c.ctx, c.cancel = context.WithCancel(server.ctx)
	stopClose := context.AfterFunc(c.ctx, func() { conn.Close() })
	server.conns.Store(c, nil)
	c.sender.initialize(&account.queuedBytes)
	c.sender.setExecutor(c.loop.executor)
	c.sender.start(conn)
	c.loop.start(&frameReader{source: c, handler: c}, func(cause error) {
		if c.incoming != nil {
			c.incoming.finish()
		}
		c.sender.close()
		server.conns.Delete(c)
		stopClose()
		c.cancel()
		account.conns.Add(-1)
		onEnd(cause)
	})
}

// Read reports progress to a client that has been sending for some time without an answer.
func (c *serverConn) Read(destination []byte) (int, error) {
	size, err := c.source.Read(destination)
	if err != nil {
		return size, err
	}
	interval := progressInterval
	if size < len(destination) { // The rest of the frame is still in transit.
		interval = timing.ProbeInterval
	}
	if c.sent.Swap(false) {
		c.unansweredTime = time.Now()
	} else if time.Since(c.unansweredTime) >= interval {
		c.sendControlFrame(header{kind: kindPong}, nil)
		// Otherwise only every second read would be reported, however far apart they are.
		c.sent.Store(false)
		c.unansweredTime = time.Now()
	}
	return size, nil
}

func (*serverConn) handlePreamble() {}

func (c *serverConn) beginFrame(h header) ([]byte, error) {
	switch {
	case isAnnouncement(h):
		return make([]byte, announcementSize), nil
	case h.kind == kindRequest:
		if c.incoming = c.admitOrRefuse(h, c.peer, c.account); c.incoming != nil {
			return c.incoming.allocatePayload(), nil
		}
	case h.kind == kindPing && h.payloadSize == 0:
		c.sendControlFrame(header{kind: kindPong, callID: h.callID}, nil)
	default:
		return nil, newUnexpectedFrameError(h)
	}
	return nil, nil
}

func (c *serverConn) endFrame(h header, payload []byte) {
	if call := c.incoming; call != nil {
		c.incoming = nil
		call.dispatch(payload)
	} else if isAnnouncement(h) {
		c.recordAnnouncement(payload)
	}
}

// admitOrRefuse returns nil after it has sent a refusal.
func (c *serverConn) admitOrRefuse(h header, caller Peer, account *account) *serverCall {
	call, refusal := c.admitRequest(h, caller, account)
	if refusal != nil {
		c.server.recordRefusal(h.methodID, refusal)
		c.sendError(h.callID, refusal)
	}
	return call
}

// admitRequest checks a request's header and counts the request as in flight.
func (c *serverConn) admitRequest(h header, caller Peer, account *account) (*serverCall, error) {
	handler := (*c.server.handlers.Load())[h.methodID]
	switch {
	case handler == nil:
		return nil, errcode.New(errcode.UnsupportedVersion, "server has no method with ID %d", h.methodID)
	case !slices.Contains(handler.callerRoles, caller.Role):
		return nil, errcode.New(errcode.PermissionDenied, "%q has role %s, but %s requires one of %v", caller.Name, caller.Role, handler.name, handler.callerRoles)
	case !handler.allowsOtherClusters && c.isOtherCluster():
		return nil, c.newOtherClusterError()
	case handler.requiresClusterID && c.clusterID == 0 && c.server.clusterID.Load() != 0:
		return nil, errcode.New(errcode.UnsupportedVersion, "%q runs a release below feature level %d; upgrade this client", caller.Name, format.MinFeatureLevel)
	}
	if err := c.checkSendQueue(); err != nil {
		return nil, err
	}
	if !c.usage.tryAcquire(h.payloadSize) {
		return nil, errcode.New(errcode.Overloaded, "connection is at its limit of %d requests or %d bytes in flight", maxConnCalls, maxConnRequestBytes)
	}
	call := &serverCall{conn: c, ctx: c.ctx, caller: caller, account: account, handler: handler, header: h, startTime: time.Now()}
	if err := call.addRequestMemory(int64(h.payloadSize) + callMemory); err != nil {
		c.usage.release(h.payloadSize)
		return nil, err
	}
	return call, nil
}

func (call *serverCall) addRequestMemory(size int64) error {
	if share := &call.account.requestMemory; !share.TryAdd(size, maxServerRequestMemory) {
		return errcode.New(errcode.Overloaded, "requests in flight from %q take %d bytes, and %d more exceed its share of the server's %d",
			call.caller.Name, share.Load(), size, maxServerRequestMemory)
	}
	call.memory += size
	return nil
}

func (c *serverConn) checkSendQueue() error {
	queuedBytes, limit := c.sender.queuedBytes.Load(), int64(maxBacklogBytes)
	if queuedBytes < guaranteedQueuedBytes {
		limit = maxServerResponseBytes
	}
	if share := &c.account.queuedBytes; queuedBytes >= maxConnResponseBytes || !share.IsWithin(limit) {
		return errcode.New(errcode.Overloaded, "%q has %d bytes of unread responses, %d of them on this connection", c.peer.Name, share.Load(), queuedBytes)
	}
	return nil
}

func (c *serverConn) enqueue(h header, payload Message) error {
	c.sent.Store(true)
	return c.sender.enqueue(h, payload)
}

// sendControlFrame sends a pong or an error even if the queue is full. A client that provokes more of
// them without reading is disconnected.
func (c *serverConn) sendControlFrame(h header, payload Message) {
	queuedBytes := c.sender.queuedBytes.Load()
	isPastShare := queuedBytes >= guaranteedQueuedBytes && !c.account.queuedBytes.IsWithin(maxServerResponseBytes)
	if queuedBytes >= 2*maxConnResponseBytes || isPastShare || c.enqueue(h, payload) != nil {
		c.sender.abort()
	}
	c.sender.flush(0)
}

func (c *serverConn) sendError(callID uint64, err error) {
	if callID == oneWayCallID {
		c.server.logger.Debug("one-way request failed", "caller", c.peer.Name, "error", err)
		return
	}
	payload := newErrorPayload(err)
	c.sendControlFrame(header{payloadSize: payload.SizeVT(), kind: kindError, callID: callID}, payload)
}

// serverCall is an admitted request.
type serverCall struct {
	conn *serverConn
	// ctx is that of conn. A forwarded request has a child of it, and cancel.
	ctx    context.Context
	cancel context.CancelFunc
	// caller and account are those of conn, unless the request was forwarded.
	caller        Peer
	account       *account
	handler       *handler
	header        header
	startTime     time.Time
	finished      atomic.Bool
	isReplyDirect atomic.Bool
	// memory is the call's part of account.requestMemory, and reservedBytes of account.reservations.
	memory, reservedBytes int64
	// payloadBuffer holds the request if it is borrowed, while payloadUserCount is positive.
	payloadBuffer    *buffer
	payloadUserCount atomic.Int32
	// mutation is nil unless the request has a mutation ID.
	mutation *Mutation
	// deviceName is empty unless the request has a device key.
	deviceName string
}

// allocatePayload uses a pooled buffer for a borrowing handler, unless an observer could keep the request.
func (call *serverCall) allocatePayload() []byte {
	if !call.handler.isBorrowing || call.conn.observer != nil {
		return make([]byte, call.header.payloadSize)
	}
	call.payloadBuffer = getBuffer(call.header.payloadSize)
	call.payloadUserCount.Store(1)
	return call.payloadBuffer.data[:call.header.payloadSize]
}

func (call *serverCall) dispatch(payload []byte) {
	defer call.recoverPanic()
	request, err := call.decodeRequest(call.takeMutationID(call.takeDeviceKey(payload)))
	if err != nil {
		call.reply(nil, fmt.Errorf("decode %s request: %w", call.handler.name, err))
		return
	}
	if call.conn.observer == nil {
		call.dispatchIfAuthorized(request)
	} else {
		call.observeAndDispatch(request)
	}
}

func (call *serverCall) observeAndDispatch(request Message) {
	call.conn.loop.suspend(func() {
		defer call.recoverPanic()
		call.conn.observer(call.caller, call.handler.name, request)
	}, func() {
		defer call.recoverPanic()
		if !call.finished.Load() {
			call.dispatchIfAuthorized(request)
		}
	})
}

// resumeOnExecutor continues a request that has waited on one of the server's goroutines. Close waits for step.
func (call *serverCall) resumeOnExecutor(step func()) {
	goroutines := &call.conn.server.goroutines
	goroutines.Add(1)
	postOrPanic(call.conn.loop.executor, func() {
		defer goroutines.Done()
		defer call.recoverPanic()
		step()
	})
}

func (call *serverCall) newContext() (context.Context, context.CancelFunc) {
	if call.header.timeoutMillis == 0 {
		return context.WithCancel(call.ctx)
	}
	return context.WithTimeout(call.ctx, time.Duration(call.header.timeoutMillis)*time.Millisecond)
}

// recoverPanic must be deferred. It turns a panic into an Internal error for this call alone. If the handler held a
// failstop.Mutex, the process ends later.
func (call *serverCall) recoverPanic() {
	if value := recover(); value != nil {
		failstop.RecordPanic()
		call.conn.server.logger.Error("handler panicked", "method", call.handler.name, "caller", call.caller.Name,
			"panic", value, "stack", string(debug.Stack()))
		call.reply(nil, errcode.New(errcode.Internal, "%s handler panicked; see the server's log", call.handler.name))
	}
}

// finish releases the call's share of the in-flight limits. It reports true only the first time.
func (call *serverCall) finish() bool {
	if call.finished.Swap(true) {
		return false
	}
	if call.cancel != nil {
		call.conn.server.deliveredCalls.Delete(call)
		call.cancel()
	}
	call.conn.usage.release(call.header.payloadSize)
	call.account.requestMemory.Add(-call.memory)
	return true
}

func (call *serverCall) reply(response Message, err error) {
	if !call.finish() {
		return
	}
	if call.reservedBytes > 0 {
		defer call.account.releaseReservation(call.reservedBytes)
	}
	if err == nil && call.header.callID != oneWayCallID {
		err = call.sendResponse(response)
	}
	call.handler.counters.recordCall(time.Since(call.startTime), call.header.payloadSize, err)
	if err != nil {
		call.conn.sendError(call.header.callID, call.classifyMutationError(err))
	}
}

func (call *serverCall) sendResponse(response Message) error {
	size := response.SizeVT()
	if size > MaxMessageSize {
		return errcode.New(errcode.TooLarge, "%s response has %d bytes, limit %d", call.handler.name, size, MaxMessageSize)
	}
	// The request was executed, so the error is not Overloaded.
	if size > maxErrorTextSize && call.conn.checkSendQueue() != nil {
		return errcode.New(errcode.Unavailable, "%s response of %d bytes was dropped because the send queue is full", call.handler.name, size)
	}
	call.handler.counters.responseBytes.Add(uint64(size))
	err := call.conn.enqueue(header{payloadSize: size, kind: kindResponse, callID: call.header.callID}, response)
	if call.isReplyDirect.Load() {
		call.conn.sender.flushNow(0)
	} else {
		call.conn.sender.flush(0)
	}
	return err
}
