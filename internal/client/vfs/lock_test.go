package vfs_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestEveryReadReportsALostLock(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx := t.Context()
		openVolume := func(host string) *vfs.Volume {
			volume, err := vfs.NewClient(cluster.Dial(host, nil), "").Volume(ctx, simcluster.VolumeName)
			require.NoError(t, err)
			return volume
		}
		lockFile := func(volume *vfs.Volume) *vfs.File {
			file, err := volume.Open(ctx, "/ledger")
			require.NoError(t, err)
			require.NoError(t, file.Lock(vfs.ExclusiveLock, 0, 0))
			return file
		}
		former, next := openVolume("former"), openVolume("next")
		require.NoError(t, next.WriteFile(ctx, "/ledger", nil, 0o644))
		require.NoError(t, next.WriteFile(ctx, "/unlocked", make([]byte, content.ChunkSize+1), 0o644))
		for _, size := range []int{1, content.ChunkSize + 1} {
			lost := lockFile(former)
			cluster.Net.Isolate("former")
			held := lockFile(next)
			expected := bytes.Repeat([]byte{1}, size)
			require.NoError(t, next.WriteFile(ctx, "/ledger", expected, 0o644))
			cluster.Net.Heal()

			_, err := former.ReadFile(ctx, "/ledger")
			require.ErrorIs(t, err, errcode.LockLost, "size %d", size)
			_, err = lost.WriteTo(io.Discard)
			require.ErrorIs(t, err, errcode.LockLost)
			_, err = lost.Pin()
			require.ErrorIs(t, err, errcode.LockLost)

			_, err = former.ReadFile(ctx, "/unlocked")
			require.NoError(t, err)

			require.NoError(t, lost.Close())
			require.NoError(t, held.Close())
			actual, err := former.ReadFile(ctx, "/ledger")
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual))
		}
	})
}
