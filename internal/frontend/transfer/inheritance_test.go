package transfer

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestCopiedDirectoriesKeepInheritedSetgid(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, source := t.Context(), t.TempDir()
		volume, err := vfs.NewClient(cluster.Dial("client", nil), "").Volume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		require.NoError(t, volume.Chmod(ctx, "/", fs.ModeSetgid|0o775))
		require.NoError(t, os.Mkdir(filepath.Join(source, "inner"), 0o755))
		require.NoError(t, Put(ctx, volume, source, "/tree", Options{Recursive: true}))
		info, err := volume.Stat(ctx, "/tree/inner")
		require.NoError(t, err)
		require.NotZero(t, info.Mode()&fs.ModeSetgid)
	})
}
