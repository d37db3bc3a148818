package vfs_test

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestInodesFollowTheRulesOfPaths(t *testing.T) {
	runWithSimulatedVolume(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		ctx, inodes := t.Context(), volume.Inodes()
		require.NoError(t, volume.Mkdir(ctx, "/team", fs.ModeSetgid|0o775))
		require.NoError(t, volume.Chown(ctx, "/team", -1, 77))
		parent, err := inodes.Lookup(ctx, format.RootID, "team")
		require.NoError(t, err)
		created, err := inodes.Create(ctx, parent, "program", namespace.NewInode{Mode: fs.ModeSetuid | 0o755, GID: 5})
		require.NoError(t, err)
		require.EqualValues(t, 77, created.GID)

		require.ErrorIs(t, discardResult(inodes.OpenInode(ctx, parent, "team", os.O_RDWR)), errcode.IsDirectory)
		file, err := inodes.OpenInode(ctx, created, "program", os.O_RDWR)
		require.NoError(t, err)
		require.NoError(t, errors.Join(discardResult(file.WriteString("new")), file.Close()))
		requireContents(t, volume, "/team/program", "new")
		require.Equal(t, fs.FileMode(0o755), requireStat(t, volume, "/team/program").Mode())
	})
}
