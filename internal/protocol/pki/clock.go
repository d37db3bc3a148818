package pki

import "time"

// verificationClock is the time at which a running node checks its peers' certificates. It is the wall clock,
// unless that has jumped back, or past the node's own expiry. A jump would otherwise end every new connection of
// a server that keeps leading over its open ones.
type verificationClock struct {
	// startTime has a monotonic reading. The node's own certificate was valid then.
	startTime time.Time
	getExpiry func() time.Time
}

func (c verificationClock) getTime() time.Time {
	return c.correctTime(time.Now().Round(0), time.Since(c.startTime))
}

func (c verificationClock) correctTime(wallTime time.Time, uptime time.Duration) time.Time {
	if estimate := c.startTime.Round(0).Add(uptime); wallTime.Before(estimate) || wallTime.After(c.getExpiry()) {
		return estimate
	}
	return wallTime
}
