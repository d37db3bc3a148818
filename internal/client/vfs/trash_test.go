package vfs_test

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// trashDelay exceeds the time after which a removed file of a trashFixture is read-only and outside the quota.
const trashDelay = 6 * time.Second

// trashFixture is a client of a simulated cluster. Its methods fail the test on an error.
type trashFixture struct {
	*vfs.Volume
	t       *testing.T
	cluster *simcluster.Cluster
	client  *client.Client
	tree    *client.Volume
}

func runTrashTest(t *testing.T, options simcluster.Options, test func(*testing.T, trashFixture)) {
	t.Parallel()
	options.ConfigureMeta = func(config *meta.Config) { config.UnlinkGracePeriod = 3 * time.Second }
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		test(t, newTrashFixture(t, cluster, cluster.Dial("owner", func(*client.Config) {}), simcluster.VolumeName))
	})
}

func newTrashFixture(t *testing.T, cluster *simcluster.Cluster, connected *client.Client, volumeName string) trashFixture {
	volume, err := vfs.NewClient(connected, volumeName).Volume(t.Context(), volumeName)
	require.NoError(t, err)
	tree, err := connected.OpenVolume(t.Context(), volumeName)
	require.NoError(t, err)
	return trashFixture{volume, t, cluster, connected, tree}
}

func (f trashFixture) putFile(filePath, contents string) {
	f.t.Helper()
	require.NoError(f.t, f.MkdirAll(f.t.Context(), path.Dir(filePath), 0o750))
	_, err := f.Put(f.t.Context(), filePath, strings.NewReader(contents), vfs.PutOptions{})
	require.NoError(f.t, err)
}

func (f trashFixture) removePaths(paths ...string) {
	f.t.Helper()
	for _, removed := range paths {
		require.NoError(f.t, f.RemoveAll(f.t.Context(), removed))
	}
}

func (f trashFixture) listEntries() []vfs.TrashEntry {
	entries, err := f.ListTrash(f.t.Context())
	require.NoError(f.t, err)
	return entries
}

func (f trashFixture) listPaths() (paths []string) {
	for _, entry := range f.listEntries() {
		paths = append(paths, entry.Path)
	}
	return paths
}

// findID returns the ID of the newest entry with the given path.
func (f trashFixture) findID(entryPath string) uint64 {
	f.t.Helper()
	entries := f.listEntries()
	index := slices.IndexFunc(entries, func(entry vfs.TrashEntry) bool { return entry.Path == entryPath })
	require.GreaterOrEqual(f.t, index, 0, "%s is not among %v", entryPath, entries)
	return entries[index].ID
}

func (f trashFixture) restorePath(entryPath, destination string) vfs.TrashRestoration {
	f.t.Helper()
	result, err := f.RestoreTrash(f.t.Context(), f.findID(entryPath), destination)
	require.NoError(f.t, err)
	return clearRemovalTime(result)
}

func clearRemovalTime(result vfs.TrashRestoration) vfs.TrashRestoration {
	result.FirstRemovalTime = time.Time{}
	return result
}

func TestTrashKeepsRemovedAndReplacedFiles(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		for _, delay := range []time.Duration{0, trashDelay} {
			directory := "/" + delay.String()
			f.putFile(directory+"/file", "first")
			f.putFile(directory+"/file", "second")
			f.putFile(directory+"/new", "the third")
			require.NoError(t, f.Rename(t.Context(), directory+"/new", directory+"/file"))
			_, err := f.RestoreTrash(t.Context(), f.findID(directory+"/file"), "")
			require.ErrorIs(t, err, fs.ErrExist)
			f.removePaths(directory + "/file")
			time.Sleep(delay)

			entries := f.listEntries()
			require.Len(t, entries, 3)
			for index, expected := range []string{"the third", "second", "first"} {
				entry, destination := entries[index], path.Join(directory, expected)
				require.Equal(t, []any{directory + "/file", int64(len(expected)), index > 0}, []any{entry.Path, entry.Size, entry.WasReplaced})
				_, err := f.RestoreTrash(t.Context(), entry.ID, destination)
				require.NoError(t, err)
				require.NoError(t, f.Truncate(t.Context(), destination, entry.Size+1))
				requireContents(t, f.Volume, destination, expected+"\x00")
				_, err = f.RestoreTrash(t.Context(), entry.ID, "/again")
				require.ErrorIs(t, err, fs.ErrNotExist)
			}
			require.Empty(t, f.listEntries())
		}
	})
}

