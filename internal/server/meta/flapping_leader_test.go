package meta_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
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
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount = 1 }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		f := newQuotaFixture(t, cluster, 0)
		f.createFiles(1)
		require.NoError(t, f.Unlink(t.Context(), format.RootID, "0"))
		for range 8 {
			cluster.Meta[1].Crash()
			time.Sleep(time.Second)
			cluster.Meta[1].Start()
			time.Sleep(7 * time.Second)
		}
		usedBlocks := f.getUsedBlocks()
		knownbug.ExpectIntermittentFailure(t, "sim7", func(t require.TestingT) { require.Zero(t, usedBlocks) })
		time.Sleep(30 * time.Second)
		require.Zero(t, f.getUsedBlocks())
	})
}
