package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestWriteBackCommits(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	runWithAndWithoutTracing(t, []string{"--write-back"}, map[string]func(*fixture){
		"TruncateByPathAfterOpen":       testTruncateByPathAfterOpen,
		"CopyIntoSynchronousDescriptor": testCopyIntoSynchronousDescriptor,
		"TruncateOfDescriptorPath":      testTruncateOfDescriptorPathAfterOpen,
		"TruncateIsCommittedAtOnce":     testTruncateIsCommittedAtOnce,
		"CloseKeepsReportedTimes":       testCloseKeepsReportedTimes,
	})
}

// This test is not parallel, because another test's child process would keep a descriptor open until its exec.
func TestFailedCommitOfBufferedWrites(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	allowLoss(t, lostUntracedWrites)
	runWithWriteBack(t, map[string]func(*fixture){
		"CallsByPathAfterFailedSync": testCallsByPathAfterFailedSync,
		"RenameOfForgottenFile":      testRenameOfForgottenFile,
		"RenameOfAnotherClientsLink": testRenameOfAnotherClientsLink,
		"SyncOfNewDescriptor":        testSyncOfNewDescriptorReportsLostWrites,
		"RewriteCompletesFile":       testRewriteCompletesFile,
		"PutReportsLostWrites":       testPutReportsLostWrites,
		"SyncReportsEachLossOnce":    testSyncReportsEachLossOnce,
		"TruncateAfterLostCopy":      testTruncateAfterLostCopy,
		"DiscardAfterLostCopy":       testDiscardAfterLostCopy,
	})
}

// git records the fstat from before close in its index.
func testCloseKeepsReportedTimes(f *fixture) {
	file := f.openFile(f.onA("file"), os.O_WRONLY|os.O_CREATE)
	f.writeString(file, "record")
	var expected unix.Stat_t
	require.NoError(f, errors.Join(unix.Fstat(int(file.Fd()), &expected), file.Close()))
	actual := f.statPath(f.onB("file"))
	require.Equal(f, []unix.Timespec{expected.Mtim, expected.Ctim}, []unix.Timespec{actual.Mtim, actual.Ctim})
}

func testRenameOfAnotherClientsLink(f *fixture) {
	require.NoError(f, os.Mkdir(f.onA("staging"), 0o755))
	require.ErrorIs(f, f.openWithFailingWrite("report").Close(), unix.EFBIG)
	require.NoError(f, os.Link(f.onB("report"), f.onB("staging/report")))
	require.ErrorIs(f, unix.Rename(f.onA("staging"), f.onA("current")), unix.EFBIG)
	f.writeFile(f.onA("report"), "complete")
	require.NoError(f, unix.Rename(f.onA("staging"), f.onA("current")))
}

// blockForks keeps parallel tests from starting a process, which would close its copy of each descriptor and so commit the batch.
func blockForks() (allowForks func()) {
	syscall.ForkLock.RLock()
	return sync.OnceFunc(syscall.ForkLock.RUnlock)
}

func testTruncateByPathAfterOpen(f *fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer blockForks()()
	f.writeFile(f.onB("log"), "old")
	log := f.openFile(f.onA("log"), os.O_WRONLY|os.O_APPEND)
	require.NoError(f, os.Truncate(log.Name(), 0))
	f.writeString(f.openFile(f.onB("log"), os.O_WRONLY|os.O_APPEND), "record")
	require.NoError(f, log.Close())
	require.Equal(f, "record", readFile(f.T, f.onB("log")))
}

func testCopyIntoSynchronousDescriptor(f *fixture) {
	defer blockForks()()
	f.writeFile(f.onB("source"), "record")
	source, destination := f.openFile(f.onA("source"), os.O_RDONLY), f.openFile(f.onA("copy"), os.O_WRONLY|os.O_CREATE|unix.O_DSYNC)
	_, err := unix.CopyFileRange(int(source.Fd()), nil, int(destination.Fd()), nil, len("record"), 0)
	require.NoError(f, err)
	require.Equal(f, "record", readFile(f.T, f.onB("copy")))
}

