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
	// isReaderFlushing is set if the reader flushes before it waits for more requests.
	isReaderFlushing bool
	// clusterID is what the peer has announced, or 0. The reader owns it.
	clusterID uint64

	// sent is set by each frame sent and cleared by each read.
	sent atomic.Bool
	// unansweredTime is the time of the last report of progress, or of the first read after any other frame sent. The reader owns it.
	unansweredTime time.Time
}

// serveConn reads requests until the connection ends, and returns the cause.
func serveConn(server *Server, conn Conn, peer Peer, observer Observer) error {
	account, err := server.accounts.addConn(peer, server.maxConnCount)
	if err != nil {
		return err
	}
	defer account.conns.Add(-1)
	ctx, cancel := context.WithCancel(server.ctx)
	defer cancel()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	c := &serverConn{server: server, conn: conn, peer: peer, account: account, observer: observer, ctx: ctx, cancel: cancel, unansweredTime: time.Now()}
	server.conns.Store(c, nil)
	defer server.conns.Delete(c)
	c.sender.initialize(&account.queuedBytes)
	defer c.sender.close()
	c.sender.start(conn)
	c.batchInlineResponses()
	return c.readRequests()
}

// Read reports progress to a client that has been sending for some time without an answer.
func (c *serverConn) Read(destination []byte) (int, error) {
	size, err := c.conn.Read(destination)
	interval := progressInterval
	if size < len(destination) { // The rest of the frame is still in transit.
		interval = timing.ProbeInterval
	}
	if c.sent.Swap(false) {
		c.unansweredTime = time.Now()
	} else if err == nil && time.Since(c.unansweredTime) >= interval {
		c.sendControlFrame(header{kind: kindPong}, nil)
		// Otherwise only every second read would be reported, however far apart they are.
		c.sent.Store(false)
		c.unansweredTime = time.Now()
	}
	return size, err
}

func (c *serverConn) readRequests() error {
	reader := &frameReader{source: c}
	if err := reader.readPreamble(); err != nil {
		return err
	}
	for {
		h, err := reader.readHeader()
		switch {
		case err != nil:
		case isAnnouncement(h):
			err = c.readAnnouncement(reader, h)
		case h.kind == kindRequest:
			err = c.readRequest(reader, h)
		case h.kind == kindPing && h.payloadSize == 0:
			c.sendControlFrame(header{kind: kindPong, callID: h.callID}, nil)
		default:
			err = newUnexpectedFrameError(h)
		}
		if err != nil {
			return err
		}
	}
}

func (c *serverConn) readRequest(reader *frameReader, h header) error {
	call := c.admitOrRefuse(h, c.peer, c.account)
	if call == nil {
		return reader.discardPayload(h)
	}
	payload, err := call.readPayload(reader)
	if err != nil {
		call.finish()
		return err
	}
	call.isDispatching.Store(true)
	call.dispatch(payload)
	call.isDispatching.Store(false)
	return nil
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

func (c *serverConn) flush() { c.sender.flush(int(c.usage.calls.Load()) + 1) }

// sendControlFrame sends a pong or an error even if the queue is full. A client that provokes more of
// them without reading is disconnected.
func (c *serverConn) sendControlFrame(h header, payload Message) {
	queuedBytes := c.sender.queuedBytes.Load()
	isPastShare := queuedBytes >= guaranteedQueuedBytes && !c.account.queuedBytes.IsWithin(maxServerResponseBytes)
	if queuedBytes >= 2*maxConnResponseBytes || isPastShare || c.enqueue(h, payload) != nil {
		c.sender.abort()
	}
	c.flush()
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
	caller    Peer
	account   *account
	handler   *handler
	header    header
	startTime time.Time
	finished  atomic.Bool
	// isDispatching is set while the connection's reader runs the handler.
	isDispatching atomic.Bool
	// memory is the call's part of account.requestMemory, and reservedBytes of account.reservations.
	memory, reservedBytes int64
	// payloadBuffer holds the request if it is borrowed.
	payloadBuffer *buffer
	// mutation is nil unless the request has a mutation ID.
	mutation *Mutation
}

// readPayload uses a pooled buffer for a borrowing handler, unless an observer could keep the request.
func (call *serverCall) readPayload(reader *frameReader) ([]byte, error) {
	if !call.handler.isBorrowing || call.conn.observer != nil {
		return reader.readPayload(call.header)
	}
	call.payloadBuffer = getBuffer(call.header.payloadSize)
	payload := call.payloadBuffer.data[:call.header.payloadSize]
	_, err := io.ReadFull(reader.source, payload)
	return payload, err
}

func (call *serverCall) dispatch(payload []byte) {
	defer call.recoverPanic()
	request, err := call.decodeRequest(call.takeMutationID(payload))
	if err != nil {
		call.reply(nil, fmt.Errorf("decode %s request: %w", call.handler.name, err))
		return
	}
	if observer := call.conn.observer; observer != nil {
		observer(call.caller, call.handler.name, request)
	}
	call.dispatchIfAuthorized(request)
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
	if !call.canLeaveFlushToReader() {
		call.conn.flush()
	}
	return err
}
