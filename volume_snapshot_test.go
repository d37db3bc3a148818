package blindfs_test

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func createSnapshot(t *testing.T, volume *blindfs.Volume, name string) *blindfs.Volume {
	require.NoError(t, volume.CreateSnapshot(t.Context(), name))
	snapshot, err := volume.OpenSnapshot(t.Context(), name)
	require.NoError(t, err)
	return snapshot
}

func listDifferences(t *testing.T, earlier, later *blindfs.Volume) (paths []string) {
	require.NoError(t, earlier.Diff(t.Context(), later, "/", func(difference blindfs.Difference) error {
		paths = append(paths, difference.Path)
		return nil
	}))
	return paths
}

func TestRestoreUndoesRemoval(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	ctx, volume := createVolume(t)
	require.NoError(t, volume.MkdirAll(ctx, "/a/b", 0o750))
	contents := map[string][]byte{}
	for _, size := range []int{0, 1, 4096, 1 << 20, 4 << 20, 9<<20 + 7} {
		path := fmt.Sprint("/a/b/", size)
		contents[path] = make([]byte, size)
		rand.Read(contents[path])
		require.NoError(t, volume.WriteFile(ctx, path, contents[path], 0o640))
	}
	sparse, err := volume.OpenFile(ctx, "/a/sparse", os.O_CREATE|os.O_RDWR, 0o600)
	require.NoError(t, err)
	_, err = sparse.WriteAt([]byte("middle"), 1<<40)
	require.NoError(t, err)
	require.NoError(t, sparse.Truncate(1<<41))
	require.NoError(t, sparse.Close())
	require.NoError(t, volume.Link(ctx, "/a/b/1", "/a/link"))
	require.NoError(t, volume.Symlink(ctx, "b/1", "/a/symlink"))
	require.NoError(t, volume.Chown(ctx, "/a/link", 12, 34))
	require.NoError(t, volume.SetExtendedAttribute(ctx, "/a/link", "user.tag", []byte("value")))
	require.NoError(t, volume.Chtimes(ctx, "/a/b", time.Time{}, time.Unix(1e9, 0)))
	snapshot := createSnapshot(t, volume, "before")

	require.NoError(t, volume.Truncate(ctx, fmt.Sprint("/a/b/", 9<<20+7), 3))
	require.NoError(t, volume.RemoveAll(ctx, "/a"))
	require.Len(t, listDifferences(t, snapshot, volume), 11)
	require.NoError(t, volume.Restore(ctx, snapshot, "/", "/"))
	require.Empty(t, listDifferences(t, snapshot, volume))
	for path, expected := range contents {
		actual, err := volume.ReadFile(ctx, path)
		require.NoError(t, err)
		require.True(t, string(expected) == string(actual), path)
	}
	getInfo := func(path string) fs.FileInfo {
		info, err := volume.Lstat(ctx, path)
		require.NoError(t, err)
		return info
	}
	require.True(t, blindfs.SameFile(getInfo("/a/link"), getInfo("/a/b/1")))
	require.EqualValues(t, 1e9, getInfo("/a/b").ModTime().Unix())
	require.LessOrEqual(t, getInfo("/a/sparse").Sys().(*blindfs.Attributes).StoredBlockCount, uint64(3))
	attributes, err := volume.ExtendedAttributes(ctx, "/a/link")
	require.NoError(t, err)
	require.Equal(t, map[string][]byte{"user.tag": []byte("value")}, attributes)

	require.NoError(t, volume.WriteFile(ctx, "/a/b/4096", make([]byte, 4096), 0))
	require.NoError(t, volume.WriteFile(ctx, "/a/new", nil, 0o600))
	require.NoError(t, volume.Chmod(ctx, "/a/b/0", 0o777))
	require.Equal(t, []string{"/a/b/0", "/a/b/4096", "/a/new"}, listDifferences(t, snapshot, volume))
	require.NoError(t, volume.Restore(ctx, snapshot, "/a", "/a"))
	require.Equal(t, []string{"/a/new"}, listDifferences(t, snapshot, volume))
	require.ErrorIs(t, volume.Restore(ctx, snapshot, "/a/b", "/a/new"), fs.ErrExist)
}

