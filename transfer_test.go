package blindfs_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

const chunkSize = 4 << 20

func generateData(size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return string(data)
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestPutAndGetAroundChunkBoundaries(t *testing.T) {
	ctx, volume := createVolume(t)
	for _, size := range []int{0, 1, 4096, chunkSize - 1, chunkSize, chunkSize + 1, 10*chunkSize + 5000} {
		data := generateData(size)
		actualSize, err := volume.Put(ctx, "/file", strings.NewReader(data), blindfs.PutOptions{})
		require.NoError(t, err)
		require.EqualValues(t, size, actualSize)
		requireContents(t, volume, "/file", data)
	}
}

func TestPutFitsAQuota(t *testing.T) {
	const size = 3*chunkSize + 5000
	ctx, volume := createVolumeWithQuota(t, 13)
	data := generateData(size)
	_, err := volume.Put(ctx, "/file", strings.NewReader(data), blindfs.PutOptions{})
	require.NoError(t, err)
	requireContents(t, volume, "/file", data)
}

func TestPutAndRestoreFillAQuota(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const limitMiB = 13
	// The probe of createVolumeWithQuota has one block.
	data := generateData(limitMiB<<20 - 2*4096 + 5)
	ctx, volume := createVolumeWithQuota(t, limitMiB)
	_, err := volume.Put(ctx, "/file", strings.NewReader(data), blindfs.PutOptions{})
	require.NoError(t, err)
	requireContents(t, volume, "/file", data)

	require.NoError(t, volume.CreateSnapshot(ctx, "full"))
	snapshot, err := volume.OpenSnapshot(ctx, "full")
	require.NoError(t, err)
	require.NoError(t, volume.Remove(ctx, "/file"))
	// The blocks are free once the file is reclaimed.
	require.Eventually(t, func() bool { return volume.Restore(ctx, snapshot, "/file", "/file") == nil }, 2*time.Minute, time.Second)
	requireContents(t, volume, "/file", data)
}

func TestPutLeavesTheRestOfAQuotaToOthers(t *testing.T) {
	ctx, volume := createVolumeWithQuota(t, 45)
	var otherErr error
	putOther := readerFunc(func([]byte) (int, error) {
		time.Sleep(time.Second) // The usage reaches the other shards.
		_, otherErr = volume.Put(ctx, "/other", strings.NewReader(generateData(4*chunkSize)), blindfs.PutOptions{})
		return 0, io.EOF
	})
	_, err := volume.Put(ctx, "/file", io.MultiReader(strings.NewReader(generateData(2*chunkSize+5000)), putOther), blindfs.PutOptions{})
	require.NoError(t, err)
	require.NoError(t, otherErr)
}

func createVolumeWithQuota(t *testing.T, limitMiB int64) (context.Context, *blindfs.Volume) {
	ctx, name := t.Context(), "quota-"+strconv.FormatUint(rand.Uint64(), 16)
	client, err := blindfs.Connect(ctx, "")
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	require.NoError(t, client.CreateVolume(ctx, name))
	output, err := exec.Command(devclustertest.GetExecutable(t), "quota", name, "--limit", strconv.FormatInt(limitMiB, 10)+"MiB").CombinedOutput()
	require.NoError(t, err, "%s", output)
	volume, err := client.Volume(ctx, name)
	require.NoError(t, err)
	// The limit reaches each shard's leader through its own replica of the cluster group.
	probe, err := volume.Create(ctx, "/probe")
	require.NoError(t, err)
	defer probe.Close()
	for probe.Truncate((limitMiB+1)<<20) == nil {
		require.NoError(t, probe.Truncate(0))
	}
	return ctx, volume
}

func TestPutAttributes(t *testing.T) {
	ctx, volume := createVolume(t)
	modifyTime := time.Unix(1000, 1)
	for _, size := range []int{1, chunkSize + 1} {
		_, err := volume.Put(ctx, "/file", strings.NewReader(generateData(size)), blindfs.PutOptions{Mode: 0o600, ModTime: modifyTime})
		require.NoError(t, err)
		info, err := volume.Stat(ctx, "/file")
		require.NoError(t, err)
		require.True(t, modifyTime.Equal(info.ModTime()))
	}
	require.NoError(t, volume.WriteFile(ctx, "/file", nil, 0o666))
	info, err := volume.Stat(ctx, "/file")
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())
	require.ErrorIs(t, volume.WriteFile(ctx, "/", nil, 0o644), blindfs.ErrIsDirectory)
}

