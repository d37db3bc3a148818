package mount_test

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The race is repeated until it is lost.
func TestCreationLosesTwoRacesToSymlinks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if os.Geteuid() != 0 {
		t.Skip("reading a kernel stack needs root")
	}
	t.Parallel()
	cluster := startCluster(t)
	paused := startMount(t, cluster, "--leases", "off") // A lease would make mount B wait.
	f := &fixture{T: t, cluster: cluster, rootA: paused.path, rootB: startMount(t, cluster).path}
	var err error
	for attempt, deadline := 0, time.Now().Add(2*time.Minute); err == nil && time.Now().Before(deadline); attempt++ {
		err = f.createBetweenSymlinks(paused, fmt.Sprint("name", attempt))
	}
	if err != nil {
		require.ErrorIs(t, err, unix.ESTALE)
	}
	knownbug.ExpectFailure(t, "known39-creation", func(t require.TestingT) { require.NoError(t, err) })
}

// createBetweenSymlinks opens name with O_CREAT on mount A, which runs in short steps. Between them, mount B
// makes name a symbolic link if the call is in a CREATE, and removes it otherwise.
func (f *fixture) createBetweenSymlinks(paused *mountProcess, name string) error {
	signal := paused.command.Process.Signal
	require.NoError(f, signal(unix.SIGSTOP))
	defer func() { require.NoError(f, signal(unix.SIGCONT)) }()
	threadIDs, result := make(chan int), make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadIDs <- unix.Gettid()
		descriptor, err := unix.Open(f.onA(name), unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o644)
		if err == nil {
			err = unix.Close(descriptor)
		}
		result <- err
	}()
	stackPath := fmt.Sprintf("/proc/%d/stack", <-threadIDs)
	for deadline, hasLink := time.Now().Add(10*time.Second), false; len(result) == 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
		stack, _ := os.ReadFile(stackPath)
		if isCreating := strings.Contains(string(stack), "fuse_create_open"); isCreating && !hasLink {
			hasLink = os.Symlink("target", f.onB(name)) == nil // Mount A can have created the file.
		} else if !isCreating && hasLink {
			require.NoError(f, unix.Unlink(f.onB(name)))
			hasLink = false
		}
		require.NoError(f, signal(unix.SIGCONT))
		_ = unix.Nanosleep(&unix.Timespec{Nsec: 1000}, nil) // The timer slack makes this about 50 microseconds.
		require.NoError(f, signal(unix.SIGSTOP))
	}
	require.NoError(f, signal(unix.SIGCONT))
	return <-result
}
