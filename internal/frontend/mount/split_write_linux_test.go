package mount_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func skipUnlessMountsMayTrace(t *testing.T) {
	if scope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope"); os.Geteuid() != 0 && len(scope) > 0 && scope[0] != '0' {
		t.Skip("the mount may not trace its callers")
	}
}

func TestSplitWrites(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessMountsMayTrace(t)
	for name, flags := range map[string][]string{"Default": nil, "WriteBack": {"--write-back"}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, flags...)
			f.runCase("Append1MiB", func(f *fixture) { testAppendsAreWhole(f, 1<<20, 1) })
			f.runCase("Append2MiB", func(f *fixture) { testAppendsAreWhole(f, 2<<20, 1) })
			f.runCase("Append300Buffers", func(f *fixture) { testAppendsAreWhole(f, 3000, 300) })
			f.runCase("Append1024Bytes", func(f *fixture) { testAppendsAreWhole(f, 1024, 1024) })
			f.runCase("Overwrites", testOverwritesAreWhole)
			f.runCase("UnreadableBuffer", testWriteEndsAtUnreadableAddress)
			f.runCase("ResourceLimit", testWriteEndsAtResourceLimit)
		})
	}
}

// writeRecords writes recordCount records of one letter through each mount at once, each with one call.
func (f *fixture) writeRecords(flag, recordCount, recordSize, bufferCount int) {
	var writers errgroup.Group
	for letter, path := range map[byte]string{'a': f.onA("file"), 'b': f.onB("file")} {
		descriptor := int(f.openFile(path, os.O_WRONLY|os.O_CREATE|os.O_SYNC|flag).Fd())
		record := bytes.Repeat([]byte{letter}, 1+recordSize)[1:]
		writeRecord := func() (int, error) { return unix.Write(descriptor, record) }
		if buffers := slices.Collect(slices.Chunk(record, recordSize/bufferCount)); bufferCount > 1 {
			writeRecord = func() (int, error) { return unix.Writev(descriptor, buffers) }
		}
		writers.Go(func() error {
			for range recordCount {
				if byteCount, err := writeRecord(); byteCount != recordSize {
					return fmt.Errorf("wrote %d of %d bytes: %w", byteCount, recordSize, err)
				}
			}
			return nil
		})
	}
	require.NoError(f, writers.Wait())
}

func (f *fixture) requireWholeRecords(recordCount, recordSize int) {
	contents := readFile(f.T, f.onA("file"))
	require.Equal(f, recordCount*recordSize, len(contents))
	for ; contents != ""; contents = contents[recordSize:] {
		require.Equal(f, recordSize, strings.Count(contents[:recordSize], contents[:1]))
	}
}

func testAppendsAreWhole(f *fixture, recordSize, bufferCount int) {
	f.writeRecords(os.O_APPEND, 10, recordSize, bufferCount)
	f.requireWholeRecords(20, recordSize)
}

func testOverwritesAreWhole(f *fixture) {
	for range 10 {
		f.writeRecords(0, 5, 3072, 1024)
		f.requireWholeRecords(5, 3072)
	}
}

func testWriteEndsAtUnreadableAddress(f *fixture) {
	buffer, err := unix.Mmap(-1, 0, 4<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, unix.Munmap(buffer)) })
	require.NoError(f, unix.Mprotect(buffer[3<<20:], unix.PROT_NONE))
	file := f.openFile(f.onB("file"), os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC)
	byteCount, err := unix.Write(int(file.Fd()), buffer)
	require.NoError(f, err)
	require.Equal(f, 3<<20, byteCount)
	f.writeString(file, "next")
	f.requireContents("file", repeatByte(0, 3<<20)+"next")
}

func testWriteEndsAtResourceLimit(f *fixture) {
	// The unit of ulimit -f is 512 bytes.
	require.Error(f, exec.Command("sh", "-c", `ulimit -c 0; ulimit -f 5000; exec dd if=/dev/zero of="$0" bs=4M count=1 oflag=append`, f.onB("file")).Run())
	f.requireContents("file", repeatByte(0, 5000*512))
}

func TestOversizedAppendIsWhole(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessMountsMayTrace(t)
	const maxAtomicSize, tailSize = 256 << 20, 5 << 20
	f := newFixture(t)
	buffer, err := unix.Mmap(-1, 0, maxAtomicSize+tailSize/2, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(buffer)) })
	tail := buffer[len(buffer)-tailSize:]
	copy(tail, newRandomBytes(tailSize))
	for misalignment := range 2 {
		file := f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND)
		f.writeString(f.openFile(f.onB("file"), os.O_WRONLY|os.O_APPEND), "earlier")
		byteCount, err := unix.Write(int(file.Fd()), buffer[misalignment:])
		require.NoError(t, err)
		require.Equal(t, len(buffer)-misalignment, byteCount)
		f.writeString(file, "next")
		require.EqualValues(t, len("earlier")+byteCount+len("next"), f.statPath(f.onB("file")).Size)
		stored := make([]byte, tailSize)
		f.requireWholeCall(unix.Pread, f.openFile(f.onB("file"), os.O_RDONLY), stored, int64(len("earlier")+byteCount-tailSize))
		require.True(t, bytes.Equal(tail, stored))
	}
}

func TestOversizedAppendIsWholeBesideForeignAppends(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessMountsMayTrace(t)
	const zeroCount = 260 << 20
	f := newFixture(t)
	other := f.openFile(f.onB("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	log := f.openFile(f.onA("log"), os.O_WRONLY|os.O_APPEND)
	f.repeatCalls(func() error { _, err := other.WriteString("b"); return err })
	byteCount, err := unix.Writev(int(log.Fd()), [][]byte{[]byte("<"), make([]byte, zeroCount), []byte(">")})
	require.NoError(t, err)
	require.Equal(t, zeroCount+2, byteCount)
	reader, stored := f.openFile(other.Name(), os.O_RDONLY), make([]byte, requestSize/2)
	f.requireWholeCall(unix.Pread, reader, stored, 0)
	start := bytes.IndexByte(stored, '<')
	require.GreaterOrEqual(t, start, 0)
	f.requireWholeCall(unix.Pread, reader, stored[:2], int64(start+zeroCount))
	require.Equal(t, "\x00>", string(stored[:2]))
}

func TestOversizedOverwriteIsWhole(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessMountsMayTrace(t)
	const maxAtomicSize, tailSize = 256 << 20, 5 << 20
	f := newFixture(t)
	data := make([]byte, 1+maxAtomicSize+tailSize/2)[1:] // The atomic part ends inside a request.
	tail := data[len(data)-tailSize:]
	copy(tail, newRandomBytes(tailSize))
	f.requireWholeCall(unix.Pwrite, f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE), data, 0)
	stored := make([]byte, tailSize)
	f.requireWholeCall(unix.Pread, f.openFile(f.onB("file"), os.O_RDONLY), stored, int64(len(data)-tailSize))
	require.True(t, bytes.Equal(tail, stored))
}
