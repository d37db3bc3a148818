package fragment

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// mountSmallFileSystem returns the directory of a new file system. It needs the right to mount.
func mountSmallFileSystem(t *testing.T, kind string) string {
	directory, image := t.TempDir(), filepath.Join(t.TempDir(), "image")
	commands := [][]string{{"mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", directory}}
	if kind != "tmpfs" {
		size := map[string]string{"ext4": "64M", "xfs": "300M"}[kind]
		commands = [][]string{{"truncate", "-s", size, image}, {"mkfs." + kind, "-q", image}, {"mount", "-o", "loop", image, directory}}
	}
	for _, command := range commands {
		if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Skipf("%q: %v: %s", command, err, output)
		}
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	return directory
}

// competingFS lets another file take all free space before each operation that frees or could
// allocate some, like a program that always wins the race.
type competingFS struct {
	vfs.FS
	isActive   atomic.Bool
	mutex      sync.Mutex
	competitor *os.File
	takenBytes atomic.Int64
}

func (f *competingFS) takeFreeSpace() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for size := int64(16 << 20); size >= 1024 && f.isActive.Load(); {
		if syscall.Fallocate(int(f.competitor.Fd()), 0, f.takenBytes.Load(), size) == nil {
			f.takenBytes.Add(size)
		} else {
			size /= 4
		}
	}
}

func (f *competingFS) Remove(name string) error {
	defer f.takeFreeSpace()
	return f.FS.Remove(name)
}

func (f *competingFS) Rename(oldName, newName string) error {
	f.takeFreeSpace()
	return f.FS.Rename(oldName, newName)
}

func TestTruncatesAndDeletionsFreeSpaceWhileAnotherProgramTakesAll(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, kind := range []string{"tmpfs", "ext4", "xfs"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			directory := mountSmallFileSystem(t, kind)
			competitor, err := os.Create(filepath.Join(directory, "competitor"))
			require.NoError(t, err)
			defer competitor.Close()
			disk := &competingFS{FS: vfs.Default, competitor: competitor}
			s := openStore(t, disk, func(options *Options) {
				options.Directory, options.SegmentSize, options.CacheBytes = filepath.Join(directory, "store"), 512<<10, 64<<20
			})
			releaseSpace := func() {
				disk.isActive.Store(false)
				disk.takeFreeSpace() // Waits for a call in progress.
				require.NoError(t, competitor.Truncate(0))
			}
			defer releaseSpace()
			const fragmentCount = 300
			for id := range fragmentCount {
				mustPut(t, s, newRange(id, 0, 16))
			}
			waitUntil := func(isReached func() bool) { require.Eventually(t, isReached, 2*time.Minute, 20*time.Millisecond) }
			waitUntil(func() bool { return s.log.GetUsage().ReserveFileBytes > 0 && s.getSpace().ballastBytes > 0 })
			disk.isActive.Store(true)
			disk.takeFreeSpace()

			// The store has not noticed yet, so it learns of the full disk from a truncate's own write.
			edgeID := fragmentCount
			putEdges := func(count int) {
				for range count {
					require.NoError(t, putBlocks(s, newRange(edgeID, 0, 1), true))
					edgeID++
				}
			}
			putEdges(30)
			waitUntil(s.IsDiskFull)
			require.ErrorIs(t, putBlocks(s, newRange(1000, 0, 16), false), errcode.NoSpace)

			// No segment becomes empty, so freeing space takes copying.
			takenBytes := disk.takenBytes.Load()
			for id := range fragmentCount {
				mustApply(t, s, Erase, newRange(id, 2, 14))
			}
			waitUntil(func() bool { return disk.takenBytes.Load()-takenBytes > 12<<20 && s.GetStats().GarbageBytes < 256<<10 })
			putEdges(200) // They exceed the reserve files that the store had at first.

			releaseSpace()
			waitUntil(func() bool { return !errors.Is(putBlocks(s, newRange(1000, 0, 16), false), errcode.NoSpace) })
			waitUntil(func() bool { return s.Checkpoint() == nil })
			require.NoError(t, s.Close())
			s = openStore(t, disk, func(options *Options) { *options = s.options; options.FS = vfs.Default })
			for id := range edgeID {
				requireReadable(t, s, newRange(id, 0, 1))
			}
		})
	}
}

func TestStartOnFullDiskTakesSpaceFromReserveFiles(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	directory := mountSmallFileSystem(t, "ext4")
	s := openStore(t, vfs.Default, func(options *Options) { options.Directory = filepath.Join(directory, "store") })
	mustPut(t, s, newRange(1, 0, 16))
	require.Eventually(t, func() bool { return s.getSpace().ballastBytes > 0 }, time.Minute, 20*time.Millisecond)
	require.NoError(t, s.Close())
	require.NoError(t, s.releaseBallast())
	competitor, err := os.Create(filepath.Join(directory, "competitor"))
	require.NoError(t, err)
	defer competitor.Close()
	disk := &competingFS{competitor: competitor}
	disk.isActive.Store(true)
	disk.takeFreeSpace()
	timer := time.AfterFunc(time.Minute, func() { _ = competitor.Truncate(0) })
	s = openStore(t, vfs.Default, func(options *Options) { options.Directory = s.options.Directory })
	require.True(t, timer.Stop(), "the start waited until the other program had freed its space")
	requireReadable(t, s, newRange(1, 0, 16))
	require.NoError(t, putBlocks(s, newRange(2, 0, 1), true))
}
