package main

import (
	"io/fs"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestUnconfirmedRestoreReplacesNothing(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx := t.Context()
		volume, err := vfs.NewClient(cluster.Dial("client", nil), simcluster.VolumeName).Volume(ctx, "")
		require.NoError(t, err)
		require.NoError(t, volume.WriteFile(ctx, "/brief", []byte("old"), 0o644))
		require.NoError(t, volume.CreateSnapshot(ctx, "monday"))
		require.NoError(t, volume.WriteFile(ctx, "/brief", []byte("new"), 0o644))
		snapshot, err := volume.OpenSnapshot(ctx, "monday")
		require.NoError(t, err)
		command := &cobra.Command{}
		addConfirmationFlag(command)
		command.SetContext(ctx)
		source := location{volume: snapshot, snapshotName: "monday", path: "/brief"}

		// This path exists only after the restore has created its parents.
		require.ErrorIs(t, restoreAfterConfirmation(command, source, location{volume: volume, path: "/missing/../brief"}), fs.ErrExist)
		require.NoError(t, restoreAfterConfirmation(command, source, location{volume: volume, path: "/copies/brief"}))
		for path, expected := range map[string]string{"/brief": "new", "/copies/brief": "old"} {
			actual, err := volume.ReadFile(ctx, path)
			require.NoError(t, err)
			require.Equal(t, expected, string(actual))
		}
	})
}

func TestUnconfirmedRestoreCreatesTargetWithDotNames(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx := t.Context()
		volume, err := vfs.NewClient(cluster.Dial("client", nil), simcluster.VolumeName).Volume(ctx, "")
		require.NoError(t, err)
		require.NoError(t, volume.MkdirAll(ctx, "/tree/inner", 0o755))
		require.NoError(t, volume.WriteFile(ctx, "/tree/brief", []byte("old"), 0o644))
		require.NoError(t, volume.Symlink(ctx, "/tree/inner", "/link"))
		require.NoError(t, volume.CreateSnapshot(ctx, "monday"))
		snapshot, err := volume.OpenSnapshot(ctx, "monday")
		require.NoError(t, err)
		command := &cobra.Command{}
		addConfirmationFlag(command)
		command.SetContext(ctx)
		restorePath := func(sourcePath, targetPath string) error {
			return restoreAfterConfirmation(command, location{volume: snapshot, snapshotName: "monday", path: sourcePath}, location{volume: volume, path: targetPath})
		}

		source, err := snapshot.Lstat(ctx, "/tree")
		require.NoError(t, err)
		for targetPath, copyPath := range map[string]string{
			"/a/.": "/a", "/b/c/././": "/b/c", "/d/e/..": "/d", "/f/../f": "/f", "/g/../h": "/h", "/link/../i/.": "/tree/i", "/j/brief/..": "/j",
		} {
			require.NoError(t, restorePath("/tree", targetPath))
			actual, err := volume.ReadFile(ctx, copyPath+"/brief")
			require.NoError(t, err)
			require.Equal(t, "old", string(actual))
			copied, err := volume.Lstat(ctx, copyPath)
			require.NoError(t, err)
			require.Equal(t, source.ModTime(), copied.ModTime(), targetPath)
		}
		require.NoError(t, restorePath("/tree/brief", "/k/../k"))
		actual, err := volume.ReadFile(ctx, "/k")
		require.NoError(t, err)
		require.Equal(t, "old", string(actual))
		require.ErrorIs(t, restorePath("/tree", "/missing/.."), fs.ErrExist)
		require.ErrorIs(t, restorePath("/tree", "/missing/../tree/."), fs.ErrExist)
		require.ErrorIs(t, restorePath("/tree", "/link/missing/.."), fs.ErrExist)
		require.ErrorIs(t, restorePath("/tree/brief", "/missing/."), errcode.NotDirectory)
		require.ErrorIs(t, restorePath("/tree/brief", "/missing/name/"), errcode.NotDirectory)
		_, err = volume.Lstat(ctx, "/missing")
		require.ErrorIs(t, err, fs.ErrNotExist)
	})
}
