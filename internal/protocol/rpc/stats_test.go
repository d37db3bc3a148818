package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatencyBuckets(t *testing.T) {
	var counters methodCounters
	for bucket := range LatencyBucketCount - 1 {
		counters.recordCall(GetLatencyBound(bucket)-1, 0, nil)
		counters.recordCall(GetLatencyBound(bucket), 0, nil)
	}
	counters.recordCall(0, 0, nil)
	counters.recordCall(time.Hour, 0, nil)
	for bucket := range LatencyBucketCount {
		require.EqualValues(t, 2, counters.latencyCounts[bucket].Load(), "bucket %d", bucket)
	}
}

func BenchmarkRecordCall(b *testing.B) {
	var counters methodCounters
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			counters.recordCall(time.Since(time.Now()), 100, nil)
			counters.responseBytes.Add(100)
		}
	})
}
