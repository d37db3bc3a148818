package workers

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSequentialTasksShareOneGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var group Group
		defer group.Close()
		for range 3 {
			group.Go(func() {})
			synctest.Wait()
			require.Len(t, group.idle, 1)
		}
	})
}

func TestTasksRunConcurrentlyAndIdleGoroutinesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var group Group
		defer group.Close()
		var finishedCount atomic.Int64
		for range 2 * maxIdleCount {
			group.Go(func() {
				time.Sleep(time.Second)
				finishedCount.Add(1)
			})
		}
		time.Sleep(time.Second)
		synctest.Wait()
		require.EqualValues(t, 2*maxIdleCount, finishedCount.Load())
		require.Len(t, group.idle, maxIdleCount)
	})
}

func TestCloseWaitsForNestedTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var group Group
		isFinished := false
		group.Go(func() {
			time.Sleep(time.Second)
			group.Go(func() {
				time.Sleep(time.Second)
				isFinished = true
			})
		})
		group.Close()
		require.True(t, isFinished)
	})
}
