package blindfs_test

import (
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
)

func TestChildrenInheritFromSetgidDirectory(t *testing.T) {
	ctx, volume := createVolume(t)
	require.NoError(t, volume.Mkdir(ctx, "/shared", 0o755))
	for directory, gid := range map[string]int{"/": 4242, "/shared/": 4343} {
		require.NoError(t, volume.Chown(ctx, directory, -1, gid))
		require.NoError(t, volume.WriteFile(ctx, directory+"earlier", nil, 0o644))
		require.NoError(t, volume.Chmod(ctx, directory, fs.ModeSetgid|0o775))

		file, err := volume.Create(ctx, directory+"created")
		require.NoError(t, err)
		require.NoError(t, file.Close())
		_, err = volume.Put(ctx, directory+"put", strings.NewReader("data"), blindfs.PutOptions{Mode: 0o600, ModTime: time.Unix(1, 0)})
		require.NoError(t, err)
		require.NoError(t, volume.WriteFile(ctx, directory+"written", nil, 0o644))
		require.NoError(t, volume.Symlink(ctx, "put", directory+"link"))
		require.NoError(t, volume.MkdirAll(ctx, directory+"outer/inner", 0o755))
		for _, name := range []string{"earlier", "created", "put", "written", "link", "outer", "outer/inner"} {
			info, err := volume.Lstat(ctx, directory+name)
			require.NoError(t, err)
			require.Equal(t, name != "earlier", int(info.Sys().(*blindfs.Attributes).GID) == gid, directory+name)
			require.Equal(t, info.IsDir(), info.Mode()&fs.ModeSetgid != 0, directory+name)
		}
	}
}
