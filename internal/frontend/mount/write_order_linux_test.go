package mount_test

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The test is not parallel, because the child processes of other tests would close its descriptors. That waits for the
// stopped mount and, on older kernels, for the inode's exclusive lock.
func TestUntracedWriteDoesNotMixWithOverwrite(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	skipUnlessRingIsAvailable(t)
	cluster := startCluster(t)
	pager := startMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootB: startMount(t, cluster).path}
	for _, caller := range []struct {
		name, root string
		write      positionalCall
	}{
		{"Protected", startUntracedMount(t, cluster).path, unix.Pwrite},
		{"Ring", startMount(t, cluster).path, newRingCall(ringWriteOpcode)},
	} {
		f.rootA = caller.root
		if caller.name == "Protected" {
			f.runCase("SmallBuffers", func(f *fixture) { testOverwriteBetweenSmallBuffers(f, pager) })
			f.runCase("OrderedWrites", func(f *fixture) { testOrderedWritesBetweenSmallBuffers(f, pager) })
		}
		if caller.name == "Ring" { // That mount traces other calls.
			f.runCase("UnreadableBufferRace", func(f *fixture) { testRacingOverwritesAreSerial(f, writeBeforeUnreadablePage) })
		}
		if caller.name == "Ring" && f.getRingOpenFlags() != 0 { // Writes with O_DIRECT may mix.
			f.runCase("RingRefusal", testRingIsRefusedWithoutDirectFlag)
			continue
		}
		f.runCase(caller.name+"Race", func(f *fixture) { testRacingOverwritesAreSerial(f, caller.write) })
		f.runCase(caller.name+"BlockedCall", func(f *fixture) { testOverwriteEndsBlockedCall(f, pager, caller.write) })
		f.runCase(caller.name+"ReturnedCall", func(f *fixture) { testOverwriteEndsNoLaterCall(f, caller.write) })
	}
}

// writeBeforeUnreadablePage makes a call that the mount cannot read as a whole, and that returns the size of data.
func writeBeforeUnreadablePage(descriptor int, data []byte, offset int64) (int, error) {
	page, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return 0, err
	}
	byteCount, err := unix.Pwritev(descriptor, [][]byte{data, page}, offset)
	return byteCount, errors.Join(err, unix.Munmap(page))
}

// The short count of a call is a write of its prefix, which precedes the other call.
func testRacingOverwritesAreSerial(f *fixture, write positionalCall) {
	const size = 4 * requestSize
	var wholeCount int
	for range 10 {
		suffix := repeatByte('.', os.Getpagesize()) // A call that could extend the file would hold the inode's lock alone.
		f.writeFile(f.onA("file"), repeatByte('.', size)+suffix)
		var byteCounts [2]int
		var writers errgroup.Group
		for index, call := range []positionalCall{write, unix.Pwrite} {
			descriptor, data := int(f.openFile(f.onA("file"), os.O_WRONLY).Fd()), bytes.Repeat([]byte{'a' + byte(index)}, size)
			writers.Go(func() (err error) { byteCounts[index], err = call(descriptor, data, 0); return err })
		}
		require.NoError(f, writers.Wait())
		contents, hasSuffix := strings.CutSuffix(readFile(f.T, f.onB("file")), suffix)
		require.True(f, hasSuffix)
		require.Equal(f, size, strings.Count(contents, contents[:1]), "byteCounts: %v", byteCounts)
		require.Equal(f, size, byteCounts[contents[0]-'a'])
		if byteCounts == [2]int{size, size} {
			wholeCount++
		}
	}
	require.Positive(f, wholeCount)
}

// openUnwrittenFileTwice returns two descriptors on mount A of a file of size bytes that mount B has written. A write through A
// would count as a call in progress until its asynchronous RELEASE. A blocked call that overlaps it would then start a barrier,
// and every later write would wait for the blocked call, as on ext4.
func (f *fixture) openUnwrittenFileTwice(size int) (first, second *os.File) {
	f.writeFile(f.onB("file"), repeatByte('.', size))
	return f.openFile(f.onA("file"), os.O_WRONLY), f.openFile(f.onA("file"), os.O_WRONLY)
}

