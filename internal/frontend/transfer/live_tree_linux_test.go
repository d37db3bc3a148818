package transfer

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// runAfterListing makes c call action between the listing of a directory and the copy of its entries.
func runAfterListing(c *copier, action func()) {
	c.newNameCheck = func(string) func(string) error {
		action()
		return validateName
	}
}

func requireLocalContents(t *testing.T, path, expected string) {
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual), path)
}

func requireVolumeContents(t *testing.T, volume *vfs.Volume, path, expected string) {
	actual, err := volume.ReadFile(t.Context(), path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual), path)
}

// createLinkedNames gives one file of the volume's /tree all of names.
func createLinkedNames(t *testing.T, volume *vfs.Volume, contents string, names ...string) {
	require.NoError(t, volume.MkdirAll(t.Context(), "/tree", 0o755))
	require.NoError(t, volume.WriteFile(t.Context(), "/tree/"+names[0], []byte(contents), 0o644))
	for _, name := range names[1:] {
		require.NoError(t, volume.Link(t.Context(), "/tree/"+names[0], "/tree/"+name))
	}
}

func TestGetLinksOnlyNamesOfTheCopiedFile(t *testing.T) {
	runWithVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		createLinkedNames(t, volume, "signed", "a", "b", "c")
		destination, c := t.TempDir(), newDownloader(volume, Options{Recursive: true})
		runAfterListing(c, func() {
			_, err := volume.Put(t.Context(), "/tree/a", strings.NewReader("draft"), vfs.PutOptions{})
			require.NoError(t, err)
		})
		require.NoError(t, c.run(t.Context(), "/tree", destination))
		infos := map[string]fs.FileInfo{}
		for name, expected := range map[string]string{"a": "draft", "b": "signed", "c": "signed"} {
			requireLocalContents(t, filepath.Join(destination, name), expected)
			infos[name], _ = os.Stat(filepath.Join(destination, name))
		}
		require.True(t, os.SameFile(infos["b"], infos["c"]))
	})
}

func TestGetRerunKeepsModeChangedAfterListing(t *testing.T) {
	runWithVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		createLinkedNames(t, volume, "private", "file")
		destination, options := t.TempDir(), Options{Recursive: true, CheckpointDirectory: t.TempDir()}
		c := newDownloader(volume, options)
		runAfterListing(c, func() { require.NoError(t, volume.Chmod(t.Context(), "/tree/file", 0o600)) })
		require.NoError(t, c.run(t.Context(), "/tree", destination))
		require.NoError(t, newDownloader(volume, options).run(t.Context(), "/tree", destination))
		info, err := os.Stat(filepath.Join(destination, "file"))
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o600), info.Mode())
	})
}

// crossDeviceFileSystem refuses hard links as link(2) does between file systems, which reports an existing name first.
type crossDeviceFileSystem struct{ localFileSystem }

func (crossDeviceFileSystem) Link(_ context.Context, _, newPath string) error {
	if _, err := os.Lstat(newPath); err == nil {
		return unix.EEXIST
	}
	return unix.EXDEV
}

func TestGetKeepsOldFileIfLinkFails(t *testing.T) {
	runWithVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		createLinkedNames(t, volume, "new", "a", "b")
		destination, c := t.TempDir(), newDownloader(volume, Options{Recursive: true})
		require.NoError(t, os.WriteFile(filepath.Join(destination, "b"), []byte("old"), 0o644))
		c.destination = crossDeviceFileSystem{}
		require.ErrorIs(t, c.run(t.Context(), "/tree", destination), unix.EXDEV)
		requireLocalContents(t, filepath.Join(destination, "b"), "old")

		require.NoError(t, Get(t.Context(), volume, "/tree", destination, Options{Recursive: true}))
		requireLocalContents(t, filepath.Join(destination, "b"), "new")
		entries, err := os.ReadDir(destination)
		require.NoError(t, err)
		require.Len(t, entries, 2)
	})
}

func TestPutReplacesEachKindOfNameAtomically(t *testing.T) {
	runWithVolume(t, func(t *testing.T, cluster *simcluster.Cluster, volume *vfs.Volume) {
		ctx, source, observer := t.Context(), t.TempDir(), openVolume(t, cluster, "observer")
		require.NoError(t, os.WriteFile(filepath.Join(source, "file"), []byte("new"), 0o644))
		require.NoError(t, os.Link(filepath.Join(source, "file"), filepath.Join(source, "link")))
		require.NoError(t, os.Symlink("file", filepath.Join(source, "symlink")))
		createLinkedNames(t, volume, "old", "link", "symlink", "unrelated")
		require.NoError(t, volume.Symlink(ctx, "unrelated", "/tree/file"))

		cluster.Net.SetHostFaults("client", simnet.Faults{MinDelay: 5 * time.Millisecond, MaxDelay: 5 * time.Millisecond})
		result, minEntryCount := make(chan error, 1), 4
		go func() { result <- Put(ctx, volume, source, "/tree", Options{Recursive: true}) }()
		for ; len(result) == 0; time.Sleep(time.Millisecond) {
			entries, err := observer.ReadDir(ctx, "/tree")
			require.NoError(t, err)
			minEntryCount = min(minEntryCount, len(entries))
		}
		require.NoError(t, <-result)
		require.Equal(t, 4, minEntryCount)
		for name, expected := range map[string]string{"file": "new", "link": "new", "symlink": "new", "unrelated": "old"} {
			requireVolumeContents(t, observer, "/tree/"+name, expected)
		}
	})
}

func TestPutSeparatesFilesWithOneInodeNumber(t *testing.T) {
	runWithVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		source, c := t.TempDir(), newUploader(volume, Options{Recursive: true})
		for _, name := range []string{"alice", "bob"} {
			require.NoError(t, os.WriteFile(filepath.Join(source, name), []byte(name), 0o644))
			require.NoError(t, os.Link(filepath.Join(source, name), filepath.Join(source, name+".link")))
		}
		c.getInodeKey = func(fs.FileInfo) any { return "reused" }
		require.NoError(t, c.run(t.Context(), source, "/mail"))
		for _, name := range []string{"alice", "bob"} {
			requireVolumeContents(t, volume, "/mail/"+name+".link", name)
			info, err := volume.Stat(t.Context(), "/mail/"+name)
			require.NoError(t, err)
			require.EqualValues(t, 2, info.Sys().(*vfs.Attributes).LinkCount)
		}
	})
}
