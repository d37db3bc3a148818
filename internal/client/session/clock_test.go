package session_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// A virtual machine that is paused with its clocks resumes with a session that seems fresh.
func TestReaderWithStoppedClockLearnsOfLostLock(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		paused, b, ctx := cluster.Dial("a", nil), cluster.OpenVolume("b"), t.Context()
		a, err := paused.OpenVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		file, exclusive := clienttest.CreateFile(t, a, []byte("old")), clienttest.NewByteLock(lock.Exclusive, 0)
		require.True(t, clienttest.TryLock(t, a, file, exclusive))
		require.NoError(t, b.WriteAt(ctx, file, []byte("O"), 0))
		require.Equal(t, "Old", string(clienttest.ReadFile(t, a, file)))
		require.NoError(t, a.CheckLocks(ctx, file))

		session.StopSessionClock(paused.Client)
		require.NoError(t, clienttest.WaitForLock(ctx, b, file, exclusive))
		require.NoError(t, b.WriteAt(ctx, file, []byte("new"), 0))
		_, err = a.ReadAt(ctx, file, make([]byte, 3), 0)
		require.NoError(t, err)
		require.ErrorIs(t, a.CheckLocks(ctx, file), errcode.LockLost)
	})
}
