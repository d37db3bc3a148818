package mount_test

import (
	"encoding/binary"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestRingOffsets(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessRingIsAvailable(t)
	skipUnlessMountsMayTrace(t)
	for mode, flags := range map[string][]string{"WriteThrough": nil, "WriteBack": {"--write-back"}} {
		t.Run(mode, func(t *testing.T) {
			f := newFixture(t, flags...)
			f.rootA, f.rootB = f.rootB, f.rootA // Only the second mount has flags.
			if f.getRingOpenFlags() == 0 {
				f.runCase("Writes", testRingWritesAtCurrentOffset)
				f.runCase("Reads", testRingReadsAtCurrentOffset)
				f.runCase("ExplicitOffsets", func(f *fixture) { testRingRepeatsExplicitOffset(f, 0) })
				f.runCase("FirstCallAfterRead", testFirstRingCallAfterRead)
			} else {
				f.runCase("RefusalWithoutDirectFlag", testRingIsRefusedWithoutDirectFlag)
				f.runCase("LinkedRead", testLinkedRingReadIsRefused)
			}
			if !advancesRingOffset(f, unix.O_DIRECT) {
				f.runCase("DirectExtension", testDirectRingExtensionIsNotOverwritten)
			}
			f.runCase("RefusalAtStaleSize", testRingRefusalKeepsAppendedData)
			f.runCase("DirectExplicitOffsets", func(f *fixture) { testRingRepeatsExplicitOffset(f, unix.O_DIRECT) })
			f.runCase("Appends", testRingAppendsAtCurrentOffset)
			if flags == nil {
				f.rootA = startUntracedMount(t, f.cluster).path
				f.runCase("ProtectedCaller", testRingCallsOfProtectedCaller)
			}
		})
	}
}

// runAtCurrentOffset runs a call at offset -1, and returns the transferred part of buffer.
func runAtCurrentOffset(f *fixture, opcode uint8, file *os.File, buffer []byte) string {
	byteCount, err := newRingCall(opcode)(int(file.Fd()), buffer, -1)
	require.NoError(f, err)
	return string(buffer[:byteCount])
}

// advancesRingOffset does not rely on the mount's own measurement. It appends, which the mount serves on every kernel.
func advancesRingOffset(f *fixture, openFlags int) bool {
	file := f.openFile(f.onA("offset"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND|openFlags)
	runAtCurrentOffset(f, ringWriteOpcode, file, []byte("x"))
	offset, err := file.Seek(0, io.SeekCurrent)
	require.NoError(f, err)
	return offset != 0
}

// getRingOpenFlags returns the flags without which the mount refuses io_uring on this kernel: 0 or O_DIRECT.
func (f *fixture) getRingOpenFlags() int {
	if advancesRingOffset(f, 0) {
		return 0
	}
	return unix.O_DIRECT
}

// The test is for a kernel that never advances the offset. A call at offset -1 sends the same requests as one at offset 0.
func testRingIsRefusedWithoutDirectFlag(f *fixture) {
	f.writeFile(f.onA("file"), "contents")
	file := f.openFile(f.onA("file"), os.O_RDWR)
	for _, opcode := range []uint8{ringReadOpcode, ringWriteOpcode} {
		for _, offset := range []int64{-1, 0, 3} {
			for _, size := range []int{3, 5 * requestSize / 2} {
				_, err := newRingCall(opcode)(int(file.Fd()), make([]byte, size), offset)
				require.ErrorIs(f, err, unix.ESTALE, "opcode %d, offset %d, size %d", opcode, offset, size)
			}
		}
	}
	f.requireWholeCall(unix.Pwrite, file, []byte("C"), 0)
	require.NoError(f, file.Sync())
	f.requireContents("file", "Contents")
}

// The test is for a kernel that does not advance the offset with O_DIRECT.
func testDirectRingExtensionIsNotOverwritten(f *fixture) {
	write := newRingCall(ringWriteOpcode)
	for _, size := range []int{3, 5 * requestSize / 2} {
		file := f.openFile(f.onA("file"), os.O_RDWR|os.O_CREATE|os.O_TRUNC|unix.O_DIRECT)
		f.writeString(file, "header")
		expected := "header" + runAtCurrentOffset(f, ringWriteOpcode, file, []byte(repeatByte('a', size))) + "tail"
		for _, tail := range []string{"TAIL", "tail"} { // No descriptor is at this offset, so it is explicit.
			f.requireWholeCall(write, file, []byte(tail), int64(len("header")+size))
		}
		_, err := write(int(file.Fd()), []byte("ring"), -1)
		require.ErrorIs(f, err, unix.ESTALE)
		_, err = file.WriteString("plain")
		require.ErrorIs(f, err, unix.ESTALE)
		f.writeAt(file, "a", int64(len("header")))
		require.NoError(f, file.Sync())
		f.requireContents("file", expected)
	}
}

// The test is for a kernel that never advances the offset. The thread sends the read after its write to event.
func testLinkedRingReadIsRefused(f *fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	f.writeFile(f.onA("file"), "contents")
	file := f.openFile(f.onA("file"), os.O_RDONLY)
	event, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	require.NoError(f, err)
	defer unix.Close(event)
	buffer, err := unix.Mmap(-1, 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, unix.Munmap(buffer)) })
	const pollOpcode, linkFlag, hardLinkFlag, closeOpcode = 6, 4, 8, 19
	var pipe [2]int
	require.NoError(f, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	defer unix.Close(pipe[0])
	f.submitRingOperations(
		ringOperation{opcode: pollOpcode, sqeFlags: linkFlag, descriptor: int32(event), flags: unix.POLLIN},
		ringOperation{opcode: ringReadOpcode, sqeFlags: hardLinkFlag, descriptor: int32(file.Fd()), offset: math.MaxUint64, address: uint64(uintptr(unsafe.Pointer(&buffer[0]))), count: 4},
		ringOperation{opcode: closeOpcode, descriptor: int32(pipe[1])},
	)
	_, err = unix.Write(event, binary.NativeEndian.AppendUint64(nil, 1))
	require.NoError(f, err)
	waitUntil(f.T, "the ring has closed the pipe", func() bool {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(pipe[0]), Events: unix.POLLIN}}, 0)
		return readyCount == 1
	})
	require.Equal(f, make([]byte, 4), buffer)
}

