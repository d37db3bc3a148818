package content

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPredictionsStopOnlyWhileTheyOftenConflict(t *testing.T) {
	const writeCount = 10_000
	var backoff predictionBackoff
	countPredictions := func(conflictPeriod int) (predictionCount int) {
		for range writeCount {
			if !backoff.skipPrediction() {
				predictionCount++
				backoff.recordPrediction(predictionCount%conflictPeriod != 0)
			}
		}
		return predictionCount
	}
	require.Equal(t, writeCount, countPredictions(20))
	require.Less(t, countPredictions(3), writeCount/50)
	require.GreaterOrEqual(t, countPredictions(50), writeCount-maxSuspendedWrites)
}
