package mount

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestChildInheritsNoAmbientCapability(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can raise a capability")
	}
	runtime.LockOSThread() // The thread ends with the test.
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	require.NoError(t, unix.Capget(&header, &sets[0]))
	sets[0].Inheritable |= 1 << unix.CAP_CHOWN
	require.NoError(t, unix.Capset(&header, &sets[0]))
	require.NoError(t, unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_RAISE, unix.CAP_CHOWN, 0, 0))
	checkEmptySet := func() error { return exec.Command("grep", "-qE", `^CapAmb:\s+0+$`, "/proc/self/status").Run() }
	require.Error(t, checkEmptySet())
	require.NoError(t, runWithoutAmbientCapabilities(checkEmptySet))
}
