package meta_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// spreadOptions gives each server a third of the shards.
var spreadOptions = simcluster.Options{MetaCount: 9, ConfigureMeta: func(config *meta.Config) { config.ShardCount, config.ReplicaCount = 8, 3 }}

type operator struct {
	*testing.T
	*client.Client
}

func newOperator(t *testing.T, cluster *simcluster.Cluster) operator {
	return operator{t, cluster.Dial("operator", nil)}
}

func callCluster[Request, Response any](o operator, method *rpc.Method[Request, Response], request *Request) *Response {
	ctx, cancel := o.WithTimeout(o.Context())
	defer cancel()
	response, err := metaclient.Call(ctx, o.Meta(), format.ClusterGroup, method, request)
	require.NoError(o, err)
	return response
}

func (o operator) waitForStatus(condition func(*wire.ClusterStatus) bool) {
	o.Helper()
	for deadline := time.Now().Add(90 * time.Second); ; time.Sleep(500 * time.Millisecond) {
		status := callCluster(o, wire.GetStatus, &wire.Empty{})
		if condition(status) {
			return
		}
		require.True(o, time.Now().Before(deadline), "status: %v", status)
	}
}

func (o operator) addShards(shardCount uint32) {
	o.waitForStatus((*wire.ClusterStatus).GetHealthy)
	callCluster(o, wire.ResizeMetadata, &wire.ResizeMetadataRequest{ShardCount: shardCount})
	o.waitForStatus((*wire.ClusterStatus).GetHealthy)
}

// createNumberedFiles creates files whose sizes equal their indices, and returns one file of each shard.
func createNumberedFiles(t *testing.T, volume *client.Volume, count int, initialShardCount uint32) map[uint32]format.FileID {
	byShard := map[uint32]format.FileID{}
	for index := range count {
		info, err := volume.Create(t.Context(), format.RootID, fmt.Sprint(index), namespace.NewInode{Data: make([]byte, index)})
		require.NoError(t, err)
		byShard[format.GetFileShard(info.ID, initialShardCount)] = info.ID
	}
	return byShard
}

func requireNumberedFiles(t *testing.T, volume *client.Volume, count int) {
	for index := range count {
		info, err := volume.Lookup(t.Context(), format.RootID, fmt.Sprint(index))
		require.NoError(t, err)
		require.EqualValues(t, index, info.Size)
	}
}

func TestQuotaCountsShardsOnOtherServers(t *testing.T) {
	simcluster.Run(t, spreadOptions, checkQuotaRefusesOnlyGrowth)
}

// The client and the storage servers were configured with the first three servers only.
func TestAllMetaServersAreReplacedUnderRunningNodes(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		o, volume := newOperator(t, cluster), cluster.OpenVolume("writer")
		file := createNumberedFiles(t, volume, 40, 2)[1]
		callCluster(o, wire.ResizeMetadata, &wire.ResizeMetadataRequest{ReplicaCount: 3})
		for range 3 {
			added := cluster.AddMeta()
			callCluster(o, wire.AddMetaServer, &wire.MetaMember{Name: added.Name, Address: added.GetAddress()})
		}
		time.Sleep(time.Minute) // Running nodes learn the addresses.
		o.Client = cluster.Dial("later operator", nil)
		for _, node := range cluster.Meta[:3] {
			callCluster(o, wire.DrainServer, &wire.DrainServerRequest{Name: node.Name})
			o.waitForStatus((*wire.ClusterStatus).GetHealthy)
			node.Crash()
			callCluster(o, wire.RemoveServer, &wire.RemoveServerRequest{Name: node.Name})
		}
		cluster.Meta[3].Crash()
		cluster.Meta[3].Disk = vfs.NewCrashableMem()
		cluster.Meta[3].Start()
		requireNumberedFiles(t, volume, 40)
		require.NoError(t, volume.Truncate(t.Context(), file, 5000))
		time.Sleep(10 * time.Second)
		o.waitForStatus((*wire.ClusterStatus).GetHealthy)
	})
}

