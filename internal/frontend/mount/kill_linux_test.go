package mount_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// writerPathVariable makes the test binary call runBufferedWriter with its value.
const writerPathVariable = "BLINDFS_TEST_WRITER_PATH"

// The tests of this file are not parallel: a process that another test starts would close its copies of their descriptors, and block.
func TestKilledWriterExitsBeforeItsCommit(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	root := newFixture(t, "--write-back")
	root.runCase("WithoutLock", func(f *fixture) {
		f.killBufferedWriter("file", f.cluster.StorageNodes())()
		waitUntil(f.T, "the write is committed", func() bool { return readFile(f.T, f.onA("file")) == "record" })
	})
	root.runCase("WithLock", func(f *fixture) {
		f.killBufferedWriter("file.locked", f.cluster.StorageNodes())()
		file := f.openFile(f.onA("file.locked"), os.O_RDWR)
		require.NoError(f, unix.FcntlFlock(file.Fd(), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK}))
		require.Equal(f, "record", readFile(f.T, file.Name()), "the lock ended before the commit")
	})
}

func TestUnmountReportsLossOfKilledWriter(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel() // This process opens no file of a mount.
	const timeout = 15 * time.Second
	for _, name := range []string{"file", "file.mapped"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			m := startMount(t, cluster, "--write-back", "--timeout", timeout.String())
			f := &fixture{T: t, cluster: cluster, rootB: m.path}
			// Without the metadata servers the lease of the pages ends, which defers their commit.
			f.killBufferedWriter(name, slices.Concat(cluster.StorageNodes(), cluster.MetaNodes()))
			time.Sleep(timeout - 3*time.Second) // The unmount waits up to 5 s for the RELEASE, during which the commit fails.
			f.requireFailedStop(m, "blindfs mount: commit the buffered writes")
		})
	}
}

// runBufferedWriter creates a file, locks it if path ends in ".locked", and maps it if path ends in ".mapped". It exchanges a
// line with its parent before and after its last write, or after its store.
func runBufferedWriter(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	waitForLine := func() error {
		fmt.Println()
		_, err := os.Stdin.Read(make([]byte, 1))
		return err
	}
	if filepath.Ext(path) == ".locked" {
		err = unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	}
	if filepath.Ext(path) == ".truncated" {
		return truncateUntilKilled(file, []byte{0})
	}
	if filepath.Ext(path) == ".mapped" {
		return storeIntoMapping(file, waitForLine)
	}
	_, writeErr := file.WriteString("r") // This reserves quota, without which a write blocks while the metadata servers are paused.
	if err := errors.Join(err, writeErr, waitForLine()); err != nil {
		return err
	}
	_, err = file.WriteString("ecord")
	return errors.Join(err, waitForLine())
}

func storeIntoMapping(file *os.File, waitForLine func() error) error {
	if err := errors.Join(file.Truncate(1), file.Sync()); err != nil {
		return err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	if strings.HasSuffix(file.Name(), ".truncated.mapped") {
		return truncateUntilKilled(file, mapping)
	}
	mapping[0] = 1
	return errors.Join(waitForLine(), waitForLine())
}

// killBufferedWriter starts a process that writes a file on mount B while nodes are paused, and kills it.
func (f *fixture) killBufferedWriter(name string, nodes []devcluster.Node) (resume func()) {
	writer := exec.Command(os.Args[0])
	writer.Env = append(os.Environ(), writerPathVariable+"="+f.onB(name))
	input, inputErr := writer.StdinPipe()
	output, outputErr := writer.StdoutPipe()
	require.NoError(f, errors.Join(inputErr, outputErr, writer.Start()))
	_, err := output.Read(make([]byte, 1))
	require.NoError(f, err)
	resume = f.pauseNodes(nodes)
	_, err = io.WriteString(input, "\n")
	require.NoError(f, err)
	_, err = output.Read(make([]byte, 1))
	require.NoError(f, err)

	require.NoError(f, writer.Process.Kill())
	result := make(chan error, 1)
	go func() { result <- writer.Wait() }()
	waitUntil(f.T, "the writer has exited", func() bool { return len(result) > 0 })
	require.ErrorContains(f, <-result, "killed")
	return resume
}

func TestCallerCanBeKilledAmongManyBlockedCalls(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const readerCount = 1100
	f := newFixture(t, "--leases=off")
	f.writeFile(f.onA("file"), "contents")
	file := f.openFile(f.onB("file"), os.O_RDWR|os.O_APPEND)
	resume := f.pauseNodes(f.cluster.MetaNodes())
	writer := f.startBlockedWriter(file)
	var readers errgroup.Group
	for range readerCount {
		readers.Go(func() error {
			_, err := file.ReadAt(make([]byte, 1), 0)
			return err
		})
	}
	waitUntil(t, "the readers are blocked", func() bool { return f.countThreadsInCall(unix.SYS_PREAD64) >= readerCount })
	f.killWriter(writer)
	resume()
	require.NoError(t, readers.Wait())
}

func (f *fixture) countThreadsInCall(number int) (threadCount int) {
	paths, err := filepath.Glob("/proc/self/task/*/syscall")
	require.NoError(f, err)
	for _, path := range paths {
		if line, _ := os.ReadFile(path); strings.HasPrefix(string(line), fmt.Sprint(number, " ")) { // The thread may have exited.
			threadCount++
		}
	}
	return threadCount
}
