package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// directPutOptions gives one set of three storage servers, to which clients send their puts themselves.
var directPutOptions = simcluster.Options{StorageCount: 3, ConfigureMeta: func(config *meta.Config) { config.DisableRelay = true }}

// Clients rotate the forwarder, so storage1 hangs both as the forwarder and as its peer. The clock is virtual.
func TestHungStorageServerDelaysWritesBriefly(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	hung, peers, writer := []string{"storage1"}, []string{"storage2", "storage3"}, []string{"writer"}
	faults := map[string]func(*simcluster.Cluster){
		"crashed":               func(c *simcluster.Cluster) { c.Storage[0].Crash() },
		"paused":                func(c *simcluster.Cluster) { c.Net.Pause(hung[0]) },
		"disk hung":             func(c *simcluster.Cluster) { c.Storage[0].SetSyncDelay(time.Minute) },
		"requests blocked":      func(c *simcluster.Cluster) { c.Net.PartitionOneWay(writer, hung) },
		"replies blocked":       func(c *simcluster.Cluster) { c.Net.PartitionOneWay(hung, writer) },
		"blocked towards peers": func(c *simcluster.Cluster) { c.Net.PartitionOneWay(hung, peers) },
		"blocked from peers":    func(c *simcluster.Cluster) { c.Net.PartitionOneWay(peers, hung) },
		"disk hung and one peer unreachable": func(c *simcluster.Cluster) {
			c.Storage[0].SetSyncDelay(time.Minute)
			c.Net.Partition(hung, peers[:1])
		},
		"link throttled": func(c *simcluster.Cluster) { c.Net.SetHostFaults(hung[0], simnet.Faults{BytesPerSecond: 160 << 10}) },
	}
	for name, inject := range faults {
		// A slow write before the fault raises the client's latency estimate.
		for _, earlierLatency := range []time.Duration{0, 140 * time.Millisecond, 2 * time.Second} {
			t.Run(fmt.Sprint(name, " after a write of ", earlierLatency), func(t *testing.T) {
				t.Parallel()
				simcluster.Run(t, directPutOptions, func(t *testing.T, cluster *simcluster.Cluster) {
					cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond})
					ctx, volume, data := t.Context(), cluster.OpenVolume(writer[0]), make([]byte, 100<<10)
					file := createFile(t, volume, "file", data)
					for _, delay := range []time.Duration{earlierLatency, 0} {
						for _, node := range cluster.Storage {
							node.SetSyncDelay(delay)
						}
						require.NoError(t, volume.WriteAt(ctx, file, data, 0))
					}
					time.Sleep(time.Second + earlierLatency)
					inject(cluster)
					var longest time.Duration
					for range 12 {
						start := time.Now()
						require.NoError(t, volume.WriteAt(ctx, file, data, 0))
						longest = max(longest, time.Since(start))
						time.Sleep(200 * time.Millisecond)
					}
					t.Log("longest write:", longest)
					assert.LessOrEqual(t, longest, 250*time.Millisecond)
				})
			})
		}
	}
}

func TestHungForwarderDelaysSmallWriteByOneInterval(t *testing.T) {
	simcluster.Run(t, directPutOptions, func(t *testing.T, cluster *simcluster.Cluster) {
		cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond})
		volume, data := cluster.OpenVolume("writer"), make([]byte, 4096)
		file := createFile(t, volume, "file", make([]byte, 2*len(data)))
		for index := range 20 {
			if index == 10 {
				cluster.Net.Pause("storage1")
			}
			start := time.Now()
			require.NoError(t, volume.WriteAt(t.Context(), file, data, 0))
			require.Less(t, time.Since(start), 100*time.Millisecond)
		}
	})
}

// Each client still has the receipt key of the server's previous process.
func TestWritesAfterStorageRestartNeedNoRepair(t *testing.T) {
	for name, delay := range map[string]time.Duration{"as near as its peers": time.Millisecond, "farther than its peers": 10 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, directPutOptions, func(t *testing.T, cluster *simcluster.Cluster) {
				cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond})
				for _, node := range cluster.Storage {
					node.SetSyncDelay(time.Millisecond)
				}
				ctx, administrator, restarted := t.Context(), cluster.Dial("operator", nil).Meta(), cluster.Storage[0]
				hosts := []string{"busy", "idle1", "idle2", "idle3"}
				var writes []func()
				for index, host := range hosts {
					volume := cluster.OpenVolume(host)
					file := createFile(t, volume, host, []byte("a"))
					writes = append(writes, func() { require.NoError(t, volume.WriteAt(ctx, file, []byte("b"), 0)) })
					for range index { // The clients differ in their next forwarder.
						writes[index]()
					}
				}
				restarted.Crash()
				cluster.Net.SetHostFaults(restarted.Name, simnet.Faults{MinDelay: delay})
				restarted.Start()
				waitUntilHealthy(t, administrator)
				for range 6 { // The forwarders connect to the new process.
					writes[0]()
				}
				waitUntilHealthy(t, administrator)
				for index, write := range writes {
					write()
					status, err := metaclient.Call(ctx, administrator, format.ClusterGroup, wire.GetStatus, &wire.Empty{})
					require.NoError(t, err)
					require.True(t, status.Healthy, "after the write of %s: %v", hosts[index], status.Problems)
				}
			})
		})
	}
}
