package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// TestLocks is not parallel, because a process that another test forks would delay the last close of a file.
func TestLocks(t *testing.T) {
	f := newFixture(t)
	f.runCase("ByteRangeLockPastTheEnd", testByteRangeLockPastTheEnd)
	f.runCase("AnyCloseReleasesProcessLocks", testAnyCloseReleasesProcessLocks)
	f.runCase("LocksSplitAndMerge", testLocksSplitAndMerge)
	f.runCase("DescriptionLocksEndWithLastClose", testDescriptionLocksEndWithLastClose)
	f.runCase("FlockUpgradesDoNotDeadlock", testFlockUpgradesDoNotDeadlock)
	f.runCase("InterruptedWaiterTakesNoLock", testInterruptedWaiterTakesNoLock)
	f.runCase("ManyWaitersExcludeEachOther", testManyWaitersExcludeEachOther)
	f.runCase("LocksMakeMappingsCoherent", testLocksMakeMappingsCoherent)
	f.runCase("SharedMemoryBelongsToOneMount", testSharedMemoryBelongsToOneMount)
	f.runCase("SDKLocksExcludeMounts", testSDKLocksExcludeMounts)
}

func setLock(file *os.File, command int, lockType int16, start, length int64) error {
	return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: lockType, Start: start, Len: length})
}

func (f *fixture) openOnBothMounts(name string) (a, b *os.File) {
	return f.openFile(f.onA(name), os.O_RDWR|os.O_CREATE), f.openFile(f.onB(name), os.O_RDWR)
}

// getConflict returns the type, start and length of the lock that prevents a write lock on a byte.
func (f *fixture) getConflict(file *os.File, offset int64) [3]int64 {
	query := unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: 1}
	require.NoError(f, unix.FcntlFlock(file.Fd(), unix.F_GETLK, &query))
	return [3]int64{int64(query.Type), query.Start, query.Len}
}

func testByteRangeLockPastTheEnd(f *fixture) {
	a, b := f.openOnBothMounts("file")
	require.NoError(f, setLock(a, unix.F_SETLK, unix.F_WRLCK, 1<<30, 1))
	require.ErrorIs(f, setLock(b, unix.F_SETLK, unix.F_WRLCK, 1<<30, 1), syscall.EAGAIN)
	require.NoError(f, setLock(b, unix.F_SETLK, unix.F_WRLCK, 1<<30+1, 1))
	f.writeString(a, "from A")
	require.NoError(f, a.Close())
	require.NoError(f, setLock(b, unix.F_SETLK, unix.F_WRLCK, 1<<30, 1))
	f.requireContents("file", "from A")
}

func testAnyCloseReleasesProcessLocks(f *fixture) {
	a, b := f.openOnBothMounts("file")
	require.NoError(f, setLock(a, unix.F_SETLK, unix.F_RDLCK, 0, 0))
	child := exec.Command("true")
	child.Stdin = a
	require.NoError(f, child.Run())
	require.Equal(f, [3]int64{unix.F_RDLCK, 0, 0}, f.getConflict(b, 7), "a child's close released its parent's lock")
	require.NoError(f, f.openFile(f.onA("file"), os.O_RDONLY).Close())
	require.NoError(f, setLock(b, unix.F_SETLK, unix.F_WRLCK, 0, 0))
}

func testLocksSplitAndMerge(f *fixture) {
	a, b := f.openOnBothMounts("file")
	require.NoError(f, setLock(a, unix.F_SETLK, unix.F_WRLCK, 10, 10))
	require.NoError(f, setLock(a, unix.F_SETLK, unix.F_WRLCK, 20, 10))
	require.Equal(f, [3]int64{unix.F_WRLCK, 10, 20}, f.getConflict(b, 29))
	require.NoError(f, setLock(a, unix.F_SETLK, unix.F_RDLCK, 15, 1))
	require.NoError(f, setLock(a, unix.F_SETLK, unix.F_UNLCK, 25, 1))
	require.Equal(f, [3]int64{unix.F_WRLCK, 10, 5}, f.getConflict(b, 14))
	require.Equal(f, [3]int64{unix.F_RDLCK, 15, 1}, f.getConflict(b, 15))
	require.Equal(f, [3]int64{unix.F_WRLCK, 16, 9}, f.getConflict(b, 16))
	require.EqualValues(f, unix.F_UNLCK, f.getConflict(b, 25)[0])
	require.EqualValues(f, unix.F_UNLCK, f.getConflict(a, 14)[0], "a process conflicts with itself")

	require.ErrorIs(f, setLock(a, unix.F_OFD_SETLK, unix.F_RDLCK, 14, 1), syscall.EAGAIN)
	require.NoError(f, setLock(a, unix.F_OFD_SETLK, unix.F_RDLCK, 15, 1))
}

