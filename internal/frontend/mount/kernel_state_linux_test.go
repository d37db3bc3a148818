package mount_test

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestKernelStateFollowsOtherMounts(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newFixture(t)
	f.runCase("OffsetAfterAppend", testOffsetAfterAppend)
	f.runCase("ParentOfMovedDirectory", testParentOfMovedDirectory)
	f.runCase("CreationRacesWithSymlink", testCreationRacesWithSymlink)
	f.runCase("SeekOnMovedMount", testSeekOnMovedMount)
}

func testOffsetAfterAppend(f *fixture) {
	log := f.openFile(f.onA("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	f.writeString(f.openFile(f.onB("log"), os.O_WRONLY|os.O_APPEND), "other\n")
	f.writeString(log, "own\n")
	offset, err := log.Seek(0, io.SeekCurrent)
	require.NoError(f, err)
	f.requireContents("log", "other\nown\n")
	require.EqualValues(f, len("own\n"), offset, "the offset follows the last seen size")
	offset, err = log.Seek(0, io.SeekEnd)
	require.NoError(f, err)
	require.EqualValues(f, 10, offset)
}

func testParentOfMovedDirectory(f *fixture) {
	require.NoError(f, errors.Join(os.MkdirAll(f.onA("old/work"), 0o755), os.MkdirAll(f.onB("new/unseen"), 0o755)))
	descriptor := int(f.openFile(f.onA("old/work"), os.O_RDONLY).Fd())
	requireParentAfterMove := func(oldParent, newParent string, callsStat bool) {
		require.NoError(f, os.Rename(f.onB(oldParent+"/work"), f.onB(newParent+"/work")))
		var stat unix.Stat_t
		if callsStat {
			require.NoError(f, unix.Fstat(descriptor, &stat))
		}
		require.NoError(f, unix.Fstatat(descriptor, "..", &stat, 0))
		require.Equal(f, f.statPath(f.onB(newParent)).Ino, stat.Ino)
	}
	for range 2 {
		requireParentAfterMove("old", "new/unseen", true)
		requireParentAfterMove("new/unseen", "old", true)
	}
	requireParentAfterMove("old", "new", false)
}

func testCreationRacesWithSymlink(f *fixture) {
	for _, root := range []string{f.rootB, startMount(f.T, f.cluster).path} {
		path := filepath.Join(root, f.directory, "name")
		f.repeatCalls(func() error {
			if err := os.Symlink("target", path); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
			if err := unix.Unlink(path); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return nil
		})
	}
	for range 1000 {
		descriptor, err := unix.Open(f.onA("name"), unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o644)
		require.NoError(f, err)
		require.NoError(f, unix.Close(descriptor))
	}
}

func testSeekOnMovedMount(f *fixture) {
	if os.Geteuid() != 0 {
		f.Skip("a bind mount needs root")
	}
	oldPath, volumePath, newPath := f.rootA, "", f.TempDir()
	if *usesDrives {
		oldPath, volumePath = filepath.Split(f.rootA)
	}
	moveMount := func(source, target string) {
		require.NoError(f, unix.Mount(source, target, "", unix.MS_BIND, ""))
		require.NoError(f, unix.Unmount(source, unix.MNT_DETACH))
	}
	seekAfterTruncate := func(root, name string) func(require.TestingT) {
		f.writeFile(f.onB(name), "first record\n")
		log := f.openFile(filepath.Join(root, volumePath, f.directory, name), os.O_RDONLY)
		require.NoError(f, os.Truncate(f.onB(name), 5))
		offset, err := log.Seek(0, io.SeekEnd)
		return func(t require.TestingT) {
			require.NoError(t, err)
			require.EqualValues(t, 5, offset)
		}
	}
	seekAfterTruncate(oldPath, "before")(f)
	moveMount(oldPath, newPath)
	f.Cleanup(func() { moveMount(newPath, oldPath) })
	seekAfterTruncate(newPath, "after")(f)
}
