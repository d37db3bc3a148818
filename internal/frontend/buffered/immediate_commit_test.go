package buffered

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// A mount serves an O_DSYNC write by Apply and CheckCommitted. Here it loses its lock between the two, after the commit.
func TestCommittedSynchronousWriteGetsNoLaterLockError(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		exclusiveLock, ctx := clienttest.NewByteLock(lock.Exclusive, 0), f.Context()
		conflict, lockErr := f.volume.SetLock(f.Context(), f.id, exclusiveLock)
		require.NoError(f, lockErr)
		require.Nil(f, conflict)
		require.NoError(f, f.file.Apply(ctx, Origin{}, content.NewAppend([]byte("synchronous"))))
		time.Sleep(10 * time.Second)

		f.apply(content.NewAppend([]byte("another thread")))
		f.cluster.Net.Isolate(localHost)
		time.Sleep(20 * time.Second)
		require.NoError(f, clienttest.WaitForLock(f.Context(), f.other, f.id, exclusiveLock))
		f.cluster.Net.Heal()

		require.NoError(f, f.file.CheckCommitted(ctx))
		require.Equal(f, "synchronous", string(clienttest.ReadFile(f.T, f.other, f.id)))
		require.ErrorIs(f, f.file.Sync(f.Context()), errcode.LockLost, "Sync reports the loss of the later write")
	})
}
