package mount_test

// A test that stops a mount while this process has a file open on it must not be parallel. The exec of every other test's
// child would wait for that mount, and meanwhile keep open all descriptors that the child has inherited.

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/frontend/mount"
)

// hangTimeout only keeps a broken test from hanging. No assertion depends on it.
const hangTimeout = 2 * time.Minute

var leaseMode = flag.String("leases", "on", "the --leases of each mount whose test does not set it; CI runs on and off")

var metaCount = flag.Int("meta-count", 0, "the number of metadata servers of each cluster whose test does not set it; .ci/test-kernel saves CPU time with 1")

func TestMain(m *testing.M) {
	if path := os.Getenv(writerPathVariable); path != "" {
		log.Fatalf("the buffered writer was not killed: %v", runBufferedWriter(path))
	}
	if os.Getenv(supervisorVariable) != "" {
		superviseMounts()
		return
	}
	if err := startSupervisor(); err != nil {
		log.Fatalf("start the supervisor of the mounts: %v", err)
	}
	os.Exit(devclustertest.Run(m))
}

func startCluster(t *testing.T) *devcluster.Cluster {
	return startClusterWithOptions(t, devcluster.Options{})
}

// startClusterWithOptions skips the test if FUSE is missing, or fails it in CI.
func startClusterWithOptions(t *testing.T, options devcluster.Options) *devcluster.Cluster {
	err := unix.Access("/dev/fuse", unix.R_OK|unix.W_OK)
	if err == nil && os.Geteuid() != 0 {
		_, err = exec.LookPath("fusermount3")
	}
	if err != nil {
		report := t.Skipf
		if os.Getenv("CI") == "true" {
			report = t.Fatalf
		}
		report("FUSE is not available: mount tests need /dev/fuse, and root or fusermount3: %v", err)
	}
	options.MetaCount = cmp.Or(options.MetaCount, *metaCount)
	return devclustertest.Start(t, options)
}

// mountProcess is a running `blindfs mount`. A process that faults on a page of its own mount can
// deadlock, so mounts do not run inside the test.
type mountProcess struct {
	path    string
	command *exec.Cmd
	// exited is closed once exitError is set.
	exited    chan struct{}
	exitError error
}

func startMount(t *testing.T, cluster *devcluster.Cluster, flags ...string) *mountProcess {
	return startMountWithCloneFlags(t, cluster, 0, flags...)
}

func startMountWithCloneFlags(t *testing.T, cluster *devcluster.Cluster, cloneFlags uintptr, flags ...string) *mountProcess {
	return startMountWithWrapper(t, cluster, cloneFlags, nil, flags...)
}

// startUntracedMount starts a mount that may not trace this process, as if that were not dumpable. It starts because its
// parent, timeout, lacks the capability too.
func startUntracedMount(t *testing.T, cluster *devcluster.Cluster, flags ...string) *mountProcess {
	if os.Geteuid() != 0 {
		t.Skip("a new capability set needs root")
	}
	m := startMountWithWrapper(t, cluster, 0, []string{"setpriv", "--bounding-set=-sys_ptrace", "timeout", "--foreground", "--preserve-status", "0"}, flags...)
	process, err := os.FindProcess(getChildID(t, m.command.Process.Pid))
	require.NoError(t, err)
	registerMount(t, process.Pid)
	m.command = &exec.Cmd{Process: process, Stderr: m.command.Stderr} // Signals must reach the mount itself.
	return m
}

// getChildID returns the only child of a process.
func getChildID(t *testing.T, processID int) int {
	childID, err := strconv.Atoi(strings.TrimSpace(readFile(t, fmt.Sprintf("/proc/%d/task/%[1]d/children", processID))))
	require.NoError(t, err)
	return childID
}

