package mount_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// TestLookupsFromEarlierReplies covers the options with which mount B answers some lookups without a request.
func TestLookupsFromEarlierReplies(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("--allow-other and acting as another user need root")
	}
	cluster := startCluster(t)
	rootA := startMount(t, cluster).path
	for name, test := range map[string]struct {
		flags []string
		// statReadCount is the number of reads of the namespace in a stat at depth 4.
		statReadCount int
	}{
		"EntryCache": {[]string{"--leases", "off", "--allow-other"}, 6},
		"WriteBack":  {[]string{"--leases", "off", "--allow-other", "--write-back"}, 6},
		"Leases":     {[]string{"--leases", "on", "--allow-other"}, 0},
	} {
		(&fixture{T: t, cluster: cluster, rootA: rootA, rootB: startMount(t, cluster, test.flags...).path}).runCase(name, func(f *fixture) {
			checkReadCount(f, test.statReadCount)
			checkConcurrentChanges(f)
			checkCallsThatEndAtADirectory(f)
			checkRepeatedCalls(f)
			checkOwnChanges(f)
			checkRevokedPermission(f)
		})
	}
}

var metadataReadMetric = regexp.MustCompile(`(?m)^blindfs_\w+_count\{.*"(?:ResolveNames|GetInode|ListDirectory|Lookup)".*\} (\d+)$`)

