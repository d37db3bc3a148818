// Package fairshare divides a bounded resource among holders whose number is not known.
//
// A holder may have at most three times what remains free. So one holder gets up to 3/4 of the
// resource, n equal holders get 3/(3n+1) each, and a holder with little is the last to be refused.
package fairshare

import "sync/atomic"

const heldToFreeRatio = 3

// Allows reports whether a holder may have held units while all holders have total of limit.
func Allows(held, total, limit int64) bool { return held <= heldToFreeRatio*(limit-total) }

// Share is one holder's part of a total. It is safe for concurrent use.
type Share struct {
	// Total is the sum over all Shares of the resource.
	Total *atomic.Int64
	held  atomic.Int64
}

// Add changes the share by delta, whatever the limit, and returns its new value.
func (s *Share) Add(delta int64) int64 {
	s.Total.Add(delta)
	return s.held.Add(delta)
}

// Load returns the units that the share has.
func (s *Share) Load() int64 { return s.held.Load() }

// IsWithin reports whether limit allows the share as it is.
func (s *Share) IsWithin(limit int64) bool { return Allows(s.held.Load(), s.Total.Load(), limit) }

// TryAdd adds amount if limit allows the result.
func (s *Share) TryAdd(amount, limit int64) bool {
	if Allows(s.held.Add(amount), s.Total.Add(amount), limit) {
		return true
	}
	s.Add(-amount)
	return false
}