func TestWriteFileKeepsTheInode(t *testing.T) {
	ctx, volume := createVolume(t)
	require.NoError(t, volume.WriteFile(ctx, "/file", []byte("old"), 0o644))
	require.NoError(t, volume.Link(ctx, "/file", "/link"))
	for _, size := range []int{chunkSize + 1, 4096, 0, 1} {
		require.NoError(t, volume.WriteFile(ctx, "/file", []byte(generateData(size)), 0o644))
		requireContents(t, volume, "/link", generateData(size))
	}
}

func TestNoReplace(t *testing.T) {
	ctx, volume := createVolume(t)
	for _, size := range []int{1, chunkSize + 1} {
		path := "/" + strconv.Itoa(size)
		createMeanwhile := readerFunc(func([]byte) (int, error) {
			require.NoError(t, volume.WriteFile(ctx, path, []byte("first"), 0o644))
			return 0, io.EOF
		})
		_, err := volume.Put(ctx, path, io.MultiReader(strings.NewReader(generateData(size)), createMeanwhile), blindfs.PutOptions{NoReplace: true})
		require.True(t, os.IsExist(err), err)
		require.NoError(t, volume.WriteFile(ctx, "/other", nil, 0o644))
		require.True(t, os.IsExist(volume.RenameNoReplace(ctx, "/other", path)))
		requireContents(t, volume, path, "first")
	}
	require.NoError(t, volume.RenameNoReplace(ctx, "/other", "/new"))
	require.True(t, os.IsNotExist(getError(volume.Stat(ctx, "/other"))))
}

func TestExtendedAttributes(t *testing.T) {
	ctx, volume := createVolume(t)
	options := blindfs.PutOptions{ExtendedAttributes: map[string][]byte{"user.a": {1}, "user.b": {2}}}
	require.NoError(t, getError(volume.Put(ctx, "/file", strings.NewReader(""), options)))
	require.NoError(t, volume.SetExtendedAttribute(ctx, "/file", "user.c", []byte{3}))
	for range 2 {
		require.NoError(t, volume.RemoveExtendedAttribute(ctx, "/file", "user.b"))
	}
	actual, err := volume.ExtendedAttributes(ctx, "/file")
	require.NoError(t, err)
	require.Equal(t, map[string][]byte{"user.a": {1}, "user.c": {3}}, actual)
}

func TestFileMethodsOfPackageOS(t *testing.T) {
	ctx, volume := createVolume(t)
	file, err := volume.Create(ctx, "/file")
	require.NoError(t, err)
	data := generateData(chunkSize)
	require.NoError(t, getError(file.WriteString("a")))
	before, err := file.Stat()
	require.NoError(t, err)
	require.NoError(t, getError(io.Copy(file, io.LimitReader(strings.NewReader(data), chunkSize))))
	require.NoError(t, errors.Join(file.Chmod(0o600), file.Chown(7, 8), file.Sync()))
	require.ErrorIs(t, file.Lock(0, 0, 0), fs.ErrInvalid)
	require.ErrorIs(t, volume.Chown(ctx, "/file", 1<<32, 0), fs.ErrInvalid)
	require.ErrorIs(t, (*blindfs.File)(nil).Close(), fs.ErrInvalid)
	require.NoError(t, file.Close())
	require.ErrorIs(t, file.Sync(), fs.ErrClosed)
	requireContents(t, volume, "/file", "a"+data)

	require.NoError(t, errors.Join(volume.Symlink(ctx, "file", "/link"), volume.Lchown(ctx, "/link", 9, -1)))
	after, err := volume.Stat(ctx, "/link")
	require.NoError(t, err)
	link, err := volume.Lstat(ctx, "/link")
	require.NoError(t, err)
	require.True(t, blindfs.SameFile(before, after))
	require.False(t, blindfs.SameFile(link, after))
	require.Equal(t, fs.FileMode(0o600), after.Mode())
	require.EqualValues(t, 7, after.Sys().(*blindfs.Attributes).UID)
	require.EqualValues(t, 9, link.Sys().(*blindfs.Attributes).UID)
	require.Equal(t, before.Sys().(*blindfs.Attributes).Generation+1, after.Sys().(*blindfs.Attributes).Generation, "io.Copy makes one write")
}

