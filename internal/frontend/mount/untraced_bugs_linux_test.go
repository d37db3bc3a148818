package mount_test

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

const (
	// splitCallSize is more than any request holds.
	splitCallSize = 17 << 20
	// partialWriteTimeout is how long a test waits for a part of a blocked write, which a correct mount never commits.
	partialWriteTimeout = 30 * time.Second
)

// The mounts have --allow-untraced.
// The test is not parallel, because the child processes of other tests would close its descriptors, which commits their writes.
func TestUntracedCallsMatchTracedOnes(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a new capability set needs root")
	}
	cluster := startCluster(t)
	startUntracedMount := func(flags ...string) string {
		return startMountWithWrapper(t, cluster, 0, []string{"setpriv", "--bounding-set=-sys_ptrace"}, flags...).path
	}
	f := &fixture{T: t, cluster: cluster, rootA: startUntracedMount(), rootB: startMount(t, cluster).path, isUntraceable: true}
	pager := startMount(t, cluster)
	f.runCase("WriteAfterTruncate", testWriteAfterTruncate)
	f.runCase("NoAppendFlagAtStaleSize", testNoAppendFlagAtStaleSize)
	f.runCase("RereadAfterShortCount", testRereadAfterShortCount)
	f.runCase("ShortRingReads", func(f *fixture) {
		skipUnlessRingIsAvailable(f.T)
		wrongCount := countWrongRingReads(f)
		knownbug.ExpectIntermittentFailure(f, "retry1", func(t require.TestingT) { require.Zero(t, wrongCount) })
	})
	f.runCase("LargeOverwrite", func(f *fixture) { testBlockedOverwriteIsInvisible(f, pager, unix.Pwrite) })
	f.runCase("LargeAppend", func(f *fixture) { testBlockedAppendIsWhole(f, pager) })
	f.runCase("LargeRead", func(f *fixture) { testBlockedReadHasOneGeneration(f, pager, f.onB("file"), unix.Pread) })
	f.rootA = startUntracedMount("--write-back")
	f.runCase("BufferedWriteBeforeTruncate", testBufferedWriteBeforeTruncate)
	f.rootA = startMountWithCloneFlags(t, cluster, unix.CLONE_NEWPID).path
	f.runCase("EqualRenames", testEqualRenamesWithoutReplacement)
}

// A shell does not repeat a write after EINTR.
func testWriteAfterTruncate(f *fixture) {
	log := f.openFile(f.onA("log"), os.O_WRONLY|os.O_CREATE)
	f.writeString(log, "first\n")
	require.NoError(f, os.Truncate(f.onB("log"), 0))
	_, err := unix.Write(int(log.Fd()), []byte("second\n"))
	stored := readFile(f.T, f.onB("log"))
	knownbug.ExpectFailure(f, "known11", func(t require.TestingT) {
		require.NoError(t, err)
		require.Equal(t, repeatByte(0, 6)+"second\n", stored)
	})
}

func testBufferedWriteBeforeTruncate(f *fixture) {
	allowLoss(f.T, lostUntracedWrites) // known11
	f.writeFile(f.onB("log"), "first\n")
	log := f.openFile(f.onA("log"), os.O_WRONLY)
	f.writeAt(log, "second\n", 6)
	require.NoError(f, os.Truncate(f.onB("log"), 0))
	err := log.Close()
	// The mount's timer can commit the write before the truncate.
	knownbug.ExpectIntermittentFailure(f, "known11", func(t require.TestingT) { require.NoError(t, err) })
	if err == nil {
		require.Contains(f, []string{"", repeatByte(0, 6) + "second\n"}, readFile(f.T, f.onB("log")))
	}
}

func testNoAppendFlagAtStaleSize(f *fixture) {
	f.writeFile(f.onB("file"), "12345")
	file := f.openFile(f.onA("file"), os.O_WRONLY|os.O_APPEND)
	f.writeString(f.openFile(f.onB("file"), os.O_WRONLY|os.O_APPEND), "678")
	if writeWithFlags(file, "X", 5, unix.RWF_NOAPPEND) != nil { // Linux has the flag since 6.9.
		f.requireContents("file", "12345678")
		return
	}
	stored := readFile(f.T, f.onB("file"))
	knownbug.ExpectFailure(f, "known12", func(t require.TestingT) { require.Equal(t, "12345X78", stored) })
}

// The second read has the thread, offset and size of a continuation by io_uring.
func testRereadAfterShortCount(f *fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const size = 2048
	f.writeFile(f.onB("file"), repeatByte('a', size))
	descriptor := int(f.openFile(f.onA("file"), os.O_RDONLY).Fd())
	requireRead := func(t require.TestingT, bufferSize int) {
		byteCount, err := unix.Pread(descriptor, make([]byte, bufferSize), 0)
		require.NoError(t, err)
		require.Equal(t, size, byteCount)
	}
	requireRead(f, 2*size)
	knownbug.ExpectIntermittentFailure(f, "page4", func(t require.TestingT) { requireRead(t, size) }) // It depends on the kernel.
	requireRead(f, size)
}

