package consensus

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/kv"
)

// outage is a cluster of three servers in one process, the third of which is stopped.
type outage struct {
	config processConfig
	nodes  [3]*Node
	stops  [3]func()
	// groups are led by the first server.
	groups []*Group
}

func startOutage(b *testing.B, groupCount int) *outage {
	o := &outage{config: initializeMembers(b)}
	for index := range o.nodes {
		o.startServer(b, index)
	}
	for index := range groupCount {
		g := o.nodes[0].Group(uint32(3 * index))
		require.Eventually(b, func() bool {
			return g.isLeader() && o.nodes[0].GetStatus().CaughtUp && o.nodes[1].GetStatus().CaughtUp && o.nodes[2].GetStatus().CaughtUp
		}, time.Minute, 10*time.Millisecond)
		o.groups = append(o.groups, g)
	}
	time.Sleep(3 * spaceCheckInterval) // The others learn how far it got.
	o.stops[2]()
	return o
}

func (o *outage) startServer(b *testing.B, index int) *Node {
	o.config.Index = index
	o.nodes[index], o.stops[index] = startProcessNode(b, o.config)
	return o.nodes[index]
}

// measureCatchUp times the third server from its start until it has applied everything, and verifies its state.
func (o *outage) measureCatchUp(b *testing.B) {
	b.ResetTimer()
	node := o.startServer(b, 2)
	for _, g := range o.groups {
		expected := g.getStatus().AppliedIndex
		require.Eventually(b, func() bool { return node.Group(g.index).getStatus().AppliedIndex >= expected }, time.Hour, time.Millisecond)
	}
	b.StopTimer()
	for _, g := range o.groups {
		require.Equal(b, computeChecksum(b, g), computeChecksum(b, node.Group(g.index)))
	}
}

func computeChecksum(t testing.TB, g *Group) (checksum uint32) {
	require.NoError(t, g.ReadLocal(func(reader kv.Reader) error {
		reader.Scan(nil, nil, func(key, value []byte) bool {
			checksum = crc32.Update(crc32.Update(checksum, crc32.IEEETable, key), crc32.IEEETable, value)
			return true
		})
		return nil
	}))
	return checksum
}

// BenchmarkSnapshot fills an empty server with records of benchmarkCommandSize bytes. Run it with -benchtime 1x.
func BenchmarkSnapshot(b *testing.B) {
	for _, groupCount := range []int{1, 4} {
		for _, byteCount := range []int{100e6, 1000e6} {
			b.Run(fmt.Sprintf("groups=%d/MB=%d", groupCount, byteCount/1e6), func(b *testing.B) {
				o := startOutage(b, groupCount)
				require.NoError(b, os.RemoveAll(o.config.getDataDirectory()))
				for _, g := range o.groups {
					fillStore(b, g, byteCount/groupCount/benchmarkCommandSize)
				}
				b.SetBytes(int64(byteCount))
				o.measureCatchUp(b)
			})
		}
	}
}

// fillStore replaces the state of an idle replica with random records, and drops its log.
func fillStore(t testing.TB, g *Group, recordCount int) {
	restorer, err := g.store.NewRestorer(g.store.Applied())
	require.NoError(t, err)
	random, record := rand.NewChaCha8([32]byte{}), make([]byte, benchmarkCommandSize)
	for index := 0; index < recordCount && err == nil; index++ {
		_, _ = random.Read(record)
		binary.BigEndian.PutUint64(record, 1<<56|uint64(index))
		err = restorer.Add(record[:32], record[32:])
	}
	require.NoError(t, err)
	require.NoError(t, restorer.Commit())
	require.True(t, g.lock())
	defer g.unlock()
	g.log.compact(g.appliedIndex)
}

// BenchmarkArchive commits commands while a server is stopped, restarts another one, and times
// the catch-up. Run it with -benchtime 1x.
func BenchmarkArchive(b *testing.B) {
	for _, commandCount := range []int{400_000, 4_000_000} {
		b.Run(fmt.Sprintf("commands=%d", commandCount), func(b *testing.B) {
			o := startOutage(b, 4)
			start := time.Now()
			runClosedLoop(b, o.groups, 2048, commandCount)
			commitRate := float64(commandCount) / time.Since(start).Seconds()
			time.Sleep(4 * spaceCheckInterval)
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)

			o.stops[1]()
			start = time.Now()
			o.startServer(b, 1)
			startDuration := time.Since(start)
			_, _, _ = o.nodes[1].archive.ReadRun(0, 0) // It waits for the index.
			indexDuration := time.Since(start) - startDuration

			o.measureCatchUp(b)
			b.ReportMetric(float64(commandCount)/b.Elapsed().Seconds(), "replayed/s")
			b.ReportMetric(commitRate, "committed/s")
			b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
			b.ReportMetric(startDuration.Seconds()*1000, "start-ms")
			b.ReportMetric(indexDuration.Seconds()*1000, "index-ms")
		})
	}
}
