package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The tests of this file are not parallel, because their stalled thread can delay this process's garbage collection.

var pageSize = os.Getpagesize()

// The reply to fchmod has the size from before the append, and removes the new page when it is applied.
func TestStoreBesideStalledAttributeChange(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	skipUnlessMountsMayTrace(t)
	for name, cachePage := range map[string]func(f *fixture, file *os.File, readOnly []byte){
		"WithoutLoad": func(*fixture, *os.File, []byte) {},
		"AfterReadOnlyLoad": func(f *fixture, _ *os.File, readOnly []byte) {
			if err := checkLoad(readOnly, pageSize, 'r'); !errors.Is(err, errBus) {
				require.NoError(f, err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			file, mapping, readOnly := f.mapTwiceOnB()
			descriptor := int(file.Fd())
			result := f.stallAfterReply(func() error { return unix.Fchmod(descriptor, 0o600) },
				func() bool { return f.statPath(f.onA("file")).Mode&0o777 == 0o600 })
			f.appendPageOnA(file)
			cachePage(f, file, readOnly)
			expected := "Record"
			if catchFault(func() error { mapping[pageSize] = 'R'; return nil }) != nil {
				expected = "record"
			}
			require.NoError(t, <-result)
			require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
			require.Equal(t, expected, readFile(t, f.onA("file"))[pageSize:])
		})
	}
}

// Until it applies the reply to a truncate, the kernel keeps the old size and drops every other one.
func TestLoadPastEndBesideStalledTruncate(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	skipUnlessMountsMayTrace(t)
	f := newFixture(t)
	file, mapping := f.mapReadOnlyOnB(repeatByte('s', 3*pageSize), 3*pageSize)
	descriptor := int(file.Fd())
	result := f.stallAfterReply(func() error { return unix.Ftruncate(descriptor, 100) },
		func() bool { return f.statPath(f.onA("file")).Size == 100 })
	require.NoError(t, errors.Join(checkLoad(mapping, 99, 's'), checkLoad(mapping, 100, 0)))
	require.ErrorIs(t, checkLoad(mapping, pageSize, 's'), errBus)
	require.NoError(t, <-result)
}

// The reply to fchmod has the size from before a truncate, and raises the kernel's size when it is applied. Linux 7.3 then
// zeroes the cached bytes from its old size on, and removes the added pages.
func TestStoreBesideStalledRaiseOfSize(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	skipUnlessMountsMayTrace(t)
	for name, test := range map[string]struct{ size, storeOffset int }{
		"BeforeAddedBytes": {size: 12, storeOffset: 0},
		"IntoAddedPage":    {size: pageSize + 12, storeOffset: pageSize},
	} {
		t.Run(name, func(t *testing.T) {
			const keptSize = 6
			f := newFixture(t)
			file, mapping := f.mapOnB(repeatByte('.', test.size), test.size)
			descriptor := int(file.Fd())
			var threadID atomic.Int64
			result := f.stallAfterReply(func() error {
				threadID.Store(int64(unix.Gettid()))
				return unix.Fchmod(descriptor, 0o600)
			}, func() bool { return f.statPath(f.onA("file")).Mode&0o777 == 0o600 })
			setStalled := controlStalledThread(t, int(threadID.Load()))
			require.NoError(t, os.Truncate(f.onA("file"), keptSize))
			require.NoError(t, exec.Command("stat", f.onB("file")).Run()) // The mount counts this lowering as pending until its thread exits.
			expected := []byte(repeatByte('.', keptSize) + repeatByte('r', test.size-keptSize))
			f.writeString(f.openFile(f.onA("file"), os.O_WRONLY|os.O_APPEND), string(expected[keptSize:]))

			// The lock of the first page stops the thread between setting the size and changing the pages.
			resume := f.pauseNodes(f.cluster.MetaNodes())
			readResult := make(chan error, 1)
			go func() { readResult <- unix.Madvise(mapping[:1], unix.MADV_POPULATE_READ) }() // Unlike a load, this blocks no garbage collection.
			time.Sleep(100 * time.Millisecond)
			setStalled(false)
			time.Sleep(100 * time.Millisecond)
			setStalled(true)
			resume()
			if err := <-readResult; !errors.Is(err, unix.EFAULT) {
				require.NoError(t, err)
			}

			if catchFault(func() error { mapping[test.storeOffset] = 'X'; return nil }) == nil {
				expected[test.storeOffset] = 'X'
			}
			setStalled(false)
			require.NoError(t, <-result)
			require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
			require.Equal(t, string(expected), readFile(t, f.onA("file")))
		})
	}
}

// The same reply zeroes the second page, and drops it only after the first, which a fault keeps locked.
func TestLoadBesideStalledRaiseOfSize(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	skipUnlessMountsMayTrace(t)
	for name, flag := range map[string]int{"ReadOnlyDescriptor": os.O_RDONLY, "ReadWriteDescriptor": os.O_RDWR} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeFile(f.onA("file"), repeatByte('.', pageSize+12))
			descriptor := int(f.openFile(f.onB("file"), flag).Fd())
			mapping, err := unix.Mmap(descriptor, 0, 2*pageSize, unix.PROT_READ, unix.MAP_SHARED)
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
			require.NoError(t, unix.Madvise(mapping, unix.MADV_RANDOM))
			var threadID atomic.Int64
			result := f.stallAfterReply(func() error {
				threadID.Store(int64(unix.Gettid()))
				return unix.Fchmod(descriptor, 0o600)
			}, func() bool { return f.statPath(f.onA("file")).Mode&0o777 == 0o600 })
			setStalled := controlStalledThread(t, int(threadID.Load()))
			require.NoError(t, os.Truncate(f.onA("file"), int64(pageSize+6)))
			require.NoError(t, exec.Command("stat", f.onB("file")).Run())
			f.writeString(f.openFile(f.onA("file"), os.O_WRONLY|os.O_APPEND), "rrrrrr")
			loadErr := checkLoad(mapping, pageSize+6, 'r')
			var status unix.Statx_t
			require.NoError(t, unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status))
			if isApplying := status.Size == uint64(pageSize+12); isApplying || errors.Is(loadErr, errBus) { // The page was not cached before the reply.
				knownbug.ExpectIntermittentFailure(t, "page5", func(t require.TestingT) { require.True(t, loadErr == nil || errors.Is(loadErr, errBus), "%v", loadErr) })
				require.NoError(t, <-result)
				waitUntil(t, "the mapping shows the append", func() bool { return checkLoad(mapping, pageSize+6, 'r') == nil })
				return
			}
			require.NoError(t, loadErr)

			resume := f.pauseNodes(slices.Concat(f.cluster.MetaNodes(), f.cluster.StorageNodes()))
			readResult := make(chan error, 1)
			go func() { readResult <- unix.Madvise(mapping[:1], unix.MADV_POPULATE_READ) }()
			time.Sleep(100 * time.Millisecond)
			setStalled(false)
			time.Sleep(100 * time.Millisecond)
			// Unlike a load, this copy blocks no garbage collection, so the cluster can resume.
			time.AfterFunc(100*time.Millisecond, resume)
			loaded := make([]byte, 6)
			_, err = unix.ProcessVMReadv(os.Getpid(), []unix.Iovec{{Base: &loaded[0], Len: 6}}, []unix.RemoteIovec{{Base: uintptr(unsafe.Pointer(&mapping[pageSize+6])), Len: 6}}, 0)
			require.NoError(t, errors.Join(<-result, <-readResult))
			require.NoError(t, err)
			require.Equal(t, "rrrrrr", string(loaded))
		})
	}
}

