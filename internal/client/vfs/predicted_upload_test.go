package vfs_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestWriteFileUploadsDuringItsLookupAndCommitsOnlyNewFiles(t *testing.T) {
	const roundTrip = 4 * time.Millisecond // The client is too near for the relay.
	var creationCount atomic.Int64
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if commit, isCommit := request.(*wire.CommitRequest); isCommit && commit.Create {
			creationCount.Add(1)
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx := t.Context()
		volume, err := vfs.NewClient(cluster.Dial("writer", nil), simcluster.VolumeName).Volume(ctx, "")
		require.NoError(t, err)
		require.NoError(t, volume.Mkdir(ctx, "/directory", 0o755))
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
