package meta_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestScheduleAtSnapshotLimitIsUnhealthy(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSnapshotTest(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, f snapshotFixture) {
		getStatus := func() *wire.ClusterStatus {
			status, err := session.CallCluster(t.Context(), f.administrator.Client, wire.GetStatus, &wire.Empty{})
			require.NoError(t, err)
			return status
		}
		requireStalled := func() {
			time.Sleep(time.Second)
			status := getStatus()
			require.False(t, status.Healthy)
			require.Contains(t, status.Problems[0], simcluster.VolumeName)
		}
		for index := range cluster.MaxSnapshots {
			_, err := f.volume.CreateSnapshot(t.Context(), fmt.Sprint("manual", index))
			require.NoError(t, err)
		}
		time.Sleep(10 * time.Second)
		require.Empty(t, getStatus().Problems, "the limit stops no schedule yet")
		f.setSchedule(t, 1)
		requireStalled()
		f.setSchedule(t, 0)
		require.Empty(t, getStatus().Problems)
		f.setSchedule(t, 1)
		requireStalled()
		require.NoError(t, f.volume.DeleteSnapshot(t.Context(), "manual0"))
		require.Empty(t, getStatus().Problems)

		_, err := f.volume.CreateSnapshot(t.Context(), "manual0")
		require.NoError(t, err)
		f.setSchedule(t, 2)
		requireStalled()
		f.Meta[0].Crash()
		f.Meta[0].Start()
		time.Sleep(20 * time.Second)
		for range 150 {
			requireStalled()
		}
	})
}
