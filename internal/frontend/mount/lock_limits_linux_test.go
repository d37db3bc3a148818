package mount_test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func tryFlock(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }

// TestLocksThatTheKernelDoesNotReport is not parallel, like TestLocks.
func TestLocksThatTheKernelDoesNotReport(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	f := newFixture(t)
	f.runCase("DirectoryLockExcludesSameMount", func(f *fixture) {
		require.NoError(f, tryFlock(f.openFile(f.onA(""), os.O_RDONLY)))
		require.ErrorIs(f, tryFlock(f.openFile(f.onA(""), os.O_RDONLY)), syscall.EAGAIN)
	})
	f.runCase("DirectoryLockGuardsCounter", func(f *fixture) {
		const script = `for _ in $(seq 10); do flock "$0" bash -c 'printf %2d $(($(< "$0") + 1)) 1<> "$0"' "$0/counter" || exit; done`
		f.writeFile(f.onA("counter"), " 0")
		var workers errgroup.Group
		for _, directory := range []string{f.onA(""), f.onA(""), f.onB("")} {
			workers.Go(exec.Command("bash", "-c", script, directory).Run)
		}
		require.NoError(f, workers.Wait())
		f.requireContents("counter", "30")
	})
	f.runCase("DirectoryLockEndsAtUnlock", func(f *fixture) {
		for _, directory := range []string{f.onA(""), f.onB(""), f.onA("")} {
			descriptor := int(f.openFile(directory, os.O_RDONLY).Fd())
			require.NoError(f, unix.Flock(descriptor, unix.LOCK_EX))
			f.writeFile(directory+"/file", "")
			require.NoError(f, unix.Flock(descriptor, unix.LOCK_UN))
		}
		for _, directory := range []string{f.onA(""), f.onB("")} {
			require.NoError(f, unix.Flock(int(f.openFile(directory, os.O_RDONLY).Fd()), unix.LOCK_SH))
			f.writeFile(directory+"/file", "")
		}
	})
	f.runCase("FlockEndsBeforeCloseReturns", func(f *fixture) {
		contender := f.openFile(f.onB("lock"), os.O_RDWR|os.O_CREATE)
		for range 50 {
			holder := f.openFile(f.onA("lock"), os.O_RDONLY)
			require.NoError(f, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
			require.NoError(f, holder.Close())
			require.NoError(f, tryFlock(contender))
			require.NoError(f, unix.Flock(int(contender.Fd()), unix.LOCK_UN))
		}
	})
	f.runCase("OFDLockEndsBeforeCloseReturns", func(f *fixture) {
		for index := range 50 {
			holder := f.openFile([]string{f.onA("lock"), f.onB("lock")}[index%2], os.O_RDWR|os.O_CREATE)
			require.NoError(f, setLock(holder, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 0))
			require.NoError(f, holder.Close())
		}
	})
	f.runCase("FlockOutlastsCloseOfDuplicate", func(f *fixture) {
		holder, contender := f.openOnBothMounts("lock")
		require.NoError(f, tryFlock(holder))
		f.repeatCalls(func() error {
			duplicate, err := unix.FcntlInt(holder.Fd(), unix.F_DUPFD_CLOEXEC, 0)
			if err != nil {
				return err
			}
			return unix.Close(duplicate)
		})
		for range 5 {
			require.ErrorIs(f, tryFlock(contender), syscall.EAGAIN)
		}
	})
}

func TestSecondHolderOfDirectoryLockIsRefused(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newFixture(t)
	// The second shell is a descendant of both holders.
	const script = `exec 8< "$0"; flock 8; echo first > "$0/file"; bash -c 'exec 9< "$0"; flock 9; echo second > "$0/file"; rm "$0/file"' "$1"; exit`
	output, err := exec.Command("bash", "-c", script, f.rootA, f.rootB).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "No locks available")
	f.requireContents("file", "first\n")
}
