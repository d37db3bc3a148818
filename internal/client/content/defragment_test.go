package content_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestDefragmentKeepsContentsHolesAndTime(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume, ctx := cluster.OpenVolume("writer"), t.Context()
		model := clienttest.NewRandomBytes(1, 2<<20)
		file := clienttest.CreateFile(t, volume, model)
		write := func(offset int) {
			data := clienttest.NewRandomBytes(uint64(offset), 10)
			require.NoError(t, volume.WriteAt(ctx, file, data, int64(offset)))
			model = clienttest.WriteModel(model, data, offset)
		}
		for index := range 20 {
			write((2*index + 1) * format.BlockSize) // 41 extents in the first window
		}
		write(1<<20 + format.BlockSize) // 3 in the second
		write(40 << 20)
		before, err := volume.Stat(ctx, file)
		require.NoError(t, err)
		time.Sleep(time.Second)

		for _, expected := range []int{40, 0} {
			removedCount, err := volume.Defragment(ctx, file)
			require.NoError(t, err)
			require.Equal(t, expected, removedCount)
		}
		time.Sleep(time.Minute)
		reader := cluster.OpenVolume("reader")
		require.True(t, bytes.Equal(model, clienttest.ReadFile(t, reader, file)))
		after, err := reader.Stat(ctx, file)
		require.NoError(t, err)
		require.Equal(t, before.ModifyTime, after.ModifyTime)
		dataOffset, err := reader.Seek(ctx, file, 3<<20, content.SeekData)
		require.NoError(t, err)
		require.Equal(t, int64(40<<20), dataOffset)
	})
}

func TestDefragmentLosesNoConcurrentAppend(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := cluster.OpenVolume("defragmenter")
		file := clienttest.CreateFile(t, volume, nil)
		a := startAppenders(t, cluster, file, 40)
		for removedCount, deadline := 0, time.Now().Add(time.Minute); removedCount == 0; time.Sleep(100 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "nothing was defragmented")
			var err error
			removedCount, err = volume.Defragment(t.Context(), file)
			require.NoError(t, err)
		}
		a.stop()
		a.requireExactly(t, clienttest.ReadFile(t, volume, file))
	})
}
