package vfs_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestWriteFileUnderQuotaUploadsDuringItsLookupAndCommitsOnlyNewFiles(t *testing.T) {
	const roundTrip = 4 * time.Millisecond // The client is too near for the relay.
	var creationCount atomic.Int64
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if commit, isCommit := request.(*wire.CommitRequest); isCommit && commit.Create {
			creationCount.Add(1)
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, dialed := t.Context(), cluster.Dial("writer", nil)
		volume, err := vfs.NewClient(dialed, simcluster.VolumeName).Volume(ctx, "")
		require.NoError(t, err)
		require.NoError(t, volume.Mkdir(ctx, "/directory", 0o755))
		stored, err := dialed.FetchVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		_, err = session.CallCluster(ctx, dialed.Client, wire.SetQuota, &wire.Quota{Volume: stored.Id, LimitBlocks: 1 << 20})
		require.NoError(t, err)
		cluster.Net.SetHostFaults("writer", simnet.Faults{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
		writeAndCheck := func(path string, value byte) time.Duration {
			data, startTime := bytes.Repeat([]byte{value}, 5000), time.Now()
			require.NoError(t, volume.WriteFile(ctx, path, data, 0o644))
			duration := time.Since(startTime)
			actual, err := volume.ReadFile(ctx, path)
			require.NoError(t, err)
			require.Equal(t, data, actual)
			return duration
		}
		createFiles := func(prefix string) (shortest time.Duration) {
			shortest = time.Hour
			for index := range 20 {
				shortest = min(shortest, writeAndCheck(fmt.Sprint("/directory/", prefix, index), byte(index)))
			}
			return shortest
		}
		require.Less(t, createFiles("a"), 4*roundTrip)

		creationCount.Store(0)
		writeAndCheck("/directory/a0", 0xff)
		require.Zero(t, creationCount.Load())

		createFiles("b")
		creationCount.Store(0)
		require.ErrorIs(t, volume.WriteFile(ctx, "/missing/file", []byte("data"), 0o644), fs.ErrNotExist)
		require.Zero(t, creationCount.Load())
	})
}

func TestWriteFileWithoutLookupSeesChangesOfOtherClients(t *testing.T) {
	var lookupCount atomic.Int64
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if _, isLookup := request.(*wire.ResolveNamesRequest); isLookup {
			lookupCount.Add(1)
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, fileCount := t.Context(), 0
		writer, err := vfs.NewClient(cluster.Dial("writer", nil), simcluster.VolumeName).Volume(ctx, "")
		require.NoError(t, err)
		other, err := vfs.NewClient(cluster.Dial("other", nil), simcluster.VolumeName).Volume(ctx, "")
		require.NoError(t, err)
		require.NoError(t, other.MkdirAll(ctx, "/a/b", 0o755))
		writeAfterChange := func(name string, change func()) error {
			for range 5 {
				lookupCount.Store(0)
				fileCount++
				require.NoError(t, writer.WriteFile(ctx, fmt.Sprint("/a/b/", fileCount), []byte("data"), 0o644))
			}
			require.Zero(t, lookupCount.Load())
			change()
			return writer.WriteFile(ctx, "/a/b/"+name, []byte(name), 0o644)
		}
		requireContents := func(path, expected string) {
			actual, err := other.ReadFile(ctx, path)
			require.NoError(t, err)
			require.Equal(t, expected, string(actual))
		}

		require.NoError(t, writeAfterChange("existing", func() { require.NoError(t, other.WriteFile(ctx, "/a/b/existing", []byte("old"), 0o600)) }))
		requireContents("/a/b/existing", "existing")

		require.NoError(t, writeAfterChange("link", func() { require.NoError(t, other.Symlink(ctx, "/target", "/a/b/link")) }))
		requireContents("/target", "link")

		require.NoError(t, writeAfterChange("inherits", func() {
			require.NoError(t, other.Chown(ctx, "/a/b", -1, 4321))
			require.NoError(t, other.Chmod(ctx, "/a/b", fs.ModeSetgid|0o755))
		}))
		info, err := other.Stat(ctx, "/a/b/inherits")
		require.NoError(t, err)
		require.EqualValues(t, 4321, info.Sys().(*vfs.Attributes).GID)

		require.NoError(t, writeAfterChange("replaced", func() {
			require.NoError(t, other.Rename(ctx, "/a", "/moved"))
			require.NoError(t, other.MkdirAll(ctx, "/a/b", 0o755))
		}))
		requireContents("/a/b/replaced", "replaced")

		require.ErrorIs(t, writeAfterChange("missing", func() { require.NoError(t, other.RemoveAll(ctx, "/a")) }), fs.ErrNotExist)
	})
}
