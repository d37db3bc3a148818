package bench

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPhaseTimerSeparatesHandshakesAndConflicts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timer phaseTimer
		runRequest := func(methodName string, duration time.Duration) (sendTime time.Time) {
			timer.RecordRequest(methodName)
			sendTime = time.Now()
			time.Sleep(duration)
			return sendTime
		}
		timer.startOperation(time.Now().Add(-1))
		sendTime := runRequest("Get", 10)
		timer.RecordHandshakeWait("Get", sendTime, sendTime.Add(6))
		sendTime = runRequest("Put", 20)
		runRequest("Commit", 30)
		timer.RecordHandshakeWait("Put", sendTime, time.Now()) // The third copy has delayed nothing.
		runRequest("Submit", 40)
		runRequest("Put", 5)
		runRequest("RenewSession", 2)
		runRequest("Commit", 8)
		expected := phaseTimes{phaseSchedule: 1, phaseHandshake: 6, phaseGet: 4, phaseConflict: 50, phaseQueue: 40, phasePut: 7, phaseCommit: 8}
		require.Equal(t, expected, timer.endOperation())
	})
}

func TestPhaseFiguresDivideTheSlowestPercent(t *testing.T) {
	var phases phaseAccumulator
	for range 198 {
		phases.add(&phaseTimes{phasePut: time.Millisecond})
	}
	for range 2 {
		phases.add(&phaseTimes{phasePut: time.Millisecond, phaseQueue: 100 * time.Millisecond})
	}
	figures := phases.getFigures()
	require.Len(t, figures, 2)
	require.Equal(t, "queue", figures[1].Name)
	require.InDeltaSlice(t, []float64{1, 1, 1}, []float64{figures[0].Fraction, figures[0].Mean, figures[0].TailMean}, 1e-9)
	require.InDeltaSlice(t, []float64{0.01, 1, 100}, []float64{figures[1].Fraction, figures[1].Mean, figures[1].TailMean}, 1e-9)
	require.InEpsilon(t, 100, figures[1].P50, 0.01)
}
