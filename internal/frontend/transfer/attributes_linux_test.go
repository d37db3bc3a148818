package transfer

import (
	"cmp"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func createTree(t *testing.T, volume *vfs.Volume) {
	require.NoError(t, volume.MkdirAll(t.Context(), "/tree/directory", 0o755))
	require.NoError(t, volume.WriteFile(t.Context(), "/tree/file", []byte("data"), 0o644))
	require.NoError(t, volume.Symlink(t.Context(), "file", "/tree/link"))
}

func TestExtremeTimesAreKeptOrReported(t *testing.T) {
	runWithVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		createTree(t, volume)
		ctx, names := t.Context(), []string{"directory", "file", "link"}
		for _, seconds := range []int64{-1 << 40, -1 << 32, -1, 0, 1e10, 1 << 40, 1 << 62} {
			expected, destination := time.Unix(seconds, 0), t.TempDir()
			for _, name := range names {
				require.NoError(t, volume.Lchtimes(ctx, "/tree/"+name, expected, expected))
			}
			require.NoError(t, localFileSystem{}.Lchtimes(ctx, destination, expected, expected))
			probe, err := os.Stat(destination)
			require.NoError(t, err)
			err = Get(ctx, volume, "/tree", destination, Options{Recursive: true})
			require.FileExists(t, filepath.Join(destination, "file"))
			if !probe.ModTime().Equal(expected) {
				for _, name := range names {
					require.ErrorContains(t, err, name+" was copied, but")
				}
				continue
			}
			require.NoError(t, err)
			require.NoError(t, Put(ctx, volume, destination, "/copy", Options{Recursive: true}))
			for _, name := range names {
				info, err := volume.Lstat(ctx, "/copy/"+name)
				require.NoError(t, err)
				require.Equal(t, seconds, info.ModTime().Unix(), name)
			}
		}
	})
}

func TestSpecialModeBitsAreKeptOrReported(t *testing.T) {
	runWithVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		path := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, unix.Chmod(path, 0o7777))
		var warning error
		require.NoError(t, Put(t.Context(), volume, path, "/file", Options{Warn: func(err error) { warning = err }}))
		require.ErrorContains(t, warning, "setuid")
		require.NoError(t, Get(t.Context(), volume, "/file", path, Options{}))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, fs.ModeSticky|0o777, info.Mode())
	})
}

// modelessFileSystem refuses chmod, as FAT does.
type modelessFileSystem struct{ localFileSystem }

func (modelessFileSystem) Chmod(_ context.Context, path string, _ fs.FileMode) error {
	return &fs.PathError{Op: "chmod", Path: path, Err: unix.EPERM}
}

func TestGetKeepsFilesIfChmodIsRefused(t *testing.T) {
	runWithVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		createTree(t, volume)
		destination, warningCount := t.TempDir(), 0
		c := newDownloader(volume, Options{Recursive: true, Warn: func(error) { warningCount++ }})
		c.destination = modelessFileSystem{}
		require.NoError(t, c.run(t.Context(), "/tree", destination))
		require.FileExists(t, filepath.Join(destination, "file"))
		require.Equal(t, 1, warningCount)
	})
}

// The null device refuses ftruncate and fsync, as some network file systems do.
func TestDownloadNeedsNeitherTruncateNorSync(t *testing.T) {
	file, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	writer := &sparseWriter{file: file, progress: &Progress{}}
	for _, data := range []string{"data", "\x00"} {
		_, err := writer.Write([]byte(data))
		require.NoError(t, err)
		require.NoError(t, writer.extendOverLastHole())
	}
	require.NoError(t, atomicfile.SyncFile(file))
}

func TestGetSyncsEveryName(t *testing.T) {
	runWithVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		createTree(t, volume)
		for source, expected := range map[string][]string{"/tree/file": {"copy"}, "/tree": {"copy", "directory", "file", "link"}} {
			var mutex sync.Mutex
			var durableNames []string
			c := newDownloader(volume, Options{Recursive: true})
			c.syncDirectory = func(path string) error {
				entries, err := os.ReadDir(path)
				mutex.Lock()
				defer mutex.Unlock()
				for _, entry := range entries {
					durableNames = append(durableNames, entry.Name())
				}
				return err
			}
			require.NoError(t, c.run(t.Context(), source, filepath.Join(t.TempDir(), "copy")))
			require.ElementsMatch(t, expected, durableNames)
		}
	})
}

func TestOwnersAndExtendedAttributesAreKept(t *testing.T) {
	runWithVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		createTree(t, volume)
		ctx, local, uid := t.Context(), t.TempDir(), cmp.Or(os.Getuid(), 1234)
		options := Options{Recursive: true, KeepOwners: true, KeepExtendedAttributes: true, CheckpointDirectory: t.TempDir()}
		require.NoError(t, Get(ctx, volume, "/tree", local, options))
		for _, name := range []string{"directory", "file", "link"} {
			require.NoError(t, volume.Lchown(ctx, "/tree/"+name, uid, -1))
			require.NoError(t, volume.SetExtendedAttribute(ctx, "/tree/"+name, "user.tag", []byte("value")))
			require.NoError(t, volume.SetExtendedAttribute(ctx, "/tree/"+name, "trusted.tag", nil))
		}
		require.NoError(t, Get(ctx, volume, "/tree", local, options))
		_, err := unix.Getxattr(filepath.Join(local, "file"), "trusted.tag", nil)
		require.Error(t, err)
		require.NoError(t, Put(ctx, volume, local, "/copy", options))
		for _, name := range []string{"directory", "file", "link"} {
			info, err := volume.Lstat(ctx, "/copy/"+name)
			require.NoError(t, err)
			require.EqualValues(t, uid, info.Sys().(*vfs.Attributes).UID, name)
			attributes, err := volume.ExtendedAttributes(ctx, "/copy/"+name)
			require.NoError(t, err)
			require.Equal(t, map[string][]byte{"user.tag": []byte("value")}, attributes, name)
		}
	})
}
