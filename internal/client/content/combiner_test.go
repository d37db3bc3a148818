package content_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The clock is virtual, so the durations in this file count protocol steps and not machine speed.

// queueObserver counts the requests of the combining protocol.
type queueObserver struct {
	lastSession                                        atomic.Uint64
	submitCount, awaitCount, batchCount, handoverCount atomic.Int64
}

func (o *queueObserver) observeRequest(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
	switch request := request.(type) {
	case *wire.SubmitRequest:
		o.submitCount.Add(1)
	case *wire.AwaitBatchRequest:
		o.awaitCount.Add(1)
	case *wire.CommitRequest:
		if len(request.Combined) == 0 {
			return
		}
		if o.batchCount.Add(1); o.lastSession.Swap(request.Operation.Session) != request.Operation.Session {
			o.handoverCount.Add(1)
		}
	}
}

func (o *queueObserver) resetCounts() {
	for _, count := range []*atomic.Int64{&o.submitCount, &o.awaitCount, &o.batchCount, &o.handoverCount} {
		count.Store(0)
	}
}

func newRoundTrip(roundTrip time.Duration) simnet.Faults {
	return simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2}
}

// startPeriodicAppends makes each volume append once per period, in even phases, until the result is called.
// That returns the longest time from an append's scheduled start to its end.
func startPeriodicAppends(t *testing.T, volumes []*client.Volume, file format.FileID, period time.Duration, data []byte) (stop func() time.Duration) {
	var isStopped atomic.Bool
	a, start := &appenders{records: map[int64][]byte{}}, time.Now()
	for index, volume := range volumes {
		a.running.Go(func() {
			for scheduled := start.Add(period * time.Duration(index) / time.Duration(len(volumes))); !isStopped.Load(); scheduled = scheduled.Add(period) {
				time.Sleep(time.Until(scheduled))
				offset, err := volume.Append(t.Context(), file, data)
				assert.NoError(t, err)
				a.addRecord(offset, data, time.Since(scheduled))
			}
		})
	}
	stop = func() time.Duration {
		isStopped.Store(true)
		a.running.Wait()
		return a.longestWait
	}
	t.Cleanup(func() { stop() })
	return stop
}

// openAppenders returns callerCount handles on slowAppenderCount clients.
func openAppenders(cluster *simcluster.Cluster, callerCount int) (volumes []*client.Volume) {
	forEachAppender(func(host string) { volumes = append(volumes, cluster.OpenVolume(host)) })
	for len(volumes) < callerCount {
		volumes = append(volumes, volumes[len(volumes)-slowAppenderCount])
	}
	return volumes
}

func TestLogKeepsItsCombinerAndItsRateOnASlowLeader(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	var observer queueObserver
	simcluster.Run(t, simcluster.Options{Observe: observer.observeRequest}, func(t *testing.T, cluster *simcluster.Cluster) {
		file := clienttest.CreateFile(t, cluster.OpenVolume("creator"), nil)
		setAppenderRoundTrip(cluster, 20*time.Millisecond)
		stop := startPeriodicAppends(t, openAppenders(cluster, 2000), file, time.Second, []byte("record\n"))
		time.Sleep(1500 * time.Millisecond)
		observer.resetCounts()
		time.Sleep(time.Second)
		assert.InEpsilon(t, 2000, observer.submitCount.Load(), 0.01, "an append is one request")
		setAppenderRoundTrip(cluster, 300*time.Millisecond)
		time.Sleep(5 * time.Second)
		assert.Zero(t, observer.handoverCount.Load())
		assert.LessOrEqual(t, observer.awaitCount.Load(), int64(1), "each commit's reply carries the next batch")
		require.Less(t, stop(), 2*time.Second)
	})
}

func TestCombinerWithoutStorageGivesUpItsLease(t *testing.T) {
	var observer queueObserver
	simcluster.Run(t, simcluster.Options{Observe: observer.observeRequest}, func(t *testing.T, cluster *simcluster.Cluster) {
		file := clienttest.CreateFile(t, cluster.OpenVolume("creator"), nil)
		setAppenderRoundTrip(cluster, 30*time.Millisecond)
		volumes := openAppenders(cluster, slowAppenderCount)
		_, combiner := openDistantVolume(t, cluster, "combiner", newRoundTrip(10*time.Millisecond))
		a := startAppendersOn(t, volumes, file)
		_, err := combiner.Append(t.Context(), file, []byte("the nearest client becomes the combiner\n"))
		require.NoError(t, err)
		time.Sleep(200 * time.Millisecond)

		observer.resetCounts()
		for _, server := range cluster.Storage {
			cluster.Net.PartitionOneWay([]string{"combiner"}, []string{server.Name})
		}
		var appending sync.WaitGroup
		for _, volume := range volumes {
			appending.Go(func() {
				_, err := volume.Append(t.Context(), file, make([]byte, 60<<10))
				assert.NoError(t, err)
			})
		}
		appending.Wait()
		a.stop()
		require.NotZero(t, observer.handoverCount.Load())
		require.Less(t, a.longestWait, 2*time.Second)
	})
}

func TestClientWithAllSlotsQueuedCombinesThem(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		file := clienttest.CreateFile(t, cluster.OpenVolume("creator"), nil)
		_, volume := openDistantVolume(t, cluster, "writer", newRoundTrip(10*time.Millisecond))
		appendConcurrently(t, []*client.Volume{volume}, file, format.MaxSlots+200, []byte("record\n"))
		info, err := volume.StatContent(t.Context(), file)
		require.NoError(t, err)
		require.Less(t, info.Generation, uint64(20))
	})
}

func TestLastWriterReturnsToDirectCommits(t *testing.T) {
	var observer queueObserver
	simcluster.Run(t, simcluster.Options{Observe: observer.observeRequest}, func(t *testing.T, cluster *simcluster.Cluster) {
		last := cluster.OpenVolume("last")
		file := clienttest.CreateFile(t, last, nil)
		others := startAppenders(t, cluster, file, 4)
		remaining := startAppendersOn(t, []*client.Volume{last}, file)
		others.stop()
		require.NotZero(t, observer.batchCount.Load())
		time.Sleep(time.Second)
		observer.resetCounts()
		time.Sleep(200 * time.Millisecond)
		remaining.stop()
		require.Zero(t, observer.submitCount.Load())
	})
}

func TestFewNearbyAppendersShareEachBatch(t *testing.T) {
	const appenderCount = 4
	var observer queueObserver
	simcluster.Run(t, simcluster.Options{Observe: observer.observeRequest}, func(t *testing.T, cluster *simcluster.Cluster) {
		reader := cluster.OpenVolume("reader")
		file := clienttest.CreateFile(t, reader, nil)
		var volumes []*client.Volume
		for index := range appenderCount {
			_, volume := openDistantVolume(t, cluster, fmt.Sprint("appender", index), newRoundTrip(time.Duration(index+2)*100*time.Microsecond))
			volumes = append(volumes, volume)
		}
		for _, node := range cluster.GetNodes() {
			node.SetSyncDelay(time.Millisecond)
		}
		a := startAppendersOn(t, volumes, file)
		time.Sleep(500 * time.Millisecond)
		a.stop()
		a.requireExactly(t, clienttest.ReadFile(t, reader, file))
		require.Greater(t, int64(len(a.records)), 3*observer.batchCount.Load())
	})
}
