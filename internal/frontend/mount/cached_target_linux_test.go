package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// One thread looks an inode up under its old and its new name, and the kernel no longer has its dentry for the new one.
func TestUntracedLookupOfRenamedTarget(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can drop a capability from the bounding set")
	}
	cluster := startCluster(t)
	untraced := startUntracedMount(t, cluster)
	f := &fixture{T: t, cluster: cluster, rootA: startMount(t, cluster).path, rootB: untraced.path}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	lookUpName := func(name string) {
		_, err := os.Readlink(f.onB(name))
		require.ErrorIs(t, err, unix.EINVAL)
	}
	openPath := func(name string) string {
		return fmt.Sprint("/proc/self/fd/", f.openFile(f.onB(name), unix.O_PATH).Fd())
	}

	require.NoError(t, errors.Join(os.Mkdir(f.onB("current"), 0o755), os.Mkdir(f.onA("next"), 0o755)))
	lookUpName("next")
	require.NoError(t, errors.Join(os.Rename(f.onA("current"), f.onA("old")), os.Rename(f.onA("next"), f.onA("current"))))
	require.NoError(t, exec.Command("test", "-d", f.onB("old")).Run())
	descriptorPath := openPath("current")
	require.NoError(t, exec.Command("test", "-d", f.onB("current")).Run())
	path, err := os.Readlink(descriptorPath)
	require.NoError(t, err)
	require.Equal(t, f.onB("current"), path)

	f.writeFile(f.onA("source"), "source")
	f.writeFile(f.onB("target"), "target")
	require.NoError(t, os.Link(f.onA("target"), f.onA("link")))
	f.openFile(f.onB("link"), os.O_RDONLY)
	configuration, err := unix.Fspick(unix.AT_FDCWD, f.rootB, unix.FSPICK_CLOEXEC)
	require.NoError(t, err)
	require.NoError(t, errors.Join(unix.FsconfigReconfigure(configuration), unix.Close(configuration))) // It evicts unused dentries.
	lookUpName("source")
	require.NoError(t, os.Rename(f.onA("source"), f.onA("target")))
	contents, err := os.ReadFile(openPath("target"))
	knownbug.ExpectIntermittentFailure(t, "pass1", func(t require.TestingT) {
		require.NoError(t, err)
		require.Equal(t, "source", string(contents))
	})
}
