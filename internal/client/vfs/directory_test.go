package vfs_test

import (
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func openSimulatedVolume(t *testing.T, cluster *simcluster.Cluster, host string) *vfs.Volume {
	volume, err := vfs.NewClient(cluster.Dial(host, nil), simcluster.VolumeName).Volume(t.Context(), "")
	require.NoError(t, err)
	return volume
}

// countRoundTrips calls use with a distant client that has a session. The clock is virtual.
func countRoundTrips(t *testing.T, cluster *simcluster.Cluster, use func(*vfs.Volume) error) int {
	const roundTrip = 30 * time.Millisecond
	volume := openSimulatedVolume(t, cluster, "distant")
	time.Sleep(10 * time.Second) // The leaders settle.
	require.NoError(t, volume.Mkdir(t.Context(), "/first", 0o755))
	cluster.Net.SetHostFaults("distant", simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
	start := time.Now()
	require.NoError(t, use(volume))
	return int(time.Since(start) / roundTrip)
}

func TestMkdirAllResolvesEachNameOnce(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		near, path := openSimulatedVolume(t, cluster, "near"), "/a/b"+strings.Repeat("/new", 8)
		require.NoError(t, near.MkdirAll(t.Context(), "/a/b", 0o755))
		require.Equal(t, 3+8, countRoundTrips(t, cluster, func(volume *vfs.Volume) error { return volume.MkdirAll(t.Context(), path, 0o755) }))
		require.NoError(t, discardResult(near.ReadDir(t.Context(), path)))
	})
}

func TestMkdirAllWithLinksDotsAndOtherClients(t *testing.T) {
	ctx, volume := createVolume(t)
	require.NoError(t, volume.MkdirAll(ctx, "/a/../b/./c/", 0o755))
	require.NoError(t, volume.Symlink(ctx, "b/c", "/link"))
	require.NoError(t, volume.Symlink(ctx, "b/missing", "/dangling"))
	require.NoError(t, volume.WriteFile(ctx, "/file", nil, 0o644))
	var creations errgroup.Group
	for range 8 {
		creations.Go(func() error { return volume.MkdirAll(ctx, "/link/d/e/f", 0o755) })
	}
	require.NoError(t, creations.Wait())
	for path, expected := range map[string]error{
		"/": nil, "/link": nil, "": fs.ErrNotExist, "/dangling": fs.ErrNotExist, "/dangling/d": fs.ErrNotExist,
		"/file": errcode.NotDirectory, "/file/d": errcode.NotDirectory,
	} {
		require.ErrorIs(t, volume.MkdirAll(ctx, path, 0o755), expected, path)
	}
	for path, expected := range map[string]error{"/a": nil, "/b/c/d/e/f": nil, "/b/missing": fs.ErrNotExist} {
		require.ErrorIs(t, discardResult(volume.ReadDir(ctx, path)), expected, path)
	}
}

func TestRemoveAllWorksOnManyDirectoriesAtOnce(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		near := openSimulatedVolume(t, cluster, "near")
		for index := range 200 {
			directory := fmt.Sprintf("/tree/%d/%d", index/10, index%10)
			require.NoError(t, near.MkdirAll(t.Context(), directory, 0o755))
			require.NoError(t, near.WriteFile(t.Context(), directory+"/file", nil, 0o644))
		}
		require.Less(t, countRoundTrips(t, cluster, func(volume *vfs.Volume) error { return volume.RemoveAll(t.Context(), "/tree") }), 20)
		require.ErrorIs(t, discardResult(near.Lstat(t.Context(), "/tree")), fs.ErrNotExist)
	})
}

func TestReadDirByInfoFollowsTheDirectory(t *testing.T) {
	ctx, volume := createVolume(t)
	require.NoError(t, volume.MkdirAll(ctx, "/old/child", 0o755))
	info, err := volume.Stat(ctx, "/old")
	require.NoError(t, err)
	require.NoError(t, volume.Rename(ctx, "/old", "/new"))
	entries, err := volume.ReadDirByInfo(ctx, info)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.Equal(t, "child", entries[0].Name())
	require.ErrorIs(t, discardResult(volume.ReadDirByInfo(ctx, nil)), fs.ErrInvalid)

	require.NoError(t, volume.RemoveAll(ctx, "/new"))
	require.ErrorIs(t, discardResult(volume.ReadDirByInfo(ctx, info)), fs.ErrNotExist)
}
