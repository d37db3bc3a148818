package client_test

import (
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const contenderCount = 100

// countRequests returns options under which count is the number of requests of type Request.
func countRequests[Request rpc.Message](count *atomic.Int64) simcluster.Options {
	observe := func(_ rpc.Peer, _ string, message rpc.Message) {
		if _, ok := message.(Request); ok {
			count.Add(1)
		}
	}
	return simcluster.Options{MetaCount: 1, StorageCount: 3, ConfigureMeta: func(config *meta.Config) { config.Network = rpc.ObserveRequests(config.Network, observe) }}
}

func openContenders(cluster *simcluster.Cluster) []*client.Volume {
	volumes := make([]*client.Volume, contenderCount)
	for index := range volumes {
		volumes[index] = cluster.OpenVolume(fmt.Sprint("client", index))
	}
	cluster.Net.SetFaults(simnet.Faults{MinDelay: 5 * time.Millisecond, MaxDelay: 6 * time.Millisecond})
	return volumes
}

func runConcurrently(t *testing.T, volumes []*client.Volume, call func(index int, volume *client.Volume) error) {
	t.Helper()
	var calls errgroup.Group
	for index, volume := range volumes {
		calls.Go(func() error { return call(index, volume) })
	}
	require.NoError(t, calls.Wait())
}

func TestContendedAttributeChangesNeedFewRequests(t *testing.T) {
	var requestCount atomic.Int64
	simcluster.Run(t, countRequests[*wire.ChangeNamespaceRequest](&requestCount), func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, volumes := t.Context(), openContenders(cluster)
		file, err := volumes[0].Create(ctx, format.RootID, "file", namespace.NewInode{})
		require.NoError(t, err)
		changes := []namespace.AttributeChange{{Mode: new(fs.FileMode(0o640))}, {ModifyTime: new(time.Unix(1000, 0))}}
		runConcurrently(t, volumes, func(index int, volume *client.Volume) error {
			change := changes[index%len(changes)]
			if index == contenderCount/2 {
				change.UID = new(uint32(7)) // No other change overwrites this one.
			}
			_, err := volume.SetAttributes(ctx, file.ID, change)
			return err
		})
		require.Less(t, requestCount.Load(), int64(4*contenderCount))
		info, err := volumes[0].Stat(ctx, file.ID)
		require.NoError(t, err)
		require.Equal(t, []any{fs.FileMode(0o640), int64(1000), uint32(7)}, []any{info.Mode, info.ModifyTime.Unix(), info.UID})
	})
}

// A slow client's time is stored during a faster client's call, but is ordered before an earlier write.
func TestTimeThatPrecedesAWriteOverwritesNoLaterTime(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, writer, volumes := t.Context(), cluster.OpenVolume("writer"), []*client.Volume{cluster.OpenVolume("slow"), cluster.OpenVolume("fast")}
		file, err := writer.Create(ctx, format.RootID, "file", namespace.NewInode{})
		require.NoError(t, err)
		cluster.Net.SetHostFaults("slow", simnet.Faults{MinDelay: 100 * time.Millisecond, MaxDelay: 100 * time.Millisecond})
		cluster.Net.SetHostFaults("fast", simnet.Faults{MinDelay: 20 * time.Millisecond, MaxDelay: 20 * time.Millisecond})
		for delay := time.Duration(0); delay < 400*time.Millisecond; delay += 15 * time.Millisecond {
			runConcurrently(t, volumes, func(index int, volume *client.Volume) error {
				if index == 1 {
					time.Sleep(delay)
					if err := writer.WriteAt(ctx, file.ID, []byte("data"), 0); err != nil {
						return err
					}
				}
				_, err := volume.SetAttributes(ctx, file.ID, namespace.AttributeChange{ModifyTime: new(time.Unix(1000, 0))})
				return err
			})
			info, err := writer.Stat(ctx, file.ID)
			require.NoError(t, err)
			require.EqualValues(t, 1000, info.ModifyTime.Unix(), "delay %v", delay)
		}
	})
}

func TestCompatibleLocksNeedFewRequests(t *testing.T) {
	var requestCount atomic.Int64
	simcluster.Run(t, countRequests[*wire.UpdateLocksRequest](&requestCount), func(t *testing.T, cluster *simcluster.Cluster) {
		volumes := openContenders(cluster)
		file := clienttest.CreateFile(t, volumes[0], nil)
		for _, mode := range []lock.Mode{lock.Shared, lock.Exclusive} {
			requestCount.Store(0)
			runConcurrently(t, volumes, func(index int, volume *client.Volume) error {
				change := clienttest.NewByteLock(mode, 0)
				if mode == lock.Exclusive {
					change = clienttest.NewByteLock(mode, int64(1+index))
				}
				conflict, err := volume.SetLock(t.Context(), file, change)
				assert.Nil(t, conflict)
				return err
			})
			require.Less(t, requestCount.Load(), int64(4*contenderCount))
		}
	})
}

// Each client tries once to lock two bytes, one of which each neighbour needs too. Nobody unlocks, so a
// client must fail if and only if a neighbour has succeeded.
func TestContendedLocksAreRefusedOnlyForHeldLocks(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3, Seed: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		volumes := openContenders(cluster)
		file := clienttest.CreateFile(t, volumes[0], nil)
		cluster.Net.SetFaults(simnet.Faults{MaxDelay: 5 * time.Millisecond, LossRate: 0.005, DuplicationRate: 0.05, ReorderRate: 0.05})
		isGranted := make([]bool, contenderCount+2)
		runConcurrently(t, volumes, func(index int, volume *client.Volume) error {
			conflict, err := volume.SetLock(t.Context(), file, lock.Lock{Mode: lock.Exclusive, First: int64(index), Last: int64(index + 1)})
			isGranted[index+1] = conflict == nil
			return err
		})
		for index := range volumes {
			require.NotEqual(t, isGranted[index] || isGranted[index+2], isGranted[index+1], "client %d", index)
		}
	})
}

func TestOwnersOfOneClientShareLockRequests(t *testing.T) {
	var requestCount, grantCount atomic.Int64
	simcluster.Run(t, countRequests[*wire.UpdateLocksRequest](&requestCount), func(t *testing.T, cluster *simcluster.Cluster) {
		volume := cluster.OpenVolume("client")
		file := clienttest.CreateFile(t, volume, nil)
		cluster.Net.SetFaults(simnet.Faults{MinDelay: 5 * time.Millisecond, MaxDelay: 6 * time.Millisecond})
		runConcurrently(t, slices.Repeat([]*client.Volume{volume}, contenderCount), func(index int, volume *client.Volume) error {
			change := clienttest.NewByteLock(lock.Exclusive, int64(index/2)) // Two owners contend for each byte.
			change.Owner = uint64(index)
			conflict, err := volume.SetLock(t.Context(), file, change)
			if conflict == nil {
				grantCount.Add(1)
			}
			return err
		})
		require.EqualValues(t, contenderCount/2, grantCount.Load())
		require.Less(t, requestCount.Load(), int64(10))
	})
}
