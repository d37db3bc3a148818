package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/base/sparse"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// Only the first store into a dirty page changes the file's times. The test needs a real clock.
func TestRerunCopiesSecondStoreIntoMapping(t *testing.T) {
	directory, checkpoints := t.TempDir(), t.TempDir()
	file, err := os.Create(filepath.Join(directory, "source"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Truncate(1))
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	mapping[0] = '1'
	time.Sleep(timestampGranularity)
	info, err := file.Stat()
	require.NoError(t, err)

	var copied string
	c := newUploader(nil, Options{Progress: &Progress{}})
	c.copyContent = func(context.Context, *item) error { copied += string(mapping); return nil }
	c.getDestinationVersion = func(context.Context, string) fileVersion { return fileVersion{key: copied, info: info} }
	runCopy := func() {
		c.checkpoint = openCheckpoint(checkpoints, "source", "destination")
		require.NoError(t, c.copyFile(t.Context(), &item{source: file.Name(), info: info}))
		c.checkpoint.close(true)
	}
	runCopy()
	mapping[0] = '2'
	runCopy()
	require.Equal(t, "12", copied)
}

func TestFileInMemoryHasNoReliableVersion(t *testing.T) {
	descriptor, err := unix.MemfdCreate("source", 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	require.ErrorIs(t, writeBackPages(fmt.Sprint("/proc/self/fd/", descriptor)), errors.ErrUnsupported)
}

// createMappedFile returns a shared mapping of a new file, in which every page is writable without a fault.
func createMappedFile(t *testing.T, path string, size int) []byte {
	require.NoError(t, os.WriteFile(path, make([]byte, size), 0o600))
	mapping := mapFile(t, path, size)
	clear(mapping)
	return mapping
}

func mapFile(t *testing.T, path string, size int) []byte {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	return mapping
}

func createTmpfsDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("/dev/shm", "blindfs-test-") //nolint:usetesting // t.TempDir is not in tmpfs.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func TestPutRepeatsAfterStoresIntoMapping(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	descriptor, err := unix.MemfdCreate("source", 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	for name, path := range map[string]string{"disk": filepath.Join(t.TempDir(), "source"), "tmpfs": fmt.Sprint("/proc/self/fd/", descriptor)} {
		t.Run(name, func(t *testing.T) {
			const size = 48 << 20 // More than Put buffers.
			mapping := createMappedFile(t, path, size)
			runWithVolume(t, func(t *testing.T, cluster *simcluster.Cluster, volume *vfs.Volume) {
				cluster.Net.SetHostFaults("client", simnet.Faults{MinDelay: 10 * time.Millisecond, MaxDelay: 10 * time.Millisecond})
				progress, result := &Progress{}, make(chan error, 1)
				go func() { result <- Put(t.Context(), volume, path, "/file", Options{Progress: progress}) }()
				for progress.ByteCount.Load() == 0 && len(result) == 0 {
					time.Sleep(time.Millisecond)
				}
				synctest.Wait()
				require.Less(t, progress.ByteCount.Load(), int64(size))
				mapping[0], mapping[size-1] = 1, 1
				require.NoError(t, <-result)
				stored, err := volume.ReadFile(t.Context(), "/file")
				require.NoError(t, err)
				require.Equal(t, []byte{1, 1}, []byte{stored[0], stored[size-1]})
			})
		})
	}
}

// In tmpfs, a load makes the page writable, so the store changes no time.
func TestGetRerunReplacesStoreIntoMappingInTmpfs(t *testing.T) {
	runWithVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		createLinkedNames(t, volume, "1", "file")
		destination, options := createTmpfsDirectory(t), Options{Recursive: true, CheckpointDirectory: t.TempDir()}
		require.NoError(t, Get(t.Context(), volume, "/tree", destination, options))
		mapping := mapFile(t, filepath.Join(destination, "file"), 1)
		require.Equal(t, "1", string(mapping))
		mapping[0] = '2'
		require.NoError(t, Get(t.Context(), volume, "/tree", destination, options))
		requireLocalContents(t, filepath.Join(destination, "file"), "1")
	})
}

