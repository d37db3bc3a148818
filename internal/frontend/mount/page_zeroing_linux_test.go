package mount_test

import (
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The tests of this file are not parallel, like those of stalled_setattr_linux_test.go.

// storeBesideCall stores into mapping while a call has yet to send its result. The store may be refused.
// The file must then equal contents, apart from an accepted store.
func (f *fixture) storeBesideCall(mapping []byte, contents string, result <-chan error) {
	allowLoss(f.T, lostStores)
	err := catchFault(func() error { mapping[0] = 'X'; return nil })
	require.NoError(f, <-result)
	if err = errors.Join(err, unix.Msync(mapping, unix.MS_SYNC)); err == nil {
		contents = "X" + contents[1:]
	} else {
		require.True(f, isRefusedStore(err), "%v", err)
	}
	f.requireContents("file", contents)
}

// The thread of fallocate zeroes the range in the cached page when it applies the reply.
func TestStoreBesideStalledZeroingOfRange(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	skipUnlessMountsMayTrace(t)
	for name, mode := range map[string]uint32{"PunchHole": unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, "ZeroRange": unix.FALLOC_FL_ZERO_RANGE} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			file, mapping := f.mapOnB("............", 12)
			descriptor := int(file.Fd())
			result := f.stallAfterReply(func() error { return unix.Fallocate(descriptor, mode, 4, 4) },
				func() bool { return readFile(t, f.onA("file"))[4] == 0 })
			f.writeAt(f.openFile(f.onA("file"), os.O_WRONLY), "rrrr", 4)
			f.storeBesideCall(mapping, "....rrrr....", result)
		})
	}
}

// If the reply to fallocate raises the kernel's size, Linux 7.3 zeroes the cached bytes from the old size on. A fault that
// finds another client's truncate while the mount prepares that reply must not keep the mount from raising the size first.
func TestStoreBesideStalledExtension(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	skipUnlessMountsMayTrace(t)
	f := newFixture(t)
	owner := startMount(t, f.cluster)
	owner.findWatchdog(t)
	file, mapping := f.mapOnB("......", 12)
	descriptor := int(file.Fd())
	require.NoError(t, checkLoad(f.mapShared(f.openFile(owner.path+"/file", os.O_RDWR), 1), 0, '.'))
	busyCPU := startBusyLoops(t, 8*time.Second) // No process can start while the owner is stopped.

	threadIDs, readResult, result := make(chan int), make(chan error, 1), make(chan error, 1)
	f.runWhileStopped(owner.command.Process.Pid, func() {
		// The fault keeps its page locked until the owner continues, and the handler of fallocate waits for that page.
		go func() { readResult <- unix.Madvise(mapping, unix.MADV_POPULATE_READ) }()
		time.Sleep(100 * time.Millisecond)
		go func() {
			runtime.LockOSThread() // The thread ends with the goroutine.
			threadIDs <- unix.Gettid()
			result <- unix.Fallocate(descriptor, 0, 0, 12)
		}()
		threadID := <-threadIDs
		waitUntil(t, "the extension is committed", func() bool { return f.statPath(f.onA("file")).Size == 12 })
		require.NoError(t, os.Truncate(f.onA("file"), 6))
		require.NoError(t, stallThread(threadID, busyCPU))
	})
	if err := <-readResult; !errors.Is(err, unix.EFAULT) {
		require.NoError(t, err)
	}
	time.Sleep(50 * time.Millisecond)
	f.writeString(f.openFile(f.onA("file"), os.O_WRONLY|os.O_APPEND), "rrrrrr")
	f.storeBesideCall(mapping, "......rrrrrr", result)
}