func testDescriptionLocksEndWithLastClose(f *fixture) {
	for name, lock := range map[string]func(file *os.File) error{
		"ofd":   func(file *os.File) error { return setLock(file, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 1) },
		"flock": func(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) },
	} {
		a, b := f.openOnBothMounts(name)
		require.NoError(f, lock(a))
		descriptor, err := unix.FcntlInt(a.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		require.NoError(f, err)
		require.NoError(f, a.Close())
		require.ErrorIs(f, lock(b), syscall.EAGAIN)
		require.ErrorIs(f, lock(f.openFile(f.onA(name), os.O_RDWR)), syscall.EAGAIN)
		require.NoError(f, unix.Close(descriptor))
		waitUntil(f.T, "the lock is released", func() bool { return lock(b) == nil })
	}
}

func testFlockUpgradesDoNotDeadlock(f *fixture) {
	a, b := f.openOnBothMounts("file")
	require.NoError(f, errors.Join(unix.Flock(int(a.Fd()), unix.LOCK_SH), unix.Flock(int(b.Fd()), unix.LOCK_SH)))
	var upgrades errgroup.Group
	for _, file := range []*os.File{a, b} {
		upgrades.Go(func() error {
			return errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_EX), unix.Flock(int(file.Fd()), unix.LOCK_UN))
		})
	}
	require.NoError(f, upgrades.Wait())
}

func testInterruptedWaiterTakesNoLock(f *fixture) {
	a, b := f.openOnBothMounts("file")
	require.NoError(f, unix.Flock(int(a.Fd()), unix.LOCK_EX))
	// flock(1) ends its wait with a signal whose handler does not restart calls.
	waiter := exec.Command("flock", "--timeout", "0.2", "--conflict-exit-code", "42", "0")
	waiter.Stdin = b
	require.ErrorContains(f, waiter.Run(), "exit status 42")

	waiter = exec.Command("flock", "0")
	waiter.Stdin = b
	require.NoError(f, waiter.Start())
	time.Sleep(100 * time.Millisecond)
	require.NoError(f, waiter.Process.Kill())
	require.ErrorContains(f, waiter.Wait(), "killed")
	require.NoError(f, unix.Flock(int(a.Fd()), unix.LOCK_UN))
	require.NoError(f, unix.Flock(int(a.Fd()), unix.LOCK_EX|unix.LOCK_NB))
}

func testManyWaitersExcludeEachOther(f *fixture) {
	const waiterCount = 160
	f.writeFile(f.onA("counter"), "000")
	var waiters errgroup.Group
	for index := range waiterCount {
		file := f.openFile([]string{f.onA("counter"), f.onB("counter")}[index%2], os.O_RDWR)
		waiters.Go(func() error {
			defer runtime.KeepAlive(file)
			digits := make([]byte, 3)
			lockErr := setLock(file, unix.F_OFD_SETLKW, unix.F_WRLCK, 0, 3)
			_, readErr := file.ReadAt(digits, 0)
			count, parseErr := strconv.Atoi(string(digits))
			_, writeErr := file.WriteAt([]byte(strconv.Itoa(1001 + count))[1:], 0)
			return errors.Join(lockErr, readErr, parseErr, writeErr, file.Close())
		})
	}
	require.NoError(f, waiters.Wait())
	f.requireContents("counter", strconv.Itoa(waiterCount))
}

func testLocksMakeMappingsCoherent(f *fixture) {
	a, b := f.openOnBothMounts("file")
	f.writeString(a, "a")
	files, mappings := []*os.File{a, b}, make([][]byte, 2)
	for index, file := range files {
		_, err := file.Stat()
		require.NoError(f, err)
		mappings[index] = f.mapShared(file, 1)
	}
	for step := range 6 {
		require.NoError(f, setLock(files[step%2], unix.F_SETLKW, unix.F_WRLCK, 0, 0))
		mappings[step%2][0]++
		require.NoError(f, setLock(files[step%2], unix.F_SETLK, unix.F_UNLCK, 0, 0))
	}
	f.requireContents("file", "g")
}

func testSharedMemoryBelongsToOneMount(f *fixture) {
	a, b := f.openOnBothMounts("database-shm")
	require.NoError(f, setLock(a, unix.F_SETLK, unix.F_RDLCK, 128, 1))
	require.NoError(f, setLock(a, unix.F_OFD_SETLK, unix.F_RDLCK, 128, 1))
	require.ErrorIs(f, setLock(b, unix.F_SETLK, unix.F_RDLCK, 128, 1), syscall.EAGAIN)
	require.NoError(f, a.Close())
	require.NoError(f, setLock(b, unix.F_SETLKW, unix.F_RDLCK, 128, 1))
}

