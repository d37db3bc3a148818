package segmentlog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCommitsAreSpacedOnlyUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxInterval = 2 * time.Millisecond
		var commitCount int
		var maxLatency time.Duration
		l, err := Open(Options{FS: vfs.NewMem(), Directory: testDirectory, MaxCommitInterval: maxInterval, OnBatchDone: func() { commitCount++ }})
		require.NoError(t, err)
		offerLoad := func(rate int, duration time.Duration) {
			commitCount, maxLatency = 0, 0
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second / time.Duration(rate)) {
				start := time.Now()
				_, err := l.Append(func(Position, error) { maxLatency = max(maxLatency, time.Since(start)) }, []byte("record"))
				require.NoError(t, err)
			}
			time.Sleep(maxInterval)
			synctest.Wait()
		}

		offerLoad(2*fullyPacedRate, 2*rateWindow)
		offerLoad(2*fullyPacedRate, 100*maxInterval)
		require.InDelta(t, 100, commitCount, 2)
		require.LessOrEqual(t, maxLatency, maxInterval)

		offerLoad(minPacedRate/2, 3*rateWindow)
		offerLoad(minPacedRate/2, rateWindow)
		require.Zero(t, maxLatency)
		require.NoError(t, l.Close())
	})
}
