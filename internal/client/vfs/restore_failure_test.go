package vfs_test

import (
	"fmt"
	"io/fs"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func runWithSmallCluster(t *testing.T, test func(*testing.T, *simcluster.Cluster, *vfs.Volume)) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := openSimulatedVolume(t, cluster, "near")
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		test(t, cluster, volume)
	})
}

func loseAllBlocks(cluster *simcluster.Cluster) {
	time.Sleep(time.Second) // for the third copies
	for _, node := range cluster.Storage {
		node.Crash()
		node.Disk = pebblevfs.NewCrashableMem()
	}
	for _, node := range cluster.Storage {
		node.Start()
	}
	time.Sleep(10 * time.Second)
}

func TestRestoreReportsLostBlocksAndRestoresTheRest(t *testing.T) {
	runWithSmallCluster(t, func(t *testing.T, cluster *simcluster.Cluster, volume *vfs.Volume) {
		ctx := t.Context()
		require.NoError(t, volume.Mkdir(ctx, "/case", 0o755))
		require.NoError(t, volume.WriteFile(ctx, "/case/small", []byte("lost"), 0o644))
		require.NoError(t, volume.WriteFile(ctx, "/case/large", make([]byte, 1<<20), 0o644))
		require.NoError(t, volume.Link(ctx, "/case/large", "/case/link"))
		loseAllBlocks(cluster)
		volume = openSimulatedVolume(t, cluster, "uncached")
		var intactNames []string
		for index := range 20 {
			intactNames = append(intactNames, fmt.Sprintf("intact%02d", index))
			require.NoError(t, volume.WriteFile(ctx, "/case/"+intactNames[index], []byte("intact"), 0o644))
		}
		snapshot := createSnapshot(t, volume)

		for _, path := range []string{"/case/small", "/case/large"} {
			require.ErrorIs(t, volume.Restore(ctx, snapshot, path, path), errcode.DataMissing, path)
		}
		require.ErrorIs(t, volume.Restore(ctx, snapshot, "/case", "/copy"), errcode.DataMissing)
		requireNames(t, volume, "/copy", intactNames...)

		require.NoError(t, volume.WriteFile(ctx, "/case/small", []byte("new"), 0o644))
		var paths []string
		require.NoError(t, snapshot.Diff(ctx, volume, "/case", func(difference vfs.Difference) error {
			paths = append(paths, difference.Path)
			return nil
		}))
		require.Equal(t, []string{"/case/small"}, paths)
	})
}

func TestRestoreInPlaceNeedsQuotaForOneMoreFile(t *testing.T) {
	runWithSmallCluster(t, func(t *testing.T, cluster *simcluster.Cluster, volume *vfs.Volume) {
		ctx := t.Context()
		// Half of the files have 1 block and half 9, and each changes to the other size.
		newData := func(version, index int) []byte {
			return clienttest.NewRandomBytes(uint64(version), 1+(version+index)%2*8*format.BlockSize)
		}
		writeFiles := func(version int) {
			for index := range 12 {
				require.NoError(t, volume.WriteFile(ctx, fmt.Sprint("/file", index), newData(version, index), 0o644))
			}
		}
		writeFiles(0)
		snapshot := createSnapshot(t, volume)
		writeFiles(1)
		time.Sleep(time.Minute)
		setQuota(t, cluster, 60)
		require.ErrorIs(t, volume.Restore(ctx, snapshot, "/", "/"), errcode.NoSpace)

		setQuota(t, cluster, 70)
		require.NoError(t, volume.Restore(ctx, snapshot, "/", "/"))
		for index := range 12 {
			actual, err := volume.ReadFile(ctx, fmt.Sprint("/file", index))
			require.NoError(t, err)
			require.Equal(t, newData(0, index), actual)
		}
	})
}

func TestRestoreRecreatesPrivateParent(t *testing.T) {
	runWithSmallCluster(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		ctx := t.Context()
		require.NoError(t, volume.Mkdir(ctx, "/private", 0o700))
		require.NoError(t, volume.Chown(ctx, "/private", 1000, 2000))
		require.NoError(t, volume.WriteFile(ctx, "/private/file", nil, 0o644))
		snapshot := createSnapshot(t, volume)
		require.NoError(t, volume.RemoveAll(ctx, "/private"))
		require.NoError(t, volume.Restore(ctx, snapshot, "/private/file", "/private/new/file"))
		parent := requireStat(t, volume, "/private")
		require.Equal(t, fs.ModeDir|0o700, parent.Mode())
		require.EqualValues(t, 1000, parent.Sys().(*vfs.Attributes).UID)
		require.Equal(t, fs.ModeDir|0o755, requireStat(t, volume, "/private/new").Mode())
	})
}
