package mount_test

import (
	"bufio"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The kernel names the owner of these locks by an address, which the next open reuses before the RELEASE is handled.
// The test is not parallel, like TestLocks.
func TestLateReleaseKeepsTheNextLock(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	f := newFixture(t, "--write-back")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	unrelated := f.openFile(f.onB("unrelated"), os.O_RDWR|os.O_CREATE)
	for name, lock := range map[string]func(file *os.File, length int64) error{
		"ofd": func(file *os.File, length int64) error {
			return setLock(file, unix.F_OFD_SETLK, unix.F_WRLCK, 0, length)
		},
		"flock": func(file *os.File, _ int64) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) },
	} {
		contender := f.openFile(f.onA(name), os.O_RDWR|os.O_CREATE)
		openAndLock := func(length int64) *os.File {
			file := f.openFile(f.onB(name), os.O_RDWR)
			waitUntil(t, "the lock is free", func() bool { return lock(file, length) == nil })
			return file
		}
		for range 5 {
			first := openAndLock(2)
			f.writeAt(unrelated, repeatByte(1, 4<<20), 0) // The release waits for this commit.
			require.NoError(t, first.Close())
			second := openAndLock(1)
			require.NoError(t, unrelated.Sync())
			waitUntil(t, "the first lock's other byte is free", func() bool { return f.getConflict(contender, 1)[0] == unix.F_UNLCK })
			time.Sleep(100 * time.Millisecond)
			require.ErrorIs(t, lock(contender, 1), syscall.EAGAIN, name)
			require.NoError(t, second.Close())
		}
	}
}

// lockLossFixture can make mount A lose a flock to mount B.
type lockLossFixture struct {
	*fixture
	paused *mountProcess
}

func newLockLossFixture(t *testing.T) lockLossFixture {
	cluster := startClusterWithOptions(t, devcluster.Options{StorageCount: 3, Layout: deployment.Layout{SessionTimeout: 6 * time.Second}})
	paused := startMount(t, cluster)
	return lockLossFixture{&fixture{T: t, cluster: cluster, rootA: paused.path, rootB: startMount(t, cluster).path}, paused}
}

func (f lockLossFixture) takeLockOnB() {
	file := f.openFile(f.onB("lock"), os.O_RDWR)
	require.NoError(f, f.paused.command.Process.Signal(syscall.SIGSTOP))
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX)
	require.NoError(f, errors.Join(err, f.paused.command.Process.Signal(syscall.SIGCONT)))
}

// writerScript prints "ready", and then for each line of input whether it could write to the file "guarded".
const writerScript = `echo ready; while read -r; do if echo changed >"$0/guarded"; then echo allowed; else echo fenced; fi; done`

// startWriter runs script, which contains writerScript, on mount A. It returns a function that makes it write once.
func (f lockLossFixture) startWriter(script string) (command *exec.Cmd, write func() string) {
	inputReader, inputWriter, inputErr := os.Pipe()
	outputReader, outputWriter, outputErr := os.Pipe()
	command = exec.Command("bash", "-c", script, f.rootA)
	command.Stdin, command.Stdout = inputReader, outputWriter
	require.NoError(f, errors.Join(inputErr, outputErr, command.Start(), inputReader.Close(), outputWriter.Close()))
	output := bufio.NewScanner(outputReader)
	f.Cleanup(func() {
		inputWriter.Close()
		_, _ = io.Copy(io.Discard, outputReader)
		outputReader.Close()
		_ = command.Wait()
	})
	require.True(f, output.Scan())
	return command, func() string {
		f.writeString(inputWriter, "\n")
		require.True(f, output.Scan())
		return output.Text()
	}
}

func TestLostLockFencesTheJobOfAnExitedHolder(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newLockLossFixture(t)
	holder, write := f.startWriter(`exec 9>>"$0/lock" 8<&0; flock 9; (` + writerScript + `) <&8 &`)
	require.NoError(t, holder.Wait())
	require.Equal(t, "allowed", write())
	f.takeLockOnB()
	require.Equal(t, "fenced", write())
}

// The opener has exited, so the holder is flock(1), which is newer than the job that acts under its lock.
func TestLostLockFencesAJobThatIsOlderThanItsHolder(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newLockLossFixture(t)
	opener, write := f.startWriter(`(exec 9>>"$0/lock" 8<&0; opener=$BASHPID
		(while kill -0 $opener; do sleep 0.01; done; sleep 0.05; flock 9; ` + writerScript + `) <&8 &); true`)
	require.NoError(t, opener.Wait())
	require.Equal(t, "allowed", write())
	f.takeLockOnB()
	require.Equal(t, "fenced", write())
}

