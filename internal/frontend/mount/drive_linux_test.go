package mount_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

const driveScript = `
require_failure() { if message=$("${@:2}" 2>&1); then exit 1; fi; echo "$message"; [[ $message =~ $1 ]]; }
wait_until() { for _ in {1..600}; do if "$@"; then return; fi; sleep 0.1; done; exit 1; }
[[ $(ls) == default ]]
require_failure 'No such file' ls acme
"$BLINDFS" volume create acme
[[ $(ls | xargs) == 'acme default' ]]
df . acme

# Requests for the root must not disable those of volumes.
for command in "mkdir new" "touch new" "ln -s acme new" "mkfifo new" "chmod 777 ." "rmdir acme" "mv acme renamed" "mv acme default/acme"; do
  require_failure 'Read-only|Permission denied' $command
done
mkdir acme/tree
head -c 3000000 /dev/urandom > "$LOCAL/data"
cp "$LOCAL/data" acme/tree/file
cp acme/tree/file default/copy
"$BLINDFS" cat default:/copy | cmp - "$LOCAL/data"
require_failure cross-device ln acme/tree/file default/link
require_failure 'Read-only|Permission denied' mv acme/tree/file file
mv acme/tree default/tree
"$BLINDFS" cat default:/tree/file | cmp - "$LOCAL/data"
[[ -z $("$BLINDFS" ls acme:/) ]]

echo old > acme/file
"$BLINDFS" snapshot create monday --volume acme
"$BLINDFS" snapshot create monday --volume default
echo new > acme/file
[[ $(cat acme/.snapshots/monday/file) == old && ! -e default/.snapshots/monday/file ]]
[[ $(stat -c %i . */ */.snapshots */.snapshots/monday | sort -u | wc -l) == 7 ]]
[[ $(find . -maxdepth 1 -name acme -printf %i) == $(stat -c %i acme) ]]

# The directory's path in the kernel follows another client's move.
mkdir -p acme/from/inner acme/to
(cd acme/from/inner && "$BLINDFS" mv acme:/from/inner acme:/to/inner && wait_until test .. -ef "$0/acme/to")

exec 3< acme/file
"$BLINDFS" volume delete acme --yes
wait_until test ! -e acme
[[ $(ls) == default ]]
"$BLINDFS" volume purge acme --yes
wait_until "$BLINDFS" volume create acme
[[ -z $(ls acme) ]]
require_failure . cat <&3
`

func TestDriveShowsEachVolume(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, flags := range []string{"--all-volumes", "--all-volumes --allow-other --write-back"} {
		t.Run(flags, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			command := exec.CommandContext(t.Context(), "bash", "-euc", `trap 'echo "failed: $BASH_COMMAND"' EXIT; cd "$0"`+driveScript, startMount(t, cluster, strings.Fields(flags)...).path)
			command.Env = append(os.Environ(), "LC_ALL=C", "BLINDFS="+devclustertest.GetExecutable(t), "BLINDFS_CONFIG="+cluster.ConfigPath(), "LOCAL="+t.TempDir())
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
	}
}

func TestDriveRefusesRenameAcrossVolumes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startCluster(t)
	require.NoError(t, devclustertest.Dial(t, cluster).CreateVolume(t.Context(), "acme"))
	path := startMount(t, cluster, "--all-volumes").path
	f := &fixture{T: t, cluster: cluster, rootA: path + "/default", rootB: path + "/acme"}
	f.writeFile(f.onA("file"), "text")
	require.ErrorIs(t, os.Rename(f.onA("file"), f.onB("file")), unix.EXDEV)
	require.Equal(t, "text", readFile(t, f.onA("file")))
	require.Empty(t, f.listNames(f.onB("")))

	_, err := unix.Getxattr(path, "user.name", nil)
	require.ErrorIs(t, err, unix.ENOTSUP)
	require.NoError(t, unix.Setxattr(f.onA("file"), "user.name", []byte("value"), 0))
	size, err := unix.Getxattr(f.onA("file"), "user.name", nil)
	require.NoError(t, err)
	require.Equal(t, len("value"), size)
}

func TestDriveKeepsReadIntoMappingOfOtherVolume(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startCluster(t)
	require.NoError(t, devclustertest.Dial(t, cluster).CreateVolume(t.Context(), "acme"))
	path := startMount(t, cluster, "--all-volumes").path
	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster).path, rootB: path + "/default"}
	require.Zero(t, f.countLostBytesOfRead(path+"/acme/source"))
}
