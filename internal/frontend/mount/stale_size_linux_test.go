package mount_test

import (
	"errors"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestStaleKernelSize(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	runWithAndWithoutTracing(t, nil, map[string]func(*fixture){
		"AppendFlag":                         testAppendFlag,
		"ContendedAppendFlag":                testContendedAppendFlag,
		"AppendFlagBesideBusyLog":            testAppendFlagBesideBusyLog,
		"AppendFlagAfterStatAndTruncate":     testAppendFlagAfterStatAndTruncate,
		"AsynchronousAppendFlag":             testAsynchronousAppendFlag,
		"NoAppendFlag":                       testNoAppendFlag,
		"OverwriteAtStaleSize":               testOverwriteAtStaleSize,
		"DisjointRegions":                    testDisjointRegions,
		"CopyTruncate":                       testCopyTruncate,
		"AppendsRaceWithStatAndTruncate":     testAppendsRaceWithStatAndTruncate,
		"SeekToEndRacesWithStat":             testSeekToEndRacesWithStat,
		"CopiesReachTheEnd":                  testCopiesReachTheEnd,
		"FailedAsynchronousWriteCutsNothing": testFailedAsynchronousWriteCutsNothing,
		"TruncateToStaleSize":                testTruncateToStaleSize,
		"RandomOperationsMatchModel":         testRandomOperationsMatchModel,
	})
}

func TestStaleKernelSizeWithWriteBack(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	runWithAndWithoutTracing(t, []string{"--write-back"}, map[string]func(*fixture){
		"AppendFlag":                     testAppendFlag,
		"AsynchronousAppendFlag":         testAsynchronousAppendFlag,
		"NoAppendFlag":                   testNoAppendFlag,
		"OverwriteAtStaleSize":           testOverwriteAtStaleSize,
		"DisjointRegions":                testDisjointRegions,
		"BufferedAppendFlag":             testBufferedAppendFlag,
		"SubmittedAppendFlagIsKept":      testSubmittedAppendFlagIsKept,
		"BufferedOverwrites":             testBufferedOverwrites,
		"BufferedWritesIntoHole":         testBufferedWritesIntoHole,
		"AppendsRaceWithStatAndTruncate": testAppendsRaceWithStatAndTruncate,
	})
}

// testBufferedAppendFlag lets B append while A holds an append in its buffer.
func testBufferedAppendFlag(f *fixture) {
	a, b := f.openOnBothMounts("file")
	require.NoError(f, writeWithFlags(a, "a", 0, unix.RWF_APPEND))
	require.NoError(f, writeWithFlags(b, "b", 0, unix.RWF_APPEND))
	require.NoError(f, a.Close())
	require.Contains(f, []string{"ab", "ba"}, readFile(f.T, b.Name()))
}

// testBufferedOverwrites reaches the stale size with the second write of a batch, as a database can.
func testBufferedOverwrites(f *fixture) {
	f.writeFile(f.onB("file"), "bb")
	a, b := f.openOnBothMounts("file")
	f.writeAt(b, "bb", 2)
	f.runAfterForeignChange(a, func() error { return writeWithFlags(a, "a", 0, 0) })
	f.writeAt(a, "a", 2)
	require.NoError(f, a.Sync())
	f.requireContents("file", "abab")
}

func testBufferedWritesIntoHole(f *fixture) {
	// A process that a parallel test starts would close its copy of the descriptor, which commits the batch.
	syscall.ForkLock.RLock()
	allowForks := sync.OnceFunc(syscall.ForkLock.RUnlock)
	defer allowForks()
	a, b := f.openOnBothMounts("file")
	require.NoError(f, writeWithFlags(a, "aa", 0, 0))
	require.NoError(f, writeWithFlags(b, "b", 5, 0))
	f.runAfterForeignChange(a, func() error { return writeWithFlags(a, "aa", 2, 0) })
	allowForks()
	require.NoError(f, a.Sync())
	f.requireContents("file", "aaaa\x00b")
}

// writeWithFlags is pwritev2(2). Unlike package os, it does not retry on EINTR.
func writeWithFlags(file *os.File, data string, offset int64, flags int) error {
	_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte(data)}, offset, flags)
	return err
}

// submitWrite writes one byte through io_submit(2), and returns the error of its completion.
func (f *fixture) submitWrite(file *os.File, buffer *byte, offset uint64, flags uint32) error {
	var aioContext uintptr
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&aioContext)), 0)
	require.Zero(f, errno)
	// io_destroy waits for RCU grace periods.
	defer func() { go unix.Syscall(unix.SYS_IO_DESTROY, aioContext, 0, 0) }() //nolint:errcheck // It fails only for an invalid context.
	// A struct iocb with IOCB_CMD_PWRITE, on a little-endian machine.
	request := &struct {
		_                  uint64
		_, flags           uint32
		opcode, _          uint16
		descriptor         uint32
		buffer             *byte
		size, offset, _, _ uint64
	}{flags: flags, opcode: 1, descriptor: uint32(file.Fd()), buffer: buffer, size: 1, offset: offset}
	_, _, errno = unix.Syscall(unix.SYS_IO_SUBMIT, aioContext, 1, uintptr(unsafe.Pointer(&request)))
	require.Zero(f, errno)
	// The write is complete by now, because the mount does not negotiate asynchronous requests.
	var event struct{ _, _, result, _ int64 }
	eventCount, _, _ := unix.Syscall6(unix.SYS_IO_GETEVENTS, aioContext, 0, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	require.EqualValues(f, 1, eventCount)
	if event.result < 0 {
		return syscall.Errno(-event.result)
	}
	return nil
}