// The mount cannot tell this caller's read(2) from its reads through io_uring.
func testRingCallsOfProtectedCaller(f *fixture) {
	f.writeFile(f.onA("file"), "0123456789")
	file := f.openFile(f.onA("file"), os.O_RDWR)
	require.Equal(f, "0123456789", runAtCurrentOffset(f, ringReadOpcode, f.openFile(file.Name(), os.O_RDONLY), make([]byte, 35)))
	require.Equal(f, "0123", runAtCurrentOffset(f, ringReadOpcode, file, make([]byte, 4)))
	if f.getRingOpenFlags() == 0 {
		require.Equal(f, "4567", runAtCurrentOffset(f, ringReadOpcode, file, make([]byte, 4)))
		return
	}
	for _, opcode := range []uint8{ringReadOpcode, ringWriteOpcode} {
		_, err := newRingCall(opcode)(int(file.Fd()), make([]byte, 4), -1)
		require.ErrorIs(f, err, unix.ESTALE, "opcode %d", opcode)
	}
	f.requireContents("file", "0123456789")
}

func testRingWritesAtCurrentOffset(f *fixture) {
	for _, size := range []int{3, 5 * requestSize / 2} {
		file := f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		f.writeString(file, "header")
		expected := "header"
		for _, value := range []byte("abc") {
			expected += runAtCurrentOffset(f, ringWriteOpcode, file, []byte(repeatByte(value, size)))
			f.writeAt(file, "h", 0)
		}
		require.NoError(f, file.Sync())
		require.Equal(f, len("header")+3*size, len(expected))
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
			received += runAtCurrentOffset(f, ringReadOpcode, file, make([]byte, size))
		}
		require.Equal(f, contents, received, path)
	}
}

// The kernel follows a failed write past its size with a truncate to that size.
func testRingRefusalKeepsAppendedData(f *fixture) {
	file := f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE|f.getRingOpenFlags())
	require.Equal(f, "one", runAtCurrentOffset(f, ringWriteOpcode, file, []byte("one")))
	require.NoError(f, file.Sync())
	other := f.openFile(f.onB("file"), os.O_WRONLY|os.O_APPEND)
	f.writeString(other, "..........")
	require.NoError(f, other.Sync())
	_, err := newRingCall(ringWriteOpcode)(int(file.Fd()), []byte("second"), -1)
	require.ErrorIs(f, err, unix.ESTALE)
	knownbug.ExpectFailure(f, "doc4", func(t require.TestingT) { require.NoError(t, err) })
	require.NoError(f, file.Sync())
	f.requireContents("file", "one..........")
}

func testRingRepeatsExplicitOffset(f *fixture, openFlags int) {
	f.writeFile(f.onA("file"), "...")
	file := f.openFile(f.onA("file"), os.O_RDWR|openFlags)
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
			require.Equal(f, record, runAtCurrentOffset(f, ringWriteOpcode, file, []byte(record)))
		}
		require.NoError(f, file.Sync())
		f.requireContents("file", "onetwo")
	}
}

// The descriptor's offset is correct, because no earlier call has used io_uring.
func testFirstRingCallAfterRead(f *fixture) {
	f.writeFile(f.onB("file"), "header")
	file, buffer := f.openFile(f.onA("file"), os.O_RDONLY), make([]byte, 6)
	_, err := file.ReadAt(buffer, 0)
	require.NoError(f, err)
	require.Equal(f, "header", runAtCurrentOffset(f, ringReadOpcode, file, buffer))
}
