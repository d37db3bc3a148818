package mount_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// runOnMountVariants runs each of cases with a mount B of each kind.
func runOnMountVariants(t *testing.T, cases map[string]func(*fixture)) {
	t.Parallel()
	cluster := startCluster(t)
	rootA := startMount(t, cluster).path
	for variant, rootB := range map[string]string{
		"default":              startMount(t, cluster).path,
		"untraceable":          startUntracedMount(t, cluster).path,
		"buffered":             startMount(t, cluster, "--write-back").path,
		"buffered untraceable": startUntracedMount(t, cluster, "--write-back").path,
	} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			for name, test := range cases {
				(&fixture{T: t, cluster: cluster, rootA: rootA, rootB: rootB}).runCase(variant+" "+name, test)
			}
		})
	}
}

// raceRenames runs the same rename on both mounts, each after a random delay.
func (f *fixture) raceRenames(oldName, newName string, flags uint) (results [2]error) {
	var calls sync.WaitGroup
	for index, getPath := range []func(string) string{f.onA, f.onB} {
		calls.Go(func() {
			time.Sleep(rand.N(5 * time.Millisecond))
			results[index] = unix.Renameat2(unix.AT_FDCWD, getPath(oldName), unix.AT_FDCWD, getPath(newName), flags)
		})
	}
	calls.Wait()
	return results
}

func TestConcurrentRenames(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const roundCount = 60
	runOnMountVariants(t, map[string]func(*fixture){
		"one rename of a source succeeds": func(f *fixture) {
			for index := range roundCount {
				job := fmt.Sprint("job", index)
				if index%2 == 0 {
					f.writeFile(f.onA(job), "")
				} else {
					require.NoError(f, os.Mkdir(f.onA(job), 0o755))
				}
				require.ElementsMatch(f, []error{nil, unix.ENOENT}, f.raceRenames(job, job+".claimed", 0), job)
			}
		},
		"both exchanges apply": func(f *fixture) {
			f.writeFile(f.onA("left"), "left")
			f.writeFile(f.onA("right"), "right")
			for range roundCount {
				require.Equal(f, [2]error{}, f.raceRenames("left", "right", unix.RENAME_EXCHANGE))
				require.Equal(f, "left", readFile(f.T, f.onA("left")))
			}
		},
		"a source that has moved is missing": func(f *fixture) {
			f.writeFile(f.onB("job"), "data")
			require.NoError(f, unix.Rename(f.onA("job"), f.onA("claimed")))
			require.ErrorIs(f, unix.Rename(f.onB("job"), f.onB("claimed")), unix.ENOENT)
			f.requireContents("claimed", "data")
		},
		"a file that has moved has one page cache": func(f *fixture) {
			f.writeFile(f.onB("old"), "a")
			first := f.mapShared(f.openFile(f.onB("old"), os.O_RDWR), 1)
			require.NoError(f, unix.Rename(f.onA("old"), f.onA("new")))
			second := f.mapShared(f.openFile(f.onB("new"), os.O_RDWR), 1)
			first[0] = second[0] + 1
			require.Equal(f, "b", string(second))
		},
		"two links of a file both stay": func(f *fixture) {
			f.writeFile(f.onB("first"), "data")
			require.NoError(f, os.Link(f.onB("first"), f.onB("second")))
			require.NoError(f, unix.Rename(f.onB("first"), f.onB("second")))
			f.requireContents("first", "data")
			f.requireContents("second", "data")
		},
	})
}

