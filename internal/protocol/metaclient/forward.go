package metaclient

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// forwarding is the part of a router that reaches an unresponsive leader through a server that still
// follows it. The forwarded copy is not in inFlight, so it never delays the search for a new leader.
type forwarding struct {
	// forwarded is the latest forwarded copy, or zero.
	forwarded         attempt
	isForwardInFlight bool
}

// tryForward handles a redirect from proxy to an unresponsive leader. It reports whether a forwarded
// copy is now in flight.
func (r *router) tryForward(proxy, leader string) bool {
	if r.isForwardInFlight && !r.client.getStatus(r.forwarded.proxy).Unresponsive {
		return true
	}
	// A copy through the caller's own server would take the same link, and block a copy through another proxy.
	if proxy == r.client.ownAddress {
		return false
	}
	// A dead leader must not double the requests that the other servers get during the election.
	if time.Since(r.forwarded.sendTime) < minProbeDelay {
		return false
	}
	r.forwarded, r.isForwardInFlight = attempt{address: leader, proxy: proxy, sendTime: time.Now()}, true
	r.send(r.forwarded)
	return true
}

// recordForwardFailure is recordFailure for a forwarded copy. The next copy goes to the leader directly,
// because the proxy may be the one that is cut off.
func (r *router) recordForwardFailure(failed attempt, err error) time.Duration {
	r.isForwardInFlight = r.isForwardInFlight && failed != r.forwarded
	r.lastCause = fmt.Errorf("%s through %s: %w", failed.address, failed.proxy, err)
	r.preferred, r.isRetryDue = failed.address, len(r.inFlight) == 0
	if remote, ok := errors.AsType[*errcode.Error](err); ok {
		r.preferred = cmp.Or(remote.Redirect, failed.address)
	}
	if r.failureCount <= immediateRetryCount {
		return 0
	}
	return r.backoff.NextDelay()
}
