package mount_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestSplice(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newFixture(t, "--write-back")
	f.runCase("TruncateWhileInPipe", testTruncateWhileInPipe)
	f.runCase("PartlyCached", testSendfileOfPartlyCachedFile)
	f.runCase("DuringTruncates", func(f *fixture) { testSendfileDuringTruncates(f, f.onA("file")) })
	f.runCase("WriteBackDuringTruncates", func(f *fixture) { testSendfileDuringTruncates(f, f.onB("file")) })
}

func testTruncateWhileInPipe(f *fixture) {
	for _, truncatedPath := range []string{f.onA("file"), f.onB("file")} {
		for _, advice := range []int{unix.FADV_NORMAL, unix.FADV_WILLNEED} {
			f.requireIntactPipe(truncatedPath, func(source *os.File) { require.NoError(f, unix.Fadvise(int(source.Fd()), 0, 0, advice)) })
		}
	}
	// A mapped page is spliced without a request.
	f.requireIntactPipe(f.onB("file"), func(source *os.File) { require.Equal(f, "header", string(f.mapShared(source, 6))) })
}

// requireIntactPipe calls prepare, copies a file of mount A into a pipe, and then truncates it at truncatedPath.
func (f *fixture) requireIntactPipe(truncatedPath string, prepare func(source *os.File)) {
	const contents = "header,record"
	f.writeFile(f.onA("file"), contents)
	source := f.openFile(f.onA("file"), os.O_RDWR)
	prepare(source)
	reader, writer, err := os.Pipe()
	require.NoError(f, err)
	defer reader.Close()
	if _, err = unix.Splice(int(source.Fd()), nil, int(writer.Fd()), nil, len(contents), 0); err != nil {
		require.ErrorIs(f, err, syscall.EINVAL)
		_, err = io.Copy(writer, source)
	}
	require.NoError(f, err)
	require.NoError(f, writer.Close())
	require.NoError(f, os.Truncate(truncatedPath, 3))
	require.EqualValues(f, 3, f.getSize(source))
	actual, err := io.ReadAll(reader)
	require.NoError(f, err)
	require.Equal(f, contents, string(actual))
}

// testSendfileDuringTruncates copies a file that never holds a zero byte, since no truncate extends it.
func testSendfileDuringTruncates(f *fixture, sourcePath string) {
	f.writeFile(f.onA("file"), "header")
	for _, path := range []string{f.onA("file"), f.onB("file")} {
		log := f.openFile(path, os.O_WRONLY|os.O_APPEND)
		f.repeatCalls(
			func() error { return writeWithFlags(log, repeatByte('x', 700), 0, 0) },
			func() error { return os.Truncate(path, 6) },
			func() error { _, err := log.Stat(); return err },
		)
	}
	for range 200 {
		actual := f.readWithSendfile(sourcePath, 1<<16)
		require.True(f, strings.HasPrefix(actual, "header"))
		require.Zero(f, strings.Count(actual, "\x00"))
	}
}

// A refusal after the first byte would fail the copy, because no program falls back then.
func testSendfileOfPartlyCachedFile(f *fixture) {
	const size = 4 << 20
	f.writeFile(f.onA("file"), repeatByte('a', size))
	source, mapped := f.openFile(f.onA("file"), os.O_RDONLY), f.openFile(f.onA("file"), os.O_RDONLY)
	mapping, err := unix.Mmap(int(mapped.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(f, err)
	require.Equal(f, "a", string(mapping))
	require.NoError(f, unix.Munmap(mapping))
	target := f.openFile(filepath.Join(f.TempDir(), "copy"), os.O_WRONLY|os.O_CREATE)
	for offset := int64(0); offset < size; {
		byteCount, err := unix.Sendfile(int(target.Fd()), int(source.Fd()), &offset, size)
		require.NoError(f, err, "offset %d", offset)
		require.Positive(f, byteCount)
	}
}
