package mount

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTurnLastsWhileWorkingSetGrows(t *testing.T) {
	const readCount, readDuration = 200, 10 * time.Millisecond
	for offsetCount, expected := range map[uint64]time.Duration{1: 2 * readDuration, 20: 40 * readDuration, readCount: maxTurnDuration} {
		synctest.Test(t, func(t *testing.T) {
			var set workingSet
			set.beginTurn()
			finished := make(chan struct{})
			go func() {
				defer close(finished)
				for index := range uint64(readCount) {
					endRead := set.beginRead(index % offsetCount)
					time.Sleep(readDuration)
					endRead()
				}
			}()
			synctest.Wait()
			require.Zero(t, set.finishTurn(t.Context(), func() bool { return false }))
			duration := set.finishTurn(t.Context(), func() bool { return true })
			<-finished
			require.Equal(t, expected, duration)
		})
	}
}
