package simulation

import (
	"flag"
	"fmt"
	"math/bits"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

var (
	deviceCountFlag  = flag.Int("devices", 300, "number of devices of TestManyDevices")
	storageCountFlag = flag.Int("storage-servers", 8, "number of storage servers of TestManyDevices")
)

// fleet is a cluster with devices that each have a session.
type fleet struct {
	*simcluster.Cluster
	devices    []*client.Client
	sessionIDs []uint64
	// hostsByRole has the roles "device", "storage" and "meta".
	hostsByRole map[string][]string
}

func connectFleet(t *testing.T, cluster *simcluster.Cluster, deviceCount int) *fleet {
	f := &fleet{Cluster: cluster, devices: make([]*client.Client, deviceCount), sessionIDs: make([]uint64, deviceCount), hostsByRole: map[string][]string{}}
	for role, nodes := range map[string][]*simcluster.Node{"meta": cluster.Meta, "storage": cluster.Storage} {
		for _, node := range nodes {
			f.hostsByRole[role] = append(f.hostsByRole[role], node.Name)
		}
	}
	var connections sync.WaitGroup
	for index := range deviceCount {
		host := fmt.Sprint("device", index)
		f.hostsByRole["device"] = append(f.hostsByRole["device"], host)
		connections.Go(func() {
			time.Sleep(time.Duration(index%300) * 10 * time.Millisecond)
			f.devices[index] = cluster.Dial(host, func(config *client.Config) { // One certificate may have only a share of a server's connections.
				config.Network = cluster.Net.NewHost(host, rpc.Peer{Role: rpc.RoleClient, Name: fmt.Sprint("operator", index/100)})
			})
			_, err := f.devices[index].OpenVolume(t.Context(), simcluster.VolumeName)
			assert.NoError(t, err)
			f.sessionIDs[index], err = f.devices[index].GetSessionID(t.Context())
			assert.NoError(t, err)
		})
	}
	if connections.Wait(); t.Failed() {
		t.FailNow()
	}
	return f
}

// measureTraffic logs and returns, by role, the highest traffic per second of any host during step.
func (f *fleet) measureTraffic(t *testing.T, phase string, step func()) map[string]simnet.Traffic {
	before, startTime := map[string]simnet.Traffic{}, time.Now()
	for _, hosts := range f.hostsByRole {
		for _, host := range hosts {
			before[host] = f.Net.GetTraffic(host)
		}
	}
	step()
	seconds, highestByRole := time.Since(startTime).Seconds(), map[string]simnet.Traffic{}
	for _, role := range []string{"device", "storage", "meta"} {
		var sum, highest simnet.Traffic
		for _, host := range f.hostsByRole[role] {
			total := f.Net.GetTraffic(host)
			frameCount, byteCount := total.FrameCount-before[host].FrameCount, total.ByteCount-before[host].ByteCount
			sum = simnet.Traffic{FrameCount: sum.FrameCount + frameCount, ByteCount: sum.ByteCount + byteCount, ConnectionCount: sum.ConnectionCount + total.ConnectionCount}
			highest = simnet.Traffic{
				FrameCount: max(highest.FrameCount, int64(float64(frameCount)/seconds)), ByteCount: max(highest.ByteCount, int64(float64(byteCount)/seconds)),
				ConnectionCount: max(highest.ConnectionCount, total.ConnectionCount),
			}
		}
		hostCount := float64(len(f.hostsByRole[role]))
		t.Logf("%s, per %s (mean, highest): %.1f, %d messages/s; %.0f, %d bytes/s; %.1f, %d connections", phase, role, float64(sum.FrameCount)/seconds/hostCount, highest.FrameCount,
			float64(sum.ByteCount)/seconds/hostCount, highest.ByteCount, float64(sum.ConnectionCount)/hostCount, highest.ConnectionCount)
		highestByRole[role] = highest
	}
	return highestByRole
}

func (f *fleet) requireSessionsKept(t *testing.T) {
	for index, device := range f.devices {
		require.True(t, device.IsSessionFresh(f.sessionIDs[index]), "device %d", index)
	}
}

// Run it with -v for the traffic. The design's size is -devices 60000 -storage-servers 1000.
func TestManyDevices(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	deviceCount, storageCount := *deviceCountFlag, *storageCountFlag
	options := simcluster.Options{
		MetaCount: 5, StorageCount: storageCount,
		ConfigureMeta: func(config *meta.Config) {
			config.ShardCount, config.PlacementGroupCount, config.MemoryBytes = 9, 1<<bits.Len(uint(25*storageCount)), 64<<20
		},
		ConfigureStorage: func(config *storage.Config) { config.CacheBytes = 1 << 20 },
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		time.Sleep(10 * time.Second) // The preferred leaders take over.
		f := connectFleet(t, cluster, deviceCount)
		writerClient := cluster.Dial("writer", nil)
		writer, err := writerClient.OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		writeFiles := func(duration time.Duration) {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(200 * time.Millisecond) {
				clienttest.CreateFile(t, writer, []byte("contents"))
			}
		}
		time.Sleep(rpc.IdleTimeout + 25*time.Second)

		idle := f.measureTraffic(t, "idle", func() { time.Sleep(15 * time.Second) })
		require.EqualValues(t, 1, idle["device"].ConnectionCount)
		require.Less(t, idle["device"].ByteCount, int64(100))
		require.Less(t, idle["meta"].ConnectionCount, int64(deviceCount/4+2*storageCount+50), "the devices are spread over the servers")

		f.measureTraffic(t, "a storage server fails, and sessions open and end", func() {
			cluster.Storage[0].Crash()
			for index := range 5 {
				visitor := cluster.Dial(fmt.Sprint("visitor", index), nil)
				_, err := visitor.GetSessionID(t.Context())
				require.NoError(t, err)
				writeFiles(2 * time.Second)
				require.NoError(t, visitor.Close())
			}
		})
		f.requireSessionsKept(t)

		f.measureTraffic(t, "the cluster group's leader hangs", func() {
			for _, node := range cluster.Meta {
				if node.GetAddress() == writerClient.Meta().GetLeaderAddress(format.ClusterGroup) {
					cluster.Net.Pause(node.Name)
					break
				}
			}
			writeFiles(20 * time.Second)
		})
		f.requireSessionsKept(t)
	})
}
