package content_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The clock is virtual, so the durations in this file count protocol steps and not machine speed.

func openDistantVolume(t *testing.T, cluster *simcluster.Cluster, host string, faults simnet.Faults) (*client.Client, *client.Volume) {
	cluster.Net.SetHostFaults(host, faults)
	connection := cluster.Dial(host, nil)
	volume, err := connection.OpenVolume(t.Context(), simcluster.VolumeName)
	require.NoError(t, err)
	return connection, volume
}

// appendConcurrently starts callCount appends of data on each volume at once, and checks the file's size.
func appendConcurrently(t *testing.T, volumes []*client.Volume, file format.FileID, callCount int, data []byte) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var appending sync.WaitGroup
	for _, volume := range volumes {
		for range callCount {
			appending.Go(func() {
				_, err := volume.Append(ctx, file, data)
				assert.NoError(t, err)
			})
		}
	}
	appending.Wait()
	info, err := volumes[0].StatContent(t.Context(), file)
	require.NoError(t, err)
	require.Equal(t, int64(len(volumes)*callCount*len(data)), info.Size)
}

func TestBatchesFitTheCombinersBandwidth(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		// A grant of all 400 operations would take 3 s to arrive, three times the lease's timeout.
		faults := simnet.Faults{MinDelay: 15 * time.Millisecond, MaxDelay: 15 * time.Millisecond, BytesPerSecond: 512 << 10}
		file := clienttest.CreateFile(t, cluster.OpenVolume("creator"), nil)
		volumes := make([]*client.Volume, 40)
		for index := range volumes {
			_, volumes[index] = openDistantVolume(t, cluster, fmt.Sprint("laptop", index), faults)
		}
		start := time.Now()
		appendConcurrently(t, volumes, file, 10, []byte("record\n"))
		require.Less(t, time.Since(start), 6*time.Second)
	})
}

func TestQueueThatAdvancesDoesNotTimeOut(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		// Each append runs alone for a round trip, so the last waits longer than the timeout of 30 s.
		file := clienttest.CreateFile(t, cluster.OpenVolume("creator"), nil)
		_, volume := openDistantVolume(t, cluster, "laptop", simnet.Faults{MinDelay: 150 * time.Millisecond, MaxDelay: 150 * time.Millisecond})
		appendConcurrently(t, []*client.Volume{volume}, file, 130, clienttest.NewRandomBytes(1, 64<<10))
	})
}

// A connection that has carried no batch recently is in TCP slow start, so the combiner must not rotate.
func TestCombinerStaysUntilItStops(t *testing.T) {
	for name, test := range map[string]struct {
		stop    func(*simcluster.Cluster, *client.Client)
		maxWait time.Duration
	}{
		"closed": {func(_ *simcluster.Cluster, c *client.Client) { c.Close() }, 200 * time.Millisecond},
		"paused": {func(cluster *simcluster.Cluster, _ *client.Client) { cluster.Net.Pause("combiner") }, 1300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var observer queueObserver
			simcluster.Run(t, simcluster.Options{Observe: observer.observeRequest}, func(t *testing.T, cluster *simcluster.Cluster) {
				cluster.Net.SetFaults(simnet.Faults{MinDelay: 200 * time.Microsecond, MaxDelay: 200 * time.Microsecond})
				reader := cluster.OpenVolume("reader")
				file := clienttest.CreateFile(t, reader, nil)
				volumes := make([]*client.Volume, 20)
				for index := range volumes {
					_, volumes[index] = openDistantVolume(t, cluster, fmt.Sprint("laptop", index), simnet.Faults{MinDelay: 15 * time.Millisecond, MaxDelay: 15 * time.Millisecond})
				}
				connection, combiner := openDistantVolume(t, cluster, "combiner", simnet.Faults{MinDelay: 5 * time.Millisecond, MaxDelay: 5 * time.Millisecond})
				a := startAppendersOn(t, volumes, file)

				// The nearest client appends a few records, and then only applies those of the others.
				for range 5 {
					offset, err := combiner.Append(t.Context(), file, []byte("combiner\n"))
					require.NoError(t, err)
					a.addRecord(offset, []byte("combiner\n"), 0)
				}
				observer.resetCounts()
				time.Sleep(time.Second)
				require.Zero(t, observer.handoverCount.Load())

				test.stop(cluster, connection)
				time.Sleep(2 * time.Second)
				a.stop()
				cluster.Net.Resume("combiner")
				require.NotZero(t, observer.handoverCount.Load(), "the stopped client was not the combiner")
				require.Less(t, a.longestWait, test.maxWait)
				a.requireExactly(t, clienttest.ReadFile(t, reader, file))
			})
		})
	}
}