// startMountWithWrapper appends the mount's command to wrapper.
func startMountWithWrapper(t *testing.T, cluster *devcluster.Cluster, cloneFlags uintptr, wrapper []string, flags ...string) *mountProcess {
	if err := mount.CheckTraceRight(mount.Options{AllowOther: slices.Contains(flags, "--allow-other")}); err != nil {
		t.Skip(err)
	}
	path, err := os.MkdirTemp("", "blindfs-mount-") //nolint:usetesting // Other users cannot traverse t.TempDir.
	require.NoError(t, err)
	m := &mountProcess{path: path, exited: make(chan struct{})}
	var output bytes.Buffer
	arguments := slices.Concat(wrapper, []string{devclustertest.GetExecutable(t), "mount", "--config", cluster.ConfigPath(), "--leases", *leaseMode, path}, flags)
	m.command = exec.Command(arguments[0], arguments[1:]...)
	m.command.Stderr = &output
	m.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM, Cloneflags: cloneFlags}
	command, started := m.command, make(chan error)
	go func() {
		defer close(m.exited)
		// Pdeathsig follows the starting thread, which another test could otherwise lock and end.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		started <- command.Start()
		m.exitError = command.Wait()
	}()
	require.NoError(t, <-started)
	registerMount(t, command.Process.Pid)
	t.Cleanup(func() {
		m.waitUntilUnused()
		err := m.stop()
		if err != nil && isFailureStatusDue(t, output.String(), slices.Contains(wrapper, "--bounding-set=-sys_ptrace")) {
			require.EqualError(t, err, "exit status 1")
			err = nil
		}
		if err != nil || t.Failed() {
			t.Logf("output of the mount:\n%s", &output)
		}
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
	})
	waitUntil(t, "the volume is mounted", func() bool {
		select {
		case <-m.exited:
			t.Fatalf("mount exited: %v", m.exitError)
		default:
		}
		return m.isMounted(t)
	})
	return m
}

// lossKind starts the message of a loss for which a mount exits with 1, because it cannot know that a program got the error.
type lossKind string

const (
	lostStores         lossKind = "stores into a mapping of file"
	lostUntracedWrites lossKind = "the last writes to file"
)

type allowedLoss struct {
	topLevelTestName string
	kind             lossKind
}

// allowedLosses is a set of allowedLoss.
var allowedLosses sync.Map

func newAllowedLoss(t *testing.T, kind lossKind) allowedLoss {
	topLevelTestName, _, _ := strings.Cut(t.Name(), "/")
	return allowedLoss{topLevelTestName, kind}
}

// allowLoss lets the mounts of t's top-level test, whose cases share them, exit with 1 after a loss of kind.
func allowLoss(t *testing.T, kind lossKind) { allowedLosses.Store(newAllowedLoss(t, kind), true) }

// isFailureStatusDue reports whether a mount's only error is a loss that allowLoss has allowed.
func isFailureStatusDue(t *testing.T, output string, isUntraced bool) bool {
	_, cause, _ := strings.Cut(output, "blindfs mount: shutdown failed\nblindfs mount: commit the buffered writes to open files: ")
	isAllowedCause := func(kind lossKind) bool {
		_, isAllowed := allowedLosses.Load(newAllowedLoss(t, kind))
		return isAllowed && strings.HasPrefix(cause, string(kind))
	}
	return isAllowedCause(lostStores) && strings.Contains(output, "stores into a mapping were lost") ||
		isAllowedCause(lostUntracedWrites) && isUntraced
}

func (m *mountProcess) isMounted(t *testing.T) bool {
	return strings.Contains(readFile(t, "/proc/self/mounts"), " "+m.path+" fuse.blindfs ")
}

// waitUntilUnused lets the children of parallel tests close the descriptors that they inherit until their exec. A mount
// that stops with an open file whose commit has failed reports that loss. MNT_EXPIRE only marks an unused mount.
func (m *mountProcess) waitUntilUnused() {
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if !errors.Is(syscall.Unmount(m.path, syscall.MNT_EXPIRE), syscall.EBUSY) {
			break
		}
	}
	time.Sleep(50 * time.Millisecond) // RELEASE is asynchronous.
}