func TestInterruptedPutLeavesTheOldFile(t *testing.T) {
	ctx, volume := createVolume(t)
	require.NoError(t, volume.WriteFile(ctx, "/file", []byte("old"), 0o644))
	for _, size := range []int{10, chunkSize + 10} {
		putContext, cancel := context.WithCancel(ctx)
		for expected, tail := range map[error]io.Reader{
			io.ErrUnexpectedEOF: iotest.ErrReader(io.ErrUnexpectedEOF),
			context.Canceled:    readerFunc(func([]byte) (int, error) { cancel(); return 0, io.EOF }),
		} {
			callContext := map[error]context.Context{io.ErrUnexpectedEOF: ctx, context.Canceled: putContext}[expected]
			_, err := volume.Put(callContext, "/file", io.MultiReader(strings.NewReader(generateData(size)), tail), blindfs.PutOptions{})
			require.ErrorIs(t, err, expected)
			require.NotErrorIs(t, err, blindfs.ErrOutcomeUnknown)
			requireContents(t, volume, "/file", "old")
		}
		cancel()
	}
	entries, err := volume.ReadDir(ctx, "/")
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

// A terabyte passes through only if its holes are skipped.
func TestPutKeepsHoles(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the local file system may not support holes")
	}
	ctx, volume := createVolume(t)
	const size = 1<<40 + 3
	local, err := os.Create(filepath.Join(t.TempDir(), "sparse"))
	require.NoError(t, err)
	defer local.Close()
	require.NoError(t, local.Truncate(size))
	offsets := []int64{1 << 20, 1<<32 - 2}
	for _, offset := range offsets {
		require.NoError(t, getError(local.WriteAt([]byte("data"), offset)))
	}
	actualSize, err := volume.Put(ctx, "/sparse", local, blindfs.PutOptions{})
	require.NoError(t, err)
	require.EqualValues(t, size, actualSize)

	file, err := volume.Open(ctx, "/sparse")
	require.NoError(t, err)
	defer file.Close()
	for _, offset := range append(offsets, 10000, size) {
		expected, err := io.ReadAll(io.NewSectionReader(local, offset-10000, 20000))
		require.NoError(t, err)
		actual, err := io.ReadAll(io.NewSectionReader(file, offset-10000, 20000))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "offset %d", offset)
	}
}

func TestGetReadsOneGeneration(t *testing.T) {
	ctx, volume := createVolume(t)
	data := generateData(10 * chunkSize)
	require.NoError(t, volume.WriteFile(ctx, "/file", []byte(data), 0o644))
	var actual bytes.Buffer
	_, err := volume.Get(ctx, "/file", writerFunc(func(chunk []byte) (int, error) {
		require.NoError(t, volume.Truncate(ctx, "/file", 0))
		return actual.Write(chunk)
	}))
	require.NoError(t, err)
	require.True(t, data == actual.String())
}

func TestSnapshotRanges(t *testing.T) {
	ctx, volume := createVolume(t)
	data := generateData(chunkSize + 100)
	require.NoError(t, volume.WriteFile(ctx, "/file", []byte(data), 0o644))
	file, err := volume.Open(ctx, "/file")
	require.NoError(t, err)
	snapshot, err := file.Pin()
	require.NoError(t, err)
	defer snapshot.Close()
	require.NoError(t, file.Close())
	require.NoError(t, volume.Remove(ctx, "/file"))

	for _, bounds := range [][2]int{{5, 0}, {5, 10}, {chunkSize - 3, 10}, {chunkSize + 90, 1 << 30}, {1 << 30, 10}} {
		var actual strings.Builder
		require.NoError(t, getError(snapshot.WriteRangeTo(&actual, int64(bounds[0]), int64(bounds[1]))))
		require.Equal(t, data[min(len(data), bounds[0]):min(len(data), bounds[0]+bounds[1])], actual.String())
	}
	require.ErrorIs(t, getError(snapshot.WriteRangeTo(io.Discard, -1, 1)), fs.ErrInvalid)
	require.ErrorIs(t, getError(snapshot.WriteTo(writerFunc(func([]byte) (int, error) { return 0, io.ErrClosedPipe }))), io.ErrClosedPipe)
}
