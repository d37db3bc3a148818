package mount_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestStatfsReportsQuota(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startCluster(t)
	for _, arguments := range [][]string{{"put", "-", "/file"}, {"quota", "default", "--limit", "1MiB"}} {
		command := exec.Command(devclustertest.GetExecutable(t), append(arguments, "--config", cluster.ConfigPath())...)
		command.Stdin = strings.NewReader(strings.Repeat("x", 10_000))
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	var stat unix.Statfs_t
	require.NoError(t, unix.Statfs(startMount(t, cluster).path, &stat))
	require.EqualValues(t, 256, stat.Blocks)
	require.Contains(t, []uint64{252, 253}, stat.Bavail) // A spare file of put takes a block until it is collected.
	require.Equal(t, stat.Bavail, stat.Bfree)
}
