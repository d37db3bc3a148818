package mount_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestSetIDRulesUseNewMode(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if os.Geteuid() != 0 {
		t.Skip("acting as other users needs root")
	}
	t.Parallel()
	cluster := startCluster(t)
	administrator := startMount(t, cluster).path
	for name, flags := range map[string][]string{"write": {"--allow-other"}, "buffered write": {"--allow-other", "--write-back"}} {
		root := &fixture{T: t, cluster: cluster, rootA: administrator, rootB: startMount(t, cluster, flags...).path}
		root.runCase(name, func(f *fixture) {
			f.writeFile(f.onA("program"), "old")
			program := f.openFile(f.onB("program"), os.O_WRONLY|os.O_APPEND)
			require.NoError(f, unix.Chmod(f.onA("program"), 0o4755))
			var user errgroup.Group
			startAsUser(&user, 1001, func() error {
				// setfsuid has dropped CAP_FSETID.
				_, err := unix.Write(int(program.Fd()), []byte("new"))
				return err
			})
			require.NoError(f, errors.Join(user.Wait(), program.Sync()))
			require.EqualValues(f, 0o755, f.statPath(f.onA("program")).Mode&0o7777)
		})
	}
	t.Run("creation", func(t *testing.T) {
		f := &fixture{T: t, rootA: administrator, rootB: startMount(t, cluster).path}
		require.NoError(f, errors.Join(os.Chown(f.rootA, 0, sharedGroupID), unix.Chmod(f.rootA, 0o2775)))
		f.writeFile(f.onB("report"), "")
		require.EqualValues(f, sharedGroupID, f.statPath(f.onA("report")).Gid)
	})
}

func TestUserWriteClearsSetIDInBatchOfRoot(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if os.Geteuid() != 0 {
		t.Skip("acting as other users needs root")
	}
	t.Parallel()
	cluster := startCluster(t)
	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster).path, rootB: startMount(t, cluster, "--allow-other", "--write-back").path}
	f.writeFile(f.onA("program"), "old contents")
	program := f.openFile(f.onB("program"), os.O_WRONLY)
	require.NoError(f, unix.Chmod(f.onA("program"), 0o4755))
	_, err := program.WriteString("root")
	require.NoError(f, err)
	var user errgroup.Group
	startAsUser(&user, 1001, func() error {
		_, err := program.WriteString("user")
		return err
	})
	require.NoError(f, errors.Join(user.Wait(), program.Sync()))
	require.EqualValues(f, 0o755, f.statPath(f.onA("program")).Mode&0o7777)
}

// No path leads to a mount that another one covers.
func TestAccessUsesNewModeOnCoveredMount(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if os.Geteuid() != 0 {
		t.Skip("acting as other users needs root")
	}
	t.Parallel()
	cluster := startCluster(t)
	paused := startMount(t, cluster, "--allow-other")
	f := &fixture{T: t, cluster: cluster, rootA: paused.path, rootB: startMount(t, cluster).path}
	descriptor := int(f.openFile(f.rootA, unix.O_PATH).Fd())
	f.writeFile(f.onB("file"), "")
	file := int(f.openFile(f.onA("file"), os.O_RDONLY).Fd())
	require.NoError(t, unix.Mount(t.TempDir(), f.rootA, "", unix.MS_BIND, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(f.rootA, unix.MNT_DETACH)) })
	require.Empty(t, listWrongAccessResults(f, paused, descriptor, f.rootB))

	require.NoError(t, unix.Faccessat2(file, "", unix.R_OK, unix.AT_EMPTY_PATH))
	require.NoError(t, os.Chmod(f.onB("file"), 0o600))
	require.ErrorIs(t, unix.Faccessat2(file, "", unix.R_OK, unix.AT_EMPTY_PATH), unix.ESTALE)
	var stat unix.Stat_t
	require.NoError(t, unix.Fstat(file, &stat))
	require.EqualValues(t, 0o600, stat.Mode&0o777)
}
