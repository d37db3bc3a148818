package rpc

import "context"

// Authorizer decides whether a client may make a request. Requests of servers are not passed to it.
type Authorizer interface {
	// CheckRequest runs on the connection's executor and must not block. If it cannot decide, it
	// returns a function that does in bounded time, and the request loses its position in the arrival order.
	CheckRequest(caller Peer, methodName string, request Message) (decide func(context.Context) error, err error)
}

// SetAuthorizer makes the server consult authorizer before every handler. It must precede Serve.
func (s *Server) SetAuthorizer(authorizer Authorizer) { s.authorizer = authorizer }

// CloseConnections closes the connections of the peers that match selects, and cancels their forwarded calls.
func (s *Server) CloseConnections(match func(Peer) bool) {
	for key := range s.conns.Range {
		if c := key.(*serverConn); match(c.peer) {
			c.conn.Close()
			c.cancel()
		}
	}
	for key := range s.deliveredCalls.Range {
		if call := key.(*serverCall); match(call.caller) {
			call.cancel()
		}
	}
}

func (call *serverCall) dispatchIfAuthorized(request Message) {
	server, peer := call.conn.server, call.caller
	if peer.Role != RoleClient || call.handler.id == forwardMethod.id { // The target authorizes a forwarded request.
		call.handler.dispatch(call, request)
		return
	}
	if server.authorizer == nil {
		call.dispatchWhenReserved(request)
		return
	}
	peer.DeviceName = call.deviceName
	switch decide, err := server.authorizer.CheckRequest(peer, call.handler.name, request); {
	case err != nil:
		call.reply(nil, err)
	case decide == nil:
		call.dispatchWhenReserved(request)
	default:
		server.goroutines.Go(func() {
			defer call.recoverPanic()
			// Like an inline request that is decided at once, it outlives its connection.
			if err := decide(server.ctx); err != nil {
				call.reply(nil, err)
				return
			}
			call.resumeOnExecutor(func() { call.dispatchWhenReserved(request) })
		})
	}
}