func (m *mountProcess) stop() error {
	_ = m.command.Process.Signal(syscall.SIGTERM)
	_ = m.command.Process.Signal(syscall.SIGCONT)
	<-m.exited
	return m.exitError
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(hangTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

// fixture is one directory as two mounts see it.
type fixture struct {
	*testing.T
	cluster *devcluster.Cluster
	// directory is the path within the volume, and rootA and rootB are the mountpoints.
	directory, rootA, rootB string
	// isUntraceable is set if mount A cannot read the system calls of this process.
	isUntraceable bool
}

// newFixture starts a cluster and mounts it twice, with flags for mount B.
func newFixture(t *testing.T, flags ...string) *fixture {
	return newFixtureWithOptions(t, devcluster.Options{}, flags...)
}

func newFixtureWithOptions(t *testing.T, options devcluster.Options, flags ...string) *fixture {
	cluster := startClusterWithOptions(t, options)
	return &fixture{T: t, cluster: cluster, rootA: mountDefaultVolume(t, cluster), rootB: mountDefaultVolume(t, cluster, flags...)}
}

var usesDrives = flag.Bool("all-volumes", false, "reach the volume of each fixture through a drive")

// mountDefaultVolume returns the path of the volume's root.
func mountDefaultVolume(t *testing.T, cluster *devcluster.Cluster, flags ...string) string {
	if *usesDrives {
		return filepath.Join(startMount(t, cluster, append(flags, "--all-volumes")...).path, "default")
	}
	return startMount(t, cluster, flags...).path
}

// runCase runs a subtest in a new directory.
func (f *fixture) runCase(name string, test func(*fixture)) {
	f.Run(name, func(t *testing.T) {
		child := &fixture{T: t, cluster: f.cluster, directory: name, rootA: f.rootA, rootB: f.rootB, isUntraceable: f.isUntraceable}
		require.NoError(t, os.Mkdir(child.onA(""), 0o755))
		test(child)
	})
}

func (f *fixture) onA(name string) string { return filepath.Join(f.rootA, f.directory, name) }
func (f *fixture) onB(name string) string { return filepath.Join(f.rootB, f.directory, name) }

func (f *fixture) openFile(path string, flag int) *os.File {
	f.Helper()
	file, err := os.OpenFile(path, flag, 0o644)
	require.NoError(f, err)
	f.Cleanup(func() { file.Close() })
	return file
}

func (f *fixture) writeFile(path, contents string) {
	f.Helper()
	require.NoError(f, os.WriteFile(path, []byte(contents), 0o644))
}

func (f *fixture) writeString(file *os.File, data string) {
	f.Helper()
	_, err := file.WriteString(data)
	require.NoError(f, err)
}

func (f *fixture) writeAt(file *os.File, data string, offset int64) {
	f.Helper()
	_, err := file.WriteAt([]byte(data), offset)
	require.NoError(f, err)
}

func (f *fixture) statPath(path string) (stat unix.Stat_t) {
	f.Helper()
	require.NoError(f, unix.Lstat(path, &stat))
	return stat
}

func (f *fixture) listNames(path string) (names []string) {
	f.Helper()
	entries, err := os.ReadDir(path)
	require.NoError(f, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// requireContents checks a file through both mounts and through a new client.
func (f *fixture) requireContents(name, expected string) {
	f.Helper()
	client, err := blindfs.Connect(f.Context(), f.cluster.ConfigPath())
	require.NoError(f, err)
	defer client.Close()
	volume, err := client.Volume(f.Context(), "")
	require.NoError(f, err)
	fresh, err := volume.ReadFile(f.Context(), filepath.Join(f.directory, name))
	require.NoError(f, err)
	for reader, actual := range map[string]string{"mount A": readFile(f.T, f.onA(name)), "mount B": readFile(f.T, f.onB(name)), "new client": string(fresh)} {
		require.True(f, actual == expected, "%s read %d bytes %.40q, expected %d bytes %.40q", reader, len(actual), actual, len(expected), expected)
	}
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(contents)
}

func repeatByte(value byte, count int) string { return string(bytes.Repeat([]byte{value}, count)) }

// detachMount removes the mount of a killed process. Root needs no fusermount3.
func detachMount(mountpoint string) error {
	if os.Geteuid() == 0 {
		return unix.Unmount(mountpoint, unix.MNT_DETACH)
	}
	return exec.Command("fusermount3", "-u", "-z", mountpoint).Run()
}