// openWithFailingWrite creates a file on mount A, and buffers an append whose commit will fail with EFBIG.
func (f *fixture) openWithFailingWrite(name string) *os.File {
	file := f.openFile(f.onA(name), os.O_CREATE|os.O_RDWR|os.O_APPEND)
	require.NoError(f, os.Truncate(f.onB(name), 1<<60))
	f.Cleanup(func() { _ = os.Remove(f.onB(name)) }) // It would block later cases' renames of directories.
	f.writeString(file, "past the largest size")
	return file
}

func testCallsByPathAfterFailedSync(f *fixture) {
	require.NoError(f, os.Mkdir(f.onA("logs"), 0o755))
	log := f.openWithFailingWrite("logs/log")
	require.ErrorIs(f, log.Sync(), unix.EFBIG)
	require.NoError(f, os.Truncate(log.Name(), 1))
	require.NoError(f, os.Rename(log.Name(), f.onA("logs/log.1")))
	require.NoError(f, os.Rename(f.onA("logs"), f.onA("old")))
	require.ErrorIs(f, log.Close(), unix.EFBIG)
	f.requireContents("old/log.1", "\x00")
}

func testSyncOfNewDescriptorReportsLostWrites(f *fixture) {
	for name, flags := range map[string]int{"reader": os.O_RDONLY, "writer": os.O_WRONLY} {
		require.ErrorIs(f, f.openWithFailingWrite(name).Close(), unix.EFBIG)
		first, second := f.openFile(f.onA(name), flags), f.openFile(f.onA(name), os.O_WRONLY)
		require.ErrorIs(f, first.Sync(), unix.EFBIG)
		require.ErrorIs(f, second.Sync(), unix.EFBIG)
		require.NoError(f, f.openFile(f.onA(name), os.O_WRONLY).Sync())
		require.ErrorIs(f, os.Rename(f.onA(name), f.onA("published")), unix.EFBIG)
	}
}

// These are the calls of logrotate's copytruncate, which ignores the result of fsync.
func testTruncateAfterLostCopy(f *fixture) {
	f.writeFile(f.onB("log"), "record")
	log := f.openFile(f.onA("log"), os.O_RDWR)
	_, err := log.Read(make([]byte, 10))
	require.NoError(f, err)
	require.ErrorIs(f, f.openWithFailingWrite("log.1").Sync(), unix.EFBIG)
	require.NoError(f, f.openFile(f.onA("unread"), os.O_RDWR|os.O_CREATE).Truncate(0))
	require.ErrorIs(f, log.Truncate(0), unix.EFBIG)
	require.NoError(f, log.Sync())
	f.requireContents("log", "record")
	require.NoError(f, log.Truncate(0))
}

