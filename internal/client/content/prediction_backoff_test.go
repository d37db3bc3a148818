package content

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPredictionsStopOnlyWhileTheyOftenConflict(t *testing.T) {
	const writeCount = 10_000
	var backoff predictionBackoff
	countPredictions := func(conflictPeriod int) (predictionCount int) {
		for index := range writeCount {
			if !backoff.isSuspended() {
				predictionCount++
			}
			backoff.recordPrediction(index%conflictPeriod != 0)
		}
		return predictionCount
	}
	require.Equal(t, writeCount, countPredictions(20))
	require.Less(t, countPredictions(3), 5)
	require.GreaterOrEqual(t, countPredictions(50), writeCount-2*maxPenalty)
}
