package combine

import (
	"context"

	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// A write by path commits only if no freeze starts between the check of its path and its commit. So once a freeze
// has refused the commit of a lease, new freezes of the file wait for the lease to end, for a bounded time.
const (
	minFreezeDelay = 2 * LeaseTimeout
	// freezeDelayRoundTrips covers the resolution of a long path.
	freezeDelayRoundTrips = 16
	maxFreezeDelay        = 8 * LeaseTimeout
)

// freezeDelay is the period in which new freezes wait. The zero value has ended.
type freezeDelay struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func (d freezeDelay) isActive() bool { return d.ctx != nil && d.ctx.Err() == nil }

// delayFreezes does not extend an active delay, so a holder cannot starve the freezes.
func (l *lease) delayFreezes() {
	if l.freezeDelay.isActive() {
		return
	}
	delay := minFreezeDelay
	if l.owner != nil {
		delay = min(delay+freezeDelayRoundTrips*l.owner.getRoundTrip(), maxFreezeDelay)
	}
	l.freezeDelay.ctx, l.freezeDelay.cancel = context.WithTimeout(context.Background(), delay)
}

// stopTimers follows the end of l.
func (l *lease) stopTimers() {
	if l.timer.Stop(); l.freezeDelay.isActive() {
		l.freezeDelay.cancel()
	}
}

// FindFreezeDelay returns a channel whose closing a new freeze of the file must await, or nil.
func (c *Coordinator) FindFreezeDelay(key content.FileKey) (ended <-chan struct{}) {
	c.updateQueue(key, false, func(q *queue) {
		if q.lease != nil && q.lease.freezeDelay.isActive() {
			ended = q.lease.freezeDelay.ctx.Done()
		}
	})
	return ended
}
