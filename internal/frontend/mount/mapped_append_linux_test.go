package mount_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestStoresBesideAttributeChanges(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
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
	for round := range roundCount {
		f.writeString(appender, repeatByte('x', recordSize))
		var status unix.Stat_t
		require.NoError(f, unix.Fstat(descriptor, &status))
		err := storeAndSync(mapping, int(status.Size-1), "y")
		if errors.Is(err, errBus) {
			err = errors.Join(unix.Flock(descriptor, unix.LOCK_EX), storeAndSync(mapping, int(status.Size-1), "y"))
		}
		require.NoError(f, err, "round %d", round)
		stored := make([]byte, 1)
		_, err = appender.ReadAt(stored, status.Size-1)
		require.NoError(f, err)
		require.Equal(f, "y", string(stored), "round %d", round)
	}
}

// The permission check of each call sends a GETATTR under the inode's lock, while the mount cannot know that the reply
// to chmod has been applied. Each case takes the fastest of its rounds, so that only a wait for that lock fails it.
func TestCallUnderInodeLockAfterAttributeChange(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	skipUnlessMountsMayTrace(t)
	f := newFixture(t)
	measureCall := func(name string, call func(path string) error) time.Duration {
		shortest := time.Duration(math.MaxInt64)
		for range 3 {
			f.writeFile(f.onA(name), "")
			require.NoError(t, unix.Setxattr(f.onB(name), "user.a", []byte("old"), 0))
			require.NoError(t, exec.Command("chmod", "600", f.onB(name)).Run())
			f.writeFile(f.onA(name), "record")
			startTime := time.Now()
			require.NoError(t, call(f.onB(name)))
			shortest = min(shortest, time.Since(startTime))
		}
		return shortest
	}
	require.Less(t, measureCall("set", func(path string) error { return unix.Setxattr(path, "user.a", []byte("new"), 0) }), 2*time.Second)
	duration := measureCall("remove", func(path string) error { return unix.Removexattr(path, "user.a") })
	require.Less(t, duration, 2*time.Second)
}

// Each case stores into the mapping's last page, past the size that the kernel had before another mount's append.
func TestStoreIntoAppendedBytes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	root := newFixture(t)
	mapAndAppend := func(f *fixture) (*os.File, []byte) {
		file, mapping := f.mapOnB("header,", 4096)
		f.writeString(f.openFile(f.onA("file"), os.O_WRONLY|os.O_APPEND), "record")
		return file, mapping
	}
	root.runCase("AfterRead", func(f *fixture) {
		file, mapping := mapAndAppend(f)
		_, err := file.ReadAt(make([]byte, 6), 7)
		require.NoError(f, err)
		f.requireStoreOrRefusal(mapping, 7, "R")
	})
	root.runCase("WithoutCall", func(f *fixture) {
		_, mapping := mapAndAppend(f)
		f.requireStoreOrRefusal(mapping, 7, "R")
	})
	root.runCase("AfterReadOnlyLoad", func(f *fixture) {
		allowLoss(f.T, lostStores)
		_, mapping := mapAndAppend(f)
		require.NoError(f, unix.Mprotect(mapping, unix.PROT_READ))
		require.Equal(f, "record", string(mapping[7:13]))
		require.NoError(f, unix.Mprotect(mapping, unix.PROT_READ|unix.PROT_WRITE))
		f.requireStoreOrRefusal(mapping, 7, "R")
	})
	// The mount has not seen that the reply to chmod was applied, so it must find that out instead of refusing the new page.
	root.runCase("NewPageAfterAttributeChange", func(f *fixture) {
		file, mapping, readOnly := f.mapTwiceOnB()
		require.NoError(f, exec.Command("chmod", "600", f.onB("file")).Run())
		f.appendPageOnA(file)
		require.NoError(f, checkLoad(readOnly, pageSize, 'r'))
		require.NoError(f, storeAndSync(mapping, pageSize, "R"))
		require.Equal(f, "Record", readFile(f.T, f.onA("file"))[pageSize:])
	})
	for name, refreshSize := range map[string]func(*os.File, []byte) error{
		"AfterLock":  func(file *os.File, _ []byte) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX) },
		"AfterStat":  func(file *os.File, _ []byte) error { return unix.Fstat(int(file.Fd()), new(unix.Stat_t)) },
		"AfterMlock": func(_ *os.File, mapping []byte) error { return unix.Mlock(mapping) },
	} {
		root.runCase(name, func(f *fixture) {
			file, mapping := mapAndAppend(f)
			require.NoError(f, errors.Join(refreshSize(file, mapping), storeAndSync(mapping, 7, "R")))
			f.requireContents("file", "header,Record")
		})
	}
}
