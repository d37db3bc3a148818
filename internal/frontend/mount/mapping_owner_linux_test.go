package mount_test

import (
	"encoding/binary"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The test is not parallel, because a goroutine that waits in a page fault delays every other at a garbage collection.
func TestMappingsOnTwoMountsAreSharedMemory(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	f := newFixture(t, "--write-back")
	f.runCase("Mutex", testMutexInMappingHasOneHolder)
	f.runCase("Counters", testAtomicIncrementsInMappings)
	f.runCase("BufferedWrite", testMappedStoreFollowsBufferedWrite)
	f.runCase("LMDBLockFile", testLMDBLockFileBelongsToOneMount)
}

func (f *fixture) mapOnBothMounts(size int) (a, b []byte) {
	f.writeFile(f.onA("memory"), repeatByte(0, size))
	fileA, fileB := f.openOnBothMounts("memory")
	return f.mapShared(fileA, size), f.mapShared(fileB, size)
}

func getWord(mapping []byte, offset int) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&mapping[offset]))
}

func testMutexInMappingHasOneHolder(f *fixture) {
	holder, contender := f.mapOnBothMounts(4)
	for range 4 {
		require.Zero(f, getWord(contender, 0).Load())
		require.True(f, getWord(holder, 0).CompareAndSwap(0, 1))
		require.False(f, getWord(contender, 0).CompareAndSwap(0, 1))
		getWord(holder, 0).Store(0)
		holder, contender = contender, holder
	}
}

// Each worker keeps faulting while its mount gives up the pages, until it has seen the other mount's increments several times.
func testAtomicIncrementsInMappings(f *fixture) {
	const counterCount, stride, minHandoverCount = 4, 200 << 10, 10
	a, b := f.mapOnBothMounts(counterCount * stride)
	var roundCount, handoverCount atomic.Uint32
	var workers errgroup.Group
	for index, mapping := range [][]byte{a, b} {
		workers.Go(func() error {
			for deadline := time.Now().Add(hangTimeout); handoverCount.Load() < minHandoverCount && time.Now().Before(deadline); roundCount.Add(1) {
				for counter := range counterCount {
					getWord(mapping, counter*stride).Add(1)
				}
				if getWord(mapping, 4).Swap(uint32(index)) != uint32(index) {
					handoverCount.Add(1)
				}
			}
			return unix.Msync(mapping, unix.MS_SYNC)
		})
	}
	require.NoError(f, workers.Wait())
	require.GreaterOrEqual(f, int(handoverCount.Load()), minHandoverCount)
	contents := []byte(readFile(f.T, f.onA("memory")))
	for counter := range counterCount {
		require.Equal(f, roundCount.Load(), binary.NativeEndian.Uint32(contents[counter*stride:]))
	}
}

func testMappedStoreFollowsBufferedWrite(f *fixture) {
	a, b := f.mapOnBothMounts(4)
	f.writeString(f.openFile(f.onB("data"), os.O_WRONLY|os.O_CREATE), "record")
	getWord(b, 0).Store(1)
	require.EqualValues(f, 1, getWord(a, 0).Load())
	require.Equal(f, "record", readFile(f.T, f.onA("data")))
}

func testLMDBLockFileBelongsToOneMount(f *fixture) {
	for name, expected := range map[string]error{"lock.mdb": syscall.EAGAIN, "database-lock": syscall.EAGAIN, "other": nil} {
		a, b := f.openOnBothMounts(name)
		require.NoError(f, setLock(a, unix.F_SETLK, unix.F_WRLCK, 0, 1)) // Each side makes the calls of mdb_env_open.
		require.NoError(f, a.Truncate(4))
		getWord(f.mapShared(a, 4), 0).Store(0xBEEFC0DE)
		require.NoError(f, setLock(a, unix.F_SETLK, unix.F_RDLCK, 0, 1))
		require.NoError(f, setLock(a, unix.F_OFD_SETLK, unix.F_RDLCK, 0, 1))
		require.ErrorIs(f, setLock(b, unix.F_SETLK, unix.F_WRLCK, 0, 1), syscall.EAGAIN)
		require.ErrorIs(f, setLock(b, unix.F_SETLK, unix.F_RDLCK, 0, 1), expected, name)
	}
	a, b := f.openOnBothMounts("whole-file-lock")
	for _, file := range []*os.File{a, b} {
		require.NoError(f, setLock(file, unix.F_SETLK, unix.F_RDLCK, 0, 0))
		require.NoError(f, unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB))
	}
}

// The test is not parallel, because the child processes of other tests would close its descriptors, which writes pages back.
func TestLossOfMappingFencesItsProcess(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	allowLoss(t, lostStores)
	cluster := startClusterWithOptions(t, devcluster.Options{StorageCount: 3, Layout: deployment.Layout{SessionTimeout: 6 * time.Second}})
	paused := startMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootA: paused.path, rootB: startMount(t, cluster).path}
	f.writeFile(f.onA("memory"), repeatByte(0, 8))
	fileA, fileB := f.openOnBothMounts("memory")
	a, err := unix.Mmap(int(fileA.Fd()), 0, 8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	b := f.mapShared(fileB, 8)
	require.True(t, getWord(a, 4).CompareAndSwap(0, 1))

	f.runWhileStopped(paused.command.Process.Pid, func() { require.NoError(t, unix.Mlock(b)) }) // Unlike a load, this waits in a system call.
	require.NoError(t, storeAndSync(b, 4, "B"))
	require.ErrorIs(t, os.WriteFile(f.onA("guarded"), nil, 0o644), syscall.ENOLCK)
	require.Error(t, unix.Msync(a, unix.MS_SYNC))
	require.ErrorIs(t, storeAndSync(a, 4, "A"), errBus)
	require.ErrorIs(t, os.WriteFile(f.onA("guarded"), nil, 0o644), syscall.ENOLCK)
	f.requireContents("memory", "\x00\x00\x00\x00B\x00\x00\x00")

	require.NoError(t, unix.Munmap(a))
	_ = fileA.Close() // It can report the loss again.
	waitUntil(t, "the fence has ended", func() bool { return os.WriteFile(f.onA("guarded"), nil, 0o644) == nil })
}

func TestMappingOutlastsSessionIfNoOtherMountStores(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := startClusterWithOptions(t, devcluster.Options{StorageCount: 3, Layout: deployment.Layout{SessionTimeout: 6 * time.Second}})
	paused := startMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster).path, rootB: paused.path}
	_, mapping := f.mapOnB("..", 2)
	mapping[0] = '1'
	f.runWhileStopped(paused.command.Process.Pid, func() { time.Sleep(10 * time.Second) })
	require.NoError(t, storeAndSync(mapping, 1, "2"))
	f.requireContents("file", "12")
}
