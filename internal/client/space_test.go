package client_test

import (
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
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
		volume, data := cluster.OpenVolume("writer"), clienttest.NewRandomBytes(1, 10_000)
		_, err := volume.Create(t.Context(), format.RootID, "removed", namespace.NewInode{Mode: 0o644, Data: data})
		require.NoError(t, err)
		file := clienttest.CreateFile(t, volume, nil)
		require.NoError(t, volume.SetExtendedAttribute(t.Context(), file, "user.small", data[:1], 0))
		for name := range isFull {
			setFull(name, true)
			require.NoError(t, volume.WriteAt(t.Context(), file, data, 0), "only %s is full", name)
			setFull(name, false)
		}

		setFull("meta1", true)
		setFull("meta2", true)
		require.ErrorIs(t, volume.WriteAt(t.Context(), file, []byte("refused"), 0), errcode.NoSpace)
		_, err = volume.Create(t.Context(), format.RootID, "directory", namespace.NewInode{Mode: fs.ModeDir})
		require.ErrorIs(t, err, errcode.NoSpace)
		require.ErrorIs(t, volume.SetExtendedAttribute(t.Context(), file, "user.large", data, 0), errcode.NoSpace)
		require.NoError(t, volume.RemoveExtendedAttribute(t.Context(), file, "user.small"))
		require.NoError(t, volume.Truncate(t.Context(), file, 5000))
		require.NoError(t, volume.Unlink(t.Context(), format.RootID, "removed"))
		require.Equal(t, data[:5000], clienttest.ReadFile(t, volume, file))

		setFull("meta1", false)
		require.NoError(t, volume.WriteAt(t.Context(), file, data, 0))
	})
}

// allocatingFS fails, while isFull is set, every write that reaches past a file's allocated space.
type allocatingFS struct {
	fillableFS
	allocatedSizes *sync.Map // of *atomic.Int64, by path
}

func (f allocatingFS) wrapFile(name string, file vfs.File) vfs.File {
	size, _ := f.allocatedSizes.LoadOrStore(name, new(atomic.Int64))
	return allocatingFile{File: file, isFull: f.isFull, allocatedSize: size.(*atomic.Int64)}
}

func (f allocatingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if !strings.HasSuffix(name, ".sst") { // Pebble writes its other files under a mutex, which stops the virtual clock.
		return file, err
	}
	return f.wrapFile(name, file), err
}

func (f allocatingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return f.wrapFile(name, file), err
}

func (f allocatingFS) Rename(oldName, newName string) error {
	if size, found := f.allocatedSizes.LoadAndDelete(oldName); found {
		f.allocatedSizes.Store(newName, size)
	}
	return f.FS.Rename(oldName, newName)
}

type allocatingFile struct {
	vfs.File
	isFull        *atomic.Bool
	allocatedSize *atomic.Int64
}

func (f allocatingFile) Preallocate(offset, length int64) error {
	if offset+length > f.allocatedSize.Load() {
		if f.isFull.Load() {
			return syscall.ENOSPC
		}
		f.allocatedSize.Store(offset + length)
	}
	return nil
}

func (f allocatingFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.Preallocate(offset, int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f allocatingFile) Write(data []byte) (int, error) {
	if f.isFull.Load() {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func TestMetadataServersSurviveDisksThatAnotherProgramKeepsFull(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	var isFull atomic.Bool
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) {
		config.FS = allocatingFS{fillableFS{config.FS, &isFull}, new(sync.Map)}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		defer isFull.Store(false)
		volume, data := cluster.OpenVolume("writer"), clienttest.NewRandomBytes(1, 10_000)
		file := clienttest.CreateFile(t, volume, data)
		var names []string
		for range 100 {
			names = append(names, format.NewFileID().String())
			_, err := volume.Create(t.Context(), format.RootID, names[len(names)-1], namespace.NewInode{Mode: 0o644, Data: data[:1]})
			require.NoError(t, err)
		}

		isFull.Store(true)
		time.Sleep(3 * time.Second)
		start := time.Now()
		require.ErrorIs(t, volume.WriteAt(t.Context(), file, []byte("refused"), 0), errcode.NoSpace)
		for index, name := range names {
			require.NoError(t, volume.Unlink(t.Context(), format.RootID, name))
			require.NoError(t, volume.Truncate(t.Context(), file, int64(len(data)-index)))
		}
		require.Less(t, time.Since(start), time.Second, "in virtual time")

		// Once the log has used up its reserve, calls wait for space.
		time.AfterFunc(10*time.Second, func() { isFull.Store(false) })
		size := len(data) - len(names)
		for ; isFull.Load(); size-- {
			require.NoError(t, volume.Truncate(t.Context(), file, int64(size)))
		}
		for _, node := range cluster.Meta {
			require.Empty(t, node.Failed())
		}
		cluster.CrashAll()
		for _, node := range cluster.GetNodes() {
			node.Start()
		}
		require.Equal(t, data[:size+1], clienttest.ReadFile(t, volume, file))
	})
}
