package mount_test

import (
	"errors"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// punchAndOverwrite punches a hole into file in a thread that then runs followingWork, and fills the hole through mount A.
// That thread sends no further request, which would show the mount that its call has returned.
func (f *fixture) punchAndOverwrite(file *os.File, followingWork func()) {
	descriptor, result := int(file.Fd()), make(chan error, 1)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		result <- unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 4, 4)
		followingWork()
	}()
	require.NoError(f, <-result)
	f.writeAt(f.openFile(f.onA("file"), os.O_WRONLY), "rrrr", 4)
}

// A write from a mapping of its own file faults under the inode's lock, so no probe can confirm the hole during that fault.
func TestWriteFromMappingAfterFinishedHolePunch(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	skipUnlessMountsMayTrace(t)
	root := newFixture(t)
	for _, name := range []string{"AfterOpen", "AfterLock", "WithoutOpenOrLock"} {
		root.runCase(name, func(f *fixture) {
			file, mapping := f.mapOnB("............", 12)
			var isFinished atomic.Bool
			defer isFinished.Store(true)
			f.punchAndOverwrite(file, func() {
				for isRunning := true; isRunning; { // The thread stays runnable.
					isRunning = !isFinished.Load()
				}
			})
			switch name {
			case "AfterOpen":
				file = f.openFile(f.onB("file"), os.O_RDWR)
			case "AfterLock":
				require.NoError(f, setLock(file, unix.F_SETLK, unix.F_WRLCK, 0, 0))
			}
			_, err := unix.Pwrite(int(file.Fd()), mapping[4:6], 0)
			if name == "WithoutOpenOrLock" {
				knownbug.ExpectIntermittentFailure(f, "page12", func(t require.TestingT) { require.NoError(t, err) })
				if errors.Is(err, unix.EFAULT) {
					f.requireContents("file", "....rrrr....")
					return
				}
			}
			require.NoError(f, err)
			f.requireContents("file", "rr..rrrr....")
		})
	}
}

// A blocked write holds the inode's lock, so only the system call of the punch's thread shows that the punch has returned.
func TestStoreAfterFinishedHolePunch(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	skipUnlessMountsMayTrace(t)
	root := newFixture(t)
	root.runCase("SleepingThread", func(f *fixture) { testStoreAfterFinishedHolePunch(f, func() { <-f.Context().Done() }) })
	root.runCase("ExitedThread", func(f *fixture) { testStoreAfterFinishedHolePunch(f, func() {}) })
}

func testStoreAfterFinishedHolePunch(f *fixture, followingWork func()) {
	t := f.T
	stopped := startMount(t, f.cluster, "--leases=off")
	f.writeFile(f.onA("buffer"), "w")
	buffer := f.mapShared(f.openFile(stopped.path+"/"+f.directory+"/buffer", os.O_RDWR), 1)
	file, mapping := f.mapOnB("............", 12)
	f.punchAndOverwrite(file, followingWork)

	descriptor, result := int(file.Fd()), make(chan error, 1)
	f.runWhileStopped(stopped.command.Process.Pid, func() {
		go func() {
			_, err := unix.Pwrite(descriptor, buffer, 0)
			result <- err
		}()
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, catchFault(func() error { mapping[5] = 'X'; return nil }))
	})
	require.NoError(t, errors.Join(<-result, unix.Msync(mapping, unix.MS_SYNC)))
	f.requireContents("file", "w...rXrr....")
}
