package rpc

import (
	"context"
	"time"

	"github.com/blindfs/blindfs/internal/base/executor"
)

// Call is a request that awaits its reply. Any goroutine may use it.
type Call[Response any] struct{ call *serverCall }

// HandleCall serves the method on the executor of the request's connection, in arrival order, so handle must not block.
func (m *Method[Request, Response]) HandleCall(server *Server, handle func(call Call[Response], request *Request)) {
	m.register(server, false, func(call *serverCall, request Message) { handle(Call[Response]{call}, any(request).(*Request)) })
}

// HandleBorrowedCall is like HandleCall, but the bytes and strings of request are valid only until handle has returned, and
// any function that it has passed to RunOnWorker. It saves an allocation of the request's size.
func (m *Method[Request, Response]) HandleBorrowedCall(server *Server, handle func(call Call[Response], request *Request)) {
	m.register(server, true, func(call *serverCall, request Message) {
		handle(Call[Response]{call}, any(request).(*Request))
		call.releasePayload()
	})
}

// Reply must be called once. It does not block, and has encoded response on return. The replies of one turn of the
// connection's executor share a write.
func (c Call[Response]) Reply(response *Response, err error) {
	c.call.reply(any(response).(Message), err)
}

// ReplyDirectly is Reply, but writes on this goroutine. It keeps a burst of replies to many connections off their executors.
func (c Call[Response]) ReplyDirectly(response *Response, err error) {
	c.call.isReplyDirect.Store(true)
	c.Reply(response, err)
}

// RunOnWorker replies with the result of handle, which runs on a goroutine and may block. ctx ends at the caller's deadline, with the
// connection, or when handle returns.
func (c Call[Response]) RunOnWorker(handle func(ctx context.Context) (*Response, error)) {
	c.RunTask(func() {
		ctx, cancel := c.call.newContext()
		defer cancel()
		c.Reply(handle(ctx))
	})
}

// RunTask is RunOnWorker for a task that needs no context, and that calls Reply or has that called later.
func (c Call[Response]) RunTask(task func()) {
	call := c.call
	isRetained := call.tryRetainPayload()
	call.conn.server.handlerTasks.Go(func() {
		defer call.recoverPanic()
		if task(); isRetained {
			call.releasePayload()
		}
	})
}

// RunStep runs a later step of the handler on this goroutine. As in the handler, a panic fails only this call.
func (c Call[Response]) RunStep(step func()) {
	defer c.call.recoverPanic()
	step()
}

// NewContext returns the context of RunOnWorker, for a task.
func (c Call[Response]) NewContext() (context.Context, context.CancelFunc) {
	return c.call.newContext()
}

// GetCaller returns who made the request, even if a proxy has forwarded it.
func (c Call[Response]) GetCaller() Peer { return c.call.caller }

// GetExecutor returns the executor on which the handler runs.
func (c Call[Response]) GetExecutor() *executor.Executor { return c.call.conn.loop.executor }

// GetDeadline returns when the caller's timeout ends, counted from the request's arrival.
func (c Call[Response]) GetDeadline() (deadline time.Time, hasDeadline bool) {
	timeout := time.Duration(c.call.header.timeoutMillis) * time.Millisecond
	return c.call.startTime.Add(timeout), timeout > 0
}

// IsAbandoned reports, before Reply, whether the connection has ended or CloseConnections has selected the caller.
func (c Call[Response]) IsAbandoned() bool { return c.call.ctx.Err() != nil }

// tryRetainPayload reports false if the request is not borrowed, or no longer.
func (call *serverCall) tryRetainPayload() bool {
	for count := call.payloadUserCount.Load(); count > 0; count = call.payloadUserCount.Load() {
		if call.payloadUserCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func (call *serverCall) releasePayload() {
	if call.payloadBuffer != nil && call.payloadUserCount.Add(-1) == 0 {
		call.payloadBuffer.release()
	}
}
