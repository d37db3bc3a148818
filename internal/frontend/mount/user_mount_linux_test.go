package mount_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The test mounts as the unit does. It is not parallel, because its mount namespace starts with a copy of every other mount.
func TestMountOfUserWithTraceCapability(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if os.Geteuid() != 0 {
		t.Skip("acting as another user needs root")
	}
	home, err := os.MkdirTemp("", "blindfs-home-") //nolint:usetesting // Other users cannot traverse t.TempDir.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(home)) })
	cluster := startCluster(t)
	require.NoError(t, os.Chmod(startMount(t, cluster).path, 0o777))
	// A program that its user may not read is not dumpable. tac reads backwards.
	const script = `
umount --all --lazy --no-canonicalize --types fuse.blindfs
mkdir devices; mount -t tmpfs none devices; mknod -m 666 devices/fuse c 10 229; mount --bind devices/fuse /dev/fuse
cp "$0" blindfs; tar -C "$1" --exclude='./meta-*' --exclude='./storage-*' -c . | tar -x; mkdir mountpoint; chown -R nobody .
install -m 111 /usr/bin/tac /usr/bin/tee .
as_user='setpriv --reuid nobody --regid nogroup --clear-groups'
mount_as_user="$as_user --inh-caps +sys_ptrace --ambient-caps +sys_ptrace ./blindfs mount --config client.toml"
$mount_as_user --allow-other mountpoint || echo "exit status $?"
$mount_as_user mountpoint &
trap 'kill $!; wait $!' EXIT
until $as_user mountpoint -q mountpoint; do kill -0 $!; sleep 0.05; done
seq 10000 | $as_user env ./tee mountpoint/numbers >/dev/null
$as_user env ./tac mountpoint/numbers >reversed
seq 10000 -1 1 | cmp - reversed`
	command := exec.Command("unshare", "--mount", "sh", "-ec", script, devclustertest.GetExecutable(t), filepath.Dir(cluster.ConfigPath()))
	command.Dir, command.Env = home, append(os.Environ(), "HOME="+home)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, "--allow-other.*mount as root.*\nexit status 2\n", string(output))
}
