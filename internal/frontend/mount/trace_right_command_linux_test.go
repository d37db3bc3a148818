//go:build yama

package mount_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
)

// The test needs root and kernel.yama.ptrace_scope=1, as in the guest of .ci/test-kernel.
func TestRefusedMountPrintsCommandThatMounts(t *testing.T) {
	t.Parallel()
	home, err := os.MkdirTemp("", "blindfs home's-") //nolint:usetesting // Other users cannot traverse t.TempDir.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(home)) })
	cluster := startCluster(t)
	const script = `
cp "$0" blindfs; tar -C "$1" --exclude='./meta-*' --exclude='./storage-*' -c . | tar -x; mkdir mountpoint; chown -R nobody .
as_user() { setpriv --reuid nobody --regid nogroup --clear-groups "$@"; }
sudo() { shift; exec "$@"; }
as_user ./blindfs mount "$PWD/mountpoint" 2>message || [ $? = 2 ]
cat message
eval "$(sed -n 's/.*; mount with: //p' message)" &
trap 'kill $!; wait $!' EXIT
until as_user mountpoint -q mountpoint; do kill -0 $!; sleep 0.05; done
as_user sh -ec 'exec 9>>mountpoint/log; echo first >&9; ./blindfs truncate --size 0 /log; echo second >&9'`
	root := startMount(t, cluster).path
	require.NoError(t, os.Chmod(root, 0o777))
	command := exec.Command("sh", "-ec", script, devclustertest.GetExecutable(t), filepath.Dir(cluster.ConfigPath()))
	command.Dir, command.Env = home, append(os.Environ(), "HOME="+home, "BLINDFS_CONFIG="+filepath.Join(home, "client.toml"))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "second\n", readFile(t, root+"/log"))
}
