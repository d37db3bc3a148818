package mount_test

// A timeout or a panic ends the test process without its cleanups. Its exit then waits for the FLUSH of each file that it has open
// on a stopped mount, and a stopped mount does not handle its Pdeathsig. So a child process continues and ends the mounts.

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

const (
	// supervisorVariable has the ID of the test process in the supervisor's environment.
	supervisorVariable = "BLINDFS_TEST_SUPERVISED_PROCESS"
	crashVariable      = "BLINDFS_TEST_CRASH"
)

// supervisorInput takes one process ID per line.
var supervisorInput io.Writer

func startSupervisor() (err error) {
	command := exec.Command("/proc/self/exe")
	command.Env = append(os.Environ(), fmt.Sprint(supervisorVariable, "=", os.Getpid()))
	if supervisorInput, err = command.StdinPipe(); err != nil {
		return err
	}
	return command.Start()
}

func registerMount(t *testing.T, processID int) {
	_, err := fmt.Fprintln(supervisorInput, processID)
	require.NoError(t, err)
}

// superviseMounts returns after the test process has started its exit. The end of the input would come only after that exit.
func superviseMounts() {
	var mounts sync.Map
	go func() {
		for scanner := bufio.NewScanner(os.Stdin); scanner.Scan(); {
			processID, _ := strconv.Atoi(scanner.Text())
			process, _ := os.FindProcess(processID) // It has a pidfd, so no later process with that ID gets its signals.
			mounts.Store(process, true)
		}
	}()
	testProcessID, _ := strconv.Atoi(os.Getenv(supervisorVariable))
	for os.Getppid() == testProcessID && !caller.IsExiting(uint32(testProcessID)) {
		time.Sleep(100 * time.Millisecond)
	}
	for process := range mounts.Range {
		_ = process.(*os.Process).Signal(syscall.SIGTERM)
		_ = process.(*os.Process).Signal(syscall.SIGCONT)
	}
}

func TestCrashedTestLeavesNoMountStopped(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	if os.Getenv(crashVariable) != "" {
		cluster := startCluster(t)
		m := startMount(t, cluster)
		f := &fixture{T: t, rootA: m.path}
		f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE)
		m.findWatchdog(t)
		f.runWhileStopped(m.command.Process.Pid, func() {
			fmt.Println(m.path, m.command.Process.Pid)
			for _, node := range cluster.Nodes() {
				fmt.Println(node.PID)
			}
			os.Exit(3)
		})
	}
	var output bytes.Buffer
	command := exec.Command("/proc/self/exe", "-test.run", "^"+t.Name()+"$", "-meta-count", "1")
	command.Env = append(os.Environ(), crashVariable+"=1", "TMPDIR="+t.TempDir(), "BLINDFS_TEST_EXECUTABLE="+devclustertest.GetExecutable(t))
	command.Stdout = &output
	require.EqualError(t, command.Run(), "exit status 3", "%s", &output)
	var processID uint32
	var mountpoint string
	_, err := fmt.Fscan(&output, &mountpoint, &processID)
	require.NoError(t, err)
	for ; err == nil; _, err = fmt.Fscan(&output, &processID) { // The servers write into the directory that the cleanup removes.
		waitUntil(t, fmt.Sprint("process ", processID, " has exited"), func() bool { return caller.HasExited(processID) || caller.IsExiting(processID) })
	}
	_ = detachMount(mountpoint) // A mount that gets a second SIGTERM exits without its unmount.
}
