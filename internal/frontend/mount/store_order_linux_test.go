package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// In each case, mount B stores into a mapping, and mount A then overwrites some of those bytes.
// The test is not parallel, because the child processes of other tests would close its descriptors, which writes pages back.
func TestStoreBeforeOverwrite(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	allowLoss(t, lostStores)
	const size = 16000
	cluster := startCluster(t)
	holder := startMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster).path, rootB: holder.path}
	for round := range 6 {
		written := []string{"\x00\x00\x00", "xxx"}[round%2]
		f.runCase(fmt.Sprint("OutdatedBlock", round), func(f *fixture) {
			f.writeFile(f.onB("file"), repeatByte('o', size))
			require.NoError(f, errors.Join(os.Truncate(f.onA("file"), 0), os.Truncate(f.onA("file"), size)))
			require.NoError(f, f.storeAndOverwrite(f.mapShared(f.openFile(f.onB("file"), os.O_RDWR), size), written))
		})
	}
	f.runCase("QueueOfWriters", func(f *fixture) {
		file, mapping := f.mapOnB(repeatByte(0, size), size)
		for range 4 {
			log := f.openFile(f.onB("file"), os.O_WRONLY|os.O_APPEND)
			f.repeatCalls(func() error { return writeWithFlags(log, "\n", 0, 0) })
		}
		for range 20 {
			f.writeAt(file, repeatByte(0, len(storedBytes)), storeOffset)
			if f.storeAndOverwrite(mapping, "\x00\x00\x00") != nil {
				break
			}
		}
	})
	f.runCase("DirtyPageWithoutStore", func(f *fixture) { // A write fault dirties a page, which can be evicted before the store.
		_, mapping := f.mapOnB(repeatByte(0, size), size)
		for range 4 {
			log := f.openFile(f.onB("file"), os.O_WRONLY|os.O_APPEND)
			f.repeatCalls(func() error { return writeWithFlags(log, "\n", 0, 0) })
		}
		for range 20 {
			require.NoError(f, catchFault(func() error {
				mapping[storeOffset] = 0
				f.overwriteStore("\x00")
				return unix.Msync(mapping, unix.MS_SYNC)
			}))
		}
	})
	f.runCase("DelayedWriteback", func(f *fixture) {
		_, mapping := f.mapOnB(repeatByte(0, size), size)
		copy(mapping[storeOffset:], storedBytes)
		f.runWhileStopped(holder.command.Process.Pid, func() { f.overwriteStore("\x00\x00\x00") })
		require.ErrorIs(f, f.syncOverwrittenStore(mapping, "\x00\x00\x00"), unix.EIO)
	})
}

// The stored bytes are in neither the first nor the last block.
const storedBytes, storeOffset = "secret", 5000

func (f *fixture) overwriteStore(written string) {
	f.writeAt(f.openFile(f.onA("file"), os.O_WRONLY), written, storeOffset)
}

func (f *fixture) storeAndOverwrite(mapping []byte, written string) error {
	copy(mapping[storeOffset:], storedBytes)
	f.overwriteStore(written)
	return f.syncOverwrittenStore(mapping, written)
}

// syncOverwrittenStore returns the result of msync. It requires that written has followed storedBytes, or that they were refused.
func (f *fixture) syncOverwrittenStore(mapping []byte, written string) error {
	earlier := storedBytes
	err := unix.Msync(mapping, unix.MS_SYNC)
	if err != nil {
		require.ErrorIs(f, err, unix.EIO)
		earlier = repeatByte(0, len(storedBytes))
	}
	require.Equal(f, written+earlier[len(written):], readFile(f.T, f.onA("file"))[storeOffset:][:len(storedBytes)])
	return err
}

// The test is not parallel, as above.
func TestLostStoresPoisonFileUntilItIsClosed(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	allowLoss(t, lostStores)
	cluster := startCluster(t)
	holder := startMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster).path, rootB: holder.path}
	f.writeFile(f.onA("file"), "....")
	file := f.openFile(f.onB("file"), os.O_RDWR)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	mapping[1] = 'B'
	f.runWhileStopped(holder.command.Process.Pid, func() { f.overwriteOnA("A") })
	for range 3 {
		require.ErrorIs(t, unix.Msync(mapping, unix.MS_SYNC), unix.EIO)
	}

	readOnly, err := unix.Mmap(int(f.openFile(f.onB("file"), os.O_RDONLY).Fd()), 0, 4, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(readOnly)) }()
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	require.ErrorIs(t, storeAndSync(mapping, 2, "B"), errBus)
	require.Equal(t, "A...", string(readOnly))
	require.True(t, isRefusedStore(storeAndSync(mapping, 2, "B")), "a store into the page of the read-only mapping")
	f.requireContents("file", "A...")

	require.NoError(t, unix.Munmap(mapping))
	_ = file.Close() // It can report the loss again.
	reopened := f.mapShared(f.openFile(f.onB("file"), os.O_RDWR), 4)
	waitUntil(t, "the old handle is released", func() bool { return <-startLoad(reopened, 0) == "A" })
	require.NoError(t, storeAndSync(reopened, 3, "B"))
	f.requireContents("file", "A..B")
}
