package mount_test

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

// Each case accepts the result of a kernel that advances the descriptor's offset, and otherwise only a refusal.
func TestRingOffsets(t *testing.T) {
	t.Parallel()
	skipUnlessRingIsAvailable(t)
	skipUnlessMountsMayTrace(t)
	for mode, flags := range map[string][]string{"WriteThrough": nil, "WriteBack": {"--write-back"}} {
		t.Run(mode, func(t *testing.T) {
			f := newFixture(t, flags...)
			f.rootA, f.rootB = f.rootB, f.rootA // Only the second mount has flags.
			f.runCase("Writes", testRingWritesAtCurrentOffset)
			f.runCase("Reads", testRingReadsAtCurrentOffset)
			f.runCase("RefusalAtStaleSize", testRingRefusalKeepsAppendedData)
			f.runCase("ExplicitOffsets", testRingRepeatsExplicitOffset)
			f.runCase("FirstCallAfterRead", testFirstRingCallAfterRead)
			f.runCase("Appends", testRingAppendsAtCurrentOffset)
		})
	}
}

// runUnlessRefused runs a call at offset -1, and returns the transferred part of buffer.
func runUnlessRefused(f *fixture, opcode uint8, file *os.File, buffer []byte) string {
	byteCount, err := newRingCall(opcode)(int(file.Fd()), buffer, -1)
	if err != nil {
		requireRingOffsetRefusal(f, err)
	}
	return string(buffer[:byteCount])
}

// requireRingOffsetRefusal accepts only EOPNOTSUPP on a kernel that keeps the offset. It does not rely on the mount's own measurement.
func requireRingOffsetRefusal(f *fixture, err error) {
	require.ErrorIs(f, err, unix.EOPNOTSUPP)
	require.False(f, advancesRingOffset(f), "EOPNOTSUPP on a kernel that advances the offset")
}

func advancesRingOffset(f *fixture) bool {
	file := f.openFile(f.onA("offset"), os.O_WRONLY|os.O_CREATE)
	_, err := newRingCall(ringWriteOpcode)(int(file.Fd()), []byte("x"), -1)
	require.NoError(f, err)
	offset, err := file.Seek(0, io.SeekCurrent)
	require.NoError(f, err)
	return offset != 0
}

func testRingWritesAtCurrentOffset(f *fixture) {
	for _, size := range []int{3, 5 * requestSize / 2} {
		file := f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		f.writeString(file, "header")
		expected := "header"
		for _, value := range []byte("abc") {
			expected += runUnlessRefused(f, ringWriteOpcode, file, []byte(repeatByte(value, size)))
			f.writeAt(file, "h", 0)
		}
		require.NoError(f, file.Sync())
		require.GreaterOrEqual(f, len(expected), len("header")+size)
		f.requireContents("file", expected)
	}
}

func testRingReadsAtCurrentOffset(f *fixture) {
	const contents = "0123456789"
	f.writeFile(f.onB("file"), contents)
	output, err := exec.Command(devclustertest.GetExecutable(f.T), "--config", f.cluster.ConfigPath(), "snapshot", "create", "offset").CombinedOutput()
	require.NoError(f, err, "%s", output)
	for path, size := range map[string]int{f.onA("file"): 4, f.onB("file"): 35, filepath.Join(f.rootA, ".snapshots/offset", f.directory, "file"): 4} {
		file, received := f.openFile(path, os.O_RDONLY), ""
		for range 3 {
			received += runUnlessRefused(f, ringReadOpcode, file, make([]byte, size))
		}
		require.Contains(f, []string{contents, contents[:min(size, len(contents))]}, received, path)
	}
}

// The kernel follows a failed write past its size with a truncate to that size.
func testRingRefusalKeepsAppendedData(f *fixture) {
	file := f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE)
	require.Equal(f, "one", runUnlessRefused(f, ringWriteOpcode, file, []byte("one")))
	require.NoError(f, file.Sync())
	other := f.openFile(f.onB("file"), os.O_WRONLY|os.O_APPEND)
	f.writeString(other, "..........")
	require.NoError(f, other.Sync())
	if _, err := newRingCall(ringWriteOpcode)(int(file.Fd()), []byte("......"), -1); err != nil && !errors.Is(err, unix.EINTR) {
		requireRingOffsetRefusal(f, err)
	}
	require.NoError(f, file.Sync())
	f.requireContents("file", "one..........")
}

func testRingRepeatsExplicitOffset(f *fixture) {
	file := f.openFile(f.onA("file"), os.O_RDWR|os.O_CREATE)
	for _, record := range []string{"one", "two", "six"} {
		buffer := make([]byte, len(record))
		_, err := newRingCall(ringWriteOpcode)(int(file.Fd()), []byte(record), 0)
		require.NoError(f, err)
		_, err = newRingCall(ringReadOpcode)(int(file.Fd()), buffer, 0)
		require.NoError(f, err)
		require.Equal(f, record, string(buffer))
	}
}

func testRingAppendsAtCurrentOffset(f *fixture) {
	file := f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	for range 2 {
		require.NoError(f, file.Truncate(0))
		for _, record := range []string{"one", "two"} {
			require.Equal(f, record, runUnlessRefused(f, ringWriteOpcode, file, []byte(record)))
		}
		require.NoError(f, file.Sync())
		f.requireContents("file", "onetwo")
	}
}

// The descriptor's offset is correct, because no earlier call has used io_uring. Only a kernel with ring2 gets the refusal.
func testFirstRingCallAfterRead(f *fixture) {
	f.writeFile(f.onB("file"), "header")
	file, buffer := f.openFile(f.onA("file"), os.O_RDONLY), make([]byte, 6)
	_, err := file.ReadAt(buffer, 0)
	require.NoError(f, err)
	received := runUnlessRefused(f, ringReadOpcode, file, buffer)
	knownbug.ExpectIntermittentFailure(f, "late1", func(t require.TestingT) { require.Equal(t, "header", received) })
}