// The version of a file that is not recent decides without a second read. The test needs a real clock.
func TestSourceFileFailsAfterStoreIntoDirtyPage(t *testing.T) {
	requireStoreFailsSourceFile(t, t.TempDir())
}

func requireStoreFailsSourceFile(t *testing.T, directory string) {
	path := filepath.Join(directory, "source")
	mapping := createMappedFile(t, path, 2)
	time.Sleep(timestampGranularity)
	source := openSourceFile(t, path)
	_, err := source.Read(make([]byte, 1))
	require.NoError(t, err)
	mapping[0], mapping[1] = 1, 1
	_, err = io.ReadAll(source)
	require.ErrorIs(t, err, errSourceChanged)
}

func openSourceFile(t *testing.T, path string) *sourceFile {
	file, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	info, err := file.Stat()
	require.NoError(t, err)
	source, err := newSourceFile(t.Context(), file, item{source: path, info: info}, &Progress{})
	require.NoError(t, err)
	return source
}

func TestSourceFileAcceptsUnchangedAndGeneratedContents(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "preallocated"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, 8<<20))
	for _, offset := range []int64{5, 3<<20 - 2} {
		_, err = file.WriteAt([]byte("data"), offset)
		require.NoError(t, err)
	}
	for _, path := range []string{file.Name(), "/proc/sys/kernel/random/uuid"} {
		reader := sparse.NewReader(openSourceFile(t, path), 1000)
		for chunk := (sparse.Chunk{}); !chunk.IsLast; {
			chunk, err = reader.ReadChunk(nil)
			require.NoError(t, err, path)
		}
	}
}

// mountOverlay returns an overlay whose upper layer is in tmpfs.
func mountOverlay(t *testing.T) string {
	layers, mountpoint := createTmpfsDirectory(t), t.TempDir()
	for _, name := range []string{"lower", "upper", "work"} {
		require.NoError(t, os.Mkdir(filepath.Join(layers, name), 0o700))
	}
	if err := unix.Mount("overlay", mountpoint, "overlay", 0, fmt.Sprintf("lowerdir=%[1]s/lower,upperdir=%[1]s/upper,workdir=%[1]s/work", layers)); err != nil {
		t.Skipf("cannot mount overlayfs: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountpoint, unix.MNT_DETACH)) })
	return mountpoint
}

func TestSourceFileFailsAfterStoreIntoOverlay(t *testing.T) {
	requireStoreFailsSourceFile(t, mountOverlay(t))
}

func TestRerunComparesContentsWithoutWriteBack(t *testing.T) {
	for name, createDirectory := range map[string]func(*testing.T) string{"tmpfs": createTmpfsDirectory, "overlay": mountOverlay} {
		t.Run(name, func(t *testing.T) {
			const size = 3 * checksumBlockSize
			source, destination := createDirectory(t), createDirectory(t)
			sourceMapping := createMappedFile(t, filepath.Join(source, "file"), size)
			sourceMapping[checksumBlockSize] = 1
			runWithVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
				options := Options{Recursive: true, CheckpointDirectory: t.TempDir(), Progress: &Progress{}}
				putTree := func() error {
					c := newUploader(volume, options)
					c.getSourceVersion = func(ctx context.Context, path string) fileVersion {
						version := getLocalVersion(ctx, path)
						version.isRecent = false // The simulated clock precedes every change time.
						return version
					}
					return c.run(t.Context(), source, "/tree")
				}
				getTree := func() error { return Get(t.Context(), volume, "/tree", destination, options) }
				requireOneCopy := func(copyTree func() error) {
					for _, expected := range []int64{0, 1, 1} {
						require.NoError(t, copyTree())
						require.Equal(t, expected, options.Progress.SkippedFileCount.Swap(0))
					}
				}
				requireOneCopy(putTree)
				sourceMapping[0] = 2
				requireOneCopy(putTree)

				requireOneCopy(getTree)
				copyMapping := mapFile(t, filepath.Join(destination, "file"), size)
				require.Equal(t, sourceMapping, copyMapping)
				copyMapping[0] = 3
				requireOneCopy(getTree)
				requireLocalContents(t, filepath.Join(destination, "file"), string(sourceMapping))
			})
		})
	}
}
