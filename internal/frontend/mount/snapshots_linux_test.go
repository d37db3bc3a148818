package mount_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

const snapshotsScript = `
require_failure() { if message=$("${@:2}" 2>&1); then exit 1; fi; echo "$message"; [[ $message =~ $1 ]]; }
mkdir tree
for index in {1..300}; do echo "old $index" > "tree/a-name-that-fills-a-reply-early-$index"; done
head -c 3000000 /dev/urandom > tree/large
truncate -s 20M tree/large
echo old > tree/file
ln -s file tree/symlink
cp -a tree "$LOCAL/expected"
require_failure 'No such file' ls .snapshots
"$BLINDFS" snapshot create monday
"$BLINDFS" snapshot create tuesday

past=.snapshots/monday/tree
echo new > tree/file
require_failure differ cmp tree/file $past/file
rm -r tree
[[ -z $(ls -A) && $(ls .snapshots | xargs) == 'monday tuesday' ]]
diff -r --no-dereference "$LOCAL/expected" $past
cp -a $past tree
diff -r --no-dereference "$LOCAL/expected" tree
flock -s $past/file true
df $past
sync $past $past/file
[[ -r $past/file && ! -x $past/file ]]
for command in "touch $past/file" "touch $past/new" "rm $past/file" "mkdir $past/new" "rmdir .snapshots/monday" "chmod 0 $past/file" \
    "mv $past/file moved" "mv tree/file $past/new" "ln -s target $past/new" "ln tree/file $past/new" "mkfifo $past/new" "truncate -s 0 $past/file"; do
  require_failure 'Read-only|Permission denied' $command
done
require_failure cross-device ln $past/file link

"$BLINDFS" snapshot delete monday --yes
require_failure 'No such file' cat $past/file
require_failure reserved "$BLINDFS" mkdir /.snapshots
require_failure reserved "$BLINDFS" mv /tree /.snapshots
"$BLINDFS" snapshot restore @tuesday/tree /.snapshots # This stores the name, as a modified client can.
[[ $(ls .snapshots) == tuesday ]]
`

func TestSnapshotsDirectory(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, flags := range []string{"", "--allow-other", "--write-back"} {
		t.Run(flags, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			command := exec.CommandContext(t.Context(), "bash", "-euc", `trap 'echo "failed: $BASH_COMMAND"' EXIT; cd "$0"`+snapshotsScript, startMount(t, cluster, strings.Fields(flags)...).path)
			command.Env = append(os.Environ(), "LC_ALL=C", "BLINDFS="+devclustertest.GetExecutable(t), "BLINDFS_CONFIG="+cluster.ConfigPath(), "LOCAL="+t.TempDir())
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
	}
}
