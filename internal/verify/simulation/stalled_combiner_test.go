package simulation

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const writerCount = 16

// openWriters returns writerCount volumes by host.
func openWriters(cluster *simcluster.Cluster, link simnet.Faults) map[string]*client.Volume {
	volumes := map[string]*client.Volume{}
	for index := range writerCount {
		host := fmt.Sprint("writer", index)
		cluster.Net.SetHostFaults(host, link)
		volumes[host] = cluster.OpenVolume(host)
	}
	return volumes
}

// In each case the combiner's lease renewals still reach the leader. The clock is virtual.
func TestStalledCombinerDelaysOthersBriefly(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const appendCount = 16
	// Frames that are sent later overtake the delayed ones. Seeds 302638 and 304057 found this.
	delayFrames := func(net *simnet.Net) {
		net.SetHostFaults("combiner", simnet.Faults{ReorderRate: 1, ReorderDelay: time.Hour})
		time.Sleep(100 * time.Millisecond)
		net.SetHostFaults("combiner", simnet.Faults{})
	}
	for name, test := range map[string]struct {
		recordSize int
		// followsWait makes the fault hit the grant that the combiner waits for. A delayed put or commit is only repeated.
		followsWait bool
		inject      func(*simnet.Net)
	}{
		"a frame is delayed": {10, true, delayFrames},
		"replies are blocked": {10, false, func(net *simnet.Net) {
			net.PartitionOneWay([]string{"meta1", "meta2", "meta3"}, []string{"combiner"})
		}},
		"storage is unreachable": {60 << 10, false, func(net *simnet.Net) {
			net.Partition([]string{"combiner"}, []string{"storage1", "storage2", "storage3", "storage4"})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var nextWait atomic.Pointer[chan struct{}]
			observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
				if _, isWait := request.(*wire.AwaitBatchRequest); isWait {
					if arrived := nextWait.Swap(nil); arrived != nil {
						close(*arrived)
						time.Sleep(time.Microsecond) // The fault precedes the reply.
					}
				}
			}
			simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
				cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond})
				ctx, combiner := t.Context(), cluster.OpenVolume("combiner")
				log := createFile(t, combiner, "log", nil)
				var writers, combining sync.WaitGroup
				var hasStalled atomic.Bool
				for host, volume := range openWriters(cluster, simnet.Faults{MinDelay: 15 * time.Millisecond}) {
					writers.Go(func() {
						for range appendCount {
							start := time.Now()
							assert.NoError(t, getError(volume.Append(ctx, log, make([]byte, test.recordSize))))
							assert.Less(t, time.Since(start), 2*time.Second, host)
							if time.Since(start) > time.Second {
								hasStalled.Store(true)
							}
						}
					})
				}
				time.Sleep(100 * time.Millisecond)
				for range 2 { // The nearest client becomes the combiner, and stays because a second operation waits.
					combining.Go(func() { assert.NoError(t, getError(combiner.Append(ctx, log, []byte{0}))) })
				}
				time.Sleep(100 * time.Millisecond)
				if arrived := make(chan struct{}); test.followsWait {
					nextWait.Store(&arrived)
					<-arrived
				}
				test.inject(cluster.Net)
				writers.Wait()
				cluster.Net.Heal()
				combining.Wait()
				require.True(t, hasStalled.Load(), "the fault did not stall the combiner")
				requireContents(t, cluster.OpenVolume("reader"), log, make([]byte, 2+writerCount*appendCount*test.recordSize))
			})
		})
	}
}

// Each fragment takes longer than a stalled client keeps its lease. Without the lease, every attempt would conflict.
func TestSlowUploadKeepsItsLease(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		cluster.Net.SetHostFaults("slow", simnet.Faults{MinDelay: 15 * time.Millisecond, BytesPerSecond: 256 << 10})
		slow, fast := cluster.OpenVolume("slow"), cluster.OpenVolume("fast")
		log := createFile(t, fast, "log", nil)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		var appending sync.WaitGroup
		defer appending.Wait()
		defer cancel()
		appending.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				assert.NoError(t, getError(fast.Append(t.Context(), log, []byte{1})))
			}
		})
		require.NoError(t, getError(slow.Append(ctx, log, make([]byte, 900<<10))))
	})
}

// The grant takes longer to arrive than a stalled client keeps its lease.
func TestSlowDownloadKeepsItsLease(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		reader := cluster.OpenVolume("reader")
		log := createFile(t, reader, "log", nil)
		var writers sync.WaitGroup
		for _, volume := range openWriters(cluster, simnet.Faults{MinDelay: 15 * time.Millisecond, BytesPerSecond: 160 << 10}) {
			writers.Go(func() { assert.NoError(t, getError(volume.Append(t.Context(), log, make([]byte, 28<<10)))) })
		}
		writers.Wait()
		info, err := reader.StatContent(t.Context(), log)
		require.NoError(t, err)
		require.Less(t, info.Generation, uint64(5), "the appends were not combined")
	})
}
