package mount_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

// TestLocksThatTheKernelDoesNotReport is not parallel, like TestLocks.
func TestLocksThatTheKernelDoesNotReport(t *testing.T) {
	f := newFixture(t)
	tryLock := func(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }
	f.runCase("DirectoryLockExcludesOtherMounts", func(f *fixture) {
		require.NoError(f, tryLock(f.openFile(f.onA(""), os.O_RDONLY)))
		err := tryLock(f.openFile(f.onB(""), os.O_RDONLY))
		knownbug.ExpectFailure(f, "known33-directory", func(t require.TestingT) { require.ErrorIs(t, err, syscall.EAGAIN) })
	})
	f.runCase("FlockEndsBeforeCloseReturns", func(f *fixture) {
		contender, refusedCount := f.openFile(f.onB("lock"), os.O_RDWR|os.O_CREATE), 0
		for range 50 {
			holder := f.openFile(f.onA("lock"), os.O_RDONLY)
			require.NoError(f, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
			require.NoError(f, holder.Close())
			if err := tryLock(contender); err != nil {
				require.ErrorIs(f, err, syscall.EAGAIN)
				refusedCount++
			}
			require.NoError(f, unix.Flock(int(contender.Fd()), unix.LOCK_UN))
		}
		knownbug.ExpectIntermittentFailure(f, "known39-flock", func(t require.TestingT) { require.Zero(t, refusedCount) })
	})
}