func testOverwriteEndsBlockedCall(f *fixture, pager *mountProcess, write positionalCall) {
	size := getSplitCallSize()
	blocked, other := f.openUnwrittenFileTwice(size)
	_, finish := f.startBlockedCall(pager, 'a', func(buffer []byte) (int, error) { return write(int(blocked.Fd()), buffer, 0) })
	waitUntil(f.T, "the first part is committed", func() bool { return readFile(f.T, f.onB("file"))[0] == 'a' })
	var overwriter errgroup.Group
	overwriter.Go(func() error { return writeWithFlags(other, repeatByte('b', size), 0, 0) })
	waitUntil(f.T, "the overwrite has passed the call", func() bool { return readFile(f.T, f.onB("file"))[size-1] == 'b' })
	byteCount, err := finish()
	require.NoError(f, err)
	require.NoError(f, overwriter.Wait())
	require.Less(f, byteCount, size)
	f.requireContents("file", repeatByte('b', size))

	_, err = write(int(blocked.Fd()), []byte("a"), int64(byteCount))
	require.ErrorIs(f, err, unix.ESTALE)
	require.NoError(f, tryFlock(blocked))
	f.requireWholeCall(write, blocked, []byte("a"), 0)
}

// startSmallBufferCall blocks a call after its first request, which has 256 bytes, like that of a small write. other is a second descriptor.
func (f *fixture) startSmallBufferCall(pager *mountProcess, size int) (other *os.File, finish func() (int, error)) {
	blocked, other := f.openUnwrittenFileTwice(size)
	_, finish = f.startBlockedCall(pager, 'a', func(buffer []byte) (int, error) {
		return unix.Pwritev(int(blocked.Fd()), append(slices.Repeat([][]byte{buffer[:1]}, size-1), buffer[len(buffer)-1:]), 0)
	})
	waitUntil(f.T, "the first part is committed", func() bool { return readFile(f.T, f.onB("file"))[0] == 'a' })
	return other, finish
}

func testOrderedWritesBetweenSmallBuffers(f *fixture, pager *mountProcess) {
	const size = 300
	other, finish := f.startSmallBufferCall(pager, size)
	f.writeAt(other, "b", 0)
	result := make(chan error, 1)
	go func() { result <- writeWithFlags(other, "c", size-1, 0) }()
	select {
	case err := <-result:
		result <- err
	case <-time.After(500 * time.Millisecond): // The write waits for the call.
	}
	byteCount, err := finish()
	require.NoError(f, errors.Join(err, <-result))
	f.requireContents("file", "b"+(repeatByte('a', byteCount) + repeatByte('.', size))[1:size-1]+"c")
}

func testOverwriteBetweenSmallBuffers(f *fixture, pager *mountProcess) {
	const size = 300
	other, finish := f.startSmallBufferCall(pager, size)
	f.writeAt(other, repeatByte('b', size), 0)
	_, err := finish()
	require.NoError(f, err)
	contents := readFile(f.T, f.onB("file"))
	require.Equal(f, repeatByte(contents[0], size), contents)
}

// Each call starts where a later request of the previous one would.
func testOverwriteEndsNoLaterCall(f *fixture, write positionalCall) {
	const size, callCount = requestSize - 4096, 3
	f.writeFile(f.onA("file"), repeatByte('.', size*callCount))
	file := f.openFile(f.onA("file"), os.O_WRONLY)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for index := range int64(callCount) {
		f.requireWholeCall(write, file, bytes.Repeat([]byte{'a'}, size), index*size)
		var otherThread errgroup.Group
		otherThread.Go(func() error { return writeWithFlags(file, "b", index*size, 0) })
		require.NoError(f, otherThread.Wait())
	}
	f.requireContents("file", strings.Repeat("b"+repeatByte('a', size-1), callCount))
}
