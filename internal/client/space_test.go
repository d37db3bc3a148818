package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/meta"
	"github.com/blindfs/blindfs/internal/simcluster"
)

// fillableFS reports a nearly full disk while isFull is set.
type fillableFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (f fillableFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 29}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

func TestFullMetadataDisksRefuseWritesButNotRemovals(t *testing.T) {
	isFull := map[string]*atomic.Bool{"meta1": {}, "meta2": {}, "meta3": {}}
	setFull := func(name string, value bool) {
		isFull[name].Store(value)
		time.Sleep(3 * time.Second)
	}
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.FS = fillableFS{config.FS, isFull[config.Name]} }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		volume, data := cluster.OpenVolume("writer"), newRandomBytes(1, 10_000)
		_, err := volume.Create(t.Context(), format.RootID, "removed", client.NewInode{Mode: 0o644, Data: data})
		require.NoError(t, err)
		file := createFile(t, volume, nil)
		for name := range isFull {
			setFull(name, true)
			require.NoError(t, volume.WriteAt(t.Context(), file, data, 0), "only %s is full", name)
			setFull(name, false)
		}

		setFull("meta1", true)
		setFull("meta2", true)
		require.ErrorIs(t, volume.WriteAt(t.Context(), file, []byte("refused"), 0), errcode.NoSpace)
		require.NoError(t, volume.Truncate(t.Context(), file, 5000))
		require.NoError(t, volume.Unlink(t.Context(), format.RootID, "removed"))
		require.Equal(t, data[:5000], readFile(t, volume, file))

		setFull("meta1", false)
		require.NoError(t, volume.WriteAt(t.Context(), file, data, 0))
	})
}
