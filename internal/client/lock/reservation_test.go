package lock_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestDistantClientGetsBusyLock(t *testing.T) {
	for _, delay := range []time.Duration{25 * time.Millisecond, 350 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
				cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
				cluster.Net.SetHostFaults("distant", simnet.Faults{MinDelay: delay, MaxDelay: delay})
				file, distant := clienttest.CreateFile(t, cluster.OpenVolume("creator"), nil), cluster.OpenVolume("distant")
				acquisition, release := clienttest.NewByteLock(lock.Exclusive, 0), clienttest.NewByteLock(lock.Unlocked, 0)
				var isDone atomic.Bool
				var loops errgroup.Group
				for index := range 4 {
					volume := cluster.OpenVolume(fmt.Sprint("near", index))
					loops.Go(func() (err error) {
						for err == nil && !isDone.Load() {
							if err = clienttest.WaitForLock(t.Context(), volume, file, acquisition); err == nil {
								time.Sleep(40 * time.Millisecond)
								_, err = volume.SetLock(t.Context(), file, release)
							}
						}
						return err
					})
				}
				var longestWait time.Duration
				for range 3 {
					time.Sleep(time.Second)
					start := time.Now()
					ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
					assert.NoError(t, clienttest.WaitForLock(ctx, distant, file, acquisition))
					cancel()
					longestWait = max(longestWait, time.Since(start))
					clienttest.TryLock(t, distant, file, release)
				}
				isDone.Store(true)
				require.NoError(t, loops.Wait())
				t.Log("longest simulated wait:", longestWait)
			})
		})
	}
}
