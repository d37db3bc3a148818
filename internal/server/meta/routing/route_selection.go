package routing

import (
	"math"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/peer"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

const (
	// A route is left for one that is twice as fast and gains minRouteGain, in confirmationCount evaluations in a row.
	minRouteGain      = 200 * time.Millisecond
	confirmationCount = 2
	// A tunnel ends once the direct link has been at most directTolerance slower for the hold time. That doubles, from
	// minHoldTime, while the link keeps failing again, because a link of a low rate is fast without traffic.
	directTolerance = 50 * time.Millisecond
	minHoldTime     = 5 * time.Second
	maxHoldTime     = 5 * time.Minute
	// sampleLifetime is the age from which the sample of an idle path says nothing.
	sampleLifetime = 2 * time.Second
	unreachable    = time.Duration(math.MaxInt64 / 4)
	directPath     = ""
)

// pathProbes has the results of the probes on one path. At most one is in flight.
type pathProbes struct {
	// sendTime is zero unless a probe is in flight.
	sendTime, resultTime time.Time
	hasFailed            bool
	// roundTrips has the newest sample first.
	roundTrips [3]time.Duration
}

func (p *pathProbes) recordResult(now time.Time, isAnswered bool) {
	if isAnswered {
		sample := now.Sub(p.sendTime)
		if p.hasFailed || p.resultTime.IsZero() {
			p.roundTrips[0], p.roundTrips[1] = sample, sample
		}
		p.roundTrips = [3]time.Duration{sample, p.roundTrips[0], p.roundTrips[1]}
	}
	p.sendTime, p.resultTime, p.hasFailed = time.Time{}, now, !isAnswered
}

// getDelay returns the last round trip, or the age of the probe in flight if that is more.
func (p *pathProbes) getDelay(now time.Time) time.Duration {
	switch {
	case p.hasFailed || p.resultTime.IsZero() || p.sendTime.IsZero() && now.Sub(p.resultTime) > sampleLifetime:
		return unreachable
	case p.sendTime.IsZero():
		return p.roundTrips[0]
	}
	return max(p.roundTrips[0], now.Sub(p.sendTime))
}

// routeSelector chooses the route to one peer. It does no I/O.
type routeSelector struct {
	// paths is by the proxy's address.
	paths map[string]*pathProbes
	proxy string
	// adverseCount counts the consecutive evaluations that were against the present route.
	adverseCount int
	// directSince is from when the direct link has been good enough, or zero.
	directSince time.Time
	holdTime    time.Duration
	returnTime  time.Time
}

func (s *routeSelector) getPath(proxy string) *pathProbes {
	if s.paths == nil {
		s.paths = map[string]*pathProbes{}
	}
	if s.paths[proxy] == nil {
		s.paths[proxy] = &pathProbes{}
	}
	return s.paths[proxy]
}

// needsTunnelProbes reports whether a tunnel is in use, or could be better.
func (s *routeSelector) needsTunnelProbes(now time.Time) bool {
	return s.proxy != directPath || s.getPath(directPath).getDelay(now) > minRouteGain
}

// selectRoute evaluates the probes. A server that is down or slow itself is so on every path, and gets no tunnel.
func (s *routeSelector) selectRoute(now time.Time) rpc.Route {
	currentDelay, directDelay := s.getPath(s.proxy).getDelay(now), s.getPath(directPath).getDelay(now)
	best, bestDelay := directPath, directDelay
	for proxy, path := range s.paths {
		if delay := path.getDelay(now); delay < bestDelay || delay == bestDelay && proxy < best {
			best, bestDelay = proxy, delay
		}
	}
	if s.adverseCount++; 2*bestDelay+minRouteGain >= currentDelay && currentDelay != unreachable {
		s.adverseCount = 0
	}
	if directDelay > currentDelay+directTolerance {
		s.directSince = time.Time{}
	} else if s.directSince.IsZero() {
		s.directSince = now
	}
	if s.adverseCount >= confirmationCount {
		s.switchRoute(now, best)
	} else if !s.directSince.IsZero() && now.Sub(s.directSince) >= s.holdTime {
		s.switchRoute(now, directPath)
	}
	path := s.getPath(s.proxy)
	route := rpc.Route{Proxy: s.proxy, RoundTrip: slices.Min(path.roundTrips[:])}
	route.IsSilent = s.proxy != directPath && path.getDelay(now) > 2*route.RoundTrip+peer.UnresponsiveDelay
	return route
}

func (s *routeSelector) switchRoute(now time.Time, proxy string) {
	switch {
	case proxy == s.proxy:
		return
	case proxy == directPath:
		s.returnTime = now
	case s.proxy == directPath && now.Sub(s.returnTime) < max(s.holdTime, 2*minHoldTime):
		s.holdTime = min(2*s.holdTime, maxHoldTime)
	case s.proxy == directPath:
		s.holdTime = minHoldTime
	}
	s.proxy, s.adverseCount, s.directSince = proxy, 0, time.Time{}
}
