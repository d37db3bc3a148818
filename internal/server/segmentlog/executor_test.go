package segmentlog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/executor"
)

func TestTurnOfExecutorIsOneWriteWithCallbacksOnIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := executor.New()
		defer e.Close()
		// Only the executor uses batchSizes, which the race detector checks. A batch is pending until its callbacks have returned.
		batchSizes, resumed := []int64{}, make(chan struct{})
		l, err := Open(Options{FS: vfs.NewMem(), Directory: "log", Executor: e})
		require.NoError(t, err)
		e.Post(func() {
			for range 3 {
				_, err := l.Append(func(Position, error) { batchSizes = append(batchSizes, l.GetUsage().PendingBytes/(HeaderSize+6)) }, []byte("record"))
				assert.NoError(t, err)
				time.Sleep(time.Millisecond)
			}
		})
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, []int64{3, 3, 3}, batchSizes)

		// A segment is sealed only after its callbacks have run.
		e.Post(func() { <-resumed })
		_, err = l.Append(func(Position, error) {}, []byte("record"))
		require.NoError(t, err)
		go func() { assert.NoError(t, l.Rotate()) }()
		synctest.Wait()
		require.Len(t, l.ListSegments(), 1)
		close(resumed)
		synctest.Wait()
		require.Len(t, l.ListSegments(), 2)
		require.NoError(t, l.Close())
	})
}
