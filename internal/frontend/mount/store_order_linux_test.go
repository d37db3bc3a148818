package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

// In each case, mount B stores into a mapping, and mount A then overwrites some of those bytes.
// The test is not parallel, because the child processes of other tests would close its descriptors, which writes pages back.
func TestStoreBeforeOverwrite(t *testing.T) {
	allowLoss(t, lostStores) // node1
	const size = 16000
	cluster := startCluster(t)
	holder := startMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster).path, rootB: holder.path}
	for round := range 6 {
		written := []string{"\x00\x00\x00", "xxx"}[round%2]
		f.runCase(fmt.Sprint("OutdatedBlock", round), func(f *fixture) {
			f.writeFile(f.onB("file"), repeatByte('o', size))
			require.NoError(f, errors.Join(os.Truncate(f.onA("file"), 0), os.Truncate(f.onA("file"), size)))
			f.storeAndOverwrite(f.mapShared(f.openFile(f.onB("file"), os.O_RDWR), size), written)(f)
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
			knownbug.ExpectIntermittentFailure(f, "node1", f.storeAndOverwrite(mapping, "\x00\x00\x00"))
		}
	})
	f.runCase("DelayedWriteback", func(f *fixture) {
		_, mapping := f.mapOnB(repeatByte(0, size), size)
		copy(mapping[storeOffset:], storedBytes)
		f.runWhileStopped(holder.command.Process.Pid, func() { f.overwriteStore("\x00\x00\x00") })
		knownbug.ExpectIntermittentFailure(f, "node1", f.syncOverwrittenStore(mapping, "\x00\x00\x00"))
	})
}

// The stored bytes are in neither the first nor the last block.
const storedBytes, storeOffset = "secret", 5000

func (f *fixture) overwriteStore(written string) {
	f.writeAt(f.openFile(f.onA("file"), os.O_WRONLY), written, storeOffset)
}

func (f *fixture) storeAndOverwrite(mapping []byte, written string) (check func(require.TestingT)) {
	copy(mapping[storeOffset:], storedBytes)
	f.overwriteStore(written)
	return f.syncOverwrittenStore(mapping, written)
}

// syncOverwrittenStore calls msync. check requires that it has succeeded, and that written has followed storedBytes.
func (f *fixture) syncOverwrittenStore(mapping []byte, written string) (check func(require.TestingT)) {
	err := unix.Msync(mapping, unix.MS_SYNC)
	actual := readFile(f.T, f.onA("file"))[storeOffset:][:len(storedBytes)]
	return func(t require.TestingT) {
		require.NoError(t, err)
		require.Equal(t, written+storedBytes[len(written):], actual)
	}
}
