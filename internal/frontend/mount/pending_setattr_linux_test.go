package mount_test

import (
	"fmt"
	"os"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestStoresBesideAttributeChanges(t *testing.T) {
	t.Parallel()
	root := newFixture(t)
	for index := range 4 {
		root.runCase(fmt.Sprint("File", index), testStoresBesideAttributeChanges)
	}
}

// Each reply to fchmod can have the size from before an append, and can be applied after the fstat.
func testStoresBesideAttributeChanges(f *fixture) {
	f.Parallel()
	const roundCount, recordSize = 400, 1500
	file, mapping := f.mapOnB("x", 1+roundCount*recordSize)
	descriptor, appender := int(file.Fd()), f.openFile(f.onA("file"), os.O_RDWR|os.O_APPEND|os.O_SYNC)
	var isDone atomic.Bool
	var changer errgroup.Group
	changer.Go(func() (err error) {
		for ; err == nil && !isDone.Load(); time.Sleep(time.Millisecond) {
			err = unix.Fchmod(descriptor, 0o644)
		}
		return err
	})
	defer func() {
		isDone.Store(true)
		require.NoError(f, changer.Wait())
	}()
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	for round := range roundCount {
		f.writeString(appender, repeatByte('x', recordSize))
		var status unix.Stat_t
		require.NoError(f, unix.Fstat(descriptor, &status))
		require.NotPanics(f, func() { mapping[status.Size-1] = 'y' }, "round %d", round)
		require.NoError(f, unix.Msync(mapping, unix.MS_SYNC), "round %d", round)
		stored := make([]byte, 1)
		_, err := appender.ReadAt(stored, status.Size-1)
		require.NoError(f, err)
		require.Equal(f, "y", string(stored), "round %d", round)
	}
}
