package content

import "sync/atomic"

const (
	// mispredictionPenalty is the number of correct predictions that offset a wrong one. A conflict costs about as many
	// requests, and a lookup one.
	mispredictionPenalty = 8
	// maxPenalty bounds the writes that look up their base after the other writers have left.
	maxPenalty = 8 * mispredictionPenalty
	// maxPenalizedChanges is the number of other clients' changes that count as mispredictions. They suspend predictions
	// before the first conflict. Later changes do not count, because their writers may use other blocks.
	maxPenalizedChanges = 2
)

// predictionBackoff suspends commits from cached and predicted bases for a file on which they are often stale. Lookups
// then test the predictions, so no conflict is needed to resume them. Concurrent updates may be lost. The zero value allows predictions.
type predictionBackoff struct {
	penalty, foreignChangeCount atomic.Int32
}

// isSuspended reports whether a write must look up its base. A single misprediction suspends nothing.
func (b *predictionBackoff) isSuspended() bool { return b.penalty.Load() > mispredictionPenalty }

// recordPrediction takes the verdict of a commit or a lookup on the prediction of a write's base.
func (b *predictionBackoff) recordPrediction(isCorrect bool) {
	if penalty := b.penalty.Load(); !isCorrect {
		b.penalty.Store(min(penalty+mispredictionPenalty, maxPenalty))
	} else if penalty > 0 {
		b.penalty.Store(penalty - 1)
	}
}

// recordForeignChange counts a reply that shows a new change by another client.
func (b *predictionBackoff) recordForeignChange() {
	if b.foreignChangeCount.Load() < maxPenalizedChanges {
		b.penalty.Store(max(b.penalty.Load(), b.foreignChangeCount.Add(1)*mispredictionPenalty))
	}
}
