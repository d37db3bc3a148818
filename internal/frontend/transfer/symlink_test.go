//go:build unix

package transfer

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestSymlinkTimesSurvivePutAndGet(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, source, destination, expected := t.Context(), t.TempDir(), t.TempDir(), time.Unix(1e8, 0)
		volume, err := vfs.NewClient(cluster.Dial("client", nil), "").Volume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(source, "file"), nil, 0o600))
		for name, target := range map[string]string{"link": "file", "dangling": "missing"} {
			require.NoError(t, os.Symlink(target, filepath.Join(source, name)))
			require.NoError(t, localFileSystem{}.Lchtimes(ctx, filepath.Join(source, name), expected, expected))
		}
		require.NoError(t, Put(ctx, volume, source, "/tree", Options{Recursive: true}))
		require.NoError(t, Get(ctx, volume, "/tree", destination, Options{Recursive: true}))
		for _, name := range []string{"file", "link", "dangling"} {
			info, err := os.Lstat(filepath.Join(destination, name))
			require.NoError(t, err)
			require.Equal(t, name != "file", info.ModTime().Equal(expected), "%s has time %v", name, info.ModTime())
		}
	})
}

// linklessFileSystem reports success for a symbolic link that it does not create, as Wine does.
type linklessFileSystem struct{ localFileSystem }

func (linklessFileSystem) Symlink(context.Context, string, string) error { return nil }

func TestSymlinkThatWasNotCreatedIsReported(t *testing.T) {
	source := t.TempDir()
	require.NoError(t, os.Symlink("target", filepath.Join(source, "link")))
	c := &copier{Options: Options{Recursive: true}, source: localFileSystem{}, destination: linklessFileSystem{}, getMode: getLocalPermissions}
	c.newNameCheck = func(string) func(string) error { return validateName }
	require.ErrorContains(t, c.run(t.Context(), source, t.TempDir()), "link to target was not created")
}