// controlStalledThread returns a function that moves the thread of stallAfterReply to the busy CPU, or to the others.
func controlStalledThread(t *testing.T, threadID int) (setStalled func(bool)) {
	var busyCPU, otherCPUs unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &otherCPUs))
	// The calls for threadID fail only if it has ended, which leaves nothing to stall.
	_ = unix.SchedGetaffinity(threadID, &busyCPU)
	for index := range otherCPUs {
		otherCPUs[index] &^= busyCPU[index]
	}
	return func(isStalled bool) {
		if isStalled {
			_ = unix.SchedSetaffinity(threadID, &busyCPU)
		} else {
			_ = unix.SchedSetaffinity(threadID, &otherCPUs) // It also fails if there is no other CPU.
		}
	}
}

// mapTwiceOnB creates a file of one page, and maps two pages of it through a writable and a read-only descriptor.
func (f *fixture) mapTwiceOnB() (file *os.File, writable, readOnly []byte) {
	file, writable = f.mapOnB(repeatByte('.', pageSize), 2*pageSize)
	readOnly, err := unix.Mmap(int(f.openFile(f.onB("file"), os.O_RDONLY).Fd()), 0, 2*pageSize, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, unix.Munmap(readOnly)) })
	return file, writable, readOnly
}

// appendPageOnA appends "record" to the file of mapTwiceOnB, and raises the size in the kernel's inode of fileOnB.
func (f *fixture) appendPageOnA(fileOnB *os.File) {
	f.writeString(f.openFile(f.onA("file"), os.O_WRONLY|os.O_APPEND), "record")
	var status unix.Stat_t
	require.NoError(f, unix.Fstat(int(fileOnB.Fd()), &status))
	require.EqualValues(f, pageSize+len("record"), status.Size)
}

