package mount_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// fixedSize is the part of a file that the truncates of these tests keep. It ends within a page.
const fixedSize = 9000

func TestMappingBesideChangesOfTail(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, flags := range map[string][]string{"Default": nil, "WriteBack": {"--write-back"}} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t)
			m := startMount(t, cluster, flags...)
			f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster).path, rootB: m.path}
			f.runCase("Stores", func(f *fixture) { require.NoError(f, f.storeBesideTruncates(f.onB("file"))) })
			f.runCase("Loads", testLoadsBesideTruncates)
			m.waitUntilUnused()
			require.NoError(t, m.stop())
			// The kernel repeats a READ that has failed, so only some failures give SIGBUS.
			require.NotContains(t, fmt.Sprint(m.command.Stderr), "request failed")

			allowLoss(t, lostStores)
			f.rootB = startMount(t, cluster, flags...).path
			f.runCase("ZerosAfterExtension", testStoreOfZerosAfterExtension)
			f.runCase("StoresBesideForeignAppends", func(f *fixture) {
				if err := f.storeBesideTruncates(f.onA("file")); !isRefusedStore(err) {
					require.NoError(f, err)
				}
			})
		})
	}
}

// This test and the next are not parallel: the garbage collector waits for a stalled page fault, and so stops every other test.
func TestTruncatesOfMappedFileDoNotStall(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	root := newFixture(t)
	for index := range 4 {
		root.runCase(fmt.Sprint("File", index), testTruncatesDoNotStall)
	}
}

func TestUntracedTruncatesOfMappedFileDoNotStall(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if os.Geteuid() != 0 {
		t.Skip("only root can drop a capability from the bounding set")
	}
	cluster := startCluster(t)
	untraced := startUntracedMount(t, cluster)
	root := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster).path, rootB: untraced.path}
	root.runCase("File", testTruncatesDoNotStall)
}

func testTruncatesDoNotStall(f *fixture) {
	f.Parallel()
	allowLoss(f.T, lostStores) // fuse4-stall
	file, mapping := f.mapOnB(repeatByte(0, fixedSize), fixedSize)
	var maxDuration time.Duration
	truncateOnA := newTailTruncater(f.openFile(f.onA("file"), os.O_WRONLY), 2)
	measureTruncate := func() error {
		defer func(startTime time.Time) { maxDuration = max(maxDuration, time.Since(startTime)) }(time.Now())
		return truncateOnA()
	}
	statFile := func() error {
		time.Sleep(4 * time.Millisecond)
		_, err := unix.Seek(int(file.Fd()), 0, unix.SEEK_END)
		return errors.Join(err, unix.Stat(file.Name(), new(unix.Stat_t)))
	}
	random := rand.New(rand.NewPCG(3, 0))
	store := func() error {
		if mapping[random.IntN(fixedSize)]++; random.IntN(4) != 0 {
			return nil
		}
		return unix.Msync(mapping, unix.MS_SYNC)
	}
	err := repeatDuringTruncates(file, measureTruncate, f.newTailAppender(f.onA("file")), statFile, func() error {
		if err := catchFault(store); !isRefusedStore(err) {
			return err
		}
		return nil
	})
	knownbug.ExpectIntermittentFailure(f, "fuse4-stall", func(t require.TestingT) {
		require.Less(t, maxDuration, 5*time.Second)
		require.NoError(t, err)
	})
}

// repeatDuringTruncates repeats each step in a goroutine of its own while file is truncated 150 times. A fault is an error.
func repeatDuringTruncates(file *os.File, steps ...func() error) error {
	var isDone atomic.Bool
	var workers errgroup.Group
	for _, step := range steps {
		workers.Go(func() (err error) {
			for ; err == nil && !isDone.Load(); time.Sleep(time.Millisecond) {
				err = catchFault(step)
			}
			return err
		})
	}
	var err error
	for truncate, count := newTailTruncater(file, 1), 0; err == nil && count < 150; count++ {
		err = truncate()
	}
	isDone.Store(true)
	return errors.Join(err, workers.Wait())
}

func newTailTruncater(file *os.File, seed uint64) func() error {
	random := rand.New(rand.NewPCG(seed, 0))
	return func() error {
		time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
		if err := file.Truncate(fixedSize + random.Int64N(5000)); err != nil {
			return err
		}
		if err := file.Sync(); !isRefusedStore(err) { // The thread that stores gets that error too.
			return err
		}
		return nil
	}
}

func (f *fixture) newTailAppender(path string) func() error {
	log := f.openFile(path, os.O_WRONLY|os.O_APPEND)
	return func() error {
		time.Sleep(10 * time.Millisecond)
		_, err := log.WriteString(repeatByte('x', 300))
		return err
	}
}

// storeBesideTruncates increments a counter until a store fails, and requires that the file has each acknowledged increment.
func (f *fixture) storeBesideTruncates(appenderPath string) error {
	file, mapping := f.mapOnB(repeatByte(0, fixedSize), fixedSize)
	counter, expected, acknowledged := mapping[fixedSize-8:], uint64(0), uint64(0)
	syncCounter := func() error {
		err := unix.Msync(mapping, unix.MS_SYNC)
		if err == nil {
			acknowledged = expected
		}
		return err
	}
	err := repeatDuringTruncates(file, f.newTailAppender(appenderPath), func() error {
		if actual := binary.LittleEndian.Uint64(counter); actual != expected {
			return fmt.Errorf("the counter is %d, expected %d", actual, expected)
		}
		expected++
		if binary.LittleEndian.PutUint64(counter, expected); expected%4 != 0 {
			return nil
		}
		return syncCounter()
	})
	if err == nil {
		err = syncCounter()
	}
	stored := binary.LittleEndian.Uint64([]byte(readFile(f.T, f.onA("file")))[fixedSize-8:])
	require.True(f, acknowledged <= stored && stored <= expected, "the counter is %d, expected %d to %d", stored, acknowledged, expected)
	return err
}

func testLoadsBesideTruncates(f *fixture) {
	file, mapping := f.mapReadOnlyOnB(repeatByte('s', fixedSize), fixedSize)
	err := repeatDuringTruncates(file, newTailTruncater(f.openFile(f.onA("file"), os.O_WRONLY), 2), f.newTailAppender(f.onA("file")), f.newTailAppender(f.onB("file")), func() error {
		if value := mapping[fixedSize-1]; value != 's' {
			return fmt.Errorf("loaded %q, expected 's'", value)
		}
		return nil
	})
	require.NoError(f, err)
}

// The page is first requested with a record past the kernel's size.
func testStoreOfZerosAfterExtension(f *fixture) {
	file, mapping := f.mapOnB("header,", 13)
	f.writeString(f.openFile(f.onA("file"), os.O_WRONLY|os.O_APPEND), "record")
	f.requireStoreOrRefusal(mapping, 0, "H", "header,record")
	require.NoError(f, errors.Join(file.Truncate(13), unix.Flock(int(file.Fd()), unix.LOCK_EX)))
	mapping[0] = 'H'
	clear(mapping[7:10])
	require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
	f.requireContents("file", "Header,\x00\x00\x00ord")
}
