package mount_test

import (
	"bytes"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestSplitReads(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessMountsMayTrace(t)
	f := newFixture(t, "--write-back")
	f.runCase("OneBuffer", func(f *fixture) { testReadHasOneGeneration(f, f.onA, 2<<20, 1) })
	f.runCase("ManyBuffers", func(f *fixture) { testReadHasOneGeneration(f, f.onA, 3072, 1024) })
	f.runCase("BufferedOverwrites", func(f *fixture) { testReadHasOneGeneration(f, f.onB, 3072, 1024) })
	f.runCase("Appends", testAppendsDoNotShortenARead)
}

// readFromStart reads into buffer with one call, by the descriptor's offset in even rounds.
func (f *fixture) readFromStart(file *os.File, buffer []byte, bufferCount, round int) []byte {
	_, err := file.Seek(0, io.SeekStart)
	require.NoError(f, err)
	var byteCount int
	if buffers := slices.Collect(slices.Chunk(buffer, len(buffer)/bufferCount)); round%2 == 0 {
		byteCount, err = unix.Readv(int(file.Fd()), buffers)
	} else {
		byteCount, err = unix.Preadv(int(file.Fd()), buffers, 0)
	}
	require.NoError(f, err)
	require.Positive(f, byteCount)
	return buffer[:byteCount]
}

func testReadHasOneGeneration(f *fixture, getWriterPath func(string) string, size, bufferCount int) {
	var value byte
	f.writeFile(f.onA("file"), repeatByte(value, size))
	writer, reader := f.openFile(getWriterPath("file"), os.O_WRONLY), f.openFile(f.onB("file"), os.O_RDONLY)
	f.repeatCalls(func() error {
		value++
		_, err := writer.WriteAt(bytes.Repeat([]byte{value}, size), 0)
		return err
	})
	for round := range 40 {
		data := f.readFromStart(reader, make([]byte, size), bufferCount, round)
		require.Equal(f, len(data), bytes.Count(data, data[:1]), "round %d", round)
	}
}

func testAppendsDoNotShortenARead(f *fixture) {
	expected := bytes.Repeat([]byte("abcde"), 1024)
	f.writeFile(f.onA("log"), string(expected))
	writer, reader := f.openFile(f.onA("log"), os.O_WRONLY|os.O_APPEND), f.openFile(f.onB("log"), os.O_RDONLY)
	f.repeatCalls(func() error { return writeWithFlags(writer, ".", 0, 0) })
	for round := range 40 {
		require.Equal(f, expected[:3072], f.readFromStart(reader, make([]byte, 3072), 1024, round))
	}
}