// checkLoad returns errBus, or an error unless the byte at offset is expected.
func checkLoad(mapping []byte, offset int, expected byte) error {
	return catchFault(func() error {
		if actual := mapping[offset]; actual != expected {
			return fmt.Errorf("loaded %q at offset %d, expected %q", actual, offset, expected)
		}
		return nil
	})
}

// stallAfterReply runs call in a thread that gets no CPU for seconds once it waits for the cluster. It returns when isCommitted holds.
func (f *fixture) stallAfterReply(call func() error, isCommitted func() bool) <-chan error {
	cpuSet := startBusyLoops(f.T, 4*time.Second)
	resume := f.pauseNodes(f.cluster.MetaNodes())
	threadIDs, result := make(chan int), make(chan error, 1)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		threadIDs <- unix.Gettid()
		result <- call()
	}()
	threadID := <-threadIDs
	time.Sleep(100 * time.Millisecond)
	err := stallThread(threadID, cpuSet)
	resume()
	require.NoError(f, err)
	waitUntil(f.T, "the change is committed", isCommitted)
	time.Sleep(50 * time.Millisecond)
	return result
}

// stallThread lets a thread run only when the CPU of startBusyLoops is idle.
func stallThread(threadID int, busyCPU *unix.CPUSet) error {
	return errors.Join(unix.SchedSetaffinity(threadID, busyCPU), unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0))
}

// startBusyLoops occupies one CPU for duration, and returns it. With fewer loops, the scheduler would soon run an idle thread.
func startBusyLoops(t *testing.T, duration time.Duration) *unix.CPUSet {
	const loopCount = 16
	var allowed, selected unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for index := 0; selected.Count() == 0; index++ {
		if allowed.IsSet(index) {
			selected.Set(index)
		}
	}
	for range loopCount {
		loop := exec.Command("sh", "-c", "while :; do :; done")
		loop.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(t, loop.Start())
		stop := func() { _ = loop.Process.Kill() }
		time.AfterFunc(duration, stop)
		t.Cleanup(func() { stop(); _ = loop.Wait() })
		require.NoError(t, unix.SchedSetaffinity(loop.Process.Pid, &selected))
	}
	return &selected
}
