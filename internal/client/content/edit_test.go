package content_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func incrementBytes(contents []byte) {
	for index := range contents {
		contents[index]++
	}
}

// TestEditBlocksMatchesModel alternates between clients, so that an editor often refuses a stale cached block.
func TestEditBlocksMatchesModel(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		volumes, ctx := []*client.Volume{cluster.OpenVolume("a"), cluster.OpenVolume("b")}, t.Context()
		reader, random := cluster.OpenVolume("reader"), rand.New(rand.NewPCG(5, 6))
		file := clienttest.CreateFile(t, reader, nil)
		var model []byte
		getBlocks := func(first, count int) []byte {
			return model[min(first*format.BlockSize, len(model)):min((first+count)*format.BlockSize, len(model))]
		}
		drawOffset := func() int { return max(1, random.IntN(5)*format.BlockSize+random.IntN(3)-1) }
		for step := range 600 {
			volume, offset := volumes[random.IntN(2)], drawOffset()
			switch random.IntN(4) {
			case 0:
				data := clienttest.NewRandomBytes(uint64(step), drawOffset())
				require.NoError(t, volume.WriteAt(ctx, file, data, int64(offset)))
				model = clienttest.WriteModel(model, data, offset)
			case 1:
				require.NoError(t, volume.Truncate(ctx, file, int64(offset)))
				model = clienttest.TruncateModel(model, offset)
			default:
				first, count := random.IntN(6), 1+random.IntN(3)
				require.NoError(t, volume.EditBlocks(ctx, file, uint64(first), count, 0, func(index uint64, contents []byte) error {
					if !bytes.Equal(contents, getBlocks(int(index), 1)) {
						return errcode.New(errcode.Conflict, "block %d is stale", index)
					}
					incrementBytes(contents)
					return nil
				}), "step %d", step)
				incrementBytes(getBlocks(first, count))
			}
			require.True(t, bytes.Equal(model, clienttest.ReadFile(t, reader, file)), "step %d", step)
		}
	})
}

func TestConcurrentEditsAndAppendsAllApply(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		const roundCount = 20
		reader, names := cluster.OpenVolume("reader"), []string{"a", "b", "c"}
		file := clienttest.CreateFile(t, reader, []byte{0})
		var writers errgroup.Group
		for _, name := range names {
			volume := cluster.OpenVolume(name)
			for range roundCount {
				writers.Go(func() error {
					return volume.EditBlocks(t.Context(), file, 0, 1, 0, func(_ uint64, contents []byte) error { contents[0]++; return nil })
				})
				writers.Go(func() error { return volume.Commit(t.Context(), file, content.Batch{content.NewAppend([]byte("x"))}) })
			}
		}
		require.NoError(t, writers.Wait())
		totalCount := roundCount * len(names)
		require.Equal(t, append([]byte{byte(totalCount)}, bytes.Repeat([]byte("x"), totalCount)...), clienttest.ReadFile(t, reader, file))
	})
}