// From a later snapshot to an earlier one, Diff skips no directory.
func TestDiffSkipsNoChange(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	ctx, volume := createVolume(t)
	for _, directory := range []string{"/a/x/y", "/b/x/y", "/c/x/y"} {
		require.NoError(t, volume.MkdirAll(ctx, directory, 0o755))
		require.NoError(t, volume.WriteFile(ctx, directory+"/file", []byte(directory), 0o600))
	}
	snapshots := []*blindfs.Volume{createSnapshot(t, volume, "start")}
	for index, change := range []func() error{
		func() error { return volume.Link(ctx, "/a/x/y/file", "/c/x/y/link") },
		func() error { return volume.Truncate(ctx, "/a/x/y/file", 1) },
		func() error { return volume.Chmod(ctx, "/b/x/y/file", 0o644) },
		func() error { return volume.Chmod(ctx, "/b/x/y", 0o700) },
		func() error { return volume.Rename(ctx, "/b/x/y/file", "/c/x/y/file") },
		func() error { return volume.Rename(ctx, "/a/x", "/b/x/y/moved") },
		func() error { return volume.RemoveAll(ctx, "/b/x/y/moved/y") },
	} {
		require.NoError(t, change())
		later := createSnapshot(t, volume, fmt.Sprint(index))
		for _, earlier := range snapshots {
			expected := listDifferences(t, later, earlier)
			require.NotEmpty(t, expected)
			require.Equal(t, expected, listDifferences(t, earlier, later), "change %d", index)
			require.Equal(t, expected, listDifferences(t, earlier, volume), "change %d", index)
		}
		snapshots = append(snapshots, later)
	}
}

func TestSnapshotListsItsOwnEntries(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	ctx, volume := createVolume(t)
	var expected, actual []string
	for index := range 300 {
		expected = append(expected, fmt.Sprintf("%03d", index))
		require.NoError(t, volume.Mkdir(ctx, "/"+expected[index], 0o700))
	}
	snapshot := createSnapshot(t, volume, "before")
	for _, name := range expected[:200] {
		require.NoError(t, volume.Rename(ctx, "/"+name, "/moved"+name))
	}
	entries, err := snapshot.ReadDir(ctx, "/")
	require.NoError(t, err)
	for _, entry := range entries {
		actual = append(actual, entry.Name())
	}
	require.Equal(t, expected, actual)
}

func TestSnapshotIsReadOnlyUntilDeleted(t *testing.T) {
	t.Parallel()
	ctx, volume := createVolume(t)
	require.NoError(t, volume.WriteFile(ctx, "/file", []byte("old"), 0o600))
	snapshot := createSnapshot(t, volume, "before")
	require.ErrorIs(t, volume.CreateSnapshot(ctx, "before"), fs.ErrExist)
	for _, err := range []error{
		snapshot.WriteFile(ctx, "/file", nil, 0), snapshot.WriteFile(ctx, "/new", nil, 0), snapshot.Truncate(ctx, "/file", 0),
		snapshot.Remove(ctx, "/file"), snapshot.Rename(ctx, "/file", "/new"), snapshot.Chmod(ctx, "/file", 0), snapshot.Mkdir(ctx, "/new", 0),
	} {
		require.ErrorIs(t, err, fs.ErrPermission)
	}
	require.Empty(t, listDifferences(t, snapshot, volume))

	require.NoError(t, volume.DeleteSnapshot(ctx, "before"))
	require.NoError(t, volume.WriteFile(ctx, "/file", []byte("new"), 0))
	contents, err := snapshot.ReadFile(ctx, "/file")
	for ; err == nil; contents, err = snapshot.ReadFile(ctx, "/file") {
		require.Equal(t, "old", string(contents))
	}
	require.ErrorIs(t, err, blindfs.ErrFileDeleted)
}
