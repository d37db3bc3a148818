package content_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// To a lease, an overloaded leader is a long round trip of all clients. The clock is virtual.

const slowAppenderCount = 20

func forEachAppender(apply func(host string)) {
	for index := range slowAppenderCount {
		apply(fmt.Sprint("appender", index))
	}
}

func setAppenderRoundTrip(cluster *simcluster.Cluster, roundTrip time.Duration) {
	forEachAppender(func(host string) {
		cluster.Net.SetHostFaults(host, simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
	})
}

func TestSlowCombinersKeepTheirLeases(t *testing.T) {
	var leases sync.Map // of the IDs in commits
	var combinedCount atomic.Int64
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if commit, ok := request.(*wire.CommitRequest); ok && commit.Lease != 0 {
			if _, isRepeated := leases.LoadOrStore(commit.Lease, nil); !isRepeated {
				combinedCount.Add(int64(len(commit.Combined)))
			}
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		reader := cluster.OpenVolume("reader")
		file := clienttest.CreateFile(t, reader, nil)
		a := startAppenders(t, cluster, file, slowAppenderCount)
		setAppenderRoundTrip(cluster, 1500*time.Millisecond)
		time.Sleep(40 * time.Second)
		a.stop()
		require.Less(t, combinedCount.Load(), int64(len(a.records)), "a batch was combined again, so its lease had ended")
		a.requireExactly(t, clienttest.ReadFile(t, reader, file))
	})
}

func TestPausedCombinerCostsOneLeaseAfterOverload(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		reader := cluster.OpenVolume("reader")
		file := clienttest.CreateFile(t, reader, nil)
		a := startAppenders(t, cluster, file, slowAppenderCount)
		setAppenderRoundTrip(cluster, 1500*time.Millisecond)
		var longestWait time.Duration
		// All appenders stop at once, each time in another phase of a lease.
		for round := range 8 {
			time.Sleep(12*time.Second + time.Duration(round)*300*time.Millisecond)
			forEachAppender(cluster.Net.Pause)
			start := time.Now()
			offset, err := reader.Append(t.Context(), file, []byte("record\n"))
			longestWait = max(longestWait, time.Since(start))
			forEachAppender(cluster.Net.Resume)
			require.NoError(t, err)
			a.addRecord(offset, []byte("record\n"), 0)
		}
		a.stop()
		require.Greater(t, longestWait, 100*time.Millisecond, "no paused client held a lease")
		require.Less(t, longestWait, 1100*time.Millisecond)
		a.requireExactly(t, clienttest.ReadFile(t, reader, file))
	})
}