func testAppendFlag(f *fixture) {
	a, b := f.openOnBothMounts("file")
	for range 20 {
		require.NoError(f, writeWithFlags(b, "b", 0, unix.RWF_APPEND))
		f.runAfterForeignChange(a, func() error { return writeWithFlags(a, "a", 0, unix.RWF_APPEND) })
		require.NoError(f, a.Sync())
	}
	f.requireContents("file", strings.Repeat("ba", 20))
}

func testContendedAppendFlag(f *fixture) {
	const recordCount = 30
	a, b := f.openOnBothMounts("log")
	var writers errgroup.Group
	for writer, file := range []*os.File{a, b} {
		writers.Go(func() (err error) {
			for index := 0; index < recordCount && err == nil; index++ {
				err = reopenWhileRefused(file, func() error { return writeWithFlags(file, formatRecord(writer, index), 0, unix.RWF_APPEND) })
			}
			return err
		})
	}
	require.NoError(f, writers.Wait())
	f.requireRecords([]int{recordCount, recordCount})
}

func testAppendFlagBesideBusyLog(f *fixture) {
	_, writer := f.openContendedLog()
	log, recordCount := f.openFile(f.onA("log"), os.O_WRONLY), 0
	for range 10 {
		if f.isApplied(log, f.submitWrite(log, unsafe.StringData("x"), 0, unix.RWF_APPEND)) {
			recordCount++
		}
	}
	for range 10 {
		f.requireApplied(writer, log, func() error { return f.submitWrite(log, unsafe.StringData("x"), 0, unix.RWF_APPEND) })
		recordCount++
	}
	contents := make([]byte, f.statPath(log.Name()).Size)
	_, err := f.openFile(f.onB("log"), os.O_RDONLY).ReadAt(contents, 0)
	require.NoError(f, err)
	require.Equal(f, repeatByte('x', recordCount), strings.ReplaceAll(string(contents), ".", ""))
}

// The stat hides whether the first call has returned, so the second may be a later part of it.
func testAppendFlagAfterStatAndTruncate(f *fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	a, b := f.openOnBothMounts("log")
	appendRecord := func() error { return writeWithFlags(a, repeatByte('a', 1000), 0, unix.RWF_APPEND) }
	require.NoError(f, appendRecord())
	f.statPath(a.Name())
	require.NoError(f, b.Truncate(0))
	f.runAfterForeignChange(a, appendRecord)
	f.requireContents("log", repeatByte('a', 1000))
}

// A traced append needs no retry, so it is buffered and gets its offset at its commit. The mount's timer or the
// child process of a parallel test can cause that commit before Sync.
func testSubmittedAppendFlagIsKept(f *fixture) {
	a, b := f.openOnBothMounts("log")
	f.writeString(b, "b")
	f.runAfterForeignChange(a, func() error { return f.submitWrite(a, unsafe.StringData("a"), 0, unix.RWF_APPEND) })
	require.NoError(f, writeWithFlags(b, "b", 0, unix.RWF_APPEND))
	expected := "bab"
	if !f.isUntraceable && strings.HasPrefix(readFile(f.T, b.Name()), "bb") {
		expected = "bba"
	}
	require.NoError(f, a.Sync())
	f.requireContents("log", expected)
}

func testAsynchronousAppendFlag(f *fixture) {
	a, b := f.openOnBothMounts("file")
	f.writeString(b, "from B")
	f.runAfterForeignChange(a, func() error { return f.submitWrite(a, unsafe.StringData("x"), 0, unix.RWF_APPEND) })
	require.NoError(f, a.Sync())
	f.requireContents("file", "from Bx")
}

func testNoAppendFlag(f *fixture) {
	f.writeFile(f.onB("file"), "from B")
	expected := "fxym B"
	file := f.openFile(f.onA("file"), os.O_WRONLY|os.O_APPEND)
	if err := writeWithFlags(file, "xy", 1, unix.RWF_NOAPPEND); err != nil {
		require.ErrorIs(f, err, syscall.EOPNOTSUPP)
		expected = "from B"
	}
	require.NoError(f, file.Sync())
	f.requireContents("file", expected)
}

