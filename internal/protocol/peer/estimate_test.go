package peer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/peer"
)

func TestRateEstimate(t *testing.T) {
	const mebibyte = 1 << 20
	for name, test := range map[string]struct {
		deliveredSize          int64
		duration, linkDuration time.Duration
		expectedWindowSize     int64
	}{
		"fast link":      {mebibyte, 250 * time.Millisecond, 0, 4 * mebibyte},
		"burst":          {mebibyte, time.Millisecond, 0, 8 * mebibyte},
		"slow link":      {mebibyte, 2 * time.Second, 2 * time.Second, mebibyte / 2},
		"very slow link": {mebibyte, time.Minute, time.Minute, mebibyte / 4},
		"slow server":    {mebibyte, 2 * time.Second, 0, mebibyte},
		"small transfer": {4096, time.Millisecond, 0, mebibyte},
		"failure":        {0, time.Minute, time.Minute, mebibyte},
	} {
		var rate peer.Rate
		rate.EndTransfer(startTime.Add(test.duration), new(peer.Link), rate.BeginTransfer(startTime), test.deliveredSize, startTime.Add(test.linkDuration))
		rate.EndTransfer(startTime.Add(test.duration), nil, rate.BeginTransfer(startTime.Add(test.duration)), 0, startTime)
		require.Equal(t, test.expectedWindowSize, rate.WindowSize, name)
		rate.BeginTransfer(startTime.Add(test.duration + 10*time.Second))
		require.EqualValues(t, mebibyte, rate.WindowSize, "%s, after 10 idle seconds", name)
	}
}

func TestLatencyEstimate(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		samples                                   []time.Duration
		age                                       time.Duration
		expectedHedgeDelay, expectedSlowThreshold time.Duration
	}{
		"no sample":     {nil, 0, time.Hour, 0},
		"fast":          {[]time.Duration{millisecond}, 0, 5 * millisecond, 0},
		"distant":       {[]time.Duration{40 * millisecond}, 0, 100 * millisecond, 0},
		"congested":     {[]time.Duration{time.Second}, 0, 2 * time.Second, 3 * time.Second},
		"one half-life": {[]time.Duration{time.Second}, 4 * time.Second, 2 * time.Second, 1500 * millisecond},
		"one stall":     {[]time.Duration{millisecond, time.Minute}, 0, 11500 * time.Microsecond, 8 * time.Second},
	} {
		var latency peer.Latency
		for _, sample := range test.samples {
			latency.Record(startTime, sample)
		}
		require.Equal(t, test.expectedHedgeDelay, latency.GetHedgeDelay(time.Hour), name)
		require.Equal(t, test.expectedSlowThreshold, latency.GetSlowThreshold(startTime.Add(test.age)), name)
	}
}
