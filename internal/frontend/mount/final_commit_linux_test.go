package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// TestEndOfMount gives each case a mount A of its own, which it stops or kills. It is not parallel, because
// another test's child process would close its copies of the descriptors, and so commit the files.
func TestEndOfMount(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := startCluster(t)
	rootB := startMount(t, cluster).path
	for name, test := range map[string]func(*fixture, *mountProcess){
		"CommitsStores":       testUnmountCommitsStores,
		"ConcurrentWriter":    testUnmountKeepsAcknowledgedWrites,
		"ReportsLostStores":   testUnmountReportsLostStores,
		"ReportsEarlierLoss":  testUnmountReportsEarlierLoss,
		"ReportsKilledWriter": testUnmountReportsLossBeforeKill,
		"ReportsAbort":        testUnmountReportsLossAtAbort,
		"ReportsExitedWriter": testUnmountReportsLossAtExit,
		"ReportsRedirection":  testUnmountReportsLossAtEndOfRedirection,
		"ReportsExitedMapper": testUnmountReportsStoresLostAtExit,
		"LargeOverwrite":      testLargeOverwriteOutlivesMount,
		"Syncfs":              testSyncfsCommitsBufferedWrites,
		"SyncOfPath":          testSyncOfPathCommitsBufferedWrites,
	} {
		m := startMount(t, cluster, "--write-back")
		(&fixture{T: t, cluster: cluster, rootA: m.path, rootB: rootB}).runCase(name, func(f *fixture) { test(f, m) })
	}
}

// requireFailedStop stops a mount, and checks its exit status and its output.
func (f *fixture) requireFailedStop(m *mountProcess, message string) {
	require.EqualError(f, m.stop(), "exit status 1")
	require.Contains(f, fmt.Sprint(m.command.Stderr), message)
	m.exitError = nil
}

// crashMount kills a mount and removes it.
func (f *fixture) crashMount(m *mountProcess) {
	require.NoError(f, m.command.Process.Kill())
	<-m.exited
	m.exitError = nil
	if unix.Unmount(m.path, unix.MNT_DETACH) != nil {
		require.NoError(f, detachMount(m.path))
	}
}

func testUnmountCommitsStores(f *fixture, m *mountProcess) {
	f.writeFile(f.onB("file"), "old")
	copy(f.mapShared(f.openFile(f.onA("file"), os.O_RDWR), 3), "new")
	require.NoError(f, m.stop())
	require.Equal(f, "new", readFile(f.T, f.onB("file")))
}

