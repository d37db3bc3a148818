package content_test

import (
	"bytes"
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

// appenders are fast clients that append to one file without a pause.
type appenders struct {
	cancel  context.CancelFunc
	running sync.WaitGroup

	mutex       sync.Mutex
	records     map[int64][]byte
	longestWait time.Duration
}

func startAppenders(t *testing.T, cluster *simcluster.Cluster, file format.FileID, count int) *appenders {
	cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
	volumes := make([]*client.Volume, count)
	for writer := range volumes {
		volumes[writer] = cluster.OpenVolume(fmt.Sprint("appender", writer))
	}
	return startAppendersOn(t, volumes, file)
}

func startAppendersOn(t *testing.T, volumes []*client.Volume, file format.FileID) *appenders {
	ctx, cancel := context.WithCancel(t.Context())
	a := &appenders{cancel: cancel, records: map[int64][]byte{}}
	for writer, volume := range volumes {
		a.running.Go(func() {
			for sequence := 0; ctx.Err() == nil; sequence++ {
				record, start := fmt.Appendf(nil, "writer %d record %d\n", writer, sequence), time.Now()
				offset, err := volume.Append(context.WithoutCancel(ctx), file, record)
				if !assert.NoError(t, err) {
					return
				}
				a.addRecord(offset, record, time.Since(start))
			}
		})
	}
	t.Cleanup(a.stop)
	time.Sleep(200 * time.Millisecond)
	return a
}

func (a *appenders) addRecord(offset int64, record []byte, wait time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.records[offset], a.longestWait = record, max(a.longestWait, wait)
}

func (a *appenders) stop() {
	a.cancel()
	a.running.Wait()
}

// requireExactly checks that the records tile the file.
func (a *appenders) requireExactly(t *testing.T, contents []byte) {
	offset, recordCount := 0, 0
	for ; offset < len(contents); recordCount++ {
		record := a.records[int64(offset)]
		require.NotEmpty(t, record, "no append was acknowledged at offset %d", offset)
		require.True(t, bytes.HasPrefix(contents[offset:], record), "the record at offset %d differs", offset)
		offset += len(record)
	}
	require.Len(t, a.records, recordCount)
}

func TestContendedAppendsShareGenerations(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		reader := cluster.OpenVolume("reader")
		file := clienttest.CreateFile(t, reader, nil)
		a := startAppenders(t, cluster, file, 40)
		time.Sleep(time.Second)
		a.stop()
		a.requireExactly(t, clienttest.ReadFile(t, reader, file))
		info, err := reader.StatContent(t.Context(), file)
		require.NoError(t, err)
		require.Greater(t, uint64(len(a.records)), 8*info.Generation)
	})
}

// The clock is virtual, so the time limits below count protocol steps and not machine speed.
func TestTrapFastClientsStarveTheQueue(t *testing.T) {
	for name, size := range map[string]int{"small append": 100, "large append": 12 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
				slow := cluster.OpenVolume("slow")
				file := clienttest.CreateFile(t, slow, nil)
				// The upload of the large append outlasts several lease timeouts.
				cluster.Net.SetHostFaults("slow", simnet.Faults{MinDelay: 80 * time.Millisecond, MaxDelay: 80 * time.Millisecond, BytesPerSecond: 3 << 20})
				a := startAppenders(t, cluster, file, 4)

				data, start := clienttest.NewRandomBytes(1, size), time.Now()
				offset, err := slow.Append(t.Context(), file, data)
				require.NoError(t, err)
				require.Less(t, time.Since(start), time.Second+time.Duration(size>>20)*time.Second)
				a.stop()
				a.records[offset] = data
				a.requireExactly(t, clienttest.ReadFile(t, cluster.OpenVolume("reader"), file))
			})
		})
	}
}

func TestSlowTruncateAndWriteAreNotStarved(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		slow := cluster.OpenVolume("slow")
		file := clienttest.CreateFile(t, slow, nil)
		cluster.Net.SetHostFaults("slow", simnet.Faults{MinDelay: 80 * time.Millisecond, MaxDelay: 80 * time.Millisecond})
		a := startAppenders(t, cluster, file, 4)

		start := time.Now()
		require.NoError(t, slow.Truncate(t.Context(), file, 3))
		require.NoError(t, slow.WriteAt(t.Context(), file, []byte("XYZ"), 0))
		require.Less(t, time.Since(start), 2*time.Second)
		a.stop()
		require.Equal(t, "XYZwriter ", string(clienttest.ReadFile(t, slow, file)[:10]))
	})
}

func TestTrapLostReplyAppendsTwice(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		writer, reader := cluster.OpenVolume("writer"), cluster.OpenVolume("reader")
		file := clienttest.CreateFile(t, writer, []byte("head "))
		cluster.Net.PartitionOneWay([]string{"meta1", "meta2", "meta3"}, []string{"writer"})
		var appending sync.WaitGroup
		appending.Go(func() {
			offset, err := writer.Append(t.Context(), file, []byte("once"))
			assert.NoError(t, err)
			assert.Equal(t, int64(5), offset)
		})
		time.Sleep(100 * time.Millisecond)
		require.Equal(t, "head once", string(clienttest.ReadFile(t, reader, file)), "the append applies although its reply is held")
		cluster.Net.ResetConnections("writer")
		cluster.Net.Heal()
		appending.Wait()
		require.Equal(t, "head once", string(clienttest.ReadFile(t, reader, file)))
	})
}
