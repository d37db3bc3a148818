package mount_test

import (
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
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestKernelSizeUnderRaces(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	runWithAndWithoutTracing(t, nil, map[string]func(*fixture){
		"StatDuringExtension":              testStatDuringExtension,
		"StatNeverExceedsKernelSize":       testStatNeverExceedsKernelSize,
		"LockShowsExtensionToMapping":      testLockShowsExtensionToMapping,
		"SendfileAfterAppend":              testSendfileAfterAppend,
		"SendfileAfterTruncate":            testSendfileAfterTruncate,
		"SendfileDuringAppends":            testSendfileDuringAppends,
		"SeekToEndAfterTruncate":           testSeekToEndAfterTruncate,
		"OpenAfterTruncateKeepsAttributes": testOpenAfterTruncateKeepsAttributes,
		"ConcurrentTruncates":              testConcurrentTruncates,
		"TruncateAfterFallocate":           testTruncateAfterFallocate,
		"OverwriteAfterRefreshIsApplied":   testOverwriteAfterRefreshIsApplied,
		"GrowingFileGetsNewPermissions":    testGrowingFileGetsNewPermissions,
	})
}

// runWithAndWithoutTracing runs each case with a mount A that may trace its callers, and with one that may not.
func runWithAndWithoutTracing(t *testing.T, flags []string, cases map[string]func(*fixture)) {
	cluster := startCluster(t)
	rootB := startMount(t, cluster).path
	for prefix, start := range map[string]func(*testing.T, *devcluster.Cluster, ...string) *mountProcess{"Traced": startMount, "Untraced": startUntracedMount} {
		if prefix == "Untraced" && slices.Contains(flags, "--allow-other") { // Such a mount does not start.
			continue
		}
		t.Run(prefix, func(t *testing.T) {
			t.Parallel()
			f := &fixture{T: t, cluster: cluster, rootA: start(t, cluster, flags...).path, rootB: rootB, isUntraceable: prefix == "Untraced"}
			for name, test := range cases {
				f.runCase(prefix+name, test)
			}
		})
	}
}

func TestAppendFlagAtStaleSize(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, flags := range map[string][]string{"WriteThrough": nil, "WriteBack": {"--write-back"}, "PermissionChecks": {"--allow-other"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if slices.Contains(flags, "--allow-other") && os.Geteuid() != 0 {
				t.Skip("--allow-other needs root")
			}
			runWithAndWithoutTracing(t, flags, map[string]func(*fixture){"AppendFlagAtStaleSize": testAppendFlagAtStaleSize})
		})
	}
}

func testAppendFlagAtStaleSize(f *fixture) {
	for name, appendByte := range map[string]func(*os.File) error{
		"pwritev2":  func(file *os.File) error { return writeWithFlags(file, "x", 0, unix.RWF_APPEND) },
		"io_submit": func(file *os.File) error { return f.submitWrite(file, unsafe.StringData("x"), 0, unix.RWF_APPEND) },
	} {
		a, b := f.openOnBothMounts(name)
		for _, contents := range []string{"from B", "from Bx\x00\x00record", "fr", ""} {
			f.writeFile(b.Name(), contents)
			f.runAfterForeignChange(a, func() error { return appendByte(a) })
			require.NoError(f, a.Sync())
			require.Equal(f, contents+"x", readFile(f.T, b.Name()), name)
		}
	}
}

func (f *fixture) getSize(file *os.File) int64 {
	info, err := file.Stat()
	require.NoError(f, err)
	return info.Size()
}

func testStatDuringExtension(f *fixture) {
	a, b := f.openOnBothMounts("file")
	for round := range 60 {
		require.NoError(f, a.Truncate(1000))
		f.writeAt(b, "b", 1999)
		var extension errgroup.Group
		extension.Go(func() error {
			if round%2 == 0 {
				return a.Truncate(3000)
			}
			return unix.Fallocate(int(a.Fd()), 0, 0, 3000)
		})
		time.Sleep(time.Duration(round) * 50 * time.Microsecond)
		size := f.getSize(a)
		require.NoError(f, extension.Wait())
		require.Contains(f, []int64{2000, 3000}, size)
	}
}

