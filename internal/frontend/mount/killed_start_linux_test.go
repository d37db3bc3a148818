package mount_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestMountThatIsKilledWhileStartingExits(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel() // This process opens no file of a mount.
	cluster := startCluster(t)
	for index := 0; index < 40 && !t.Failed(); index++ {
		m := startMount(t, cluster)
		time.Sleep(time.Duration(index%8) * 500 * time.Microsecond)
		require.NoError(t, m.command.Process.Kill())
		select {
		case <-m.exited:
		case <-time.After(hangTimeout):
			t.Errorf("mount %d has not exited after SIGKILL", index)
			_ = syscall.Unmount(m.path, syscall.MNT_FORCE) // It aborts the connection even if it fails.
			<-m.exited
		}
		m.exitError = nil
		if m.isMounted(t) {
			require.NoError(t, detachMount(m.path))
		}
	}
}
