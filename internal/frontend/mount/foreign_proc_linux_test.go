package mount_test

import (
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallersAreAnonymousUnderProcOfOuterNamespace(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a new PID namespace needs root")
	}
	cluster := startCluster(t)
	writeFromNamespace := func(flag string) (string, error) {
		m := startMountWithCloneFlags(t, cluster, syscall.CLONE_NEWPID, flag)
		output, err := exec.Command("nsenter", "--pid", "--target", strconv.Itoa(m.command.Process.Pid),
			"sh", "-c", `printf contents > "$0" && flock "$0" cat "$0"`, m.path+"/file").CombinedOutput()
		return string(output), err
	}
	output, err := writeFromNamespace("--allow-untraced=false")
	require.Error(t, err)
	require.Contains(t, output, "Operation not permitted")

	output, err = writeFromNamespace("--allow-untraced")
	require.NoError(t, err)
	require.Equal(t, "contents", output)
}
