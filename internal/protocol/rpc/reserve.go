package rpc

import "context"

// maxUnreservedBytes is the largest estimate that counts as request memory, which is refused instead of waited for.
const maxUnreservedBytes = 64 << 10

// ResponseEstimator is a request whose response can be much larger than itself. A server runs a client's
// such request only once it has reserved the memory, unless the handler does that itself with a ResponseMemory.
type ResponseEstimator interface {
	// EstimateResponseMemory returns the most bytes that the handler holds to build the response. The
	// request has not been validated.
	EstimateResponseMemory() int64
}

// ResponseMemory lets a handler reserve memory only while it builds its response. All clients wait for reservations in one
// queue, so one that is held during a Raft round would limit every client's requests per round. One goroutine at a time may
// use it, before the reply. The zero value, which a server's request or a small estimate gets, counts nothing.
type ResponseMemory struct {
	call     *serverCall
	estimate int64
}

// HandleWithMemory is Handle for a handler that calls memory.Reserve itself, after it has waited for its input.
func (m *Method[Request, Response]) HandleWithMemory(server *Server, handle func(ctx context.Context, caller Peer, request *Request, memory ResponseMemory) (*Response, error)) {
	m.HandleCallWithMemory(server, func(call Call[Response], request *Request, memory ResponseMemory) {
		call.RunOnWorker(func(ctx context.Context) (*Response, error) { return handle(ctx, call.GetCaller(), request, memory) })
	})
}

// HandleCallWithMemory is the HandleCall of HandleWithMemory. A response that is built and sent without blocking, on an
// executor, needs no reservation.
func (m *Method[Request, Response]) HandleCallWithMemory(server *Server, handle func(call Call[Response], request *Request, memory ResponseMemory)) {
	server.addHandler(&handler{
		descriptor: &m.descriptor, newRequest: func() Message { return any(new(Request)).(Message) }, defersReservation: true,
		dispatch: func(call *serverCall, request Message) {
			handle(Call[Response]{call}, any(request).(*Request), call.newResponseMemory(request))
		},
	})
}

// Reserve waits in FIFO order for the request's estimate, unless the call has it. It fails if the call ends first.
func (m ResponseMemory) Reserve() error {
	if m.tryReserve() {
		return nil
	}
	ctx, cancel := m.call.newContext()
	defer cancel()
	if err := m.call.account.reserve(ctx, m.estimate); err != nil {
		return err
	}
	m.call.reservedBytes = m.estimate
	// The earlier responses may have filled the queue, and this one would be built in vain.
	return m.call.conn.checkSendQueue()
}

// tryReserve is Reserve if that needs no wait.
func (m ResponseMemory) tryReserve() bool {
	if m.call == nil || m.call.reservedBytes > 0 {
		return true
	}
	if !m.call.account.tryReserve(m.estimate) {
		return false
	}
	m.call.reservedBytes = m.estimate
	return true
}

// Release ends the reservation of a handler that holds no part of a response.
func (m ResponseMemory) Release() {
	if m.call != nil && m.call.reservedBytes > 0 {
		m.call.account.releaseReservation(m.call.reservedBytes)
		m.call.reservedBytes = 0
	}
}

// Retain is Release for a handler that keeps response while it waits again. That counts as request memory, with
// elementCount elements and extraBytes that are still to be added. It fails with Overloaded beyond the caller's share.
func (m ResponseMemory) Retain(response Message, elementCount int, extraBytes int64) error {
	if m.call == nil {
		return nil
	}
	defer m.Release()
	return m.call.addRequestMemory(int64(response.SizeVT()+elementCount*elementMemory) + extraBytes)
}

// dispatchWhenReserved runs the handler of a client's request. A request that has to wait for memory
// loses its position in the arrival order.
func (call *serverCall) dispatchWhenReserved(request Message) {
	if size := estimateResponseMemory(request); size > callMemory && size <= maxUnreservedBytes {
		if err := call.addRequestMemory(size); err != nil {
			call.reply(nil, err)
			return
		}
	}
	memory := call.newResponseMemory(request)
	if call.handler.defersReservation || memory.tryReserve() {
		call.handler.dispatch(call, request)
		return
	}
	call.conn.server.goroutines.Go(func() {
		defer call.recoverPanic()
		if err := memory.Reserve(); err != nil {
			call.reply(nil, err)
			return
		}
		call.resumeOnExecutor(func() { call.handler.dispatch(call, request) })
	})
}

func (call *serverCall) newResponseMemory(request Message) ResponseMemory {
	if size := estimateResponseMemory(request); size > maxUnreservedBytes && call.caller.Role == RoleClient {
		return ResponseMemory{call, size}
	}
	return ResponseMemory{}
}

func estimateResponseMemory(request Message) int64 {
	if estimator, ok := request.(ResponseEstimator); ok {
		return min(estimator.EstimateResponseMemory(), maxAccountReservedBytes)
	}
	return 0
}
