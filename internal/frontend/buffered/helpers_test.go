package buffered

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

const (
	fileName  = "file"
	localHost = "local"
)

// fixture is one file, open on a Volume, and another client of its cluster.
type fixture struct {
	*testing.T
	cluster *simcluster.Cluster
	random  *rand.Rand
	volume  *Volume
	other   *client.Volume
	id      format.FileID
	file    *File
}

func runFixture(t *testing.T, options simcluster.Options, isWriteBack bool, test func(*fixture)) {
	t.Parallel()
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		f := &fixture{T: t, cluster: cluster, random: rand.New(rand.NewPCG(options.Seed, 1)), other: cluster.OpenVolume("other")}
		f.volume = New(vfs.NewInodes(cluster.OpenVolume(localHost)), isWriteBack)
		info, err := f.other.Create(t.Context(), format.RootID, fileName, namespace.NewInode{Mode: 0o644})
		require.NoError(t, err)
		f.id, f.file = info.ID, f.volume.OpenFile(info.ID, true)
		defer func() {
			_ = f.file.Close()
			require.NoError(t, f.volume.Close(t.Context()))
		}()
		test(f)
	})
}

func (f *fixture) drawBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(f.random.Uint32()), byte(f.random.Uint32()), byte(f.random.Uint32())}).Read(data)
	return data
}

func (f *fixture) apply(change content.Change) {
	f.Helper()
	require.NoError(f, f.file.Buffer(f.Context(), Origin{}, change))
}

// requireWindow reads through the File, into a buffer that does not start out as zeros.
func (f *fixture) requireWindow(model []byte, offset, size int) {
	f.Helper()
	destination := bytes.Repeat([]byte{0xff}, size)
	byteCount, err := f.file.ReadAt(f.Context(), destination, int64(offset))
	require.NoError(f, err)
	expected := model[min(offset, len(model)):min(offset+size, len(model))]
	require.True(f, bytes.Equal(expected, destination[:byteCount]), "read of %d bytes at %d returned %d bytes that differ from the %d expected", size, offset, byteCount, len(expected))
}

// requireCommitted reads the whole file through the other client.
func (f *fixture) requireCommitted(expected []byte) {
	f.Helper()
	actual := make([]byte, len(expected)+1)
	byteCount, err := f.other.ReadAt(f.Context(), f.id, actual, 0)
	require.NoError(f, err)
	require.True(f, bytes.Equal(expected, actual[:byteCount]), "the other client read %d bytes that differ from the %d expected", byteCount, len(expected))
}

func (f *fixture) statCommitted() content.Info {
	f.Helper()
	info, err := f.other.StatContent(f.Context(), f.id)
	require.NoError(f, err)
	return info
}

func writeModel(model, data []byte, offset int) []byte {
	model = truncateModel(model, max(len(model), offset+len(data)))
	copy(model[offset:], data)
	return model
}

func truncateModel(model []byte, length int) []byte {
	return append(model[:min(length, len(model))], make([]byte, max(0, length-len(model)))...)
}
