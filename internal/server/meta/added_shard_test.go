package meta_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestAddedShardsElectLeadersWithoutFailedServer(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	options := simcluster.Options{MetaCount: 5, ConfigureMeta: func(config *meta.Config) { config.ShardCount = 2 }}
	for index := range options.MetaCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runSnapshotTest(t, options, func(t *testing.T, f snapshotFixture) {
				time.Sleep(5 * time.Second)
				_, err := session.CallCluster(t.Context(), f.administrator.Client, wire.ResizeMetadata, &wire.ResizeMetadataRequest{ShardCount: 5})
				require.NoError(t, err)
				f.Meta[index].Crash()
				time.Sleep(5 * time.Second)
				_, err = f.volume.CreateSnapshot(t.Context(), "monday")
				require.NoError(t, err)
			})
		})
	}
}

// The round trip of 12 s exceeds the longest timeout of a survey.
func TestMovedNewShardElectsLeaderBesideUnusableLink(t *testing.T) {
	options := simcluster.Options{MetaCount: 5, ConfigureMeta: func(config *meta.Config) { config.ShardCount = 2 }}
	runSnapshotTest(t, options, func(t *testing.T, f snapshotFixture) {
		time.Sleep(5 * time.Second)
		f.Net.SetLinkFaults(f.Meta[1].Name, f.Meta[3].Name, simnet.Faults{MinDelay: 6 * time.Second})
		time.Sleep(5 * time.Second)
		_, err := session.CallCluster(t.Context(), f.administrator.Client, wire.ResizeMetadata, &wire.ResizeMetadataRequest{ShardCount: 5, ReplicaCount: 3})
		require.NoError(t, err)
		_, err = session.CallCluster(t.Context(), f.administrator.Client, wire.DrainServer, &wire.DrainServerRequest{Name: f.Meta[2].Name})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		_, err = f.volume.CreateSnapshot(t.Context(), "monday")
		require.NoError(t, err)
	})
}
