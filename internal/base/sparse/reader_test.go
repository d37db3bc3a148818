package sparse

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

const testChunkSize = 64 << 10

// reassemble returns the contents that the chunks of source describe, and how many bytes they carry.
func reassemble(t *testing.T, source io.Reader) (contents []byte, dataSize int) {
	reader := NewReader(source, testChunkSize)
	for {
		chunk, err := reader.ReadChunk(nil)
		require.NoError(t, err)
		require.LessOrEqual(t, int(chunk.Offset)%testChunkSize+len(chunk.Data), testChunkSize)
		contents = append(contents, make([]byte, int(chunk.Offset)-len(contents))...)
		contents, dataSize = append(contents, chunk.Data...), dataSize+len(chunk.Data)
		if chunk.IsLast {
			return contents, dataSize
		}
	}
}

func TestStreamIsReadWhole(t *testing.T) {
	for _, size := range []int{0, 1, testChunkSize - 1, testChunkSize, 2*testChunkSize + 1} {
		contents, dataSize := reassemble(t, iotest.HalfReader(bytes.NewReader(make([]byte, size))))
		require.Len(t, contents, size)
		require.Equal(t, size, dataSize, "zeros are data")
	}
}

func TestTruncatedSourceIsAnError(t *testing.T) {
	source := io.MultiReader(strings.NewReader("partial"), iotest.ErrReader(io.ErrUnexpectedEOF))
	_, err := NewReader(source, testChunkSize).ReadChunk(nil)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestHolesAreSkipped(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "sparse"))
	require.NoError(t, err)
	defer file.Close()
	expected := make([]byte, 16<<20+5)
	require.NoError(t, file.Truncate(int64(len(expected))))
	for _, offset := range []int{1<<20 + 7, 9<<20 - 3} {
		copy(expected[offset:], "payload")
		_, err := file.WriteAt([]byte("payload"), int64(offset))
		require.NoError(t, err)
	}
	for _, start := range []int{0, 1<<20 + 9, len(expected)} {
		_, err := file.Seek(int64(start), io.SeekStart)
		require.NoError(t, err)
		contents, dataSize := reassemble(t, file)
		require.True(t, bytes.Equal(expected[start:], contents), "start %d", start)
		if runtime.GOOS == "linux" {
			require.Less(t, dataSize, len(expected)/2)
		}
	}
}
