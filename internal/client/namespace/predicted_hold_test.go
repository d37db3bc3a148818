package namespace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func openAndClose(t *testing.T, volume *client.Volume, id format.FileID, predicted ...format.FileID) {
	handle, err := volume.OpenHeld(t.Context(), id, func() []format.FileID { return predicted })
	require.NoError(t, err)
	handle.Close()
}

func TestOpenWithoutRequestOutlastsRemovalDuringPartition(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		holder, other := cluster.OpenVolume("holder"), cluster.OpenVolume("other")
		clienttest.DisableTrash(t, other)
		defer holder.EnableSessionRecovery()()
		ids := map[string]format.FileID{}
		for _, name := range []string{"closed", "predicted"} {
			ids[name] = clienttest.CreateInode(t, other, format.RootID, name, namespace.NewInode{Data: []byte(name)}).ID
		}
		openAndClose(t, holder, ids["closed"], ids["predicted"])
		ids["created"] = clienttest.CreateInode(t, holder, format.RootID, "created", namespace.NewInode{Data: []byte("created"), IsHeld: true}).ID

		cluster.Net.Isolate("holder")
		var handles []*namespace.Handle
		for name, id := range ids {
			handle, err := holder.OpenHeld(t.Context(), id, nil)
			require.NoError(t, err, name)
			handles = append(handles, handle)
			require.NoError(t, other.Unlink(t.Context(), format.RootID, name))
		}
		time.Sleep(time.Minute + reclaimDelay)
		cluster.Net.Heal()
		time.Sleep(time.Minute + reclaimDelay)
		for name, id := range ids {
			require.Equal(t, name, readShortFile(t, holder, id))
		}

		for _, handle := range handles {
			handle.Close()
		}
		time.Sleep(reclaimDelay)
		for _, id := range ids {
			requireReclaimed(t, other, id)
		}
	})
}

func TestUnusedAndReclaimedPredictionsHaveNoEffect(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		holder, other := cluster.OpenVolume("holder"), cluster.OpenVolume("other")
		clienttest.DisableTrash(t, other)
		defer holder.EnableSessionRecovery()()
		opened := clienttest.CreateInode(t, other, format.RootID, "opened", namespace.NewInode{}).ID
		unused := clienttest.CreateInode(t, other, format.RootID, "unused", namespace.NewInode{}).ID
		missing := format.NewFileIDAmong(1, 1)
		openAndClose(t, holder, opened, unused, missing)
		_, err := holder.OpenHeld(t.Context(), missing, nil)
		require.ErrorIs(t, err, errcode.FileDeleted)

		time.Sleep(time.Second)
		cluster.Net.Isolate("holder")
		defer cluster.Net.Heal()
		require.NoError(t, other.Unlink(t.Context(), format.RootID, "opened"))
		require.NoError(t, other.Unlink(t.Context(), format.RootID, "unused"))
		time.Sleep(2 * reclaimDelay)
		requireReclaimed(t, other, opened)
		requireReclaimed(t, other, unused)
	})
}

func TestCreationIncludesHoldFromFeatureLevel3(t *testing.T) {
	for level, expectedCount := range map[uint32]int64{0: 0, format.FeatureLevel2: 1} {
		var recorder requestRecorder
		simcluster.Run(t, simcluster.Options{FeatureLevel: level, ConfigureMeta: recorder.configureMeta}, func(t *testing.T, cluster *simcluster.Cluster) {
			holder := cluster.OpenVolume("holder")
			openAndClose(t, holder, clienttest.CreateInode(t, holder, format.RootID, "file", namespace.NewInode{IsHeld: true}).ID)
			require.Equal(t, expectedCount, recorder.holdCount.Load())
		})
	}
}
