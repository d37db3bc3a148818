package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestStatusAndCapacityShowFullStorage(t *testing.T) {
	options := simcluster.Options{MetaCount: 1, StorageCount: 3, ConfigureStorage: func(config *storage.Config) { config.CapacityBytes = 32 << 20 }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		volume, meta, data := cluster.OpenVolume("writer"), cluster.Dial("operator", nil).Meta(), clienttest.NewRandomBytes(1, 256<<10)
		getStatus := func() *wire.ClusterStatus {
			status, err := metaclient.Call(t.Context(), meta, format.ClusterGroup, wire.GetStatus, &wire.Empty{})
			require.NoError(t, err)
			return status
		}
		time.Sleep(10 * time.Second)
		require.True(t, getStatus().Healthy)
		file := clienttest.CreateFile(t, volume, nil)
		var err error
		for offset := int64(0); err == nil; offset += int64(len(data)) {
			err = volume.WriteAt(t.Context(), file, data, offset)
		}
		require.ErrorIs(t, err, errcode.NoSpace)
		status := getStatus()
		require.False(t, status.Healthy)
		require.Contains(t, status.Problems[0], "is full")
		capacity, err := metaclient.Call(t.Context(), meta, format.ClusterGroup, wire.GetCapacity, &wire.Empty{})
		require.NoError(t, err)
		require.Less(t, capacity.CapacityBytes-capacity.DiskBytes, uint64(3<<20))

		require.NoError(t, volume.Truncate(t.Context(), file, 0))
		time.Sleep(time.Minute)
		require.Empty(t, getStatus().Problems)
	})
}
