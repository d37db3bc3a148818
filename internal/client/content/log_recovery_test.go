package content_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The clock is virtual, so the durations in this file count protocol steps and not machine speed.

const (
	logHostCount, logCallerCount = 100, 2000
	logRoundTrip                 = 50 * time.Millisecond
	logFaultDuration             = 30 * time.Second
)

// logFault disturbs a log for a few seconds. getLeader returns the server that has its queue.
type logFault func(cluster *simcluster.Cluster, getLeader func() *simcluster.Node)

func setLogHostFaults(cluster *simcluster.Cluster, faults simnet.Faults) {
	faults.MinDelay, faults.MaxDelay = logRoundTrip/2, logRoundTrip/2
	for index := range logHostCount {
		cluster.Net.SetHostFaults(fmt.Sprint("appender", index), faults)
	}
}

func newLeaderCrash(uptime time.Duration) logFault {
	return func(_ *simcluster.Cluster, getLeader func() *simcluster.Node) {
		getLeader()
		time.Sleep(uptime)
		leader := getLeader()
		leader.Crash()
		leader.Start()
	}
}

func newLeaderPause(uptime time.Duration) logFault {
	return func(cluster *simcluster.Cluster, getLeader func() *simcluster.Node) {
		getLeader()
		time.Sleep(uptime)
		leader := getLeader()
		cluster.Net.Pause(leader.Name)
		time.Sleep(2 * time.Second)
		cluster.Net.Resume(leader.Name)
	}
}

func awaitShardLeader(t *testing.T, cluster *simcluster.Cluster, administrator *client.Client, file format.FileID) *simcluster.Node {
	for shard := format.GetFileShard(file, administrator.ShardCount()); ; time.Sleep(10 * time.Millisecond) {
		var leader *simcluster.Node
		var term uint64
		for _, node := range cluster.Meta {
			status, err := wire.GetConsensusStatus.Call(t.Context(), administrator.Pool(), node.GetAddress(), &wire.Empty{})
			if err == nil && status.Groups[shard].Term >= term {
				if status.Groups[shard].Leader == node.Name {
					leader = node
				} else if status.Groups[shard].Term > term {
					leader = nil
				}
				term = status.Groups[shard].Term
			}
		}
		if leader != nil {
			return leader
		}
	}
}

func TestLogCatchesUpAfterLastingFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	faults := map[string]logFault{
		"packet loss": func(cluster *simcluster.Cluster, _ func() *simcluster.Node) {
			setLogHostFaults(cluster, simnet.Faults{PacketLossRate: 0.3, BytesPerSecond: 200 << 10})
			time.Sleep(logFaultDuration)
			setLogHostFaults(cluster, simnet.Faults{})
		},
		"crashes": newLeaderCrash(300 * time.Millisecond),
		"pauses":  newLeaderPause(300 * time.Millisecond),
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var observer copyObserver
			simcluster.Run(t, simcluster.Options{Observe: observer.observeRequest}, func(t *testing.T, cluster *simcluster.Cluster) {
				reader := cluster.OpenVolume("reader")
				file := clienttest.CreateFile(t, reader, nil)
				volumes := make([]*client.Volume, logHostCount)
				setLogHostFaults(cluster, simnet.Faults{})
				for index := range volumes {
					var err error
					volumes[index], err = cluster.Dial(fmt.Sprint("appender", index), func(config *client.Config) { config.Timeout = -1 }).OpenVolume(t.Context(), simcluster.VolumeName)
					require.NoError(t, err)
				}
				var isStopped atomic.Bool
				a := &appenders{records: map[int64][]byte{}}
				for caller := range logCallerCount {
					a.running.Go(func() {
						time.Sleep(time.Duration(caller) * time.Millisecond)
						for sequence := 0; !isStopped.Load(); sequence++ {
							record, startTime := fmt.Appendf(nil, "caller %d record %d\n", caller, sequence), time.Now()
							offset, err := volumes[caller%logHostCount].Append(t.Context(), file, record)
							if !assert.NoError(t, err) {
								return
							}
							a.addRecord(offset, record, time.Since(startTime))
							time.Sleep(time.Until(startTime.Add(2 * time.Second)))
						}
					})
				}
				time.Sleep(3 * time.Second)
				administrator := cluster.Dial("administrator", nil)
				getLeader := func() *simcluster.Node { return awaitShardLeader(t, cluster, administrator, file) }
				faultCount := 0
				for startTime := time.Now(); time.Since(startTime) < logFaultDuration; faultCount++ {
					injectFault(cluster, getLeader)
				}
				endTime := time.Now()
				isStopped.Store(true)
				a.running.Wait()
				t.Logf("%d faults, %d appends, the longest %v, the last %v after the faults, %d submissions without a copy left", faultCount, len(a.records), a.longestWait, time.Since(endTime), observer.exhaustedCount.Load())
				require.Less(t, time.Since(endTime), 10*time.Second)
				a.requireExactly(t, clienttest.ReadFile(t, reader, file))
			})
		})
	}
}