func TestTrashRestoresTree(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		ctx := t.Context()
		f.putFile("/tree/deep/er/file", "old")
		f.putFile("/tree/deep/er/file", "data")
		f.putFile("/tree/index.lock", "")
		f.removePaths("/tree/index.lock")
		require.NoError(t, f.Link(ctx, "/tree/deep/er/file", "/tree/link"))
		require.NoError(t, f.Symlink(ctx, "../link", "/tree/deep/symlink"))
		require.NoError(t, f.Mkdir(ctx, "/tree/empty", 0o711))
		f.removePaths("/tree")
		time.Sleep(trashDelay)

		require.Equal(t, vfs.TrashRestoration{Path: "/tree", RestoredCount: 7, SkippedCount: 1}, f.restorePath("/tree", ""))
		require.NoError(t, f.Truncate(ctx, "/tree/deep/er/file", 3))
		requireContents(t, f.Volume, "/tree/deep/symlink", "dat")
		info, err := f.Stat(ctx, "/tree/empty")
		require.NoError(t, err)
		require.Equal(t, fs.ModeDir|0o711, info.Mode())
		require.Equal(t, []string{"/tree/index.lock", "/tree/deep/er/file"}, f.listPaths())

		f.removePaths("/tree/deep")
		time.Sleep(90 * time.Second)
		f.removePaths("/tree")
		require.Equal(t, vfs.TrashRestoration{Path: "/moved", RestoredCount: 3, SkippedCount: 5}, f.restorePath("/tree", "/moved"))
		since, firstRemovalTime := time.Now().Add(-93*time.Second), f.listEntries()[3].Time
		result, err := f.RestoreTrashBelow(ctx, "/moved", since)
		require.NoError(t, err)
		require.Equal(t, vfs.TrashRestoration{Path: "/moved", RestoredCount: 4, FirstRemovalTime: firstRemovalTime}, result)
		requireContents(t, f.Volume, "/moved/deep/er/file", "dat")
		require.Equal(t, []string{"/moved/index.lock", "/moved/deep/er/file"}, f.listPaths())
	})
}

func TestTrashFollowsRenamedAndRemovedDirectories(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		f.putFile("/a/b/c/one", "1")
		f.putFile("/a/b/c/two", "2")
		f.putFile("/a/b/c/three", "3")
		f.removePaths("/a/b")
		require.NoError(t, f.Rename(t.Context(), "/a", "/renamed"))

		require.Equal(t, "/renamed/b/c/one", f.restorePath("/renamed/b/c/one", "").Path)
		f.restorePath("/renamed/b/c/two", "")
		requireContents(t, f.Volume, "/renamed/b/c/one", "1")
		requireContents(t, f.Volume, "/renamed/b/c/two", "2")
		_, err := f.RestoreTrash(t.Context(), f.findID("/renamed/b"), "")
		require.ErrorIs(t, err, fs.ErrExist)
		f.restorePath("/renamed/b", "/rest")
		requireContents(t, f.Volume, "/rest/c/three", "3")
	})
}

func TestTrashRestoresBelowRecreatedDirectory(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		f.putFile("/a/b/one", "1")
		f.putFile("/a/b/two", "2")
		f.putFile("/a/c/three", "3")
		f.removePaths("/a")
		f.restorePath("/a/b/one", "")
		_, err := f.RestoreTrashBelow(t.Context(), "/a", time.Time{})
		require.NoError(t, err)
		requireContents(t, f.Volume, "/a/b/two", "2")
		requireContents(t, f.Volume, "/a/c/three", "3")
	})
}