func testUnmountKeepsAcknowledgedWrites(f *fixture, m *mountProcess) {
	log := f.openFile(f.onA("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	f.writeString(log, ".")
	require.NoError(f, m.command.Process.Signal(unix.SIGTERM))
	acknowledgedSize := 1
	for ; writeWithFlags(log, ".", 0, 0) == nil; time.Sleep(100 * time.Microsecond) {
		acknowledgedSize++
	}
	<-m.exited
	require.NoError(f, m.exitError)
	require.GreaterOrEqual(f, len(readFile(f.T, f.onB("log"))), acknowledgedSize)
}

func testUnmountReportsLostStores(f *fixture, m *mountProcess) {
	f.writeFile(f.onB("file"), "old")
	file := f.openWithFailingWrite("file")
	mapping := f.mapShared(file, 3)
	require.ErrorIs(f, file.Sync(), unix.EFBIG) // Every later commit through file fails too.
	require.ErrorIs(f, file.Close(), unix.EFBIG)
	require.NoError(f, os.Truncate(f.onB("file"), 3))
	require.NoError(f, f.openFile(f.onA("file"), os.O_RDWR).Close()) // This allows stores after the changes of mount B.
	copy(mapping, "new")
	f.requireFailedStop(m, "stores into a mapping of file")
}

func testUnmountReportsEarlierLoss(f *fixture, m *mountProcess) {
	f.openWithFailingWrite("log")
	require.NoError(f, os.Truncate(f.onA("log"), 1)) // This waits for the commit, and does not report its failure.
	f.openFile(f.onA("log"), os.O_WRONLY)
	f.requireFailedStop(m, "commit the buffered writes to open files: file")
}

// startFailingWriter runs a script that opens "$0" for appending, prints a line and reads one. Its commits fail from then on.
func (f *fixture) startFailingWriter(script string) (writer *exec.Cmd, output io.Reader) {
	f.writeFile(f.onB("log"), "")
	writer = exec.Command("sh", "-c", script, f.onA("log"))
	input, inputErr := writer.StdinPipe()
	output, outputErr := writer.StdoutPipe()
	require.NoError(f, errors.Join(inputErr, outputErr, writer.Start()))
	_, err := output.Read(make([]byte, 1))
	require.NoError(f, errors.Join(err, os.Truncate(f.onB("log"), 1<<60)))
	_, err = input.Write([]byte("\n"))
	require.NoError(f, err)
	return writer, output
}

func testUnmountReportsLossBeforeKill(f *fixture, m *mountProcess) {
	writer, output := f.startFailingWriter(`exec 3>&1 >>"$0"; echo >&3; read line; echo record; echo >&3; read line`)
	_, readErr := output.Read(make([]byte, 1))
	require.NoError(f, errors.Join(readErr, writer.Process.Kill()))
	require.ErrorContains(f, writer.Wait(), "killed")
	m.waitUntilUnused()
	f.requireFailedStop(m, "commit the buffered writes")
}

// A signal that can dump core is no longer pending during the exit.
func testUnmountReportsLossAtAbort(f *fixture, m *mountProcess) {
	writer, _ := f.startFailingWriter(abortingWriterScript)
	require.ErrorContains(f, writer.Wait(), "aborted")
	m.waitUntilUnused()
	f.requireFailedStop(m, "commit the buffered writes")
}

func testUnmountReportsLossAtExit(f *fixture, m *mountProcess) {
	writer, _ := f.startFailingWriter(`exec 3>&1 >>"$0"; echo >&3; read line; echo record`)
	require.NoError(f, writer.Wait())
	m.waitUntilUnused()
	f.requireFailedStop(m, "the last writes to file")
}

// The shell restores its output with dup2, which drops the error of the implicit close.
func testUnmountReportsLossAtEndOfRedirection(f *fixture, m *mountProcess) {
	if os.Geteuid() != 0 {
		f.Skip("the mount may not trace the shell")
	}
	writer, _ := f.startFailingWriter(`exec 3>&1; { echo >&3; read line; echo record; } >>"$0"; :`)
	require.NoError(f, writer.Wait())
	m.waitUntilUnused()
	f.requireFailedStop(m, "the last writes to file")
}

// munmap ends the last reference to the file as an exit does: it writes the page back, and returns no error.
func testUnmountReportsStoresLostAtExit(f *fixture, m *mountProcess) {
	f.writeFile(f.onB("file"), "old")
	file := f.openWithFailingWrite("file")
	mapping, err := unix.Mmap(int(file.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(f, err)
	require.ErrorIs(f, file.Sync(), unix.EFBIG) // Every later commit through file fails too.
	require.ErrorIs(f, file.Close(), unix.EFBIG)
	require.NoError(f, os.Truncate(f.onB("file"), 3))
	require.NoError(f, f.openFile(f.onA("file"), os.O_RDWR).Close()) // This allows stores after the changes of mount B.
	copy(mapping, "new")
	require.NoError(f, unix.Munmap(mapping))
	m.waitUntilUnused()
	f.requireFailedStop(m, "stores into a mapping of file")
	require.Equal(f, "old", readFile(f.T, f.onB("file")))
}

func testLargeOverwriteOutlivesMount(f *fixture, m *mountProcess) {
	if os.Geteuid() != 0 {
		f.Skip("the mount may not trace this process")
	}
	const size = 33 << 20
	data := bytes.Repeat([]byte("n"), size)
	// The first request of the second call has only 256 bytes, one in each of its pages.
	calls := map[string][][]byte{"one buffer": {data}, "many buffers": append(slices.Collect(slices.Chunk(data[:256], 1)), data[256:])}
	for name, buffers := range calls {
		f.writeFile(f.onB(name), "")
		require.NoError(f, os.Truncate(f.onB(name), size))
		byteCount, err := unix.Pwritev(int(f.openFile(f.onA(name), os.O_WRONLY).Fd()), buffers, 0)
		require.NoError(f, err)
		require.Equal(f, size, byteCount)
	}
	f.crashMount(m)
	for name := range calls {
		require.Equal(f, size, strings.Count(readFile(f.T, f.onB(name)), "n"), name)
	}
}

func testSyncOfPathCommitsBufferedWrites(f *fixture, m *mountProcess) {
	file := f.openFile(f.onA("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	f.writeString(file, "record")
	require.NoError(f, f.openFile(f.onA("log"), os.O_RDONLY).Sync()) // These are the calls of `sync FILE`.
	f.crashMount(m)
	contents := readFile(f.T, f.onB("log"))
	require.Equal(f, "record", contents)
}

func testSyncfsCommitsBufferedWrites(f *fixture, m *mountProcess) {
	file := f.openFile(f.onA("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	f.writeString(file, "record")
	require.NoError(f, unix.Syncfs(int(file.Fd())))
	f.crashMount(m)
	contents := readFile(f.T, f.onB("log"))
	knownbug.ExpectFailure(f, "wb1", func(t require.TestingT) { require.Equal(t, "record", contents) })
}
