package executor_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/executor"
)

func runSimulated(t *testing.T, test func(*testing.T, *executor.Executor)) {
	synctest.Test(t, func(t *testing.T) {
		e := executor.New()
		defer e.Close()
		test(t, e)
	})
}

func TestTurnRunsHooksOnceAndFlushesLast(t *testing.T) {
	runSimulated(t, func(t *testing.T, e *executor.Executor) {
		var events []string
		flush := e.NewFlushHook(func() { events = append(events, "flush") })
		second := e.NewHook(func() { events = append(events, "second hook") })
		first := e.NewHook(func() {
			events = append(events, "first hook")
			second.Schedule()
			flush.Schedule()
		})
		mailbox := executor.NewMailbox(e, func(batch []int) { events = append(events, fmt.Sprint(batch)) })
		e.Post(func() {
			e.NewTimer(func() {
				for item := range 3 {
					flush.Schedule()
					first.Schedule()
					mailbox.Send(item)
				}
			}).Reset(time.Second)
		})
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Equal(t, []string{"[0 1 2]", "first hook", "second hook", "flush"}, events)
	})
}

func TestTimersRunInOrderOfTheirLastReset(t *testing.T) {
	runSimulated(t, func(t *testing.T, e *executor.Executor) {
		start := time.Now()
		var delays []time.Duration
		e.Post(func() {
			var timers []*executor.Timer
			for _, delay := range []time.Duration{5, 1, 4, 2, 3} {
				timer := e.NewTimer(func() { delays = append(delays, e.Now().Sub(start)) })
				timer.Reset(delay)
				timers = append(timers, timer)
			}
			timers[1].Reset(7)
			timers[2].Stop()
			timers[2].Stop()
		})
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, []time.Duration{2, 3, 5, 7}, delays)
	})
}

func TestHookThatSchedulesItselfStarvesNothing(t *testing.T) {
	e, done := executor.New(), make(chan struct{})
	var hook *executor.Hook
	hook = e.NewHook(func() { hook.Schedule() })
	hook.Schedule()
	e.Post(e.NewFlushHook(func() { close(done) }).Schedule)
	<-done
	e.Close()
	require.False(t, e.Post(func() {}))
}

func TestOnlyTheFirstFlushOfASleepIsLeftToItsCaller(t *testing.T) {
	runSimulated(t, func(t *testing.T, e *executor.Executor) {
		flushCount := 0
		flush := e.NewFlushHook(func() { flushCount++ })
		for expectedCount := range 3 {
			synctest.Wait()
			require.Equal(t, expectedCount, flushCount)
			require.False(t, flush.TrySchedule())
			require.True(t, flush.TrySchedule())
		}
	})
}

// checkCloseRunsAcceptedItems closes e while several goroutines send.
func checkCloseRunsAcceptedItems(t *testing.T, e *executor.Executor) {
	var sentCounts, receivedCounts [4]int
	mailbox := executor.NewMailbox(e, func(batch []int) {
		for _, sender := range batch {
			receivedCounts[sender]++
		}
	})
	var senders, started sync.WaitGroup
	started.Add(len(sentCounts))
	for sender := range sentCounts {
		senders.Go(func() {
			for ; sentCounts[sender] < 100_000 && mailbox.Send(sender); sentCounts[sender]++ {
				if sentCounts[sender] == 1000 {
					started.Done()
				}
			}
		})
	}
	started.Wait()
	e.Close()
	senders.Wait()
	require.Equal(t, sentCounts, receivedCounts)
	require.False(t, e.Post(func() {}))
}

func TestCloseRunsAcceptedItems(t *testing.T) { checkCloseRunsAcceptedItems(t, executor.New()) }
