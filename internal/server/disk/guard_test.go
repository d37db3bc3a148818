package disk

import (
	"io"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestAbandonedWriteKeepsItsBytesAndTheLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, guard, resumed := vfs.NewMem(), NewGuard(), make(chan struct{})
		fileSystem := NewGuardedFS(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt {
				<-resumed
			}
			return nil
		})), func(string) *Guard { return guard })
		lock, err := fileSystem.Lock("lock")
		require.NoError(t, err)
		file, err := fileSystem.OpenReadWrite("file", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		go func() {
			synctest.Wait()
			guard.Abandon()
		}()
		data := []byte("first")
		_, err = file.WriteAt(data, 0)
		require.ErrorIs(t, err, ErrAbandoned)
		copy(data, "later")
		require.ErrorIs(t, fileSystem.Remove("file"), ErrAbandoned)
		require.NoError(t, file.Close())
		require.NoError(t, lock.Close())
		synctest.Wait()
		require.False(t, guard.IsIdle())
		_, err = memory.Lock("lock")
		require.Error(t, err)

		close(resumed)
		synctest.Wait()
		require.True(t, guard.IsIdle())
		_, err = memory.Lock("lock")
		require.NoError(t, err)
		file, err = memory.Open("file")
		require.NoError(t, err)
		actual, err := io.ReadAll(file)
		require.NoError(t, err)
		require.Equal(t, "first", string(actual))
	})
}