func TestWritesUseNoStaleName(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runOnMountVariants(t, map[string]func(*fixture){
		"replaced file": func(f *fixture) {
			f.writeFile(f.onB("file"), "v1")
			f.writeFile(f.onB("temporary"), "v2")
			require.NoError(f, os.Rename(f.onA("temporary"), f.onA("file")))
			f.writeFile(f.onB("file"), "v3")
			f.requireContents("file", "v3")
		},
		"lock of a replaced file": func(f *fixture) {
			f.writeFile(f.onB("file"), "v1")
			f.writeFile(f.onA("temporary"), "v2")
			require.NoError(f, os.Rename(f.onA("temporary"), f.onA("file")))
			tryLock := func(path string, flag int) error {
				return unix.Flock(int(f.openFile(path, flag).Fd()), unix.LOCK_EX|unix.LOCK_NB)
			}
			require.NoError(f, tryLock(f.onA("file"), os.O_RDONLY))
			require.ErrorIs(f, tryLock(f.onB("file"), os.O_RDONLY), unix.EWOULDBLOCK)
			require.ErrorIs(f, tryLock(f.onB("file"), os.O_RDWR), unix.EWOULDBLOCK)
		},
		"removed file": func(f *fixture) {
			f.writeFile(f.onB("file"), "v1")
			require.NoError(f, os.Remove(f.onA("file")))
			_, err := os.OpenFile(f.onB("file"), os.O_WRONLY, 0)
			require.ErrorIs(f, err, unix.ENOENT)
		},
		"attributes of a replaced file": func(f *fixture) {
			replaceFile := func() {
				f.writeFile(f.onA("temporary"), "")
				require.NoError(f, os.Rename(f.onA("temporary"), f.onA("file")))
			}
			replaceFile()
			f.statPath(f.onB("file"))
			replaceFile()
			require.NoError(f, os.Chmod(f.onB("file"), 0o600))
			require.EqualValues(f, 0o600, f.statPath(f.onA("file")).Mode&0o777)
			replaceFile()
			require.NoError(f, unix.Setxattr(f.onB("file"), "user.name", nil, 0))
			require.NoError(f, unix.Removexattr(f.onA("file"), "user.name"))

			opened := f.openFile(f.onB("file"), os.O_RDONLY)
			replaceFile()
			require.NoError(f, opened.Chmod(0o400))
			require.NotEqualValues(f, 0o400, f.statPath(f.onA("file")).Mode&0o777)
		},
		"truncate of a rotated file": func(f *fixture) {
			f.writeFile(f.onB("log"), "old")
			require.NoError(f, os.Rename(f.onA("log"), f.onA("log.1")))
			f.writeFile(f.onA("log"), "new")
			require.NoError(f, os.Truncate(f.onB("log"), 1))
			f.requireContents("log", "n")
			f.requireContents("log.1", "old")
		},
		"replaced directory": func(f *fixture) {
			require.NoError(f, os.Mkdir(f.onB("directory"), 0o755))
			f.writeFile(f.onB("directory/existing"), "v1")
			for _, name := range []string{"existing", "created"} {
				require.NoError(f, os.Rename(f.onA("directory"), f.onA("before "+name)))
				require.NoError(f, os.Mkdir(f.onA("directory"), 0o755))
				f.writeFile(f.onB("directory/"+name), "v2")
				f.requireContents("directory/"+name, "v2")
			}
		},
		"replaced symbolic link": func(f *fixture) {
			require.NoError(f, os.Symlink("first", f.onB("current")))
			f.writeFile(f.onB("current"), "v1")
			require.NoError(f, errors.Join(os.Remove(f.onA("current")), os.Symlink("second", f.onA("current"))))
			f.writeFile(f.onB("current"), "v2")
			f.requireContents("first", "v1")
			f.requireContents("second", "v2")
		},
		"an unlinked file opens through its descriptor": func(f *fixture) {
			for _, getPath := range []func(string) string{f.onB, f.onA} {
				path := fmt.Sprint("/proc/self/fd/", f.openFile(f.onB("file"), os.O_CREATE).Fd())
				require.NoError(f, os.Remove(getPath("file")))
				f.writeFile(path, "data")
				require.Equal(f, "data", readFile(f.T, path))
			}
		},
		"constant replacement fails no open": func(f *fixture) {
			const roundCount = 100
			var replacer errgroup.Group
			replacer.Go(func() (err error) {
				for index := 0; index < roundCount && err == nil; index++ {
					err = errors.Join(os.WriteFile(f.onA("temporary"), nil, 0o644), os.Rename(f.onA("temporary"), f.onA("file")))
				}
				return err
			})
			defer func() { require.NoError(f, replacer.Wait()) }()
			for range roundCount {
				f.writeFile(f.onB("file"), "")
			}
		},
	})
}

