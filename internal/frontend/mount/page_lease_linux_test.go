package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The test is not parallel, because the child processes of other tests would close its descriptors, which writes pages back.
func TestPageLeases(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := startCluster(t)
	holder := startMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster).path, rootB: holder.path}
	f.runCase("ManyFaults", func(f *fixture) { testOverwritesDuringFaults(f, 80, unix.MADV_RANDOM) })
	f.runCase("LargeReadAhead", func(f *fixture) { testOverwritesDuringFaults(f, 2, unix.MADV_HUGEPAGE) })
	f.runCase("PrivateMapping", testPrivateMappingAfterOverwrite)
	f.runCase("SharedLog", testMappingOfSharedLog)
	f.runCase("StoreBeforeTruncate", testStoreBeforeTruncate)
	f.runCase("StoreBeforeQueuedChange", testStoreBeforeQueuedChange)
	f.runCase("LocalTruncates", testOverwritesDuringLocalTruncates)
	f.runCase("StoppedMount", func(f *fixture) { testMappingOfStoppedMount(f, holder, "store") })
	f.runCase("StoppedMountWithShownValue", func(f *fixture) { testMappingOfStoppedMount(f, holder, "old") })
	f.runCase("StoppedMountWithoutCopy", func(f *fixture) { testStaleStoreWithoutCopy(f, holder) })
	f.runCase("ReadIntoMapping", func(f *fixture) { require.Zero(f, f.countLostBytesOfRead(f.onB("source"))) })
	f.runCase("ReadIntoMappingFromOtherMount", func(f *fixture) { require.Zero(f, f.countLostBytesOfRead(f.onA("source"))) })
	f.runCase("ReadIntoMappingFromStoppedMount", func(f *fixture) {
		skipUnlessMountsMayTrace(f.T)
		require.Equal(f, "record?", f.readIntoEvictedMapping(startMount(f.T, cluster)))
	})
	f.runCase("UntracedReadIntoReopenedMapping", func(f *fixture) {
		source := startUntracedMount(f.T, cluster)
		// A late renewal of the lease also evicts the pages, so the test repeats.
		waitUntil(f.T, "a read into a mapping outlasts an open", func() bool {
			return f.readIntoMapping(source, func() {
				require.NoError(f, f.openFile(f.onB("file"), os.O_RDONLY).Close()) // This commits the pinned page, which is dirty.
				require.NoError(f, f.openFile(f.onB("file"), os.O_RDONLY).Close())
			}) == "record!"
		})
	})
	f.runCase("UntracedReadIntoMapping", func(f *fixture) {
		source, contents := startUntracedMount(f.T, cluster), "record?"
		for attempt := 0; attempt < 5 && contents == "record?"; attempt++ { // A late renewal can evict the page before the kernel pins it.
			contents = f.readIntoEvictedMapping(source)
			require.Contains(f, []string{"record?", "......?"}, contents, "the kernel can fill an evicted page, which must not undo the write")
		}
		knownbug.ExpectFailure(f, "map1", func(t require.TestingT) { require.Equal(t, "record?", contents) })
	})
	f.runCase("AppendKeepsOtherPages", testAppendKeepsOtherPages)
	f.runCase("Outage", testOutageEvictsPages)
	holder = startMount(t, cluster, "--write-back")
	f.rootB = holder.path
	f.runCase("StoppedWriteBackMount", func(f *fixture) { testMappingOfStoppedMount(f, holder, "store") })
	f.runCase("StoppedWriteBackMountWithShownValue", func(f *fixture) { testMappingOfStoppedMount(f, holder, "old") })
	f.runCase("StoppedWriteBackMountWithoutCopy", func(f *fixture) { testStaleStoreWithoutCopy(f, holder) })
}

func (f *fixture) countResidentPages(mapping []byte) int {
	pages := make([]byte, (len(mapping)+os.Getpagesize()-1)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&pages[0])))
	require.Zero(f, errno)
	return bytes.Count(pages, []byte{1})
}

// requireCurrentMapping overwrites the bytes of mapping at offset from mount A, and loads them after each write.
func (f *fixture) requireCurrentMapping(mapping []byte, offset, roundCount int) {
	writer := f.openFile(f.onA("file"), os.O_WRONLY)
	for round := range roundCount {
		expected := fmt.Sprintf("%04d", round)
		f.writeAt(writer, expected, int64(offset))
		require.Equal(f, expected, string(mapping[offset:offset+len(expected)]))
	}
}

