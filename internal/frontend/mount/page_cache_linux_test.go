package mount_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The test is not parallel, because the child processes of other tests would close its descriptors, which writes pages back.
func TestCachedPagesAndSizeAreCoherent(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	f := newFixture(t)
	f.runCase("MappingAfterTruncate", testMappingAfterTruncate)
	f.runCase("MappingAfterOverwrite", testMappingAfterOverwrite)
	f.runCase("MappingAfterRestoredTime", testMappingAfterRestoredTime)
	f.runCase("MappingAfterChmod", testMappingAfterChmod)
	f.runCase("StoreOfCachedValue", testStoreOfCachedValue)
	f.runCase("StoreAfterOverwrite", testStoreAfterOverwrite)
	f.runCase("MutexInSharedMapping", testMutexInSharedMapping)
	f.runCase("CopyOfLargeGrowingLog", testCopyOfLargeGrowingLog)
	f.runCase("CopyOfLogThatStartsToGrow", testCopyOfLogThatStartsToGrow)
	// The bugs of these cases do not show on a kernel whose sendfile bypasses the page cache, such as 6.12.124.
	f.runCase("SendfileOfUnchangedFile", testSendfileOfUnchangedFile)
	f.runCase("SendfileAfterOverwrite", testSendfileAfterOverwrite)
	f.runCase("SendfileOfLog", testSendfileOfLog)
	f.runCase("SendfileOfMappedFileAfterOverwrite", testSendfileOfMappedFileAfterOverwrite)
	f.runCase("SendfileOfMappedFileBeforeTruncate", testSendfileOfMappedFileBeforeTruncate)
}

// mapResidentOnB is mapOnB for the whole file. It loads the pages, and keeps memory pressure from evicting them.
func (f *fixture) mapResidentOnB(contents string) (*os.File, []byte) {
	file, mapping := f.mapOnB(contents, len(contents))
	require.NoError(f, unix.Mlock(mapping))
	require.Equal(f, contents, string(mapping))
	return file, mapping
}

func (f *fixture) overwriteOnA(data string) {
	f.writeAt(f.openFile(f.onA("file"), os.O_WRONLY), data, 0)
}

func testMappingAfterTruncate(f *fixture) {
	_, mapping := f.mapResidentOnB("secret")
	require.NoError(f, errors.Join(os.Truncate(f.onA("file"), 0), os.Truncate(f.onA("file"), 6)))
	require.Equal(f, repeatByte(0, 6), string(mapping))
}

func testMappingAfterOverwrite(f *fixture) {
	_, mapping := f.mapResidentOnB("old")
	f.overwriteOnA("new")
	require.Equal(f, "new", string(mapping))
}

func testMappingAfterRestoredTime(f *fixture) {
	_, mapping := f.mapResidentOnB("old")
	before := f.statPath(f.onA("file"))
	f.overwriteOnA("new")
	require.NoError(f, os.Chtimes(f.onA("file"), time.Time{}, time.Unix(before.Mtim.Unix())))
	f.statPath(f.onB("file"))
	require.Equal(f, "new", string(mapping))
}

func testMappingAfterChmod(f *fixture) {
	file, mapping := f.mapResidentOnB("old")
	f.overwriteOnA("new")
	require.NoError(f, file.Chmod(0o640))
	f.statPath(f.onB("file"))
	require.Equal(f, "new", string(mapping))
}

func testStoreOfCachedValue(f *fixture) {
	_, mapping := f.mapResidentOnB("0")
	f.overwriteOnA("1")
	mapping[0] = '0'
	require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
	require.Equal(f, "0", readFile(f.T, f.onA("file")))
}

func testStoreAfterOverwrite(f *fixture) {
	_, mapping := f.mapResidentOnB("..")
	otherDescriptor := f.openFile(f.onB("file"), os.O_RDONLY)
	require.Equal(f, "..", string(mapping))
	f.overwriteOnA("1")
	copy(mapping, "23")
	require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
	require.NoError(f, otherDescriptor.Sync())
	require.Equal(f, "23", readFile(f.T, f.onA("file")))
}

// LMDB keeps its writers' mutex in a shared mapping. A mount may refuse the mapping or its page.
func testMutexInSharedMapping(f *fixture) {
	f.writeFile(f.onA("lock"), repeatByte(0, 4))
	var mutexes []*atomic.Uint32
	for _, path := range []string{f.onA("lock"), f.onB("lock")} {
		mapping, err := unix.Mmap(int(f.openFile(path, os.O_RDWR).Fd()), 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			continue
		}
		defer func() { require.NoError(f, unix.Munmap(mapping)) }()
		if unix.Mlock(mapping) == nil {
			mutexes = append(mutexes, (*atomic.Uint32)(unsafe.Pointer(&mapping[0])))
		}
	}
	holderCount := 0
	for _, mutex := range mutexes {
		if mutex.CompareAndSwap(0, 1) {
			holderCount++
		}
	}
	require.Positive(f, holderCount)
	require.Equal(f, 1, holderCount)
}

