package namespace_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// A server reads a file's state early, while its read of the inode is delayed. A write and then a
// change of the inode happen in between, so the new inode never existed together with that state.
func TestStatNeverJoinsNewInodeWithOlderState(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		const shardCount = 2
		volume, ctx := cluster.OpenVolume("writer"), t.Context()
		record, err := metaclient.Call(ctx, cluster.Dial("observer", nil).Meta(), format.ClusterGroup, wire.GetVolume, &wire.GetVolumeRequest{Name: simcluster.VolumeName})
		require.NoError(t, err)
		volumeID := format.VolumeID(record.Id)
		volumeShard, file := format.GetVolumeShard(volumeID, shardCount), clienttest.CreateFile(t, volume, nil)
		for format.GetFileShard(file, shardCount) == volumeShard {
			file = clienttest.CreateFile(t, volume, nil)
		}
		time.Sleep(10 * time.Second) // Group i is then led by server i.
		volumeLeader, fileLeader := cluster.Meta[volumeShard], cluster.Meta[format.GetFileShard(file, shardCount)]
		pool := rpc.NewPool(cluster.NewClientConfig("reader").Network)
		defer pool.Close()
		getInode := func() (*wire.InodeView, error) {
			return wire.GetInode.Call(ctx, pool, fileLeader.GetAddress(), &wire.GetInodeRequest{Volume: record.Id, File: file[:]})
		}
		before, err := getInode()
		require.NoError(t, err)

		cluster.Net.Partition([]string{volumeLeader.Name}, []string{fileLeader.Name})
		var calls sync.WaitGroup
		calls.Go(func() {
			time.Sleep(50 * time.Millisecond)
			assert.NoError(t, volume.WriteAt(ctx, file, []byte("data"), 0))
			// A chmod would wait for its announcement to cross the partition.
			_, err := volume.SetAttributes(ctx, file, namespace.AttributeChange{UID: new(uint32(77))})
			assert.NoError(t, err)
		})
		time.AfterFunc(300*time.Millisecond, cluster.Net.Heal)
		after, err := getInode()
		calls.Wait()
		require.NoError(t, err)
		require.Greater(t, after.Inode.ChangeIndex, before.Inode.ChangeIndex)
		require.Equal(t, before.State.Generation+1, after.State.Generation)
	})
}
