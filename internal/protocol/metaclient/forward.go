package metaclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/hedge"
)

// forwarding is the part of a router that reaches an unresponsive leader through a server that still
// follows it. The forwarded copy is not in inFlight, so it never delays the search for a new leader.
type forwarding struct {
	// forwarded is the latest forwarded copy, or nil.
	forwarded         *hedge.Attempt
	isForwardInFlight bool
}

// tryForward handles a redirect from proxy to an unresponsive leader. It reports whether a forwarded
// copy is now in flight.
func (r *router) tryForward(ctx context.Context, proxy, leader string) bool {
	if r.isForwardInFlight && !r.client.getStatus(r.forwarded.Proxy).Unresponsive {
		return true
	}
	// A copy through the caller's own server would take the same link, and block a copy through another proxy.
	if proxy == r.client.ownAddress {
		return false
	}
	// A dead leader must not double the requests that the other servers get during the election.
	if r.forwarded != nil && r.Now.Sub(r.forwarded.SendTime) < minProbeDelay {
		return false
	}
	r.forwarded, r.isForwardInFlight = r.sendCopy(ctx, hedge.Target{Address: leader, Proxy: proxy}), true
	return true
}

// recordForwardFailure is recordFailure for a forwarded copy. The next copy goes to the leader directly,
// because the proxy may be the one that is cut off.
func (r *router) recordForwardFailure(failed *hedge.Attempt) time.Duration {
	r.isForwardInFlight = r.isForwardInFlight && failed != r.forwarded
	r.lastCause = fmt.Errorf("%s through %s: %w", failed.Address, failed.Proxy, failed.Err)
	r.preferred, r.isRetryDue = failed.Address, len(r.inFlight) == 0
	if remote, ok := errors.AsType[*errcode.Error](failed.Err); ok {
		r.preferred = cmp.Or(remote.Redirect, failed.Address)
	}
	if r.failureCount <= immediateRetryCount {
		return 0
	}
	return r.backoff.NextDelay()
}
