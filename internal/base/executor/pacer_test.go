package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// recordLoad gives p one event per turn for two windows, from descriptorCount descriptors in rotation.
func recordLoad(p *turnPacer, startTime time.Time, descriptorCount, eventsPerSecond int) (endTime time.Time, interval time.Duration) {
	endTime = startTime
	for index := 0; endTime.Sub(startTime) < 2*loadWindow; index++ {
		interval = p.recordTurn(endTime, []readyWatch{{descriptor: index % descriptorCount}})
		endTime = endTime.Add(time.Second / time.Duration(eventsPerSecond))
	}
	return endTime, interval
}

func TestPacingNeedsManyDescriptorsAndEvents(t *testing.T) {
	for _, c := range []struct {
		descriptorCount, eventsPerSecond int
		expected                         time.Duration
	}{{1, 100_000, 0}, {128, 100_000, 0}, {9000, 3000, 0}, {256, 6000, minTurnInterval}, {9000, 6000, minTurnInterval}} {
		_, interval := recordLoad(&turnPacer{shared: new(Pacer)}, time.Now(), c.descriptorCount, c.eventsPerSecond)
		require.Equal(t, c.expected, interval, "%+v", c)
	}
}

func TestPacingCoversAllExecutorsAndEndsWithLoad(t *testing.T) {
	shared := new(Pacer)
	loaded, other := &turnPacer{shared: shared}, &turnPacer{shared: shared}
	endTime, _ := recordLoad(loaded, time.Now(), 512, 10_000)
	require.Equal(t, minTurnInterval, other.recordTurn(endTime, nil))
	for _, p := range []*turnPacer{loaded, other} {
		require.Zero(t, p.recordTurn(endTime.Add(3*loadWindow), nil))
	}
}

func TestPacedExecutorDelaysNextTurn(t *testing.T) {
	const turnCount = 20
	var pacer Pacer
	pacer.endTime.Store(new(time.Now().Add(time.Hour)))
	e, startTimes := pacer.NewExecutor(), make(chan time.Time)
	defer e.Close()
	runTurn := func() time.Time {
		e.Post(func() { startTimes <- e.Now() })
		return <-startTimes
	}
	first, last := runTurn(), time.Time{}
	for range turnCount {
		last = runTurn()
	}
	require.Greater(t, last.Sub(first), turnCount*minTurnInterval/2, "a signal can shorten some intervals")
}
