package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestUntracedCalls(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	runWithAndWithoutTracing(t, nil, map[string]func(*fixture){
		"LargeAppend":                  func(f *fixture) { testAppendCountIsExact(f, 2<<20, 1) },
		"AppendOfManyBuffers":          func(f *fixture) { testAppendCountIsExact(f, 3072, 1024) },
		"ConsecutiveAppends":           testConsecutiveAppendsSucceed,
		"RollbackAfterCapabilityQuery": testRollbackAfterCapabilityQuery,
		"RenameRacesWithStat":          testRenameRacesWithStat,
		"RenameWithoutReplacement":     testRenameWithoutReplacement,
		"ExchangesRace":                testRacingExchangesSucceed,
		"RenameToCachedName":           testRenameRacesToCachedName,
		"MovedDirectory":               testMovedDirectoryHasPath,
		"TruncateOfMovedFile":          testTruncateOfMovedFileRacesWithLink,
	})
}

func TestUntracedCallsWithWriteBack(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	runWithAndWithoutTracing(t, []string{"--write-back"}, map[string]func(*fixture){
		"AppendAcrossBatches": func(f *fixture) { testAppendCountIsExact(f, 7<<20, 1) },
		"ConsecutiveAppends":  testConsecutiveAppendsSucceed,
	})
}

// foreignWriter repeats a change on mount B, beside which every untraced write can be refused.
type foreignWriter struct{ mutex sync.Mutex }

func (f *fixture) startForeignWriter(change func() error) *foreignWriter {
	writer := new(foreignWriter)
	f.repeatCalls(func() error {
		writer.mutex.Lock()
		defer writer.mutex.Unlock()
		return change()
	})
	return writer
}

// requireApplied reopens file, and requires that write succeeds between two changes of writer.
func (f *fixture) requireApplied(writer *foreignWriter, file *os.File, write func() error) {
	f.Helper()
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	require.NoError(f, reopenFile(file))
	require.NoError(f, write())
}

