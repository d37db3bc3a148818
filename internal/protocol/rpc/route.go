package rpc

// A metadata server tunnels its calls to a peer through a third server, by forwarding each of them (forward.go). Callers
// see only a slower connection: the calls keep their order while the route stays, and the peer sees the caller's identity.

import (
	"errors"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

var routeProbeMethod = NewMethod[rawMessage, rawMessage](0xfffb, "ProbeRoute", RoleMeta, RoleMeta)

// Route is how a Pool reaches a metadata server.
type Route struct {
	// Proxy is empty for a direct connection.
	Proxy string
	// RoundTrip and IsSilent describe the whole route. GetServerStatus adds them to what the first hop shows.
	RoundTrip time.Duration
	IsSilent  bool
}

// SetRoutes replaces the routes, which are by address. The caller must not modify them afterwards.
func (p *Pool) SetRoutes(routes map[string]Route) { p.routes.Store(&routes) }

func (p *Pool) getRoute(address string, role Role) Route {
	if routes := p.routes.Load(); routes != nil && role == RoleMeta {
		return (*routes)[address]
	}
	return Route{}
}

// ProbeRoute makes an empty call to address, through proxy unless that is empty, whatever the route is.
func (p *Pool) ProbeRoute(proxy, address string, timeout time.Duration, callback func(isAnswered bool)) {
	if proxy != "" {
		routeProbeMethod.StartForwarded(p, proxy, address, &rawMessage{}, Timeout{Duration: timeout}, func(_ *rawMessage, err error) { callback(err == nil) })
		return
	}
	routeProbeMethod.Start(p, address, &rawMessage{}, timeout, func(_ *rawMessage, err error) {
		callback(err == nil || errors.Is(err, errcode.UnsupportedVersion)) // A refusal is an answer too.
	})
}

// mayBeTunneled excludes the methods that make up a tunnel, which therefore has one proxy. A client's forwarded request may enter one.
func mayBeTunneled(methodID uint16) bool {
	return methodID != forwardMethod.id && methodID != deliverMetaMethod.id
}

// applyRoute returns the connection and the request for the first hop of a call to the server of direct. It changes
// call.method for a tunnel.
func (p *Pool) applyRoute(direct *clientConn, call *pendingCall, request Message) (*clientConn, Message) {
	if direct == nil {
		return nil, request
	}
	proxy := p.getRoute(direct.target.address, direct.target.role).Proxy
	if proxy == "" || call.method.id == routeProbeMethod.id || !mayBeTunneled(call.method.id) || request.SizeVT() > maxForwardedSize {
		return direct, request
	}
	outer, method := &envelope{methodID: call.method.id, name: direct.target.address, request: request}, forwardMethod.descriptor
	method.name, call.method = call.method.name, &method
	return method.getConn(p, proxy), outer
}
