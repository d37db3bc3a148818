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
		// This claim, as of another file's buffered write, keeps a reservation that the write can use during the outage.
		require.True(f, f.volume.ClaimQuota(ctx, f.id, 1))
		defer f.volume.FinishQuotaClaim(f.id, 1)
		time.Sleep(10 * time.Second)

		f.cluster.Net.Isolate(localHost)
		f.apply(content.NewAppend([]byte("another thread")))
		time.Sleep(20 * time.Second)
		require.NoError(f, clienttest.WaitForLock(f.Context(), f.other, f.id, exclusiveLock))
		f.cluster.Net.Heal()

		require.NoError(f, f.file.CheckCommitted(ctx))
		require.Equal(f, "synchronous", string(clienttest.ReadFile(f.T, f.other, f.id)))
		require.ErrorIs(f, f.file.Sync(f.Context()), errcode.LockLost, "Sync reports the loss of the later write")
	})
}