// Each eviction meets the locked pages of faultCount threads.
func testOverwritesDuringFaults(f *fixture, faultCount, advice int) {
	const size = 5 << 20
	_, mapping := f.mapOnB(repeatByte('.', size), size)
	if err := unix.Madvise(mapping, advice); !errors.Is(err, unix.EINVAL) { // The kernel may lack huge pages.
		require.NoError(f, err)
	}
	for part := range slices.Chunk(mapping, size/faultCount) {
		f.repeatCalls(func() error {
			time.Sleep(time.Millisecond)
			return unix.Madvise(part[:1], unix.MADV_POPULATE_READ)
		})
	}
	f.requireCurrentMapping(mapping, size-4, 30)
}

func testPrivateMappingAfterOverwrite(f *fixture) {
	size := 2 * os.Getpagesize()
	f.writeFile(f.onA("file"), repeatByte('.', size))
	mapping, err := unix.Mmap(int(f.openFile(f.onB("file"), os.O_RDONLY).Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
	require.NoError(f, err)
	defer func() { require.NoError(f, unix.Munmap(mapping)) }()
	mapping[size-1] = 'P'
	f.requireCurrentMapping(mapping, 0, 3)
	require.EqualValues(f, 'P', mapping[size-1])
}

// Mount B commits some of the overwrites itself, as the log's combiner.
func testMappingOfSharedLog(f *fixture) {
	_, mapping := f.mapReadOnlyOnB("....", 4)
	for _, path := range []string{f.onA("file"), f.onB("file"), f.onB("file"), f.onB("file")} {
		log := f.openFile(path, os.O_WRONLY|os.O_APPEND)
		f.repeatCalls(func() error { return writeWithFlags(log, "\n", 0, 0) })
	}
	f.requireCurrentMapping(mapping, 0, 100)
}

func testStoreBeforeTruncate(f *fixture) {
	_, mapping := f.mapOnB(repeatByte(0, 6), 6)
	copy(mapping, "secret")
	require.NoError(f, errors.Join(os.Truncate(f.onA("file"), 0), os.Truncate(f.onA("file"), 6)))
	require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
	require.Equal(f, repeatByte(0, 6), string(mapping))
	f.requireContents("file", repeatByte(0, 6))
}

// Mount B outdates the block that mount A has cached, so A's write enters the file's queue.
func testStoreBeforeQueuedChange(f *fixture) {
	for _, written := range []string{"\x00\x00\x00", "x"} {
		file, mapping := f.mapOnB(repeatByte(0, 7), 7)
		writer := f.openFile(f.onA("file"), os.O_WRONLY)
		f.writeAt(file, "b", 6)
		copy(mapping, "secret")
		f.writeAt(writer, written, 0)
		require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
		f.requireContents("file", written+"secretb"[len(written):])
	}
}

// The kernel writes no page back during a truncate, whose commit can wait for the overwrite.
func testOverwritesDuringLocalTruncates(f *fixture) {
	size := 2*os.Getpagesize() - 100
	file, mapping := f.mapOnB(repeatByte('.', size), size)
	f.repeatCalls(
		func() error { mapping[0]++; time.Sleep(100 * time.Microsecond); return nil },
		func() error { time.Sleep(time.Millisecond); return file.Truncate(int64(size)) },
	)
	f.requireCurrentMapping(mapping, size-4, 50)
}

// countLostBytesOfRead reads a file at sourcePath into a mapping, while mount A overwrites the byte after that mapping.
func (f *fixture) countLostBytesOfRead(sourcePath string) int {
	const size, readSize = 6 << 20, 1500 << 10
	expected := strings.Repeat("0123456789a", size/10)[:size]
	f.writeFile(sourcePath, expected)
	_, mapping := f.mapOnB(repeatByte('.', size+1), size)
	source, writer := f.openFile(sourcePath, os.O_RDONLY), f.openFile(f.onA("file"), os.O_WRONLY)
	f.repeatCalls(func() error {
		time.Sleep(5 * time.Millisecond)
		_, err := writer.WriteAt([]byte("x"), size)
		return err
	})
	for part := range slices.Chunk(mapping, readSize) {
		_, err := io.ReadFull(source, part)
		require.NoError(f, err)
	}
	require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
	lostCount := 0
	for index, value := range []byte(readFile(f.T, f.onB("file"))[:size]) {
		if value != expected[index] {
			lostCount++
		}
	}
	return lostCount
}

// readIntoEvictedMapping reads "record" into a mapping on mount B, and returns the mapped file. Mount A writes "?" after
// the destination, between the kernel's pin of the page and the reply of sourceMount.
func (f *fixture) readIntoEvictedMapping(sourceMount *mountProcess) string {
	return f.readIntoMapping(sourceMount, func() { f.writeAt(f.openFile(f.onA("file"), os.O_WRONLY), "?", 6) })
}

// readIntoMapping is readIntoEvictedMapping, but calls interfere instead of the write.
func (f *fixture) readIntoMapping(sourceMount *mountProcess, interfere func()) string {
	f.writeFile(f.onA("source"), "record")
	source := f.openFile(filepath.Join(sourceMount.path, f.directory, "source"), os.O_RDONLY)
	_, mapping := f.mapResidentOnB("......!")
	result := make(chan error, 1)
	f.runWhileStopped(sourceMount.command.Process.Pid, func() {
		go func() {
			_, err := source.ReadAt(mapping[:6], 0)
			result <- err
		}()
		waitUntil(f.T, "the read is blocked", func() bool { return f.countThreadsInCall(unix.SYS_PREAD64) == 1 })
		interfere()
	})
	require.NoError(f, <-result)
	loaded := string(mapping)
	require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
	f.requireContents("file", loaded)
	return loaded
}

func testAppendKeepsOtherPages(f *fixture) {
	_, mapping := f.mapResidentOnB(repeatByte('.', 2*os.Getpagesize()))
	f.writeString(f.openFile(f.onA("file"), os.O_WRONLY|os.O_APPEND), "record")
	residentCount := f.countResidentPages(mapping[:1])
	knownbug.ExpectFailure(f, "map2", func(t require.TestingT) { require.Equal(t, 1, residentCount) })
}

// runWhileStopped calls function while a process is stopped.
func (f *fixture) runWhileStopped(processID int, function func()) {
	require.NoError(f, syscall.Kill(processID, syscall.SIGSTOP))
	defer func() { require.NoError(f, syscall.Kill(processID, syscall.SIGCONT)) }()
	f.waitUntilStopped(processID)
	function()
}

// changeWhileStopped calls change while the mount and its watchdog are stopped and the kernel has the first page of mapping.
func (f *fixture) changeWhileStopped(mount *mountProcess, mapping []byte, loadPages, change func()) {
	waitUntil(f.T, "the mount has stopped with a cached page", func() (isResident bool) {
		loadPages()
		f.runWhileStopped(mount.findWatchdog(f.T), func() {
			f.runWhileStopped(mount.command.Process.Pid, func() {
				if isResident = f.countResidentPages(mapping[:1]) == 1; isResident {
					change()
				}
			})
		})
		return isResident
	})
}

// Nothing can evict the page meanwhile, so the store goes into outdated contents. It is refused even if those equal data.
func testMappingOfStoppedMount(f *fixture, holder *mountProcess, data string) {
	allowLoss(f.T, lostStores)
	_, mapping := f.mapResidentOnB("old contents")
	f.changeWhileStopped(holder, mapping, func() { require.Equal(f, "old contents", string(mapping)) }, func() {
		f.writeFile(f.onA("file"), "NEW CONTENTS")
		copy(mapping, data)
	})
	require.ErrorIs(f, unix.Msync(mapping, unix.MS_SYNC), syscall.EIO)
	waitUntil(f.T, "the mapping gives SIGBUS", func() bool { return <-startLoad(mapping, 0) == "" })
	f.requireContents("file", "NEW CONTENTS")
}

// The mapping has more pages than the mount keeps copies of, so any change to the block is a conflict.
func testStaleStoreWithoutCopy(f *fixture, holder *mountProcess) {
	allowLoss(f.T, lostStores)
	const size = 80 << 20
	file, mapping := f.mapOnB(repeatByte('.', size), size)
	require.NoError(f, unix.Mlock(mapping[:1]))
	loadPages := func() {
		require.NoError(f, unix.Flock(int(file.Fd()), unix.LOCK_UN)) // This drops the pages of an earlier attempt.
		require.Equal(f, size, bytes.Count(mapping, []byte(".")))
	}
	f.changeWhileStopped(holder, mapping, loadPages, func() {
		f.overwriteOnA("A")
		mapping[1] = 'B'
	})
	require.ErrorIs(f, unix.Msync(mapping, unix.MS_SYNC), syscall.EIO)
	require.NoError(f, os.Truncate(f.onA("file"), 4))
	f.requireContents("file", "A...")
}

func testOutageEvictsPages(f *fixture) {
	size := 3 * os.Getpagesize()
	_, mapping := f.mapResidentOnB(repeatByte('.', size))
	mapping[0] = 'B'
	resume := f.pauseNodes(f.cluster.MetaNodes())
	waitUntil(f.T, "the kernel has no page", func() bool { return f.countResidentPages(mapping) == 0 })
	resume()
	require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
	require.Equal(f, "B"+repeatByte('.', size-1), readFile(f.T, f.onA("file")))
	require.EqualValues(f, 'B', mapping[0])
	f.requireCurrentMapping(mapping, size-4, 3)
}