func countMetadataReads(f *fixture) (total int) {
	for _, node := range f.cluster.MetaNodes() {
		response, err := http.Get("http://" + node.ProfileAddress + "/metrics")
		require.NoError(f, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(f, errors.Join(err, response.Body.Close()))
		for _, match := range metadataReadMetric.FindAllSubmatch(body, -1) {
			count, _ := strconv.Atoi(string(match[1]))
			total += count
		}
	}
	return total
}

// checkReadCount repeats its measurement, because the first fills the caches and a client may resend a read.
func checkReadCount(f *fixture, expected int) {
	require.NoError(f, os.MkdirAll(f.onA("count/inner"), 0o755))
	f.writeFile(f.onA("count/inner/file"), "")
	waitUntil(f.T, fmt.Sprintf("a stat takes %d reads", expected), func() bool {
		before := countMetadataReads(f)
		f.statPath(f.onB("count/inner/file"))
		return countMetadataReads(f)-before == expected
	})
}

// runVersions calls change with the versions from 1, while several threads repeat each of reads. A read
// returns the version that it saw, which must have been current during the read.
func runVersions(f *fixture, change func(version int64) error, reads ...func(lowest int64) (int64, error)) {
	const versionCount, threadsPerRead = 25, 2
	var started, completed atomic.Int64
	var isDone atomic.Bool
	var group errgroup.Group
	for index := range threadsPerRead * len(reads) {
		group.Go(func() error {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for isLast := false; !isLast; {
				isLast = isDone.Load()
				lowest := completed.Load()
				version, err := reads[index%len(reads)](lowest)
				if highest := started.Load(); err != nil || version < lowest || version > highest {
					return errors.Join(err, fmt.Errorf("read %d saw version %d, expected %d to %d", index%len(reads), version, lowest, highest))
				}
			}
			return nil
		})
	}
	var err error
	for version := int64(1); version <= versionCount && err == nil; version++ {
		started.Store(version)
		err = change(version)
		completed.Store(version)
	}
	isDone.Store(true)
	require.NoError(f, errors.Join(err, group.Wait()))
}

// checkConcurrentChanges gives each version a new tree, a new mode of a directory, and a new marker.
func checkConcurrentChanges(f *fixture) {
	getMarker := func(version int64) string { return fmt.Sprint("live/marker", version) }
	buildTree := func(name string, version int64) error {
		return errors.Join(os.MkdirAll(f.onA(name+"/inner"), 0o755), os.WriteFile(f.onA(name+"/inner/file"), make([]byte, version), 0o644))
	}
	require.NoError(f, errors.Join(buildTree("live/tree", 0), os.Mkdir(f.onA(getMarker(0)), 0o755), os.MkdirAll(f.onA("quiet/mode"), 0o700)))
	runVersions(f, func(version int64) error {
		spare := fmt.Sprint("spare", version)
		return errors.Join(
			buildTree(spare, version),
			unix.Renameat2(unix.AT_FDCWD, f.onA(spare), unix.AT_FDCWD, f.onA("live/tree"), unix.RENAME_EXCHANGE),
			unix.Chmod(f.onA("quiet/mode"), 0o700+uint32(version)),
			unix.Mkdir(f.onA(getMarker(version)), 0o755),
			unix.Rmdir(f.onA(getMarker(version-1))),
		)
	}, func(int64) (int64, error) {
		var stat unix.Stat_t
		err := unix.Stat(f.onB("live/tree/inner/file"), &stat)
		return stat.Size, err
	}, func(int64) (int64, error) {
		var stat unix.Stat_t
		err := unix.Stat(f.onB("quiet/mode"), &stat)
		return int64(stat.Mode & 0o77), err
	}, func(lowest int64) (int64, error) {
		// The marker of the previous version must be gone. That of lowest is gone only in a later version.
		for _, version := range []int64{lowest + 1, lowest - 1, lowest} {
			descriptor, err := unix.Open(f.onB(getMarker(version)), unix.O_PATH|unix.O_CLOEXEC, 0)
			if !errors.Is(err, unix.ENOENT) {
				return version, errors.Join(err, unix.Close(descriptor))
			}
		}
		return lowest + 1, nil
	})
}

// checkCallsThatEndAtADirectory makes calls that send no request after the LOOKUP of a directory.
func checkCallsThatEndAtADirectory(f *fixture) {
	path := f.onB("outer/directory")
	require.NoError(f, os.MkdirAll(f.onA("outer/directory"), 0o755))
	require.ErrorIs(f, unix.Mkdir(path, 0o755), unix.EEXIST)
	_, err := os.Readlink(path)
	require.ErrorIs(f, err, unix.EINVAL)
	require.ErrorIs(f, unix.Unlink(path), unix.EISDIR)

	descriptor := int(f.openFile(path, unix.O_PATH).Fd())
	require.NoError(f, errors.Join(os.Rename(f.onA("outer/directory"), f.onA("moved")), os.Symlink("target", f.onA("outer/directory"))))
	require.NoError(f, errors.Join(os.Chmod(f.onA("moved"), 0o711), os.Mkdir(f.onA("moved/child"), 0o755)))
	var stat unix.Stat_t
	require.NoError(f, unix.Fstat(descriptor, &stat))
	require.EqualValues(f, unix.S_IFDIR|0o711, stat.Mode)
	require.NoError(f, unix.Fstatat(descriptor, "child", &stat, 0))
	target, err := os.Readlink(path)
	require.NoError(f, err)
	require.Equal(f, "target", target)
	require.NoError(f, unix.Unlink(path))
}

// checkRepeatedCalls repeats calls with equal arguments, and follows calls that leave a part of their walk unused.
func checkRepeatedCalls(f *fixture) {
	const name = "a/b/a/./c//file"
	require.NoError(f, os.MkdirAll(filepath.Dir(f.onA(name)), 0o755))
	path := f.onB("") + "/" + name
	var stat unix.Stat_t
	require.ErrorIs(f, unix.Stat(path, &stat), unix.ENOENT)
	f.writeFile(f.onA(name), "1")
	require.ErrorIs(f, unix.Stat(path+"/child", &stat), unix.ENOTDIR)
	require.EqualValues(f, 1, f.statPath(path).Size)
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	require.NoError(f, err)
	defer unix.Close(descriptor)
	f.writeFile(f.onA(name), "22")
	require.NoError(f, unix.Fstat(descriptor, &stat))
	require.EqualValues(f, 2, stat.Size)
	require.EqualValues(f, 2, f.statPath(f.onB("a/b/a")+"/c/../c/file").Size)

	directory := int(f.openFile(f.onB("a/b"), unix.O_PATH).Fd())
	// The kernel refuses this rename before it looks up the last component.
	require.ErrorIs(f, unix.Rename(f.onB("a/b/late"), filepath.Join(f.TempDir(), "other")), unix.EXDEV)
	f.writeFile(f.onA("a/b/late"), "")
	require.NoError(f, unix.Fstatat(directory, "late", &stat, 0))
}

// checkOwnChanges renames a directory and extends a file while other threads walk to them. An outdated
// reply would move the kernel's directory entry back, or lower its size of the file. Two of the reads
// return those without a request.
func checkOwnChanges(f *fixture) {
	const parent, pollInterval = "own/1/2/3/4/5/6/7/8/", 50 * time.Microsecond
	getPath := func(version int64) string { return f.onB(fmt.Sprint(parent, "name", version)) }
	require.NoError(f, os.MkdirAll(getPath(0), 0o755))
	link := fmt.Sprint("/proc/self/fd/", f.openFile(getPath(0), os.O_RDONLY).Fd())
	runVersions(f, func(version int64) error {
		return unix.Rename(getPath(version-1), getPath(version))
	}, func(lowest int64) (int64, error) {
		_ = unix.Access(getPath(lowest), unix.F_OK)
		return lowest, nil
	}, func(int64) (version int64, err error) {
		time.Sleep(pollInterval)
		target, err := os.Readlink(link)
		if err == nil {
			_, err = fmt.Sscanf(filepath.Base(target), "name%d", &version)
		}
		return version, err
	})

	file := f.openFile(f.onB(parent+"file"), os.O_CREATE|os.O_WRONLY|os.O_SYNC)
	descriptor := int(file.Fd())
	runVersions(f, func(version int64) error {
		_, err := file.WriteAt([]byte{1}, version-1)
		return err
	}, func(lowest int64) (int64, error) {
		return lowest, unix.Access(file.Name(), unix.F_OK)
	}, func(int64) (int64, error) {
		time.Sleep(pollInterval)
		var stat unix.Statx_t
		err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &stat)
		return int64(stat.Size), err
	})
}

func checkRevokedPermission(f *fixture) {
	runtime.LockOSThread() // Setfsuid applies to one thread.
	defer runtime.UnlockOSThread()
	require.NoError(f, os.MkdirAll(f.onA("public/private/child"), 0o755))
	for _, mode := range []uint32{0o755, 0o700, 0o755, 0o750} {
		require.NoError(f, unix.Chmod(f.onA("public/private"), mode))
		// AT_STATX_DONT_SYNC shows the mode that the LOOKUP has left in the kernel.
		var stat unix.Statx_t
		require.NoError(f, unix.Statx(unix.AT_FDCWD, f.onB("public/private"), unix.AT_STATX_DONT_SYNC, unix.STATX_MODE, &stat))
		require.EqualValues(f, unix.S_IFDIR|mode, stat.Mode)
		require.NoError(f, unix.Setfsuid(12345))
		err := unix.Statx(unix.AT_FDCWD, f.onB("public/private/child"), 0, unix.STATX_MODE, &stat)
		require.NoError(f, unix.Setfsuid(0))
		require.Equal(f, mode == 0o700, errors.Is(err, unix.EACCES), "mode %#o gave %v", mode, err)
	}
}