// The log is larger than what one call copies. Programs fall back to read only before the first byte.
func testCopyOfLargeGrowingLog(f *fixture) {
	skipUnlessMountsMayTrace(f.T)
	const initialSize, maxCallCount = 17 << 20, 50
	require.NoError(f, f.openFile(f.onA("log"), os.O_WRONLY|os.O_CREATE).Truncate(initialSize))
	source, destination := f.openFile(f.onA("log"), os.O_RDONLY), f.openFile(f.onA("copy"), os.O_WRONLY|os.O_CREATE)
	for range 4 {
		log := f.openFile(f.onA("log"), os.O_WRONLY|os.O_APPEND)
		f.repeatCalls(func() error { return writeWithFlags(log, "record\n", 0, 0) })
	}
	for byteCount, callCount := -1, 0; byteCount != 0; callCount++ {
		require.Less(f, callCount, maxCallCount)
		var err error
		if byteCount, err = copyToEnd(source, destination); callCount == 0 && errors.Is(err, unix.EINVAL) {
			return
		}
		require.NoError(f, err, "call %d", callCount)
	}
}

func copyToEnd(source, destination *os.File) (byteCount int, err error) {
	return unix.CopyFileRange(int(source.Fd()), nil, int(destination.Fd()), nil, 1<<30, 0)
}

// The log grows during each call but the first, after the kernel has cut the call at its size. The call then waits for
// the destination's lock, whose holder is a write from a page of a stopped mount.
func testCopyOfLogThatStartsToGrow(f *fixture) {
	skipUnlessMountsMayTrace(f.T)
	const maxCallCount = 20
	paused := startMount(f.T, f.cluster)
	pagePath := filepath.Join(paused.path, f.directory, "page")
	f.writeFile(pagePath, "x")
	pageFile := f.openFile(pagePath, os.O_RDWR)
	page := f.mapShared(pageFile, 1)
	f.writeFile(f.onA("log"), "header")
	source, destination := f.openFile(f.onA("log"), os.O_RDONLY), f.openFile(f.onA("copy"), os.O_WRONLY|os.O_CREATE)
	lockHolder := f.openFile(f.onA("copy"), os.O_WRONLY)
	_, err := copyToEnd(source, destination)
	require.NoError(f, err)
	log := f.openFile(f.onA("log"), os.O_WRONLY|os.O_APPEND)
	f.writeString(log, "record\n")
	for callCount := 0; callCount < maxCallCount && err == nil; callCount++ {
		require.NoError(f, unix.Flock(int(pageFile.Fd()), unix.LOCK_UN)) // This drops the page.
		writeResult, copyResult := make(chan error, 1), make(chan error, 1)
		f.runWhileStopped(paused.command.Process.Pid, func() {
			go func() { _, err := unix.Writev(int(lockHolder.Fd()), [][]byte{page}); writeResult <- err }()
			waitUntil(f.T, "the write is blocked", func() bool { return f.countThreadsInCall(unix.SYS_WRITEV) > 0 })
			go func() { _, err := copyToEnd(source, destination); copyResult <- err }()
			waitUntil(f.T, "the copy is blocked", func() bool { return f.countThreadsInCall(unix.SYS_COPY_FILE_RANGE) > 0 })
			f.writeString(log, "record\n")
		})
		require.NoError(f, <-writeResult)
		if err = <-copyResult; err != nil {
			require.ErrorIs(f, err, unix.EINVAL)
		}
	}
	knownbug.ExpectFailure(f, "known40-copy", func(t require.TestingT) { require.NoError(t, err) })
}

func testSendfileOfUnchangedFile(f *fixture) {
	for name, size := range map[string]int{"small": 8, "large": 1<<20 - 1} {
		f.writeFile(f.onA(name), repeatByte('a', size))
		for _, path := range []string{f.onA(name), f.onB(name)} {
			copied, err := copyWithSendfile(path, filepath.Join(f.TempDir(), "copy"))
			require.NoError(f, err)
			require.Equal(f, repeatByte('a', size), string(copied))
		}
	}
}

func testSendfileAfterOverwrite(f *fixture) {
	f.writeFile(f.onA("file"), "old")
	source := f.openFile(f.onB("file"), os.O_RDONLY)
	require.Equal(f, "old", f.sendToPipe(source)())
	f.overwriteOnA("new")
	_, err := source.Seek(0, io.SeekStart)
	require.NoError(f, err)
	require.Equal(f, "new", f.sendToPipe(source)())
}