func testEqualRenamesWithoutReplacement(f *fixture) {
	knownbug.ExpectIntermittentFailure(f, "known39-rename", func(t require.TestingT) {
		for index := range 200 {
			job := fmt.Sprint("job", index)
			f.writeFile(f.onB(job), "")
			require.ElementsMatch(t, []error{nil, unix.ENOENT}, f.raceRenames(job, job+".claimed", unix.RENAME_NOREPLACE))
		}
	})
}

// startBlockedCall runs call with a buffer of splitCallSize bytes of value. Its last page is mapped from pager, which
// is stopped, so the call blocks in a page fault before its last request. finish lets it return.
func (f *fixture) startBlockedCall(pager *mountProcess, value byte, call func([]byte) (int, error)) (buffer []byte, finish func() (int, error)) {
	const protection = unix.PROT_READ | unix.PROT_WRITE
	pageSize := os.Getpagesize()
	buffer, err := unix.Mmap(-1, 0, splitCallSize, protection, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, unix.Munmap(buffer)) })
	copy(buffer, repeatByte(value, splitCallSize))
	f.writeFile(f.onB("page"), repeatByte(value, pageSize))
	page := f.openFile(strings.Replace(f.onB("page"), f.rootB, pager.path, 1), os.O_RDONLY)
	_, err = unix.MmapPtr(int(page.Fd()), 0, unsafe.Pointer(&buffer[splitCallSize-pageSize]), uintptr(pageSize), protection, unix.MAP_PRIVATE|unix.MAP_FIXED)
	require.NoError(f, err)

	var caller sync.WaitGroup
	var byteCount int
	var callErr error
	finish = func() (int, error) {
		require.NoError(f, pager.command.Process.Signal(unix.SIGCONT))
		caller.Wait()
		return byteCount, callErr
	}
	f.Cleanup(func() { _, _ = finish() })
	require.NoError(f, pager.command.Process.Signal(unix.SIGSTOP))
	f.waitUntilStopped(pager.command.Process.Pid)
	caller.Go(func() { byteCount, callErr = call(buffer) })
	return buffer, finish
}

// waitForFirstByte reports whether file starts with value within partialWriteTimeout.
func waitForFirstByte(file *os.File, value byte) bool {
	for deadline := time.Now().Add(partialWriteTimeout); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		var first [1]byte
		if _, err := file.ReadAt(first[:], 0); err == nil && first[0] == value {
			return true
		}
	}
	return false
}

func testBlockedOverwriteIsInvisible(f *fixture, pager *mountProcess, write positionalCall) {
	other := f.openFile(f.onB("file"), os.O_RDWR|os.O_CREATE)
	require.NoError(f, other.Truncate(splitCallSize))
	descriptor := int(f.openFile(f.onA("file"), os.O_WRONLY).Fd())
	_, finish := f.startBlockedCall(pager, 'a', func(buffer []byte) (int, error) { return write(descriptor, buffer, 0) })
	isVisible := waitForFirstByte(other, 'a')
	byteCount, err := finish()
	require.NoError(f, err)
	knownbug.ExpectFailure(f, "known3", func(t require.TestingT) {
		require.False(t, isVisible && byteCount == splitCallSize, "another mount read a part of a write of %d bytes", byteCount)
	})
}

// A program continues after a short count, which tears its record.
func testBlockedAppendIsWhole(f *fixture, pager *mountProcess) {
	other := f.openFile(f.onB("log"), os.O_RDWR|os.O_CREATE|os.O_APPEND)
	descriptor := int(f.openFile(f.onA("log"), os.O_WRONLY|os.O_APPEND).Fd())
	_, finish := f.startBlockedCall(pager, 'a', func(buffer []byte) (int, error) { return unix.Write(descriptor, buffer) })
	waitForFirstByte(other, 'a')
	f.writeString(other, "b")
	_, err := finish()
	expectedSize := splitCallSize
	if err != nil {
		expectedSize = 0
	}
	recordSize := len(strings.Trim(readFile(f.T, f.onB("log")), "b"))
	knownbug.ExpectFailure(f, "known12", func(t require.TestingT) { require.Equal(t, expectedSize, recordSize) })
}

func testBlockedReadHasOneGeneration(f *fixture, pager *mountProcess, writerPath string, read positionalCall) {
	other := f.openFile(writerPath, os.O_WRONLY|os.O_CREATE)
	require.NoError(f, other.Truncate(splitCallSize))
	descriptor := int(f.openFile(f.onA("file"), os.O_RDONLY).Fd())
	buffer, finish := f.startBlockedCall(pager, '.', func(buffer []byte) (int, error) { return read(descriptor, buffer, 0) })
	waitUntil(f.T, "the first part has been read", func() bool { return buffer[0] == 0 })
	f.writeAt(other, repeatByte('b', splitCallSize), 0)
	byteCount, err := finish()
	require.NoError(f, err)
	knownbug.ExpectFailure(f, "known3", func(t require.TestingT) {
		require.Equal(t, byteCount, bytes.Count(buffer[:byteCount], buffer[:1]), "bytes of the first generation")
	})
}
