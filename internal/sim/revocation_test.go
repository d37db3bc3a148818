package sim

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/simcluster"
	"github.com/blindfs/blindfs/internal/simnet"
	"github.com/blindfs/blindfs/internal/wire"
)

// Half of the clients keep loading the newest keyring, so they can be an epoch ahead of the shard. The
// others learn of an epoch only from a refusal.
func TestNamesAreLinearizableDuringRevocations(t *testing.T) {
	const clientCount, revocationCount = 4, 12
	for seed := range uint64(3) {
		simcluster.Run(t, simcluster.Options{Seed: seed}, func(t *testing.T, cluster *simcluster.Cluster) {
			ctx, s, administrator := t.Context(), &simulation{}, cluster.Dial("administrator", nil)
			for index := range revocationCount {
				cluster.AddMember(administrator, simcluster.VolumeName, fmt.Sprint("leaver", index), wire.Role_READER)
			}
			cluster.Net.SetFaults(simnet.Faults{MinDelay: 100 * time.Microsecond, MaxDelay: 4 * time.Millisecond})
			var isDone atomic.Bool
			var workers sync.WaitGroup
			for index := range uint64(clientCount) {
				session := cluster.Dial(fmt.Sprint("client", index), nil)
				w := &worker{simulation: s, random: rand.New(rand.NewPCG(seed, index))}
				workers.Go(func() {
					for !isDone.Load() && !t.Failed() {
						var err error
						if w.volume == nil || index%2 == 0 {
							if w.volume, err = session.OpenVolume(ctx, simcluster.VolumeName); !assert.NoError(t, err) {
								return
							}
						}
						if err := w.makeNameCall(ctx); errcode.GetCode(err) != errcode.FileDeleted {
							assert.NoError(t, err)
						}
						if w.random.IntN(4) == 0 {
							entries, _, err := w.volume.ReadDirectory(ctx, format.RootID, nil)
							assert.NoError(t, err)
							isListed := map[string]bool{}
							for _, entry := range entries {
								assert.False(t, isListed[entry.Name], "seed %d: the directory has %q twice", seed, entry.Name)
								isListed[entry.Name] = true
							}
						}
					}
				})
			}
			for index := range revocationCount {
				assert.NoError(t, administrator.Revoke(ctx, simcluster.VolumeName, fmt.Sprint("leaver", index), ""))
			}
			isDone.Store(true)
			workers.Wait()
			t.Logf("seed %d: %d calls", seed, len(s.names.operations))
			require.NoError(t, s.names.check(), "seed %d", seed)
		})
	}
}