// testStatNeverExceedsKernelSize overlaps each stat with SEEK_END calls, which can begin later and see a smaller size.
func testStatNeverExceedsKernelSize(f *fixture) {
	a, b := f.openOnBothMounts("file")
	log := f.openFile(b.Name(), os.O_WRONLY|os.O_APPEND)
	f.repeatCalls(func() error { return writeWithFlags(log, "record", 0, 0) }, func() error { _, err := a.Seek(0, io.SeekEnd); return err })
	var callers errgroup.Group
	for range 8 {
		callers.Go(func() (err error) {
			var reported unix.Stat_t
			var cached unix.Statx_t
			for index := 0; index < 300 && err == nil; index++ {
				err = errors.Join(unix.Fstat(int(a.Fd()), &reported), unix.Statx(int(a.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached))
				if err == nil && cached.Size < uint64(reported.Size) {
					err = fmt.Errorf("the kernel's size is %d after stat returned %d", cached.Size, reported.Size)
				}
			}
			return err
		})
	}
	require.NoError(f, callers.Wait())
}

func testLockShowsExtensionToMapping(f *fixture) {
	f.writeFile(f.onB("file"), "old")
	a, b := f.openOnBothMounts("file")
	mapping := f.mapShared(a, os.Getpagesize())
	require.Equal(f, "old", string(mapping[:3]))
	f.writeAt(b, " new", 3)
	require.NoError(f, unix.Flock(int(a.Fd()), unix.LOCK_EX))
	mapping[4] = 'N'
	require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
	require.Equal(f, "old New", readFile(f.T, b.Name()))
}

// readWithSendfile opens a file and copies it to a local one until sendfile reports the end, or limit is reached.
// Like shutil.copyfile, it falls back to read if the first call is refused.
func (f *fixture) readWithSendfile(path string, limit int) string {
	source, destination := f.openFile(path, os.O_RDONLY), f.openFile(filepath.Join(f.TempDir(), "copy"), os.O_WRONLY|os.O_CREATE)
	defer source.Close()
	defer destination.Close()
	for byteCount := -1; byteCount != 0 && limit > 0; limit -= byteCount {
		var err error
		byteCount, err = unix.Sendfile(int(destination.Fd()), int(source.Fd()), nil, 1<<20)
		if errors.Is(err, syscall.EINVAL) && f.getSize(destination) == 0 {
			contents, err := io.ReadAll(io.LimitReader(source, int64(limit)))
			if require.NoError(f, f.ignoreRefusal(err)); err != nil { // The traced mount has the rest.
				return string(contents) + f.readWithSendfile(strings.Replace(path, f.rootA, f.rootB, 1), limit)[len(contents):]
			}
			return string(contents)
		}
		require.NoError(f, err)
	}
	return readFile(f.T, destination.Name())
}

// keepInodeBusy makes the kernel drop most replies with the file's attributes. It overwrites the first byte with 'x'.
func (f *fixture) keepInodeBusy(file *os.File) {
	f.repeatCalls(slices.Repeat([]func() error{
		func() error { _, err := file.Stat(); return err },
		func() error { return reopenWhileRefused(file, func() error { return writeWithFlags(file, "x", 0, 0) }) },
	}, 4)...)
}

func testSendfileAfterAppend(f *fixture) {
	a, b := f.openOnBothMounts("file")
	f.writeString(b, "x")
	f.keepInodeBusy(a)
	for size := 101; size < 5000; size += 100 {
		f.writeString(b, repeatByte('x', 100))
		require.Equal(f, size, strings.Count(f.readWithSendfile(a.Name(), 1<<20), "x"))
	}
}

func testSendfileAfterTruncate(f *fixture) {
	a, b := f.openOnBothMounts("file")
	f.writeString(b, "x")
	f.keepInodeBusy(a)
	for size := 100; size < 5000; size += 100 {
		f.writeAt(b, repeatByte('x', 300_000), 0)
		require.EqualValues(f, 300_000, f.getSize(a))
		require.NoError(f, b.Truncate(int64(size)))
		actual := f.readWithSendfile(a.Name(), 1<<20)
		require.Equal(f, [2]int{size, size}, [2]int{len(actual), strings.Count(actual, "x")})
	}
}

func testSendfileDuringAppends(f *fixture) {
	a, b := f.openOnBothMounts("file")
	for _, file := range []*os.File{a, b} {
		log := f.openFile(file.Name(), os.O_WRONLY|os.O_APPEND)
		appendRecord := func() error { return writeWithFlags(log, "record", 0, 0) }
		f.repeatCalls(func() error { return errors.Join(f.ignoreRefusal(appendRecord()), reopenFile(log)) }, func() error { _, err := a.Stat(); return err })
	}
	for range 200 {
		size := int(f.getSize(b))
		actual := f.readWithSendfile(a.Name(), size)
		require.GreaterOrEqual(f, len(actual), size)
		require.Zero(f, strings.Count(actual, "\x00"))
	}
}

func testSeekToEndAfterTruncate(f *fixture) {
	a, b := f.openOnBothMounts("file")
	f.repeatCalls(slices.Repeat([]func() error{func() error { _, err := a.Stat(); return err }}, 8)...)
	for expected := int64(300); expected >= 0; expected-- {
		require.NoError(f, b.Truncate(expected))
		size, err := a.Seek(0, io.SeekEnd)
		require.NoError(f, err)
		require.Equal(f, expected, size)
	}
}

// testOpenAfterTruncateKeepsAttributes makes mount A reset the kernel's size, which must not change the file.
func testOpenAfterTruncateKeepsAttributes(f *fixture) {
	a, b := f.openOnBothMounts("file")
	f.writeString(a, "from A")
	require.NoError(f, b.Truncate(4))
	require.NoError(f, b.Chmod(os.ModeSetuid|0o755))
	expected := f.statPath(b.Name())
	require.Equal(f, "from", f.readWithSendfile(a.Name(), 1<<20))
	require.Equal(f, expected, f.statPath(b.Name()))
}

func testConcurrentTruncates(f *fixture) {
	a, b := f.openOnBothMounts("log")
	log := f.openFile(b.Name(), os.O_WRONLY|os.O_APPEND)
	f.repeatCalls(func() error { return writeWithFlags(log, "record", 0, 0) })
	var callers errgroup.Group
	for range 3 {
		callers.Go(func() (err error) {
			for index := 0; index < 30 && err == nil; index++ {
				err = unix.Ftruncate(int(a.Fd()), 0)
			}
			return err
		})
	}
	require.NoError(f, callers.Wait())
}

// testTruncateAfterFallocate sends a truncate that the kernel does not announce.
func testTruncateAfterFallocate(f *fixture) {
	a, b := f.openOnBothMounts("file")
	for _, otherSize := range []int64{20, 5} {
		require.NoError(f, unix.Fallocate(int(a.Fd()), 0, 0, 10))
		require.NoError(f, b.Truncate(otherSize))
		require.NoError(f, reopenWhileRefused(a, func() error { return unix.Ftruncate(int(a.Fd()), 10) }))
		require.EqualValues(f, 10, f.getSize(b))
	}
}

// testOverwriteAfterRefreshIsApplied writes at a former size of the kernel, which must not be refused.
func testOverwriteAfterRefreshIsApplied(f *fixture) {
	a, b := f.openOnBothMounts("file")
	require.NoError(f, a.Chmod(0o600))
	f.writeString(b, "from B")
	reopened := f.openFile(a.Name(), os.O_WRONLY)
	require.NoError(f, writeWithFlags(reopened, "F", 0, 0))

	require.NoError(f, reopened.Truncate(8))
	require.EqualValues(f, 8, f.getSize(a))
	require.NoError(f, writeWithFlags(reopened, "!!", 6, 0))
	f.requireContents("file", "From B!!")
}

func testGrowingFileGetsNewPermissions(f *fixture) {
	a, b := f.openOnBothMounts("file")
	require.NoError(f, b.Chmod(0o600))
	f.writeString(b, "from B")
	require.EqualValues(f, 6, f.getSize(a))
	var cached unix.Statx_t
	require.NoError(f, unix.Statx(int(a.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MODE, &cached))
	require.EqualValues(f, unix.S_IFREG|0o600, cached.Mode)
}
