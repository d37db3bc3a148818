package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// A third of the clients poll for the newest keyring, so they can be an epoch ahead of the shard. The
// others learn of an epoch only from a refusal, and half of those only look names up.
func TestNamesAreLinearizableDuringRevocations(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const clientCount, revocationCount = 6, 12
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
				volume, err := session.OpenVolume(ctx, simcluster.VolumeName)
				require.NoError(t, err)
				w := &worker{simulation: s, volume: volume, random: rand.New(rand.NewPCG(seed, index))}
				makeCall := func() error { return w.makeNameCall(ctx) }
				switch index % 3 {
				case 0:
					var epoch uint32
					makeCall = func() error {
						current, err := metaclient.Call(ctx, session.Meta(), format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: simcluster.VolumeName})
						if err == nil && current.KeyEpoch > epoch {
							epoch = current.KeyEpoch
							w.volume, err = session.OpenVolume(ctx, simcluster.VolumeName)
						}
						if err != nil {
							return err
						}
						return w.makeNameCall(ctx)
					}
				case 1:
					makeCall = func() error { return s.lookUpName(ctx, volume, w.random.IntN(nameCount)) }
				}
				workers.Go(func() {
					for !isDone.Load() && assert.NoError(t, makeCall(), "seed %d", seed) {
						if index%3 == 2 {
							assert.NoError(t, checkNamesAreUnique(ctx, volume), "seed %d", seed)
						}
					}
				})
			}
			for index := range revocationCount {
				assert.NoError(t, administrator.Revoke(ctx, simcluster.VolumeName, fmt.Sprint("leaver", index), ""))
			}
			isDone.Store(true)
			workers.Wait()
			require.NoError(t, s.names.check(), "seed %d", seed)
		})
	}
}

func checkNamesAreUnique(ctx context.Context, volume *client.Volume) error {
	entries, _, err := volume.ReadDirectory(ctx, format.RootID, nil)
	isListed := map[string]bool{}
	for _, entry := range entries {
		if isListed[entry.Name] {
			return fmt.Errorf("the directory has %q twice", entry.Name)
		}
		isListed[entry.Name] = true
	}
	return err
}
