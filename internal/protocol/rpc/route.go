package rpc

import (
	"errors"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

var routeProbeMethod = NewMethod[rawMessage, rawMessage](0xfffb, "ProbeRoute", RoleMeta, RoleMeta)

// Route is how a Pool reaches a metadata server.
type Route struct {
	// Proxy is that of a tunnel, or empty for a direct connection.
	Proxy string
	// RoundTrip and IsSilent come from the probes. GetServerStatus adds them to what the connection shows.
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
	observer := &callbackObserver[rawMessage]{callback: func(_ *rawMessage, err error) {
		callback(err == nil || errors.Is(err, errcode.UnsupportedVersion)) // A refusal is an answer too.
	}}
	routeProbeMethod.start(p, p.getConn(endpoint{address, RoleMeta, proxy}, true), &rawMessage{}, &observer.response, nil, Timeout{Duration: timeout}, observer)
}

// getEndpoint returns the connection that carries the calls to a server now. They keep their order while the route stays.
func (p *Pool) getEndpoint(address string, role Role) endpoint {
	return endpoint{address, role, p.getRoute(address, role).Proxy}
}