func TestTrashRestoreSkipsRollbackJournal(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		beginTransaction := func() {
			for _, name := range []string{"/d/database", "/d/journal"} {
				f.putFile(name, "old")
				time.Sleep(10 * time.Millisecond)
			}
			require.NoError(t, f.WriteFile(t.Context(), "/d/database", []byte("new"), 0o644))
			time.Sleep(10 * time.Millisecond)
		}
		beginTransaction()
		f.removePaths("/d/journal")
		time.Sleep(100 * time.Millisecond)
		f.removePaths("/d")
		journalIDs := []uint64{f.findID("/d/journal")}
		require.Equal(t, vfs.TrashRestoration{Path: "/d", RestoredCount: 2, SkippedCount: 1, SkippedJournalIDs: journalIDs}, f.restorePath("/d", ""))
		result, err := f.RestoreTrashBelow(t.Context(), "/d", time.Time{})
		require.NoError(t, err)
		require.Equal(t, vfs.TrashRestoration{Path: "/d", SkippedCount: 1, SkippedJournalIDs: journalIDs}, result)
		require.Equal(t, []string{"/d/journal"}, f.listPaths())

		beginTransaction()
		f.removePaths("/d/journal", "/d")
		require.Equal(t, vfs.TrashRestoration{Path: "/d", RestoredCount: 3}, f.restorePath("/d", ""), "an unfinished transaction needs its journal")
	})
}

func TestTrashKeepsWritesToOpenFile(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		for _, name := range []string{"/restored", "/purged"} {
			file, err := f.OpenFile(t.Context(), name, os.O_CREATE|os.O_RDWR, 0o600)
			require.NoError(t, err)
			if f.removePaths(name); name == "/purged" {
				require.NoError(t, f.PurgeTrash(t.Context(), f.findID(name)))
			}
			time.Sleep(trashDelay)
			_, err = file.Write([]byte("late"))
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		time.Sleep(trashDelay)
		f.restorePath("/restored", "")
		requireContents(t, f.Volume, "/restored", "late")
		require.Empty(t, f.listEntries())
	})
}

func TestTrashNeedsFeatureLevel3(t *testing.T) {
	runTrashTest(t, simcluster.Options{FeatureLevel: format.FeatureLevel2}, func(t *testing.T, f trashFixture) {
		f.putFile("/file", "data")
		id := f.lookUpID("file")
		f.removePaths("/file")
		_, err := f.ListTrash(t.Context())
		require.ErrorIs(t, err, errcode.UnsupportedVersion)
		time.Sleep(trashDelay)
		f.requireErased(id)
	})
}

func TestTrashRestoresTreeWhoseDirectoryWasRemovedTwice(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		for _, name := range []string{"acme/inner/one", "acme/two", "other/three"} {
			f.putFile("/cases/"+name, "old")
		}
		time.Sleep(trashDelay) // No file looks like a rollback journal.
		f.removePaths("/cases/acme", "/cases/other")
		f.putFile("/cases/acme/two", "new")
		require.NoError(t, f.Mkdir(t.Context(), "/cases/acme/inner", 0o755))
		f.putFile("/cases/other", "a file")
		time.Sleep(trashDelay)
		f.removePaths("/cases/acme", "/cases/other")
		result, err := f.RestoreTrashBelow(t.Context(), "/cases", time.Time{})
		require.NoError(t, err)
		requireContents(t, f.Volume, "/cases/acme/inner/one", "old")
		requireContents(t, f.Volume, "/cases/acme/two", "new")
		require.Equal(t, 1, result.SkippedCount, "a file has the name of the directory of /cases/other/three")
	})
}

func TestVersionsIncludeSavesByRename(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		time.Sleep(trashDelay) // The cluster reaches its feature level.
		f.putFile("/cases/brief", "1")
		for _, contents := range []string{"22", "333"} {
			f.putFile("/cases/new.tmp", contents)
			require.NoError(t, f.Rename(t.Context(), "/cases/brief", "/old.tmp"))
			require.NoError(t, f.Rename(t.Context(), "/cases/new.tmp", "/cases/brief"))
			f.removePaths("/old.tmp")
		}
		versions, err := f.ListVersions(t.Context(), "/cases/brief")
		require.NoError(t, err)
		var sizes []int64
		for _, version := range versions {
			sizes = append(sizes, version.Size)
		}
		require.ElementsMatch(t, []int64{1, 2, 3}, sizes)
	})
}
