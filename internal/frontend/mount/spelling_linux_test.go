package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

func TestMountOfVolumeThatIgnoresCase(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	administrator := devclustertest.Dial(t, cluster)
	waitUntil(t, "feature level 3", func() bool {
		return administrator.CreateVolumeWithFolding(t.Context(), "acme", naming.Unicode15) == nil
	})
	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster, "--all-volumes", "--leases", "on").path + "/acme", rootB: startMount(t, cluster, "--all-volumes").path + "/acme"}
	require.NoError(t, os.Mkdir(f.onA("Matter"), 0o755))
	require.NoFileExists(t, f.onA("matter/brief"))
	f.writeFile(f.onA("MATTER/Brief"), "text")
	require.Equal(t, []string{"text", "text"}, []string{readFile(t, f.onA("matter/brief")), readFile(t, f.onB("Matter/BRIEF"))})
	require.ErrorIs(t, os.Mkdir(f.onB("matteR"), 0o755), os.ErrExist)

	require.NoError(t, os.Link(f.onA("matter/brief"), f.onA("link")))
	require.NoError(t, unix.Rename(f.onA("matter/brief"), f.onA("matter/BRIEF")))
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, f.onA("link"), unix.AT_FDCWD, f.onA("Link"), unix.RENAME_NOREPLACE))
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, f.onB("matter"), unix.AT_FDCWD, f.onB("MATTER"), unix.RENAME_NOREPLACE))
	for _, root := range []string{f.rootA, f.rootB} {
		require.ElementsMatch(t, []string{"Link", "MATTER"}, f.listNames(root))
		require.Equal(t, []string{"BRIEF"}, f.listNames(root+"/matter"))
	}
	require.NoError(t, unix.Rename(f.onA("matter/brief"), f.onA("MATTER/matter")))
	require.NoError(t, unix.Rename(f.onA("matter/matter"), f.onA("MATTER/MATTER")))
	require.Equal(t, []string{"MATTER"}, f.listNames(f.onB("matter")))
	require.NoError(t, os.Remove(f.onA("LINK")))
	require.NoFileExists(t, f.onA("Link"))

	err := unix.Renameat2(unix.AT_FDCWD, f.onA("Matter/MATTER"), unix.AT_FDCWD, f.onA("Matter/Matter"), unix.RENAME_NOREPLACE)
	knownbug.ExpectFailure(t, "case1", func(t require.TestingT) { require.NoError(t, err) })
}