func (f *fixture) mapShared(file *os.File, size int) []byte {
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if errors.Is(err, unix.ENODEV) {
		f.Skip("MAP_SHARED with direct I/O needs Linux 6.6")
	}
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, unix.Munmap(mapping)) })
	return mapping
}

func testSDKLocksExcludeMounts(f *fixture) {
	mounted := f.openFile(f.onA("file"), os.O_RDWR|os.O_CREATE)
	client, err := blindfs.Connect(f.Context(), f.cluster.ConfigPath())
	require.NoError(f, err)
	defer client.Close()
	volume, err := client.Volume(f.Context(), "")
	require.NoError(f, err)
	file, err := volume.Open(f.Context(), f.directory+"/file")
	require.NoError(f, err)

	require.NoError(f, setLock(mounted, unix.F_SETLK, unix.F_WRLCK, 4, 1))
	isAcquired, err := file.TryLock(blindfs.SharedLock, 0, 5)
	require.NoError(f, err)
	require.False(f, isAcquired)
	require.NoError(f, file.Lock(blindfs.ExclusiveLock, 5, 0))
	require.NoError(f, file.Unlock(5, 2))
	require.Equal(f, [3]int64{unix.F_WRLCK, 7, 0}, f.getConflict(mounted, 1<<40))
	require.ErrorIs(f, file.Lock(blindfs.SharedLock, 2, 1<<63-1), os.ErrInvalid)
	require.NoError(f, file.Close())
	require.NoError(f, setLock(mounted, unix.F_SETLK, unix.F_WRLCK, 0, 0))
}

func TestLostLock(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := startClusterWithOptions(t, devcluster.Options{StorageCount: 3, Layout: deployment.Layout{SessionTimeout: 6 * time.Second}})
	paused := startMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootA: paused.path, rootB: startMount(t, cluster).path}
	a, b := f.openOnBothMounts("database")
	f.writeFile(f.onA("journal"), "journal")
	require.NoError(f, setLock(a, unix.F_SETLK, unix.F_WRLCK, 0, 0))

	require.NoError(f, paused.command.Process.Signal(syscall.SIGSTOP))
	err := setLock(b, unix.F_SETLKW, unix.F_WRLCK, 0, 0)
	require.NoError(f, errors.Join(err, paused.command.Process.Signal(syscall.SIGCONT)))
	f.writeString(b, "from B")
	require.NoError(f, b.Close())

	_, err = a.WriteString("from A")
	require.ErrorIs(f, err, syscall.ENOLCK)
	_, err = a.ReadAt(make([]byte, 1), 0)
	require.ErrorIs(f, err, syscall.ENOLCK)
	require.ErrorIs(f, setLock(a, unix.F_SETLK, unix.F_WRLCK, 0, 1), syscall.EIO)
	require.ErrorIs(f, os.Remove(f.onA("journal")), syscall.ENOLCK)
	require.Error(f, exec.Command("rm", f.onA("journal")).Run(), "a child of the holder changed a file")

	require.NoError(f, setLock(a, unix.F_SETLK, unix.F_UNLCK, 0, 0))
	f.requireContents("database", "from B")
	require.NoError(f, setLock(a, unix.F_SETLK, unix.F_WRLCK, 0, 0))
	require.NoError(f, os.Remove(f.onA("journal")))
}

// A shell runs `flock 9` on a descriptor of its own, so the process that takes the lock exits at once.
func TestLostLockOfInheritedDescriptor(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := startClusterWithOptions(t, devcluster.Options{StorageCount: 3, Layout: deployment.Layout{SessionTimeout: 6 * time.Second}})
	paused := startMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootA: paused.path, rootB: startMount(t, cluster).path}
	a, b := f.openOnBothMounts("lock")
	f.writeFile(f.onA("guarded"), "data")
	command := exec.Command("flock", "3")
	command.ExtraFiles = []*os.File{a}
	require.NoError(f, command.Run())

	require.NoError(f, paused.command.Process.Signal(syscall.SIGSTOP))
	err := unix.Flock(int(b.Fd()), unix.LOCK_EX)
	require.NoError(f, errors.Join(err, paused.command.Process.Signal(syscall.SIGCONT)))

	require.ErrorIs(f, os.Remove(f.onA("guarded")), syscall.ENOLCK)
	require.NoError(f, unix.Flock(int(a.Fd()), unix.LOCK_UN))
	require.NoError(f, os.Remove(f.onA("guarded")))
}
