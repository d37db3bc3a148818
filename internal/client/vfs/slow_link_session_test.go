package vfs_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestSessionSurvivesQueuedBlocks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const roundTrip = 30 * time.Millisecond
	for name, test := range map[string]struct {
		metaCount, fileCount int
		megabits             int64
		// laterBytesPerSecond is the link's rate from changeDelay on.
		changeDelay         time.Duration
		laterBytesPerSecond int64
	}{
		"commits go to followers": {3, 16, 1, 0, bytesPerMegabit / 2},
		"rate falls":              {1, 64, 20, 2 * time.Second, bytesPerMegabit},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{MetaCount: test.metaCount}, func(t *testing.T, cluster *simcluster.Cluster) {
				l := openLaptop(t, cluster, test.megabits, roundTrip)
				expectedID, err := l.client.GetSessionID(t.Context())
				require.NoError(t, err)
				time.AfterFunc(test.changeDelay, func() {
					cluster.Net.SetHostFaults("laptop", simnet.Faults{MinDelay: roundTrip / 2, SharedBytesPerSecond: test.laterBytesPerSecond})
				})
				assert.NoError(t, l.putFiles(t, test.fileCount, clienttest.NewRandomBytes(1, 200_000)))
				actualID, err := l.client.GetSessionID(t.Context())
				require.NoError(t, err)
				assert.Equal(t, expectedID, actualID, "the session has expired")
			})
		})
	}
}

func TestRenewalConnectionExistsOnlyWhileBlocksAreQueued(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		network := &clienttest.CountingNetwork{Address: cluster.GetMetaAddresses()[0]}
		laptop{cluster: cluster}.setLink(1, 30*time.Millisecond)
		volume, err := cluster.Dial("laptop", func(config *client.Config) { network.Network, config.Network = config.Network, network }).
			OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		clienttest.CreateFile(t, volume, nil)
		time.Sleep(10 * time.Second)
		assert.EqualValues(t, 1, network.OpenCount.Load(), "while idle")

		var writes sync.WaitGroup
		for range 16 {
			writes.Go(func() { clienttest.CreateFile(t, volume, make([]byte, 200_000)) })
		}
		time.Sleep(7 * time.Second)
		assert.EqualValues(t, 2, network.OpenCount.Load(), "during the writes")
		writes.Wait()
		time.Sleep(10 * time.Second)
		assert.EqualValues(t, 1, network.OpenCount.Load(), "after the writes")
	})
}
