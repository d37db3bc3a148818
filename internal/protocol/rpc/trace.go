package rpc

import "time"

// Tracer observes the calls of a Pool. Any goroutine calls its methods, which must not block.
type Tracer interface {
	// RecordRequest precedes the sending of a request.
	RecordRequest(methodName string)
	// RecordHandshakeWait precedes the result of an answered request that started before its connection was established.
	RecordHandshakeWait(methodName string, sendTime, handshakeEndTime time.Time)
}

// SetTracer makes tracer observe the calls that start from now on.
func (p *Pool) SetTracer(tracer Tracer) { p.tracer.Store(&tracer) }

func (p *Pool) traceRequest(method *descriptor) {
	if tracer := p.tracer.Load(); tracer != nil {
		(*tracer).RecordRequest(method.name)
	}
}

func (c *clientConn) traceResponse(call *pendingCall) {
	if tracer := c.pool.tracer.Load(); tracer != nil && call.monitored.SendTime.Before(c.handshakeEndTime) {
		(*tracer).RecordHandshakeWait(call.method.name, call.monitored.SendTime, c.handshakeEndTime)
	}
}
