package meta_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The cluster group's preferred leader crashes again and again, and each run is long enough to take the group back.
func TestCrashLoopKeepsNoLockOfCrashedClient(t *testing.T) {
	for _, uptime := range []time.Duration{4 * time.Second, 6 * time.Second, 10 * time.Second, 12 * time.Second} {
		t.Run(uptime.String(), func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
				holder, waiter, exclusive := cluster.OpenVolume("holder"), cluster.OpenVolume("waiter"), clienttest.NewByteLock(lock.Exclusive, 0)
				file := clienttest.CreateFile(t, holder, nil)
				require.True(t, clienttest.TryLock(t, holder, file, exclusive))
				cluster.Net.Crash("holder")

				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				locked := make(chan error, 1)
				go func() { locked <- clienttest.WaitForLock(ctx, waiter, file, exclusive) }()
				for len(locked) == 0 {
					cluster.Meta[0].Crash()
					time.Sleep(time.Second)
					cluster.Meta[0].Start()
					time.Sleep(uptime)
				}
				require.NoError(t, <-locked)
			})
		})
	}
}

// The shard's preferred leader takes it back after each restart, and the grace period of deleted files restarts in each term.
func TestCrashLoopKeepsNoDeletedFile(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, uptime := range []time.Duration{5 * time.Second, 7 * time.Second, 12 * time.Second} {
		t.Run(uptime.String(), func(t *testing.T) {
			t.Parallel()
			runWithOneShard(t, func(t *testing.T, cluster *simcluster.Cluster) {
				f := newQuotaFixture(t, cluster, 0)
				f.createFiles(1)
				require.NoError(t, f.Unlink(t.Context(), format.RootID, "0"))
				for range 8 {
					cluster.Meta[1].Crash()
					time.Sleep(time.Second)
					cluster.Meta[1].Start()
					time.Sleep(uptime)
				}
				require.Zero(t, f.getUsedBlocks())
			})
		})
	}
}

func TestPreferredLeaderTakesOverDuringDeletions(t *testing.T) {
	const fileCount = 30
	runWithOneShard(t, func(t *testing.T, cluster *simcluster.Cluster) {
		f := newQuotaFixture(t, cluster, 0)
		f.createFiles(fileCount)
		for index := range fileCount {
			require.NoError(t, f.Unlink(t.Context(), format.RootID, strconv.Itoa(index)))
			switch index {
			case 0:
				cluster.Meta[1].Crash()
			case 1: // Another server has committed this unlink.
				cluster.Meta[1].Start()
			}
			time.Sleep(time.Second)
		}
		require.Equal(t, "meta2", getGroupStatusOfMeta2(t, cluster, 1).Leader)
	})
}

// runWithOneShard starts a cluster whose only shard has meta2 as its preferred leader.
func runWithOneShard(t *testing.T, test func(*testing.T, *simcluster.Cluster)) {
	simcluster.Run(t, simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount = 1 }}, test)
}
