package mirror

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerSpreadsRoundWithinInterval(t *testing.T) {
	for _, test := range []struct {
		expectedCount, blockCount int
		minimum, maximum          time.Duration
	}{
		{0, 1000, 0, time.Second / 2},
		{80_000, 80_000, 11 * time.Second, 12 * time.Second},
		{0, 80_000, 8 * time.Second, 12 * time.Second},
		{0, 10_000_000, 0, DefaultInterval},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, startTime := newPacer(test.expectedCount, DefaultInterval), time.Now()
			for range test.blockCount / 100 {
				time.Sleep(p.reserveBlocks(100))
			}
			require.WithinRange(t, time.Now(), startTime.Add(test.minimum), startTime.Add(test.maximum), "%+v", test)
		})
	}
}