// It is not parallel: another test's child could inherit the failed file, and keep it open past the mount's end.
func TestRenamePublishesOnlyCompleteFiles(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	root := newFixture(t, "--write-back")
	root.runCase("buffered writes are committed", func(f *fixture) {
		require.NoError(f, os.Mkdir(f.onB("staging"), 0o755))
		file := f.openFile(f.onB("staging/temporary"), os.O_CREATE|os.O_WRONLY)
		f.writeString(file, "a")
		require.NoError(f, os.Rename(f.onB("staging/temporary"), f.onB("staging/file")))
		f.requireContents("staging/file", "a")
		f.writeString(file, "b")
		require.NoError(f, os.Rename(f.onB("staging"), f.onB("final")))
		f.requireContents("final/file", "ab")
		f.writeFile(f.onB("other"), "")
		f.writeString(file, "c")
		require.NoError(f, unix.Renameat2(unix.AT_FDCWD, f.onB("other"), unix.AT_FDCWD, f.onB("final/file"), unix.RENAME_EXCHANGE))
		f.requireContents("other", "abc")
	})
	root.runCase("a failed close fails the rename", func(f *fixture) {
		allowLoss(f.T, lostUntracedWrites) // Without root, the mount can be untraced.
		f.writeFile(f.onB("file"), "v1")
		temporary := f.openFile(f.onB("temporary"), os.O_CREATE|os.O_WRONLY|os.O_APPEND)
		require.NoError(f, os.Truncate(f.onA("temporary"), 1<<60))
		f.writeString(temporary, "past the largest size")
		require.ErrorIs(f, temporary.Close(), unix.EFBIG)
		require.ErrorIs(f, os.Rename(f.onB("temporary"), f.onB("file")), unix.EFBIG)
		f.requireContents("file", "v1")
		require.ErrorIs(f, os.Link(f.onB("temporary"), f.onB("link")), unix.EFBIG)

		f.writeFile(f.onB("temporary"), "v2")
		require.NoError(f, os.Rename(f.onB("temporary"), f.onB("file")))
		f.requireContents("file", "v2")
	})
}

func TestLostLockFailsNoBufferedWriteOfAnotherProcess(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startClusterWithOptions(t, devcluster.Options{StorageCount: 3, Layout: deployment.Layout{SessionTimeout: 6 * time.Second}})
	paused := startMount(t, cluster, "--write-back")
	f := &fixture{T: t, cluster: cluster, rootA: paused.path, rootB: startMount(t, cluster).path}
	f.writeFile(f.onA("file"), "v1")
	// A newer sibling of the holder would be fenced, because it may be an adopted orphan.
	writer := exec.Command("sh", "-c", `read line; printf v2 > "$0" && mv "$0" "$1"`, f.onA("temporary"), f.onA("file"))
	writerInput, err := writer.StdinPipe()
	require.NoError(f, errors.Join(err, writer.Start()))
	defer writerInput.Close()
	time.Sleep(20 * time.Millisecond) // Start times are in ticks of 10 ms.
	holder := exec.Command("flock", "--no-fork", f.onA("lock"), "sh", "-c", "echo; exec sleep infinity")
	output, err := holder.StdoutPipe()
	require.NoError(f, errors.Join(err, holder.Start()))
	defer func() { _, _ = holder.Process.Kill(), holder.Wait() }()
	_, err = output.Read(make([]byte, 1))
	require.NoError(f, err)

	lock := f.openFile(f.onB("lock"), os.O_RDWR)
	require.NoError(f, paused.command.Process.Signal(syscall.SIGSTOP))
	err = unix.Flock(int(lock.Fd()), unix.LOCK_EX)
	require.NoError(f, errors.Join(err, paused.command.Process.Signal(syscall.SIGCONT)))

	require.NoError(f, errors.Join(writerInput.Close(), writer.Wait()))
	f.requireContents("file", "v2")
}