func TestAddedShardsAreCheckedRepairedAndCollected(t *testing.T) {
	const fileCount = 200
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		o := newOperator(t, cluster)
		o.addShards(6)
		volume := cluster.OpenVolume("writer")
		require.Len(t, createNumberedFiles(t, volume, fileCount, 2), 6)
		requireNumberedFiles(t, volume, fileCount)

		callCluster(o, wire.DrainServer, &wire.DrainServerRequest{Name: cluster.Storage[0].Name})
		o.waitForStatus((*wire.ClusterStatus).GetHealthy)
		report, err := fsck.Check(t.Context(), o.Pool(), o.Meta(), fsck.Options{})
		require.NoError(t, err)
		require.EqualValues(t, fileCount, report.BlockCount)
		require.Empty(t, report.UnderReplicated)

		for index := range fileCount {
			require.NoError(t, volume.Unlink(t.Context(), format.RootID, fmt.Sprint(index)))
		}
		require.NoError(t, volume.EmptyTrash(t.Context()))
		o.waitForStatus(func(status *wire.ClusterStatus) bool { return status.StoredBytes == 0 })
	})
}

func TestRestoreNeedsTheAddedShards(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		source, target := newOperator(t, cluster), newOperator(t, simcluster.Start(t, simcluster.Options{}))
		require.NoError(t, source.CreateVolume(t.Context(), "matter"))
		volume, err := source.OpenVolume(t.Context(), "matter")
		require.NoError(t, err)
		writeBackup := func(name, baseName string) *bytes.Buffer {
			_, err := volume.CreateSnapshot(t.Context(), name)
			require.NoError(t, err)
			var output bytes.Buffer
			_, err = backup.Write(t.Context(), source.Client, backup.Source{VolumeName: "matter", SnapshotName: name, BaseName: baseName}, &output)
			require.NoError(t, err)
			return &output
		}
		full := writeBackup("before", "") // The added shards lack this snapshot.
		source.addShards(6)
		_, err = source.Meta().RefreshCluster(t.Context())
		require.NoError(t, err)
		createNumberedFiles(t, volume, 40, 2)
		var stream bytes.Buffer
		_, err = backup.Merge(full, writeBackup("after", "before"), &stream)
		require.NoError(t, err)
		_, err = backup.Restore(t.Context(), target.Client, bytes.NewReader(stream.Bytes()))
		require.ErrorContains(t, err, "cluster resize --shards")
		target.addShards(6)
		_, err = backup.Restore(t.Context(), target.Client, &stream)
		require.NoError(t, err)
		report, err := fsck.Check(t.Context(), target.Pool(), target.Meta(), fsck.Options{})
		require.NoError(t, err)
		require.EqualValues(t, 40, report.BlockCount)
	})
}

// Such a client would abort in the wrong shard, and report a mutation that has applied as failed.
func TestClientThatIgnoresAddedShardsIsRefused(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		o := newOperator(t, cluster)
		o.addShards(3)
		_, err := metaclient.Call(t.Context(), o.Meta(), format.ClusterGroup, wire.GetCluster, &wire.GetClusterRequest{})
		require.ErrorIs(t, err, errcode.UnsupportedVersion)
		abort := &wire.AbortRequest{Shard: 1, Operation: &wire.OperationID{Session: callCluster(o, wire.OpenSession, &wire.SessionRequest{}).Id, Sequence: 1, Nonce: 1}}
		_, err = metaclient.Call(t.Context(), o.Meta(), 1, wire.Abort, abort)
		require.ErrorIs(t, err, errcode.UnsupportedVersion)
		abort.SupportsAddedShards = true
		_, err = metaclient.Call(t.Context(), o.Meta(), 1, wire.Abort, abort)
		require.NoError(t, err)
	})
}

func TestBusyShardsGetDifferentLeaders(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.ShardCount = 5 }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		o, volume := newOperator(t, cluster), cluster.OpenVolume("writer")
		files, volumeID := createNumberedFiles(t, volume, 100, 5), callCluster(o, wire.GetVolume, &wire.GetVolumeRequest{Name: simcluster.VolumeName}).Id
		isLeaderShared := func(status *wire.ClusterStatus) bool {
			return slices.ContainsFunc(status.Nodes, func(node *wire.NodeStatus) bool {
				return slices.Contains(node.LedGroups, 1) && slices.Contains(node.LedGroups, 4)
			})
		}
		o.waitForStatus(isLeaderShared)
		ctx, cancel := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		defer readers.Wait()
		defer cancel()
		for _, shard := range []uint32{1, 4} {
			readers.Go(func() {
				for range periodic.Ticks(ctx, 3*time.Millisecond) {
					_, err := metaclient.Call(t.Context(), o.Meta(), shard, wire.Lookup, &wire.LookupRequest{Volume: volumeID, File: new(files[shard])[:]})
					assert.NoError(t, err)
				}
			})
		}
		o.waitForStatus(func(status *wire.ClusterStatus) bool { return status.Healthy && !isLeaderShared(status) })
	})
}