func testOverwriteAtStaleSize(f *fixture) {
	a, b := f.openOnBothMounts("file")
	f.writeString(b, "from B")
	f.runAfterForeignChange(a, func() error { return writeWithFlags(a, "F", 0, 0) })
	require.NoError(f, writeWithFlags(a, "R", 1, 0))
	require.NoError(f, a.Sync())

	// The same data at the next stale size is no retry.
	f.writeString(b, ", twice")
	f.runAfterForeignChange(a, func() error { return writeWithFlags(a, "F", 6, 0) })
	require.NoError(f, a.Sync())
	f.requireContents("file", "FRom BF twice")
}

func testDisjointRegions(f *fixture) {
	const recordSize, recordCount = 1000, 10
	a, b := f.openOnBothMounts("file")
	for index := range int64(recordCount) {
		require.NoError(f, writeWithFlags(b, repeatByte('b', recordSize), (recordCount+index)*recordSize, 0))
		f.runAfterForeignChange(a, func() error { return writeWithFlags(a, repeatByte('a', recordSize), index*recordSize, 0) })
	}
	require.NoError(f, a.Sync())
	f.requireContents("file", repeatByte('a', recordCount*recordSize)+repeatByte('b', recordCount*recordSize))
}

// repeatCalls repeats each call concurrently until the test ends.
func (f *fixture) repeatCalls(calls ...func() error) {
	var callers errgroup.Group
	for _, call := range calls {
		callers.Go(func() (err error) {
			for err == nil && f.Context().Err() == nil {
				err = call()
			}
			return err
		})
	}
	f.Cleanup(func() { require.NoError(f, callers.Wait()) })
}

// testAppendsRaceWithStatAndTruncate fails if the mount loses track of the kernel's size, and so
// takes O_APPEND for RWF_NOAPPEND.
func testAppendsRaceWithStatAndTruncate(f *fixture) {
	a, b := f.openOnBothMounts("log")
	log := f.openFile(a.Name(), os.O_WRONLY|os.O_APPEND)
	f.repeatCalls(
		func() error { _, err := a.Stat(); return err },
		func() error { _, err := os.Stat(a.Name()); return err },
		func() error { return f.ignoreRefusal(writeWithFlags(a, "x", 100, 0)) },
		func() error { return os.WriteFile(a.Name(), nil, 0o644) },
	)
	writer := f.startForeignWriter(func() error { return errors.Join(b.Truncate(5000), b.Truncate(10)) })
	for index := range 50 {
		f.isApplied(log, writeWithFlags(log, formatRecord(0, index), 0, 0))
	}
	for index := range 20 {
		f.requireApplied(writer, log, func() error { return writeWithFlags(log, formatRecord(1, index), 0, 0) })
	}
}

func testSeekToEndRacesWithStat(f *fixture) {
	a, b := f.openOnBothMounts("log")
	f.repeatCalls(slices.Repeat([]func() error{func() error { _, err := a.Stat(); return err }}, 8)...)
	for index := range 100 {
		f.writeString(b, "b")
		size, err := a.Seek(0, io.SeekEnd)
		require.NoError(f, err)
		require.EqualValues(f, index+1, size)
	}
}

func testCopiesReachTheEnd(f *fixture) {
	a, b := f.openOnBothMounts("source")
	destination := f.openFile(f.onA("copy"), os.O_WRONLY|os.O_CREATE)
	f.writeAt(a, "from A", 0)
	f.writeAt(b, " and B", 6)
	for byteCount := -1; byteCount != 0; {
		var err error
		byteCount, err = unix.CopyFileRange(int(a.Fd()), nil, int(destination.Fd()), nil, 1<<20, 0)
		require.NoError(f, err)
	}
	f.requireContents("copy", "from A and B")
}

// pastLargestFile is an offset that the kernel accepts and the mount refuses.
const pastLargestFile = 1 << 61

func testFailedAsynchronousWriteCutsNothing(f *fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	a, b := f.openOnBothMounts("file")
	require.NoError(f, a.Truncate(0))
	f.openFile(a.Name(), os.O_WRONLY|os.O_TRUNC)
	f.writeString(b, "from B")
	// The kernel fails this write without a request to the mount.
	require.ErrorIs(f, f.submitWrite(a, nil, 0, 0), syscall.EFAULT)
	require.ErrorIs(f, f.submitWrite(a, unsafe.StringData("x"), pastLargestFile, 0), syscall.EFBIG)
	f.requireContents("file", "from B")

	require.NoError(f, unix.Fallocate(int(a.Fd()), 0, 0, 1))
	f.writeString(b, ", twice")
	require.ErrorIs(f, f.submitWrite(a, nil, 6, 0), syscall.EFAULT)
	f.requireContents("file", "from B, twice")
}

func testTruncateToStaleSize(f *fixture) {
	a, b := f.openOnBothMounts("file")
	f.writeString(a, "from A")
	for _, size := range []int64{6, 4, 0} {
		f.writeAt(b, "from B", 10)
		_, err := a.WriteAt([]byte("x"), pastLargestFile)
		require.ErrorIs(f, err, syscall.EFBIG)
		require.NoError(f, unix.Ftruncate(int(a.Fd()), size))
		f.requireContents("file", "from A"[:size])
	}
}
