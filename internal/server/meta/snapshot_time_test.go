package meta_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The shard has no quorum for outageDuration. With one shard, no freeze ends before its cut.
func TestSnapshotTimeIsNearCutAfterShardOutage(t *testing.T) {
	const outageDuration = 24 * time.Second
	options := simcluster.Options{MetaCount: 4, ConfigureMeta: func(config *meta.Config) { config.ShardCount, config.ReplicaCount = 1, 3 }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		volume, err := cluster.Dial("creator", func(config *client.Config) { config.Timeout = 2 * time.Minute }).OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		for index := range 4 { // The end of an outage can itself fail the attempt.
			time.Sleep(10 * time.Second) // The preferred leaders take over.
			cluster.Net.Isolate("meta3")
			cluster.Net.Isolate("meta4")
			time.Sleep(3 * time.Second)
			recoveryTime := time.Now().Add(outageDuration)
			time.AfterFunc(outageDuration, cluster.Net.Heal)
			info, err := volume.CreateSnapshot(t.Context(), fmt.Sprint("snapshot", index))
			require.NoError(t, err)
			require.LessOrEqual(t, recoveryTime.Sub(time.Unix(0, info.TimeNs)), 11*time.Second)
		}
	})
}

func TestSnapshotHasContentsOfItsListedTime(t *testing.T) {
	runSnapshotTest(t, simcluster.Options{}, func(t *testing.T, f snapshotFixture) {
		time.Sleep(10 * time.Second) // The preferred leaders take over.
		f.Net.SetLinkFaults("meta1", "meta3", simnet.Faults{MinDelay: 100 * time.Millisecond})
		f.Net.SetHostFaults("writer", simnet.Faults{MinDelay: 5 * time.Millisecond})
		creationResult := make(chan error, 1)
		time.AfterFunc(200*time.Millisecond, func() {
			_, err := f.volume.CreateSnapshot(t.Context(), "snapshot")
			creationResult <- err
		})
		// The creation of file N lasts from callTimes[N] to callTimes[N+1].
		callTimes := []time.Time{time.Now()}
		for index := 0; len(creationResult) == 0; index++ {
			_, err := f.volume.Create(t.Context(), format.RootID, fmt.Sprint(index), namespace.NewInode{})
			require.NoError(t, err)
			callTimes = append(callTimes, time.Now())
		}
		require.NoError(t, <-creationResult)

		listedTime := time.Unix(0, f.listSnapshots(t)[0].TimeNs)
		snapshot, err := f.volume.OpenSnapshot(t.Context(), "snapshot")
		require.NoError(t, err)
		for index := range len(callTimes) - 1 {
			if _, err := snapshot.Lookup(t.Context(), format.RootID, fmt.Sprint(index)); err == nil {
				require.LessOrEqual(t, callTimes[index], listedTime, "the start of included file %d", index)
			} else {
				require.ErrorIs(t, err, errcode.NotFound)
				require.GreaterOrEqual(t, callTimes[index+1], listedTime, "the acknowledgement of omitted file %d", index)
			}
		}
	})
}

// A backup records that time. The freeze follows the commits of the begin command and of the freeze step.
func TestTemporarySnapshotHasTimeOfItsFreeze(t *testing.T) {
	const syncDelay = 100 * time.Millisecond
	runSnapshotTest(t, simcluster.Options{}, func(t *testing.T, f snapshotFixture) {
		sessionID, err := f.administrator.GetSessionID(t.Context())
		require.NoError(t, err)
		for _, node := range f.Meta {
			node.SetSyncDelay(syncDelay)
		}
		startTime := time.Now()
		info, err := session.CallCluster(t.Context(), f.administrator.Client, wire.CreateSnapshot, &wire.CreateSnapshotRequest{Volume: f.volumeID, Session: sessionID})
		require.NoError(t, err)
		require.WithinRange(t, time.Unix(0, info.TimeNs), startTime.Add(2*syncDelay), time.Now().Add(-syncDelay))
	})
}
