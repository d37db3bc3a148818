package mount_test

// These are known bugs that the protections against other bugs have introduced.

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestLocksAndWatchesFollowLinux(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newFixture(t)
	f.runCase("SharedLockOfFirstByte", testSharedLockOfFirstByte)
	f.runCase("WatchOfMovedDirectory", testWatchOfMovedDirectory)
}

func testSharedLockOfFirstByte(f *fixture) {
	a, b := f.openOnBothMounts("queue-lock")
	require.NoError(f, setLock(a, unix.F_SETLK, unix.F_RDLCK, 0, 1))
	require.NoError(f, setLock(b, unix.F_SETLK, unix.F_RDLCK, 0, 1))
	require.NoError(f, setLock(b, unix.F_SETLK, unix.F_UNLCK, 0, 1))

	require.ErrorIs(f, setLock(b, unix.F_SETLK, unix.F_WRLCK, 0, 1), unix.EAGAIN)
	require.NoError(f, setLock(b, unix.F_SETLK, unix.F_RDLCK, 0, 1))
}

// The kernel cannot move the dentry while a creation holds the lock of the old parent, so only a new watch is certain to work.
func testWatchOfMovedDirectory(f *fixture) {
	require.NoError(f, errors.Join(os.MkdirAll(f.onA("old/work"), 0o755), os.Mkdir(f.onA("new"), 0o755)))
	f.openFile(f.onA("old/work"), os.O_RDONLY)
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(f, err)
	defer unix.Close(watcher)
	_, err = unix.InotifyAddWatch(watcher, f.onA("old/work"), unix.IN_CREATE)
	require.NoError(f, err)
	for _, name := range []string{"old/x", "old/y", "old/z"} {
		f.repeatCalls(func() error { return errors.Join(os.Mkdir(f.onA(name), 0o755), unix.Rmdir(f.onA(name))) })
	}
	require.NoError(f, os.Rename(f.onB("old/work"), f.onB("new/work")))
	_, err = unix.InotifyAddWatch(watcher, f.onA("new/work"), unix.IN_CREATE)
	require.NoError(f, err)
	f.writeFile(f.onA("new/work/file"), "")
	_, err = unix.Read(watcher, make([]byte, 4096))
	require.NoError(f, err)
}
