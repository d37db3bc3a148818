package content_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// drawPosition returns an offset or size that is usually within two bytes of a block boundary, and
// sometimes near a page, window or stripe boundary.
func drawPosition(random *rand.Rand) int {
	blockIndex := random.IntN(4)
	if random.IntN(12) == 0 {
		blockIndex += []int{15, 31, 62, format.FragmentBlocks - 2, format.StripeBlocks - 2}[random.IntN(5)]
	}
	if random.IntN(4) == 0 {
		return blockIndex*format.BlockSize + random.IntN(format.BlockSize)
	}
	return max(0, blockIndex*format.BlockSize+random.IntN(5)-2)
}

// Two clients take turns, so each one's cache is often stale.
func TestOperationsMatchByteArray(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{Seed: seed}, func(t *testing.T, cluster *simcluster.Cluster) {
				random := rand.New(rand.NewPCG(seed, 1))
				volumes := []*client.Volume{cluster.OpenVolume("first"), cluster.OpenVolume("second")}
				model := clienttest.NewRandomBytes(seed, drawPosition(random))
				file := clienttest.CreateFile(t, volumes[0], model)
				for step := range 400 {
					volume := volumes[random.IntN(5)/4]
					model = checkRandomOperation(t, random, volume, file, model)
					info, err := volume.StatContent(t.Context(), file)
					require.NoError(t, err)
					require.Equal(t, int64(len(model)), info.Size, "step %d", step)
					require.Equal(t, uint64(len(model)/format.BlockSize+1), info.BlockCount, "step %d", step)
					if random.IntN(100) == 0 {
						time.Sleep(10 * time.Second) // Superseded versions are collected meanwhile.
					}
				}
				require.True(t, bytes.Equal(model, clienttest.ReadFile(t, cluster.OpenVolume("fresh"), file)))
			})
		})
	}
}

func checkRandomOperation(t *testing.T, random *rand.Rand, volume *client.Volume, file format.FileID, model []byte) []byte {
	offset, data := drawPosition(random), clienttest.NewRandomBytes(random.Uint64(), drawPosition(random))
	if random.IntN(3) == 0 {
		offset = max(0, len(model)+random.IntN(5)-2-random.IntN(2)*len(data))
	}
	switch random.IntN(6) {
	case 0, 1:
		require.NoError(t, volume.WriteAt(t.Context(), file, data, int64(offset)))
		model = clienttest.WriteModel(model, data, offset)
	case 2:
		appendedAt, err := volume.Append(t.Context(), file, data)
		require.NoError(t, err)
		require.Equal(t, int64(len(model)), appendedAt)
		model = append(model, data...)
	case 3:
		require.NoError(t, volume.Truncate(t.Context(), file, int64(offset)))
		model = clienttest.TruncateModel(model, offset)
	default:
		byteCount, err := volume.ReadAt(t.Context(), file, data, int64(offset))
		require.NoError(t, err)
		expected := model[min(offset, len(model)):min(offset+len(data), len(model))]
		require.True(t, bytes.Equal(expected, data[:byteCount]), "read of %d bytes at %d of %d", len(data), offset, len(model))
	}
	clear(data) // The client must not keep the caller's buffer.
	return model
}

func TestSparseFileOfTheLargestSize(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := cluster.OpenVolume("writer")
		file := clienttest.CreateFile(t, volume, []byte("head"))
		require.NoError(t, volume.WriteAt(t.Context(), file, []byte("tail"), format.MaxFileSize-4))

		buffer := make([]byte, 10)
		byteCount, err := volume.ReadAt(t.Context(), file, buffer, format.MaxFileSize-6)
		require.NoError(t, err)
		require.Equal(t, "\x00\x00tail", string(buffer[:byteCount]))

		_, err = volume.Append(t.Context(), file, []byte("x"))
		require.ErrorIs(t, err, errcode.TooLarge)
		require.NoError(t, volume.Truncate(t.Context(), file, 6))
		require.Equal(t, "head\x00\x00", string(clienttest.ReadFile(t, volume, file)))
	})
}

func TestInvalidArgumentsChangeNothing(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume, ctx := cluster.OpenVolume("writer"), t.Context()
		file := clienttest.CreateFile(t, volume, []byte("kept"))
		require.ErrorIs(t, volume.WriteAt(ctx, file, []byte("x"), -1), errcode.InvalidArgument)
		require.ErrorIs(t, volume.WriteAt(ctx, file, []byte("x"), math.MaxInt64), errcode.TooLarge)
		require.ErrorIs(t, volume.Truncate(ctx, file, -1), errcode.InvalidArgument)
		require.ErrorIs(t, volume.Truncate(ctx, file, format.MaxFileSize+1), errcode.TooLarge)
		_, err := volume.ReadAt(ctx, file, make([]byte, 1), -1)
		require.ErrorIs(t, err, errcode.InvalidArgument)
		require.ErrorIs(t, volume.WriteAt(ctx, format.NewFileID(), []byte("x"), 0), errcode.FileDeleted)
		_, err = volume.Append(ctx, format.NewFileID(), []byte("x"))
		require.ErrorIs(t, err, errcode.FileDeleted)
		require.Equal(t, "kept", string(clienttest.ReadFile(t, volume, file)))
	})
}

func TestSnapshotOutlivesOverwriteAndTruncate(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		writer, ctx := cluster.OpenVolume("writer"), t.Context()
		original := clienttest.NewRandomBytes(1, 3<<20)
		file := clienttest.CreateFile(t, writer, original)
		snapshot, err := cluster.OpenVolume("reader").Pin(ctx, file)
		require.NoError(t, err)
		require.NoError(t, writer.WriteAt(ctx, file, clienttest.NewRandomBytes(2, 1<<20), 1000))
		require.NoError(t, writer.Truncate(ctx, file, 10))
		time.Sleep(2 * time.Minute)

		actual := make([]byte, len(original))
		_, err = snapshot.ReadAt(ctx, actual, 0)
		require.NoError(t, err)
		require.True(t, bytes.Equal(original, actual))
	})
}
