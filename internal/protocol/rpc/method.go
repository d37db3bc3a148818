package rpc

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"time"

	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Method is a typed remote procedure. It is immutable.
type Method[Request, Response any] struct {
	descriptor
}

// descriptor is the part of a Method that does not depend on its message types.
type descriptor struct {
	id          uint16
	name        string
	serverRole  Role
	callerRoles []Role

	allowsOtherClusters  bool
	allowsMetaForwarding bool
	requiresClusterID    bool
	isMutation           bool
	isIdempotentMutation bool
	isMaintenance        bool
	isLongPoll           bool
	// isForVolume is set if the request is a VolumeRequest.
	isForVolume bool
	// mutationID and deviceKey are set only by a caller, with WithMutationID and WithDeviceKey.
	mutationID []byte
	deviceKey  *[ed25519.PublicKeySize]byte
}

type messagePointer[T any] interface {
	*T
	Message
}

// NewMethod declares a method that only nodes of serverRole serve and only nodes of callerRoles call.
// id is part of the wire format. The last two type parameters are inferred.
func NewMethod[Request, Response any, _ messagePointer[Request], _ messagePointer[Response]](
	id uint16, name string, serverRole Role, callerRoles ...Role,
) *Method[Request, Response] {
	_, isForVolume := any((*Request)(nil)).(VolumeRequest)
	return &Method[Request, Response]{descriptor{id: id, name: name, serverRole: serverRole, callerRoles: callerRoles, isForVolume: isForVolume}}
}

// AsMutation returns the method, declared as a change without an operation ID. So its caller cannot ask
// afterwards whether it took effect. Its requests may have a mutation ID.
func (m *Method[Request, Response]) AsMutation() *Method[Request, Response] {
	mutation := *m
	mutation.isMutation = true
	return &mutation
}

// AsIdempotentMutation is AsMutation for a change of which several copies may apply. Its requests have no mutation ID.
func (m *Method[Request, Response]) AsIdempotentMutation() *Method[Request, Response] {
	mutation := *m
	mutation.isIdempotentMutation = true
	return &mutation
}

// IsIdempotentMutation reports whether the method is the result of AsIdempotentMutation.
func (m *Method[Request, Response]) IsIdempotentMutation() bool { return m.isIdempotentMutation }

// IsMutation reports whether the method is the result of AsMutation.
func (m *Method[Request, Response]) IsMutation() bool { return m.isMutation }

// Name returns the name that the method was declared with.
func (m *Method[Request, Response]) Name() string { return m.name }

// ServerRole returns the role of the servers that handle the method.
func (m *Method[Request, Response]) ServerRole() Role { return m.serverRole }

// Call sends request to the server at address and waits for the response. The server receives the
// deadline of ctx. If ctx ends first, the error is Unavailable and wraps ctx.Err().
func (m *Method[Request, Response]) Call(ctx context.Context, pool *Pool, address string, request *Request) (*Response, error) {
	if ctx.Err() != nil {
		return nil, m.newContextError(ctx, address)
	}
	var timeout time.Duration
	if deadline, ok := progress.GetDeadline(ctx, time.Now()); ok {
		timeout = max(time.Until(deadline), 1)
	}
	response := new(Response)
	done := make(channelObserver, 1)
	call := pendingCall{method: &m.descriptor, response: any(response).(Message), timeout: Timeout{Timer: progress.GetTimer(ctx)}, observer: done}
	conn, message := m.getConn(pool, address), m.addPrefixes(any(request).(Message))
	callID, err := pool.startCall(conn, &call, message, timeout)
	if err != nil {
		return nil, err
	}
	select {
	case err := <-done:
		if err != nil {
			return nil, err
		}
		return response, nil
	case <-ctx.Done():
		conn.takeCall(callID)
		return nil, m.newContextError(ctx, address)
	}
}

type channelObserver chan error

func (o channelObserver) HandleResult(err error) { o <- err }
func (channelObserver) HandleStatusChange()      {}

func (d *descriptor) newContextError(ctx context.Context, address string) error {
	return fmt.Errorf("%w: %w", errcode.New(errcode.Unavailable, "%s to %s", d.name, address), ctx.Err())
}

// Start sends request without blocking, and has encoded it on return. Requests that one goroutine
// starts arrive in order. callback runs exactly once, never within Start, and must not
// block. A timeout of 0 means none; expiry is noticed within 100 ms and gives Unavailable.
// Time that the call spends behind other bytes on a working link does not count.
func (m *Method[Request, Response]) Start(pool *Pool, address string, request *Request, timeout time.Duration, callback func(*Response, error)) {
	observer := &callbackObserver[Response]{callback: callback}
	m.StartObserved(pool, address, request, &observer.response, Timeout{Duration: timeout}, observer)
}

