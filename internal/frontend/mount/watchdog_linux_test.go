package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The test is not parallel, because the child processes of other tests would close its descriptors, which writes pages back.
func TestWatchdogEvictsPages(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := startCluster(t)
	rootA := startMount(t, cluster).path
	for name, test := range map[string]func(*fixture, *mountProcess){
		"StoppedMount":                   func(f *fixture, m *mountProcess) { testEvictionForStoppedMount(f, m) },
		"StoppedMountWithDirtyPages":     func(f *fixture, m *mountProcess) { testEvictionForStoppedMount(f, m, 0, 1, 40) },
		"StoppedMountWithManyDirtyPages": testEvictionOfManyDirtyPages,
		"KilledMount":                    func(f *fixture, m *mountProcess) { testEvictionForKilledMount(f, m) },
		"KilledMountWithDirtyPages":      func(f *fixture, m *mountProcess) { testEvictionForKilledMount(f, m, 0, 1, 40) },
		"StoppedWatchdog":                testStoppedWatchdogBlocksNoFault,
		"RunningMount":                   testRunningMountKeepsPages,
	} {
		m := startMount(t, cluster)
		(&fixture{T: t, cluster: cluster, rootA: rootA, rootB: m.path}).runCase(name, func(f *fixture) { test(f, m) })
	}
}

// findWatchdog returns the ID of the mount's child. It starts no process, which would close its copies of the test's descriptors.
// findWatchdog waits for the watchdog, whose start is the last step of the mount's.
func (m *mountProcess) findWatchdog(t *testing.T) (processID int) {
	waitUntil(t, "the watchdog has started", func() bool { processID = m.findChild(t); return processID > 0 })
	return processID
}

// findChild returns 0 if the mount has no child process.
func (m *mountProcess) findChild(t *testing.T) (processID int) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", m.command.Process.Pid))
	require.NoError(t, err)
	for _, path := range paths {
		children, _ := os.ReadFile(path) // The thread may have exited.
		_, _ = fmt.Sscan(string(children), &processID)
	}
	return processID
}

const watchedPageCount = 64

// mapWithDirtyPages returns a resident mapping on mount B, with a store into the last byte of each of dirtyPages.
func (f *fixture) mapWithDirtyPages(dirtyPages []int) []byte {
	_, mapping := f.mapResidentOnB(repeatByte('o', watchedPageCount*os.Getpagesize()))
	for _, index := range dirtyPages {
		mapping[(index+1)*os.Getpagesize()-1] = 'B'
	}
	return mapping
}

// startLoad loads the first byte of a page within a system call, which can block or fail without stopping the Go runtime.
// The result is empty after a failure.
func startLoad(mapping []byte, pageIndex int) <-chan string {
	result := make(chan string, 1)
	go func() {
		reader, writer, err := os.Pipe()
		if err != nil {
			result <- err.Error()
			return
		}
		defer reader.Close()
		_, _ = writer.Write(mapping[pageIndex*os.Getpagesize():][:1])
		writer.Close()
		loaded := make([]byte, 1)
		byteCount, _ := reader.Read(loaded)
		result <- string(loaded[:byteCount])
	}()
	return result
}

func testEvictionForStoppedMount(f *fixture, holder *mountProcess, dirtyPages ...int) {
	mapping := f.mapWithDirtyPages(dirtyPages)
	writer, loadedPages := f.openFile(f.onA("file"), os.O_WRONLY), []int{0, 1, 2, 40, watchedPageCount - 1}
	expected := bytes.Clone(mapping)
	var loads []<-chan string
	f.runWhileStopped(holder.command.Process.Pid, func() {
		for _, index := range loadedPages {
			f.writeAt(writer, "n", int64(index*os.Getpagesize()))
			expected[index*os.Getpagesize()] = 'n'
		}
		for _, index := range loadedPages {
			loads = append(loads, startLoad(mapping, index))
		}
		time.Sleep(200 * time.Millisecond) // A load of a stale page returns meanwhile.
	})
	allowedLoads, expectedErr := []string{"n"}, error(nil)
	for _, index := range dirtyPages { // The stores would follow the writes, so they are refused.
		allowLoss(f.T, lostStores)
		allowedLoads, expectedErr = []string{"n", ""}, unix.EIO
		expected[(index+1)*os.Getpagesize()-1] = 'o'
	}
	for index, load := range loads {
		require.Contains(f, allowedLoads, <-load, "page %d", loadedPages[index])
	}
	require.ErrorIs(f, unix.Msync(mapping, unix.MS_SYNC), expectedErr)
	f.requireContents("file", string(expected))
}

// More pages are dirty than the watchdog has threads for.
func testEvictionOfManyDirtyPages(f *fixture, holder *mountProcess) {
	const pageCount = 1500
	allowLoss(f.T, lostStores)
	_, mapping := f.mapResidentOnB(repeatByte('o', pageCount*os.Getpagesize()))
	for page := range slices.Chunk(mapping, os.Getpagesize()) {
		page[1] = 'B'
	}
	var loads []<-chan string
	f.runWhileStopped(holder.command.Process.Pid, func() {
		require.NoError(f, os.Truncate(f.onA("file"), 0))
		waitUntil(f.T, "the pages are evicted", func() bool { return f.countResidentPages(mapping) == 0 })
		for index := 0; index < pageCount; index += 50 {
			loads = append(loads, startLoad(mapping, index))
		}
	})
	for _, load := range loads {
		require.Empty(f, <-load)
	}
}

func testEvictionForKilledMount(f *fixture, holder *mountProcess, dirtyPages ...int) {
	mapping := f.mapWithDirtyPages(dirtyPages)
	f.crashMount(holder)
	require.NoError(f, errors.Join(os.Truncate(f.onA("file"), 0), os.Truncate(f.onA("file"), int64(len(mapping)))))
	for index := range watchedPageCount {
		require.Empty(f, <-startLoad(mapping, index), "page %d", index)
	}
}

// The reports of these faults overflow the watchdog's pipe.
func testStoppedWatchdogBlocksNoFault(f *fixture, holder *mountProcess) {
	const pageCount = 2500
	require.NoError(f, os.WriteFile(f.onA("file"), bytes.Repeat([]byte("o"), pageCount*os.Getpagesize()), 0o644))
	mapping, err := unix.Mmap(int(f.openFile(f.onB("file"), os.O_RDONLY).Fd()), 0, pageCount*os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(f, err)
	defer func() { require.NoError(f, unix.Munmap(mapping)) }()
	require.NoError(f, unix.Madvise(mapping, unix.MADV_RANDOM))
	f.runWhileStopped(holder.findWatchdog(f.T), func() {
		for index := range pageCount {
			select {
			case loaded := <-startLoad(mapping, index):
				require.Equal(f, "o", loaded)
			case <-time.After(time.Minute):
				require.Fail(f, "the fault is blocked", "page %d", index)
			}
		}
	})
}

// Each renewal must reach the watchdog. A late renewal also evicts the pages, so the test repeats.
func testRunningMountKeepsPages(f *fixture, _ *mountProcess) {
	mapping := f.mapWithDirtyPages(nil)
	waitUntil(f.T, "the pages outlast two lease terms", func() bool {
		require.NoError(f, unix.Mlock(mapping))
		time.Sleep(4 * time.Second)
		return f.countResidentPages(mapping) == watchedPageCount
	})
}
