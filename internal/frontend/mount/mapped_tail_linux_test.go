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
			f.runCase("Stores", func(f *fixture) { testStoresBesideTruncates(f, f.onB("file")) })
			f.runCase("Loads", testLoadsBesideTruncates)
			m.waitUntilUnused()
			require.NoError(t, m.stop())
			// The kernel repeats a READ that has failed, so only some failures give SIGBUS.
			require.NotContains(t, fmt.Sprint(m.command.Stderr), "request failed")

			allowLoss(t, lostStores)
			f.rootB = startMount(t, cluster, flags...).path
			f.runCase("ZerosAfterExtension", testStoreOfZerosAfterExtension)
			f.runCase("StoresBesideForeignAppends", func(f *fixture) { testStoresBesideTruncates(f, f.onA("file")) })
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
	truncateOnA := newTailTruncater(f.openFile(f.onA("file"), os.O_WRONLY), 2, false)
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
	err := repeatDuringTruncates(newTailTruncater(file, 1, true), measureTruncate, f.newTailAppender(f.onA("file")), statFile, func() error {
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

// repeatDuringTruncates repeats each step in a goroutine of its own while truncate runs 150 times. A fault is an error.
func repeatDuringTruncates(truncate func() error, steps ...func() error) error {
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
	for count := 0; err == nil && count < 150; count++ {
		err = truncate()
	}
	isDone.Store(true)
	return errors.Join(err, workers.Wait())
}

// If mayRefuseStores is set, fsync may report a refused store on the same mount, as the msync of the storing thread does.
func newTailTruncater(file *os.File, seed uint64, mayRefuseStores bool) func() error {
	random := rand.New(rand.NewPCG(seed, 0))
	return func() error {
		time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
		if err := file.Truncate(fixedSize + random.Int64N(5000)); err != nil {
			return err
		}
		if err := file.Sync(); !mayRefuseStores || !isRefusedStore(err) {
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

// testStoresBesideTruncates increments a counter. Only a refusal may undo increments, and only those that no msync has acknowledged.
func testStoresBesideTruncates(f *fixture, appenderPath string) {
	const offset = fixedSize - 8
	b := f.newRemappedFile(repeatByte(0, fixedSize), fixedSize, appenderPath != f.onB("file"))
	truncated := b.file
	if b.mayRefuse { // A descriptor with O_RDWR would prolong the poisoning.
		truncated = f.openFile(f.onB("file"), os.O_WRONLY)
	}
	var expected, acknowledged uint64
	var checkedRemapCount int
	checkCounter := func(actual uint64) error {
		minimum := expected
		if b.remapCount != checkedRemapCount {
			minimum = acknowledged
		}
		if actual < minimum || actual > expected {
			return fmt.Errorf("the counter is %d, expected %d to %d", actual, minimum, expected)
		}
		expected, checkedRemapCount = actual, b.remapCount
		return nil
	}
	incrementCounter := func() error {
		if err := checkCounter(binary.LittleEndian.Uint64(b.mapping[offset:])); err != nil {
			return err
		}
		expected++
		if binary.LittleEndian.PutUint64(b.mapping[offset:], expected); expected%4 != 0 {
			return nil
		}
		err := b.syncMapping()
		if err == nil {
			acknowledged = expected
		}
		return err
	}
	truncate := newTailTruncater(truncated, 1, b.mayRefuse)
	require.NoError(f, repeatDuringTruncates(truncate, f.newTailAppender(appenderPath), func() error { return b.useMapping(incrementCounter) }))
	require.NoError(f, b.useMapping(b.syncMapping))
	require.NoError(f, checkCounter(binary.LittleEndian.Uint64([]byte(readFile(f.T, f.onA("file")))[offset:])))
	require.Positive(f, acknowledged)
	b.requireStoreUnderLock(f, offset, string(binary.LittleEndian.AppendUint64(nil, expected+1)))
}

func testLoadsBesideTruncates(f *fixture) {
	file, mapping := f.mapReadOnlyOnB(repeatByte('s', fixedSize), fixedSize)
	truncateOnA := newTailTruncater(f.openFile(f.onA("file"), os.O_WRONLY), 2, false)
	err := repeatDuringTruncates(newTailTruncater(file, 1, false), truncateOnA, f.newTailAppender(f.onA("file")), f.newTailAppender(f.onB("file")), func() error {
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
	f.requireStoreOrRefusal(mapping, 0, "H")
	require.NoError(f, errors.Join(file.Truncate(13), unix.Flock(int(file.Fd()), unix.LOCK_EX)))
	mapping[0] = 'H'
	clear(mapping[7:10])
	require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
	f.requireContents("file", "Header,\x00\x00\x00ord")
}