func testSendfileOfLog(f *fixture) {
	f.writeString(f.openFile(f.onA("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND), "record")
	_, err := copyWithSendfile(f.onA("log"), filepath.Join(f.TempDir(), "copy"))
	if !f.isSendfileCached() {
		require.NoError(f, err)
		return
	}
	knownbug.ExpectFailure(f, "known40-sendfile", func(t require.TestingT) { require.NoError(t, err) })
}

// isSendfileCached reports whether this kernel's sendfile uses the page cache.
func (f *fixture) isSendfileCached() bool {
	f.writeFile(f.onA("cached"), "contents")
	file := f.openFile(f.onA("cached"), os.O_RDONLY)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
	require.NoError(f, err)
	defer func() { require.NoError(f, unix.Munmap(mapping)) }()
	var isCached bool
	for attempt := 0; attempt < 10 && !isCached; attempt++ { // The mount evicts the page after 250 ms.
		_, err = file.Seek(0, io.SeekStart)
		require.NoError(f, err)
		require.Equal(f, "contents", f.sendToPipe(file)())
		isCached = f.countResidentPages(mapping) == 1
	}
	return isCached
}

// sendToPipe queues source in a pipe with sendfile, or with read if that is refused. receive empties the pipe.
func (f *fixture) sendToPipe(source *os.File) (receive func() string) {
	reader, writer, err := os.Pipe()
	require.NoError(f, err)
	f.Cleanup(func() { reader.Close() })
	if _, err = unix.Sendfile(int(writer.Fd()), int(source.Fd()), nil, 100); errors.Is(err, unix.EINVAL) {
		_, err = io.Copy(writer, io.NewSectionReader(source, 0, 100))
	}
	require.NoError(f, errors.Join(err, writer.Close()))
	return func() string {
		received, err := io.ReadAll(reader)
		require.NoError(f, err)
		return string(received)
	}
}

func testSendfileOfMappedFileAfterOverwrite(f *fixture) {
	file, _ := f.mapResidentOnB("old")
	f.overwriteOnA("new")
	received := f.sendToPipe(file)()
	require.Equal(f, "new", received)
}

func testSendfileOfMappedFileBeforeTruncate(f *fixture) {
	file, _ := f.mapResidentOnB("header,record")
	receive := f.sendToPipe(file)
	require.NoError(f, file.Truncate(3))
	received := receive()
	require.Equal(f, "header,record", received)
}

// An untraced mount cannot read the caller's mappings, so it does not refuse sendfile.
func TestUnrefusedSendfileZeroesOnlyTruncatedBytes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const readerCount, copyCount = 8, 300
	cluster := startCluster(t)
	f := &fixture{T: t, cluster: cluster, rootA: startUntracedMount(t, cluster).path, rootB: startMount(t, cluster).path}
	f.writeFile(f.onB("log"), "header")
	log := f.openFile(f.onB("log"), os.O_WRONLY|os.O_APPEND)
	f.repeatCalls(func() error { return errors.Join(writeWithFlags(log, repeatByte('x', 9000), 0, 0), log.Truncate(6)) })
	var hasWrongBytes atomic.Bool
	var readers errgroup.Group
	for range readerCount {
		copyPath := filepath.Join(t.TempDir(), "copy")
		readers.Go(func() error {
			for index := 0; index < copyCount && !hasWrongBytes.Load(); index++ {
				copied, err := copyWithSendfile(f.onA("log"), copyPath)
				if err != nil && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EIO) {
					return err
				}
				tail, hasHeader := strings.CutPrefix(string(copied), "header")
				if (err == nil || len(copied) > 0) && (!hasHeader || strings.Trim(tail, "x\x00") != "") {
					hasWrongBytes.Store(true)
				}
			}
			return nil
		})
	}
	require.NoError(t, readers.Wait())
	require.False(t, hasWrongBytes.Load(), "as on ext4, only bytes past the truncate's length may be zeros")
}

// copyWithSendfile returns what one sendfile copies, even if it fails.
func copyWithSendfile(sourcePath, destinationPath string) ([]byte, error) {
	source, err := os.Open(sourcePath)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	destination, err := os.Create(destinationPath)
	if err != nil {
		return nil, err
	}
	defer destination.Close()
	_, sendErr := unix.Sendfile(int(destination.Fd()), int(source.Fd()), nil, 1<<20)
	copied, err := os.ReadFile(destinationPath)
	return copied, errors.Join(sendErr, err)
}