// The source is closed, and the commit of the copy has not started.
func testDiscardAfterLostCopy(f *fixture) {
	for name, discard := range map[string]func(path string) error{
		"truncate": func(path string) error { return os.Truncate(path, 0) },
		"O_TRUNC":  func(path string) error { return os.WriteFile(path, nil, 0o644) },
		"hole": func(path string) error {
			return unix.Fallocate(int(f.openFile(path, os.O_WRONLY).Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 6)
		},
	} {
		f.writeFile(f.onB(name), "record")
		destination := f.openWithFailingWrite(name + ".1")
		require.Equal(f, "record", readFile(f.T, f.onA(name)))
		require.ErrorIs(f, discard(f.onA(name)), unix.EFBIG, name)
		f.requireContents(name, "record")
		require.ErrorIs(f, destination.Close(), unix.EFBIG)
		require.NoError(f, discard(f.onA(name)), name)
	}
}

func testRewriteCompletesFile(f *fixture) {
	require.ErrorIs(f, f.openWithFailingWrite("temporary").Close(), unix.EFBIG)
	require.ErrorIs(f, os.Rename(f.onA("temporary"), f.onA("file")), unix.EFBIG)
	f.writeFile(f.onA("temporary"), "complete")
	require.NoError(f, os.Rename(f.onA("temporary"), f.onA("file")))
	f.requireContents("file", "complete")
}

// The kernel drops the entries below a directory when a lookup finds that its name is gone.
func testRenameOfForgottenFile(f *fixture) {
	require.NoError(f, errors.Join(os.MkdirAll(f.onA("draft/part"), 0o755), os.Mkdir(f.onA("staging"), 0o755), os.Mkdir(f.onA("unrelated"), 0o755)))
	require.ErrorIs(f, f.openWithFailingWrite("draft/part/report").Close(), unix.EFBIG)
	require.NoError(f, os.Rename(f.onB("draft"), f.onB("staging/draft")))
	require.NoDirExists(f, f.onA("draft"))

	require.ErrorIs(f, unix.Rename(f.onA("staging"), f.onA("current")), unix.EFBIG)
	require.ErrorIs(f, unix.Renameat2(unix.AT_FDCWD, f.onA("unrelated"), unix.AT_FDCWD, f.onA("staging"), unix.RENAME_EXCHANGE), unix.EFBIG)
	require.NoError(f, os.Remove(f.onB("staging/draft/part/report")))
	require.NoError(f, os.Rename(f.onA("staging"), f.onA("current")))
}

func testSyncReportsEachLossOnce(f *fixture) {
	writer := f.openWithFailingWrite("log")
	earlierReader := f.openFile(f.onA("log"), os.O_RDONLY)
	require.ErrorIs(f, writer.Close(), unix.EFBIG)
	for _, file := range []*os.File{f.openFile(f.onA("log"), os.O_WRONLY), earlierReader} {
		require.ErrorIs(f, file.Sync(), unix.EFBIG)
		require.NoError(f, file.Sync())
		require.NoError(f, f.openFile(f.onA("log"), os.O_RDONLY).Sync())
	}
}

// put -r calls fsync on each source, which takes the only report of the loss.
func testPutReportsLostWrites(f *fixture) {
	require.NoError(f, os.Mkdir(f.onA("source"), 0o755))
	require.ErrorIs(f, f.openWithFailingWrite("source/report").Close(), unix.EFBIG)
	require.NoError(f, os.Truncate(f.onB("source/report"), 1))
	time.Sleep(2500 * time.Millisecond) // put does not record, and so does not sync, a file that has just changed.
	command := exec.Command(devclustertest.GetExecutable(f), "put", "-r", "--config", f.cluster.ConfigPath(), f.onA("source"), "/"+f.directory+"/copy")
	command.Env = append(os.Environ(), "XDG_CACHE_HOME="+f.TempDir(), "XDG_STATE_HOME="+f.TempDir())
	output, err := command.CombinedOutput()
	require.Error(f, err)
	require.Contains(f, string(output), "has lost earlier writes")
	require.NoFileExists(f, f.onB("copy/report"))
}

func testTruncateOfDescriptorPathAfterOpen(f *fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer blockForks()()
	f.writeFile(f.onB("log"), "old")
	descriptor, err := unix.Open(f.onA("log"), unix.O_WRONLY|unix.O_CLOEXEC, 0)
	require.NoError(f, err)
	defer unix.Close(descriptor)
	require.NoError(f, unix.Truncate(fmt.Sprint("/proc/self/fd/", descriptor), 0)) // This path needs no LOOKUP.
	require.Empty(f, readFile(f.T, f.onB("log")))
}

func testTruncateIsCommittedAtOnce(f *fixture) {
	defer blockForks()()
	f.writeFile(f.onB("settings"), "old")
	file := f.openFile(f.onA("settings"), os.O_WRONLY|os.O_TRUNC)
	require.Empty(f, readFile(f.T, f.onB("settings")))
	f.writeString(file, "new version")
	require.NoError(f, file.Truncate(3))
	require.Equal(f, "new", readFile(f.T, f.onB("settings")))
}

// runWithWriteBack runs each case with a mount A that has --write-back and traces its callers. No untraced write is buffered.
func runWithWriteBack(t *testing.T, cases map[string]func(*fixture)) {
	f := newFixture(t, "--write-back")
	f.rootA, f.rootB = f.rootB, f.rootA
	for name, test := range cases {
		f.runCase(name, test)
	}
}
