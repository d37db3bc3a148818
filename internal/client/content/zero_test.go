package content_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// sparseModel is a file's contents and the indices of its stored blocks.
type sparseModel struct {
	data     []byte
	isStored map[int]bool
}

func (m *sparseModel) resize(length int) {
	m.data = clienttest.TruncateModel(m.data, length)
	maps.DeleteFunc(m.isStored, func(index int, _ bool) bool { return index > length/format.BlockSize })
	m.isStored[length/format.BlockSize] = true
}

func (m *sparseModel) write(data []byte, offset, lastBlock int) {
	m.data = clienttest.WriteModel(m.data, data, offset)
	for index := offset / format.BlockSize; index <= lastBlock; index++ {
		m.isStored[index] = true
	}
	m.resize(len(m.data))
}

func (m *sparseModel) zero(offset, size, lastBlock int, mayExtend bool) {
	clear(m.data[min(offset, len(m.data)):min(offset+size, len(m.data))])
	for index := offset/format.BlockSize + 1; index < min(lastBlock, len(m.data)/format.BlockSize); index++ {
		delete(m.isStored, index)
	}
	if mayExtend {
		m.resize(max(len(m.data), offset+size))
	}
}

// seek returns -1 if the seek fails.
func (m *sparseModel) seek(offset int, target content.SeekTarget) int64 {
	if offset >= len(m.data) {
		return -1
	}
	for ; offset < len(m.data); offset += format.BlockSize - offset%format.BlockSize {
		if m.isStored[offset/format.BlockSize] == (target == content.SeekData) {
			return int64(offset)
		}
	}
	if target == content.SeekData {
		return -1
	}
	return int64(len(m.data))
}

func seek(t *testing.T, volume *client.Volume, file format.FileID, offset int64, target content.SeekTarget) int64 {
	t.Helper()
	found, err := volume.Seek(t.Context(), file, offset, target)
	if errcode.GetCode(err) == errcode.NotFound {
		return -1
	}
	require.NoError(t, err)
	return found
}

// TestZeroRangeMatchesModel alternates between clients, so that each often starts from a stale cache.
func TestZeroRangeMatchesModel(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		volumes, ctx := []*client.Volume{cluster.OpenVolume("a"), cluster.OpenVolume("b")}, t.Context()
		reader, random := cluster.OpenVolume("reader"), rand.New(rand.NewPCG(3, 4))
		file, model := clienttest.CreateFile(t, reader, nil), sparseModel{isStored: map[int]bool{0: true}}
		drawOffset := func() int { return max(1, random.IntN(7)*format.BlockSize+random.IntN(3)-1) }
		for step := range 600 {
			volume, offset, size := volumes[random.IntN(2)], drawOffset()-random.IntN(2), drawOffset()
			lastBlock := (offset + size - 1) / format.BlockSize
			if endBlock := (offset + size) / format.BlockSize; endBlock >= volume.GetSeenLength(file)/format.BlockSize {
				lastBlock = endBlock
			}
			switch kind := random.IntN(7); kind {
			case 0, 1, 2:
				data := clienttest.NewRandomBytes(uint64(step), size)
				require.NoError(t, volume.WriteAt(ctx, file, data, int64(offset)))
				model.write(data, offset, lastBlock)
			case 3:
				require.NoError(t, volume.Truncate(ctx, file, int64(offset)))
				model.resize(offset)
			case 4:
				require.NoError(t, volume.Extend(ctx, file, int64(offset+size)))
				model.resize(max(len(model.data), offset+size))
			default:
				require.NoError(t, volume.ZeroRange(ctx, file, int64(offset), int64(size), kind == 5))
				model.zero(offset, size, lastBlock, kind == 5)
			}
			require.True(t, bytes.Equal(model.data, clienttest.ReadFile(t, reader, file)), "step %d", step)
			offset, target := drawOffset(), content.SeekTarget(random.IntN(2))
			require.Equal(t, model.seek(offset, target), seek(t, reader, file, int64(offset), target), "step %d", step)
		}
		time.Sleep(5 * time.Second)
		info, err := reader.StatContent(ctx, file)
		require.NoError(t, err)
		require.EqualValues(t, len(model.isStored), info.StoredBlockCount)
	})
}

func TestHugeHolesAreSkipped(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume, ctx := cluster.OpenVolume("a"), t.Context()
		const denseSize, middle, size = 5 << 20, 1<<40 + 70*format.BlockSize, 1 << 50
		file := clienttest.CreateFile(t, volume, clienttest.NewRandomBytes(1, denseSize-1))
		require.NoError(t, volume.WriteAt(ctx, file, []byte("x"), middle))
		require.NoError(t, volume.Truncate(ctx, file, size))
		require.EqualValues(t, denseSize, seek(t, volume, file, 0, content.SeekHole))
		require.EqualValues(t, middle, seek(t, volume, file, denseSize, content.SeekData))
		require.EqualValues(t, -1, seek(t, volume, file, middle+format.BlockSize, content.SeekData))

		snapshot, err := volume.Pin(ctx, file)
		require.NoError(t, err)
		defer snapshot.Close()
		require.NoError(t, volume.ZeroRange(ctx, file, 1, 1<<62, false))
		require.EqualValues(t, format.BlockSize, seek(t, volume, file, 0, content.SeekHole))
		buffer := []byte{1}
		_, err = volume.ReadAt(ctx, file, buffer, middle)
		require.NoError(t, err)
		require.Zero(t, buffer[0])
		pinned, err := snapshot.Seek(ctx, denseSize, content.SeekData)
		require.NoError(t, err)
		require.EqualValues(t, middle, pinned)
	})
}