// Timeout limits a call that is started without a context. The time that its bytes spend behind others on
// a working link does not count.
type Timeout struct {
	// Duration is 0 for no limit.
	Duration time.Duration
	// Timer, if not nil, is credited with that time too.
	Timer *progress.Timer
}

// CallObserver receives the events of one request. Its methods never run within the call that starts the request, and must not block.
type CallObserver interface {
	// HandleResult runs exactly once. If err is nil, the response has been decoded.
	HandleResult(err error)
	// HandleStatusChange runs within peer.MaxFirstEventDelay of the start, and then whenever the server's health changes
	// or it has answered a ping, while the request is in flight. It precedes HandleResult, and must not use the Pool.
	HandleStatusChange()
}

// StartObserved is Start for a request that is part of a longer call.
func (m *Method[Request, Response]) StartObserved(pool *Pool, address string, request *Request, response *Response, timeout Timeout, observer CallObserver) {
	m.start(pool, m.getConn(pool, address), request, response, nil, timeout, observer)
}

// StartAt is StartObserved at an Endpoint, which has the role of the method's server.
// If payload is not nil, response is valid only until the caller releases *payload,
// which is set before the result.
func (m *Method[Request, Response]) StartAt(server *Endpoint, request *Request, response *Response, payload *Buffer, timeout Timeout, observer CallObserver) {
	if server.target.role != m.serverRole {
		panic(fmt.Sprintf("rpc: method %s needs an Endpoint of role %s", m.name, m.serverRole))
	}
	m.start(server.pool, server.getRoutedConn(), request, response, payload, timeout, observer)
}

func (d *descriptor) getConn(pool *Pool, address string) *clientConn {
	return pool.getConn(pool.getEndpoint(address, d.serverRole), true)
}

func (m *Method[Request, Response]) start(pool *Pool, conn *clientConn, request *Request, response *Response, payload *Buffer, timeout Timeout, observer CallObserver) {
	call := pendingCall{method: &m.descriptor, response: any(response).(Message), payload: payload, timeout: timeout, observer: observer}
	message := m.addPrefixes(any(request).(Message))
	if _, err := pool.startCall(conn, &call, message, timeout.Duration); err != nil {
		pool.reportFailure(observer, notSentError{err})
	}
}

type callbackObserver[Response any] struct {
	response Response
	callback func(*Response, error)
}

func (o *callbackObserver[Response]) HandleResult(err error) {
	if err != nil {
		o.callback(nil, err)
		return
	}
	o.callback(&o.response, nil)
}

func (*callbackObserver[Response]) HandleStatusChange() {}

// Send sends a one-way request without blocking, in order with those of Start. The server discards the
// handler's reply, so a nil error means only that the request was queued.
func (m *Method[Request, Response]) Send(pool *Pool, address string, request *Request) error {
	call := pendingCall{method: &m.descriptor}
	conn, message := m.getConn(pool, address), any(request).(Message)
	_, err := pool.startCall(conn, &call, message, 0)
	return err
}

// Handle serves the method with one goroutine per request. ctx ends at the caller's deadline, with the
// connection, or when handle returns.
func (m *Method[Request, Response]) Handle(server *Server, handle func(ctx context.Context, caller Peer, request *Request) (*Response, error)) {
	if m.isMutation {
		panic(fmt.Sprintf("rpc: method %s needs HandleMutation", m.name))
	}
	m.registerTask(server, func(ctx context.Context, call *serverCall, request *Request) (*Response, error) {
		return handle(ctx, call.caller, request)
	})
}

func (m *Method[Request, Response]) registerTask(server *Server, handle func(context.Context, *serverCall, *Request) (*Response, error)) {
	m.HandleCall(server, func(c Call[Response], request *Request) {
		c.RunOnWorker(func(ctx context.Context) (*Response, error) { return handle(ctx, c.call, request) })
	})
}

// HandleInline is HandleCall for a handler that needs only the Call's GetCaller and Reply.
func (m *Method[Request, Response]) HandleInline(server *Server, handle func(caller Peer, request *Request, reply func(*Response, error))) {
	m.HandleCall(server, func(call Call[Response], request *Request) { handle(call.GetCaller(), request, call.Reply) })
}

func (m *Method[Request, Response]) register(server *Server, isBorrowing bool, dispatch func(*serverCall, Message)) {
	server.addHandler(&handler{
		descriptor:  &m.descriptor,
		newRequest:  func() Message { return any(new(Request)).(Message) },
		dispatch:    dispatch,
		isBorrowing: isBorrowing,
	})
}