func TestLostLockFencesAnOrphanButNoUnrelatedProcess(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newLockLossFixture(t)
	_, writeAsOlderProcess := f.startWriter(writerScript)
	_, writeAsNewChildOfOlderProcess := f.startWriter(`echo ready; while read -r; do (echo changed >"$0/guarded") && echo allowed || echo fenced; done`)
	time.Sleep(20 * time.Millisecond) // Start times are in ticks of 10 ms.
	// The orphan lacks the descriptor. The holder lives until the orphan closes the pipe to cat.
	_, writeAsOrphan := f.startWriter(`exec 9>>"$0/lock" 8<&0; flock 9; (parent=$BASHPID; setsid bash -c 'while [ -e /proc/$1 ]; do sleep 0.01; done; ` + writerScript + `' "$0" "$parent" <&8 9>&- &) | cat`)
	f.takeLockOnB()
	require.Equal(t, "fenced", writeAsOrphan())
	require.Equal(t, "allowed", writeAsOlderProcess())
	require.Equal(t, "allowed", writeAsNewChildOfOlderProcess())
	_, writeAsNewSibling := f.startWriter(writerScript) // It looks like an orphan that this process has adopted.
	require.Equal(t, "fenced", writeAsNewSibling())
	_, writeWithDescriptor := f.startWriter(`exec 9<"$0/lock"; ` + writerScript)
	require.Equal(t, "fenced", writeWithDescriptor())
	f.writeFile(f.onA("guarded"), "from an ancestor of the holder")
}

// Any process can cause a writeback, so the request does not tell who has stored. Here it is one that is not fenced.
func TestLostLockFencesEveryWriteback(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	allowLoss(t, lostStores)
	f := newLockLossFixture(t)
	f.writeFile(f.onA("data"), "kept")
	f.startWriter(`exec 9>>"$0/lock"; flock 9; ` + writerScript)
	mapping := f.mapShared(f.openFile(f.onA("data"), os.O_RDWR), 4)
	f.takeLockOnB()
	copy(mapping, "lost")
	require.Error(t, unix.Msync(mapping, unix.MS_SYNC))
	f.requireContents("data", "kept")
}

func TestStoresUnderALostLockDoNotFollowItsRelease(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	allowLoss(t, lostStores)
	f := newLockLossFixture(t)
	f.writeFile(f.onA("data"), "kept")
	lock := f.openFile(f.onA("lock"), os.O_RDWR|os.O_CREATE)
	require.NoError(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
	mapping := f.mapShared(f.openFile(f.onA("data"), os.O_RDWR), 4)
	f.takeLockOnB()
	copy(mapping, "lost")
	require.NoError(t, unix.Flock(int(lock.Fd()), unix.LOCK_UN))
	_ = unix.Msync(mapping, unix.MS_SYNC) // The close of a forked process can have received the error.
	f.requireContents("data", "kept")
}

// The test is not parallel, because this process would adopt the orphans of other tests.
func TestLostLockFencesAnOrphanOfASubreaper(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	f := newLockLossFixture(t)
	require.NoError(t, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
	t.Cleanup(func() { require.NoError(t, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 0, 0, 0, 0)) })
	// The orphan lacks the descriptor. The holder lives until the orphan closes the pipe to cat.
	_, write := f.startWriter(`exec 9>>"$0/lock" 8<&0; flock 9; (parent=$BASHPID; bash -c 'while [ -e /proc/$1 ]; do sleep 0.01; done; ` + writerScript + `' "$0" "$parent" <&8 9>&- &) | cat`)
	require.Equal(t, "allowed", write())
	f.takeLockOnB()
	require.Equal(t, "fenced", write())
}

func TestLostLockOfExitedHolderFencesNoOlderProcess(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newLockLossFixture(t)
	_, writeAsOlderProcess := f.startWriter(writerScript)
	time.Sleep(20 * time.Millisecond) // Start times are in ticks of 10 ms.
	holder, _ := f.startWriter(`exec 9>>"$0/lock" 8<&0; flock 9; (` + writerScript + `) <&8 &`)
	require.NoError(t, holder.Wait())
	f.takeLockOnB()
	result := writeAsOlderProcess()
	knownbug.ExpectFailure(t, "doc2", func(t require.TestingT) { require.Equal(t, "allowed", result) })
}
