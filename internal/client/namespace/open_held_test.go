package namespace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestOpenHeldOutlastsImmediatePartition(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runRecorded(t, func(t *testing.T, cluster *simcluster.Cluster, recorder *requestRecorder) {
		ctx, holder, other := t.Context(), cluster.OpenVolume("holder"), cluster.OpenVolume("other")
		clienttest.DisableTrash(t, other)
		defer holder.EnableSessionRecovery()()
		info, err := other.Create(ctx, format.RootID, "file", namespace.NewInode{Data: []byte("old")})
		require.NoError(t, err)
		handle, err := holder.OpenHeld(ctx, info.ID, nil)
		require.NoError(t, err)
		requestCount := recorder.holdCount.Load()
		handle.Close()
		handle, err = holder.OpenHeld(ctx, info.ID, nil)
		require.NoError(t, err)
		require.Equal(t, requestCount, recorder.holdCount.Load(), "the second open reuses the hold")

		cluster.Net.Isolate("holder")
		require.NoError(t, other.Unlink(ctx, format.RootID, "file"))
		time.Sleep(time.Minute + reclaimDelay)
		cluster.Net.Heal()
		time.Sleep(time.Minute + reclaimDelay)
		require.Equal(t, "old", readShortFile(t, holder, info.ID))

		handle.Close()
		time.Sleep(reclaimDelay)
		requireReclaimed(t, other, info.ID)
		// The shard ignores the periodic hold of this handle, which must not count as proof of the inode.
		defer holder.Open(info.ID).Close()
		time.Sleep(2 * time.Second)
		_, err = holder.OpenHeld(ctx, info.ID, nil)
		require.ErrorIs(t, err, errcode.FileDeleted)
	})
}