// openContendedLog opens a file on mount A, to which mount B appends until the test ends.
func (f *fixture) openContendedLog() (*os.File, *foreignWriter) {
	other := f.openFile(f.onB("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	writer := f.startForeignWriter(func() error { return writeWithFlags(other, ".", 0, 0) })
	return f.openFile(f.onA("log"), os.O_WRONLY|os.O_APPEND), writer
}

func testAppendCountIsExact(f *fixture, recordSize, bufferCount int) {
	log, writer := f.openContendedLog()
	byteCounts, maxSize := map[byte]int{}, recordSize
	if f.isUntraceable {
		maxSize = min(recordSize, maxUntracedAppendSize)
	}
	appendRecord := func(letter byte, size int) (int, error) {
		return unix.Writev(int(log.Fd()), slices.Collect(slices.Chunk(bytes.Repeat([]byte{letter}, size), size/bufferCount)))
	}
	for _, letter := range []byte("abcdefghij") {
		byteCount, err := appendRecord(letter, recordSize)
		if byteCounts[letter] = 0; recordSize > maxSize {
			require.ErrorIs(f, err, unix.EMSGSIZE)
			byteCount, err = appendRecord(letter, maxSize)
		}
		if f.isApplied(log, err) {
			require.Positive(f, byteCount)
			byteCounts[letter] = byteCount
		}
	}
	for _, letter := range []byte("klm") {
		f.requireApplied(writer, log, func() error { _, err := appendRecord(letter, maxSize); return err })
		byteCounts[letter] = maxSize
	}
	require.NoError(f, log.Sync())
	contents := make([]byte, f.statPath(log.Name()).Size)
	_, err := f.openFile(f.onB("log"), os.O_RDONLY).ReadAt(contents, 0)
	require.NoError(f, err)
	for letter, byteCount := range byteCounts {
		require.Equal(f, byteCount, bytes.Count(contents, []byte{letter}))
		require.True(f, bytes.Contains(contents, bytes.Repeat([]byte{letter}, byteCount)), "record %c is not contiguous", letter)
	}
}

func testConsecutiveAppendsSucceed(f *fixture) {
	log, writer := f.openContendedLog()
	for range 100 {
		f.isApplied(log, writeWithFlags(log, repeatByte('a', 1000), 0, 0))
		f.isApplied(log, writeWithFlags(log, repeatByte('b', 1000), 0, 0))
		f.statPath(log.Name())
	}
	for range 20 {
		f.requireApplied(writer, log, func() error {
			return errors.Join(writeWithFlags(log, repeatByte('c', 1000), 0, 0), writeWithFlags(log, repeatByte('d', 1000), 0, 0))
		})
	}
	contents := make([]byte, f.statPath(log.Name()).Size)
	_, err := f.openFile(f.onB("log"), os.O_RDONLY).ReadAt(contents, 0)
	require.NoError(f, err)
	require.Equal(f, []int{20, 20}, []int{bytes.Count(contents, []byte(repeatByte('c', 1000))), bytes.Count(contents, []byte(repeatByte('d', 1000)))})
}

func testRollbackAfterCapabilityQuery(f *fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	a, b := f.openOnBothMounts("file")
	f.writeString(b, "from B")
	_, err := unix.Fgetxattr(int(a.Fd()), "security.capability", nil)
	require.Error(f, err)
	require.Error(f, unix.Fremovexattr(int(a.Fd()), "security.capability"))
	require.ErrorIs(f, f.submitWrite(a, nil, 0, 0), unix.EFAULT)
	f.requireContents("file", "from B")
}

func testRenameRacesWithStat(f *fixture) {
	file := f.openFile(f.onA("job0"), os.O_CREATE)
	f.repeatCalls(slices.Repeat([]func() error{func() error { _, err := file.Stat(); return err }}, 4)...)
	for index := range 100 {
		require.ElementsMatch(f, []error{nil, unix.ENOENT}, f.raceRenames(fmt.Sprint("job", index), fmt.Sprint("job", index+1), 0))
	}
}

// Each kernel still has a dentry for the target, which it revalidates before it looks the name up.
func testRenameRacesToCachedName(f *fixture) {
	for range 100 {
		f.writeFile(f.onB("job"), "")
		require.ElementsMatch(f, []error{nil, unix.ENOENT}, f.raceRenames("job", "claimed", 0))
		f.statPath(f.onA("claimed"))
		f.statPath(f.onB("claimed"))
	}
}

func testRenameWithoutReplacement(f *fixture) {
	skipUnlessMountsMayTrace(f.T)
	for index := range 100 {
		job := fmt.Sprint("job", index)
		f.writeFile(f.onA(job), "")
		require.ElementsMatch(f, []error{nil, unix.ENOENT}, f.raceRenames(job, job+".claimed", unix.RENAME_NOREPLACE))
	}
}

// The kernel repeats a call only once after ESTALE, and both attempts can find one inode under both names.
func testRacingExchangesSucceed(f *fixture) {
	f.writeFile(f.onA("first"), "1")
	f.writeFile(f.onA("second"), "2")
	exchangeNames := func(getPath func(string) string) error {
		return unix.Renameat2(unix.AT_FDCWD, getPath("first"), unix.AT_FDCWD, getPath("second"), unix.RENAME_EXCHANGE)
	}
	var exchangers errgroup.Group
	for _, getPath := range []func(string) string{f.onA, f.onB} {
		exchangers.Go(func() (err error) {
			for index := 0; index < 300 && err == nil; index++ {
				err = exchangeNames(getPath)
			}
			return err
		})
	}
	require.NoError(f, exchangers.Wait())
	f.requireContents("first", "1")
}

func testMovedDirectoryHasPath(f *fixture) {
	require.NoError(f, errors.Join(os.Mkdir(f.onA("old"), 0o755), os.Rename(f.onB("old"), f.onB("new"))))
	directory := f.openFile(f.onA("new"), os.O_RDONLY)
	f.statPath(f.onA("new"))
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", directory.Fd()))
	require.NoError(f, err)
	require.True(f, strings.HasSuffix(path, "/new"), path)
}

// A descriptor with O_PATH can refer to an alias. link locks the directory and then the inode, which truncate holds.
func testTruncateOfMovedFileRacesWithLink(f *fixture) {
	for index := range 20 {
		oldName, newName := fmt.Sprint("old", index), fmt.Sprint("new", index)
		f.writeFile(f.onA(oldName), "contents")
		require.NoError(f, os.Rename(f.onB(oldName), f.onB(newName)))
		path := fmt.Sprint("/proc/self/fd/", f.openFile(f.onA(newName), unix.O_PATH).Fd())
		var calls errgroup.Group
		for range 4 {
			calls.Go(func() error { return os.Truncate(path, 3) })
		}
		calls.Go(func() error {
			return unix.Linkat(unix.AT_FDCWD, path, unix.AT_FDCWD, f.onA(oldName), unix.AT_SYMLINK_FOLLOW)
		})
		require.NoError(f, calls.Wait())
		require.Equal(f, "con", readFile(f.T, f.onA(newName)))
	}
}