// After a successful reply, the thread of copy_file_range discards each page that the copy touches, even if it is dirty.
func TestStoreBesideCopyIntoItsPage(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	skipUnlessMountsMayTrace(t)
	root := newFixture(t)
	expected := "\x00cccc" + repeatByte(0, 2*pageSize-5)
	// The page is a hole, so its fault needs no storage server.
	prepareCopy := func(f *fixture) (mapping []byte, copyRange func() error) {
		file, mapping := f.mapOnB("", pageSize)
		require.NoError(f, errors.Join(file.Truncate(int64(2*pageSize)), unix.Madvise(mapping, unix.MADV_RANDOM)))
		f.writeFile(f.onA("source"), "cccc and more")
		source, destination := int(f.openFile(f.onB("source"), os.O_RDONLY).Fd()), int(file.Fd())
		return mapping, func() error {
			_, err := unix.CopyFileRange(source, new(int64(0)), destination, new(int64(1)), 4, 0)
			return err
		}
	}
	for name, isCached := range map[string]bool{"CachedPage": true, "FirstFaultDuringCopy": false} {
		root.runCase(name, func(f *fixture) {
			mapping, copyRange := prepareCopy(f)
			require.Len(f, readFile(f.T, f.onB("file")), len(expected)) // This puts the edge block into the client's cache.
			if isCached {
				require.NoError(f, checkLoad(mapping, 0, 0))
			}
			resume := f.pauseNodes(f.cluster.StorageNodes())
			result := make(chan error, 1)
			go func() { result <- copyRange() }()
			time.Sleep(100 * time.Millisecond)
			timer := time.AfterFunc(time.Second, resume)
			// Unlike a store, this blocks no garbage collection if it has to wait for the storage servers.
			require.NoError(f, unix.Madvise(mapping, unix.MADV_POPULATE_READ))
			mapping[0] = 'X'
			precedesCommit := timer.Stop()
			resume()
			require.NoError(f, errors.Join(<-result, unix.Msync(mapping, unix.MS_SYNC)))
			contents := readFile(f.T, f.onA("file"))
			require.True(f, expected[1:] == contents[1:], "the file starts with %.8q", contents)
			checkStore := func(t require.TestingT) { require.Equal(t, "X", contents[:1]) }
			if precedesCommit || isCached {
				checkStore(f)
			} else {
				knownbug.ExpectIntermittentFailure(f, "page6", checkStore)
			}
		})
	}
	root.runCase("PageCachedWhileReadOnly", func(f *fixture) {
		mapping, copyRange := prepareCopy(f)
		require.NoError(f, errors.Join(
			unix.Mprotect(mapping, unix.PROT_READ), checkLoad(mapping, 0, 0), unix.Mprotect(mapping, unix.PROT_READ|unix.PROT_WRITE),
		))
		const counterOffset = 8
		counter, result := getWord(mapping, counterOffset), make(chan error, 1)
		storeCount := counter.Add(1)
		go func() {
			var err error
			for index := 0; index < 100 && err == nil; index++ {
				err = copyRange()
			}
			result <- err
		}()
		for ; len(result) == 0; storeCount++ {
			counter.Add(1)
			time.Sleep(time.Millisecond)
		}
		require.NoError(f, errors.Join(<-result, unix.Msync(mapping, unix.MS_SYNC)))
		require.Equal(f, storeCount, binary.NativeEndian.Uint32([]byte(readFile(f.T, f.onA("file"))[counterOffset:])))
	})
	// A splice would refuse a source with an appender, so the mount copies in both cases.
	for name, hasAppender := range map[string]bool{"SourceWithAppender": true, "FirstFaultAfterReply": false} {
		root.runCase(name, func(f *fixture) {
			mapping, copyRange := prepareCopy(f)
			if hasAppender {
				require.NoError(f, checkLoad(mapping, 0, 0))
				f.openFile(f.onB("source"), os.O_WRONLY|os.O_APPEND)
			}
			result := f.stallAfterReply(copyRange, func() bool { return readFile(f.T, f.onA("file"))[1] == 'c' })
			require.NoError(f, catchFault(func() error { mapping[0] = 'X'; return nil }))
			require.NoError(f, errors.Join(<-result, unix.Msync(mapping, unix.MS_SYNC)))
			contents := readFile(f.T, f.onA("file"))
			require.Equal(f, "cccc", contents[1:5])
			knownbug.ExpectIntermittentFailure(f, "page6", func(t require.TestingT) { require.Equal(t, "X", contents[:1]) })
		})
	}
}

// The kernel's splice reads the source in several steps.
func TestCopyIntoMappedFileHasOneGeneration(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	skipUnlessMountsMayTrace(t)
	const size = 1 << 20
	f := newFixture(t)
	destination, mapping := f.mapOnB(repeatByte(0, size), pageSize)
	require.NoError(t, checkLoad(mapping, 0, 0))
	f.writeFile(f.onA("source"), repeatByte(0, size))
	writer, source := f.openFile(f.onA("source"), os.O_WRONLY), f.openFile(f.onB("source"), os.O_RDONLY)
	var value byte
	f.repeatCalls(func() error {
		value++
		_, err := writer.WriteAt([]byte(repeatByte(value, size)), 0)
		return err
	})
	for range 6 {
		byteCount, err := unix.CopyFileRange(int(source.Fd()), new(int64(0)), int(destination.Fd()), new(int64(0)), size, 0)
		if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EIO) { // The mount may refuse the splice of a busy file.
			continue
		}
		require.NoError(t, err)
		copied := readFile(t, f.onA("file"))[:byteCount]
		knownbug.ExpectIntermittentFailure(t, "page11", func(t require.TestingT) { require.Equal(t, byteCount, strings.Count(copied, copied[:1])) })
	}
}

// The thread of fallocate waits for the page of a fault, which can thus not wait for that thread.
func TestFaultThatBlocksZeroingOfRange(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	skipUnlessMountsMayTrace(t)
	allowLoss(t, lostStores)
	f := newFixture(t)
	file, mapping := f.mapOnB("............", 12)
	descriptor := int(file.Fd())
	var threadID atomic.Int64
	result := f.stallAfterReply(func() error {
		threadID.Store(int64(unix.Gettid()))
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 4, 4)
	}, func() bool { return readFile(t, f.onA("file"))[4] == 0 })
	setStalled := controlStalledThread(t, int(threadID.Load()))
	f.writeAt(f.openFile(f.onA("file"), os.O_WRONLY), "rrrr", 4)
	resume := f.pauseNodes(f.cluster.MetaNodes())
	time.AfterFunc(100*time.Millisecond, func() { setStalled(false) })
	time.AfterFunc(300*time.Millisecond, resume)
	faultErr := unix.Madvise(mapping, unix.MADV_POPULATE_READ)
	if errors.Is(faultErr, unix.EFAULT) { // The thread has had no CPU for seconds.
		require.NoError(t, <-result)
		return
	}
	require.NoError(t, faultErr)

	expected := "X...rrrr...."
	storeErr := catchFault(func() error { mapping[0] = 'X'; return nil })
	require.NoError(t, <-result)
	loadErr := checkLoad(mapping, 4, 'r')
	knownbug.ExpectIntermittentFailure(t, "page5", func(t require.TestingT) { require.True(t, loadErr == nil || errors.Is(loadErr, errBus), "%v", loadErr) })
	if err := errors.Join(storeErr, unix.Msync(mapping, unix.MS_SYNC)); err != nil {
		require.True(t, isRefusedStore(err), "%v", err)
		expected = "....rrrr...."
	}
	f.requireContents("file", expected)
}
