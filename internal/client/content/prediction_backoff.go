package content

import "sync/atomic"

const (
	// minSuspendedWrites and maxSuspendedWrites bound the writes that look up their base after a repeated conflict.
	minSuspendedWrites = 8
	maxSuspendedWrites = 256
	// A conflict multiplies the next suspension by suspensionGrowth, and a success takes 1/suspensionDecay from it. So
	// predictions continue while fewer than about a tenth of them conflict.
	suspensionGrowth = 4
	suspensionDecay  = 8
)

// predictionBackoff suspends the use of cached and predicted bases for a file on which they keep conflicting. A lookup
// costs one call, and a conflict up to four. Concurrent updates may be lost. The zero value allows predictions.
type predictionBackoff struct {
	remainingWrites, nextSuspension atomic.Int32
}

// skipPrediction counts a write, and reports whether it must look up its base.
func (b *predictionBackoff) skipPrediction() bool {
	return b.remainingWrites.Load() > 0 && b.remainingWrites.Add(-1) >= 0
}

// recordPrediction takes the outcome of a commit whose base came from no lookup.
func (b *predictionBackoff) recordPrediction(isApplied bool) {
	switch next := b.nextSuspension.Load(); {
	case !isApplied:
		b.remainingWrites.Store(next)
		b.nextSuspension.Store(min(max(suspensionGrowth*next, minSuspendedWrites), maxSuspendedWrites))
	case next > 0:
		b.nextSuspension.Store(next - next/suspensionDecay - 1)
	}
}
