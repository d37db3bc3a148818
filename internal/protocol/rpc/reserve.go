package rpc

// ResponseEstimator is a request whose response can be much larger than itself. A server runs a client's
// such request only once it has reserved the memory.
type ResponseEstimator interface {
	// EstimateResponseMemory returns the most bytes that the handler holds to build the response. The
	// request has not been validated.
	EstimateResponseMemory() int64
}

// dispatchWhenReserved runs the handler of a client's request. A request that has to wait for memory
// loses its position in the arrival order.
func (call *serverCall) dispatchWhenReserved(request Message) {
	var size int64
	if estimator, ok := request.(ResponseEstimator); ok {
		size = min(estimator.EstimateResponseMemory(), maxAccountReservedBytes)
	}
	switch {
	case size <= callMemory:
		call.handler.dispatch(call, request)
	case call.account.tryReserve(size):
		call.reservedBytes = size
		call.handler.dispatch(call, request)
	default:
		call.conn.server.goroutines.Go(func() {
			defer call.recoverPanic()
			ctx, cancel := call.newContext()
			defer cancel()
			err := call.account.reserve(ctx, size)
			if err == nil {
				call.reservedBytes = size
				// The earlier responses may have filled the queue, and this one would be built in vain.
				err = call.conn.checkSendQueue()
			}
			if err != nil {
				call.reply(nil, err)
				return
			}
			call.resumeOnExecutor(func() { call.handler.dispatch(call, request) })
		})
	}
}
