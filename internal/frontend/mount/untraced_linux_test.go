package mount_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// maxUntracedAppendSize is the largest O_APPEND write of an untraced caller, with the default fs.fuse.max_pages_limit.
const maxUntracedAppendSize = 992 << 10

// getSplitCallSize returns more than any request holds. With -short, that assumes the default fs.fuse.max_pages_limit.
func getSplitCallSize() int {
	if testing.Short() {
		return 2 * requestSize
	}
	return 17 << 20
}

// reopenFile replaces the descriptor of file by a new one, with the same flags and offset.
func reopenFile(file *os.File) error {
	flags, flagsErr := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	offset, seekErr := file.Seek(0, io.SeekCurrent)
	descriptor, err := unix.Open(file.Name(), flags|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	_, err = unix.Seek(descriptor, offset, io.SeekStart)
	return errors.Join(flagsErr, seekErr, err, unix.Dup3(descriptor, int(file.Fd()), unix.O_CLOEXEC), unix.Close(descriptor))
}

// reopenWhileRefused repeats call on a new descriptor of file while it gets ESTALE.
func reopenWhileRefused(file *os.File, call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.ESTALE) {
			return err
		}
		if err := reopenFile(file); err != nil {
			return err
		}
	}
}

// runAfterForeignChange requires that call succeeds on a file of mount A that another client has changed since its open. An
// untraced call must first get ESTALE and change nothing, and then gets a new descriptor.
func (f *fixture) runAfterForeignChange(file *os.File, call func() error) {
	f.Helper()
	if f.isUntraceable {
		otherPath := strings.Replace(file.Name(), f.rootA, f.rootB, 1)
		contents := readFile(f.T, otherPath)
		require.ErrorIs(f, call(), unix.ESTALE)
		require.True(f, contents == readFile(f.T, otherPath), "a refused call has changed the file")
		require.NoError(f, reopenFile(file))
	}
	require.NoError(f, call())
}

// ignoreRefusal drops the error of an untraced call beside another client's changes.
func (f *fixture) ignoreRefusal(err error) error {
	if f.isUntraceable && errors.Is(err, unix.ESTALE) {
		return nil
	}
	return err
}

// isApplied takes the result of a call beside another client's changes. After a refusal, it reopens file.
func (f *fixture) isApplied(file *os.File, err error) bool {
	f.Helper()
	require.NoError(f, f.ignoreRefusal(err))
	if err != nil {
		require.NoError(f, reopenFile(file))
	}
	return err == nil
}

func (f *fixture) requireWholeCall(call positionalCall, file *os.File, buffer []byte, offset int64) {
	f.Helper()
	byteCount, err := call(int(file.Fd()), buffer, offset)
	require.NoError(f, err)
	require.Equal(f, len(buffer), byteCount)
}

// The test is not parallel, because the child processes of other tests would close its descriptors, which commits their writes.
func TestUntracedCallsWorkUntilForeignChange(t *testing.T) {
	skipUnlessRingIsAvailable(t)
	cluster := startCluster(t)
	pager, tracingRoot, untracedRoot := startMount(t, cluster), startMount(t, cluster).path, startUntracedMount(t, cluster).path
	f := &fixture{T: t, cluster: cluster, rootB: startMount(t, cluster).path}
	for _, caller := range []struct {
		name, root  string
		read, write positionalCall
	}{
		{"Protected", untracedRoot, unix.Pread, unix.Pwrite},
		{"Ring", tracingRoot, newRingCall(ringReadOpcode), newRingCall(ringWriteOpcode)},
		{"DirectRing", tracingRoot, addDirectFlag(newRingCall(ringReadOpcode)), addDirectFlag(newRingCall(ringWriteOpcode))},
		{"Submit", tracingRoot, newSubmitCall(submitReadOpcode), newSubmitCall(submitWriteOpcode)},
	} {
		f.rootA, f.isUntraceable = caller.root, caller.name != "Submit"
		if caller.name == "Ring" && f.getRingOpenFlags() != 0 {
			f.runCase("RingRefusal", testRingIsRefusedWithoutDirectFlag)
			continue
		}
		for name, test := range map[string]func(*fixture){
			"ReadDuringOverwrite":  func(f *fixture) { testReadDuringOverwrite(f, pager, caller.read, false) },
			"ReadDuringLock":       func(f *fixture) { testReadDuringOverwrite(f, pager, caller.read, true) },
			"CallsAfterChange":     func(f *fixture) { testCallsAfterForeignChange(f, caller.read, caller.write) },
			"LargeCalls":           func(f *fixture) { testLargeCallsAreWhole(f, caller.read, caller.write) },
			"ConsecutiveWrites":    func(f *fixture) { testConsecutiveFullWrites(f, caller.write) },
			"AppendDuringAppend":   func(f *fixture) { testLargeAppendIsWholeOrRefused(f, pager, caller.write) },
			"WriteDuringOverwrite": func(f *fixture) { testWriteDuringForeignOverwrite(f, pager, caller.write) },
		} {
			f.runCase(caller.name+name, func(f *fixture) {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				test(f)
			})
		}
	}
	f.rootA = tracingRoot
	f.runCase("SubmitReadsOfGrowingFile", func(f *fixture) { testReadsOfGrowingFile(f, newSubmitCall(submitReadOpcode)) })
	f.runCase("RingCallsBetweenLocalWrites", testRingCallsBetweenLocalWrites)
	f.runCase("LoopDevice", testLoopDeviceIsNotRefused)
	f.rootA, f.isUntraceable = untracedRoot, true
	f.runCase("VectoredAppendDuringAppend", func(f *fixture) { testVectoredAppendCountsContiguousPrefix(f, pager) })
	f.runCase("NoAppendFlagAtStaleSize", testNoAppendFlagAtStaleSize)
	f.runCase("LocalAppenders", testUntracedAppendersOfOneMount)
	f.runCase("MovedDirectory", testLookupOfDirectoryMovedOutOfBusyParent)
	f.rootA = startUntracedMount(t, cluster, "--write-back").path
	f.runCase("BufferedWriteBeforeTruncate", testUntracedExtensionIsNotLost)
	f.runCase("BufferedCallsAfterChange", func(f *fixture) { testCallsAfterForeignChange(f, unix.Pread, unix.Pwrite) })
	f.rootA = startMount(t, cluster, "--write-back").path
	f.runCase("RingOpenWithTruncate", testRingTruncateIsCommitted)
}

// addDirectFlag returns call, but it first sets O_DIRECT on its descriptor.
func addDirectFlag(call positionalCall) positionalCall {
	return func(descriptor int, buffer []byte, offset int64) (int, error) {
		flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
		if err == nil {
			_, err = unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, flags|unix.O_DIRECT)
		}
		if err != nil {
			return 0, err
		}
		return call(descriptor, buffer, offset)
	}
}

func testCallsAfterForeignChange(f *fixture, read, write positionalCall) {
	a, b := f.openOnBothMounts("file")
	buffer := make([]byte, 2)
	for _, change := range []func() error{
		func() error { return writeWithFlags(b, "b", 3, 0) },
		func() error { return writeWithFlags(b, "b", 0, unix.RWF_APPEND) },
		func() error { return b.Truncate(3) },
	} {
		// Neither this mount's changes nor another's reads and attributes count.
		f.writeFile(a.Name(), "aaaa")
		require.NoError(f, b.Chmod(0o600))
		require.Equal(f, "aaaa", readFile(f.T, b.Name()))
		f.requireWholeCall(write, a, []byte("x"), 0)

		require.NoError(f, change())
		f.statPath(a.Name())
		f.runAfterForeignChange(a, func() error { _, err := write(int(a.Fd()), []byte("y"), 1); return err })
		require.NoError(f, change())
		f.runAfterForeignChange(a, func() error { _, err := read(int(a.Fd()), buffer, 0); return err })
		require.Equal(f, "xy", string(buffer))
	}
}

// seekPastWrites lets the mount tell the explicit offsets of later writes from the offsets of files.
func (f *fixture) seekPastWrites(files ...*os.File) {
	for _, file := range files {
		_, err := file.Seek(1<<30, io.SeekStart)
		require.NoError(f, err)
	}
}

// testLargeCallsAreWhole extends a file, overwrites it, and appends to it.
func testLargeCallsAreWhole(f *fixture, read, write positionalCall) {
	const size = 5*requestSize/2 + 1
	a, b := f.openOnBothMounts("file")
	f.seekPastWrites(a, b)
	data, buffer := newRandomBytes(2*size), make([]byte, 2*size)
	f.requireWholeCall(write, a, data[size:], 0)
	f.requireWholeCall(write, a, data[:size], 0)
	log := f.openFile(a.Name(), os.O_WRONLY|os.O_APPEND)
	for record := range slices.Chunk(data[size:], maxUntracedAppendSize) {
		f.requireWholeCall(write, log, record, 0)
	}
	f.requireWholeCall(read, a, buffer, 0)
	require.True(f, bytes.Equal(data, buffer))
	f.requireContents("file", string(data))
}

func testLargeAppendIsWholeOrRefused(f *fixture, pager *mountProcess, write positionalCall) {
	other := f.openFile(f.onB("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	log := f.openFile(f.onA("log"), os.O_WRONLY|os.O_APPEND)
	expected := "b"
	if f.isUntraceable {
		for _, size := range []int{maxUntracedAppendSize + 1, getSplitCallSize()} {
			_, err := write(int(log.Fd()), make([]byte, size), 0)
			require.ErrorIs(f, err, unix.EMSGSIZE)
		}
		f.writeString(other, "b")
	} else {
		_, finish := f.startBlockedCall(pager, 'a', func(buffer []byte) (int, error) { return write(int(log.Fd()), buffer, 0) })
		f.writeString(other, "b")
		byteCount, err := finish()
		require.NoError(f, err)
		require.Equal(f, getSplitCallSize(), byteCount)
		expected += repeatByte('a', byteCount)
	}
	f.runAfterForeignChange(log, func() error { _, err := write(int(log.Fd()), []byte("next"), 0); return err })
	f.requireContents("log", expected+"next")
}

// The call's first request equals that of a whole append of its size, so the mount must commit it.
func testVectoredAppendCountsContiguousPrefix(f *fixture, pager *mountProcess) {
	other := f.openFile(f.onB("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	log := f.openFile(f.onA("log"), os.O_WRONLY|os.O_APPEND)
	bufferCount := requestSize / os.Getpagesize()
	_, finish := f.startBlockedCall(pager, 'a', func(buffer []byte) (int, error) {
		return unix.Writev(int(log.Fd()), append(slices.Repeat([][]byte{buffer[:1]}, bufferCount), buffer[len(buffer)-1:]))
	})
	waitUntil(f.T, "the first part is committed", func() bool { return readFile(f.T, other.Name()) != "" })
	f.writeString(other, "b")
	byteCount, err := finish()
	require.NoError(f, err)
	require.Equal(f, bufferCount, byteCount)
	f.requireContents("log", repeatByte('a', byteCount)+"b")
	knownbug.ExpectFailure(f, "known12", func(t require.TestingT) { require.Equal(t, bufferCount+1, byteCount) })
}

// The bytes that a call reports precede or follow all of the other client's, and it changes no others.
func testWriteDuringForeignOverwrite(f *fixture, pager *mountProcess, write positionalCall) {
	size := getSplitCallSize()
	f.writeFile(f.onB("file"), repeatByte('.', size))
	a, b := f.openFile(f.onA("file"), os.O_WRONLY), f.openFile(f.onB("file"), os.O_WRONLY)
	_, finish := f.startBlockedCall(pager, 'a', func(buffer []byte) (int, error) { return write(int(a.Fd()), buffer, 0) })
	if f.isUntraceable {
		waitUntil(f.T, "the first part is committed", func() bool { return readFile(f.T, b.Name())[0] == 'a' })
	}
	f.writeAt(b, repeatByte('b', size), 0)
	byteCount, err := finish()
	require.NoError(f, err)
	require.Equal(f, f.isUntraceable, byteCount < size, "whether byteCount %d is short", byteCount)
	expected := repeatByte('a', size)
	if f.isUntraceable {
		expected = repeatByte('b', size)
	}
	f.requireContents("file", expected)
}

func testNoAppendFlagAtStaleSize(f *fixture) {
	f.writeFile(f.onB("file"), ".2345")
	file := f.openFile(f.onA("file"), os.O_WRONLY|os.O_APPEND)
	if err := writeWithFlags(file, "1", 0, unix.RWF_NOAPPEND); err != nil { // Linux has the flag since 6.9.
		require.ErrorIs(f, writeWithFlags(f.openFile(f.TempDir()+"/local", os.O_WRONLY|os.O_CREATE), "1", 0, unix.RWF_NOAPPEND), err)
		return
	}
	f.writeString(f.openFile(f.onB("file"), os.O_WRONLY|os.O_APPEND), "678")
	f.runAfterForeignChange(file, func() error { return writeWithFlags(file, "X", 5, unix.RWF_NOAPPEND) })
	f.requireContents("file", "12345X78")
}

func testUntracedAppendersOfOneMount(f *fixture) {
	const recordCount = 50
	log := f.openFile(f.onA("log"), os.O_RDONLY|os.O_CREATE)
	f.repeatCalls(func() error { _, err := log.Stat(); return err }, func() error { _, err := os.ReadFile(log.Name()); return err })
	var writers errgroup.Group
	for writer, flags := range []struct{ open, write int }{{os.O_APPEND, 0}, {os.O_APPEND, 0}, {0, unix.RWF_APPEND}} {
		file := f.openFile(log.Name(), os.O_WRONLY|flags.open)
		writers.Go(func() (err error) {
			for index := 0; index < recordCount && err == nil; index++ {
				err = writeWithFlags(file, formatRecord(writer, index), 0, flags.write)
			}
			return err
		})
	}
	require.NoError(f, writers.Wait())
	f.requireRecords([]int{recordCount, recordCount, recordCount})
}

func testReadDuringOverwrite(f *fixture, pager *mountProcess, read positionalCall, takesLock bool) {
	other := f.openFile(f.onB("file"), os.O_WRONLY|os.O_CREATE)
	require.NoError(f, other.Truncate(int64(getSplitCallSize())))
	descriptor := int(f.openFile(f.onA("file"), os.O_RDONLY).Fd())
	buffer, finish := f.startBlockedCall(pager, '.', func(buffer []byte) (int, error) { return read(descriptor, buffer, 0) })
	waitUntil(f.T, "the first part has been read", func() bool { return buffer[0] == 0 })
	f.writeAt(other, repeatByte('b', getSplitCallSize()), 0)
	if takesLock {
		require.NoError(f, unix.Flock(descriptor, unix.LOCK_SH))
	}
	byteCount, err := finish()
	require.NoError(f, err)
	require.Positive(f, byteCount)
	require.Equal(f, byteCount, bytes.Count(buffer[:byteCount], buffer[:1]), "bytes of the first generation")
}

// Each call sends one full request, which starts where a later part of the previous call would.
func testConsecutiveFullWrites(f *fixture, write positionalCall) {
	const size, callCount = requestSize - 4096, 4
	a, b := f.openOnBothMounts("file")
	f.seekPastWrites(a, b)
	for _, value := range []byte("ab") {
		data := bytes.Repeat([]byte{value}, size)
		for index := range int64(callCount) {
			byteCount, err := write(int(a.Fd()), data, index*size)
			require.NoError(f, err)
			require.Equal(f, size, byteCount)
			f.statPath(a.Name())
		}
	}
	f.requireContents("file", repeatByte('b', size*callCount))
}

// Each call starts where a later part of the previous one would.
func testRingCallsBetweenLocalWrites(f *fixture) {
	skipUnlessRingIsAvailable(f.T)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const size, callCount = requestSize - 4096, 3
	f.writeFile(f.onA("file"), repeatByte('a', size*callCount))
	file := f.openFile(f.onA("file"), os.O_RDWR|unix.O_DIRECT) // With O_DIRECT, this thread sends the requests.
	for name, call := range map[string]positionalCall{"read": newRingCall(ringReadOpcode), "write": newRingCall(ringWriteOpcode)} {
		for index := range int64(callCount) {
			byteCount, err := call(int(file.Fd()), make([]byte, size), index*size)
			require.NoError(f, err, "%s %d", name, index)
			require.Equal(f, size, byteCount)
			var otherThread errgroup.Group
			otherThread.Go(func() error { return writeWithFlags(file, name, index*size, 0) })
			require.NoError(f, otherThread.Wait())
		}
	}
}

func testUntracedExtensionIsNotLost(f *fixture) {
	f.writeFile(f.onB("log"), "first\n")
	log := f.openFile(f.onA("log"), os.O_WRONLY)
	f.writeAt(log, "second\n", 6)
	require.NoError(f, os.Truncate(f.onB("log"), 9))
	require.NoError(f, log.Close())
	f.requireContents("log", "first\nsec")
}

func testRingTruncateIsCommitted(f *fixture) {
	skipUnlessRingIsAvailable(f.T)
	f.writeFile(f.onB("settings"), "version")
	descriptor, err := runRingOperation(ringOperation{opcode: ringOpenOpcode, descriptor: unix.AT_FDCWD, flags: unix.O_WRONLY | unix.O_TRUNC | unix.O_CLOEXEC}, []byte(f.onA("settings")+"\x00"))
	require.NoError(f, err)
	defer unix.Close(descriptor)
	f.requireContents("settings", "")
}

func testLoopDeviceIsNotRefused(f *fixture) {
	f.writeFile(f.onA("image"), repeatByte('a', 4*requestSize))
	output, err := exec.Command("losetup", "--find", "--show", f.onA("image")).Output()
	if err != nil {
		f.Skipf("no loop device is available: %v", err)
	}
	path := strings.TrimSpace(string(output))
	f.Cleanup(func() { require.NoError(f, exec.Command("losetup", "--detach", path).Run()) })
	device := f.openFile(path, os.O_WRONLY)
	f.writeString(device, repeatByte('b', 4*requestSize))
	require.NoError(f, device.Sync())
	f.requireContents("image", repeatByte('b', 4*requestSize))
}

// The two lookups look like a rename, so the second uses up the retry that the move of a dentry needs.
func testLookupOfDirectoryMovedOutOfBusyParent(f *fixture) {
	require.NoError(f, errors.Join(os.Mkdir(f.onA("spool"), 0o755), os.Mkdir(f.onA("done"), 0o755)))
	spool, done := f.openFile(f.onA("spool"), unix.O_PATH), f.openFile(f.onA("done"), unix.O_PATH)
	for _, name := range []string{"spool/x", "spool/y", "spool/z"} {
		f.repeatCalls(func() error { return errors.Join(os.Mkdir(f.onA(name), 0o755), unix.Rmdir(f.onA(name))) })
	}
	lookUpName := func(parent *os.File, name string) {
		descriptor, err := unix.Openat(int(parent.Fd()), name, unix.O_PATH|unix.O_CLOEXEC, 0)
		require.NoError(f, err)
		require.NoError(f, unix.Close(descriptor))
	}
	for name := range strings.SplitSeq("abcde", "") {
		require.NoError(f, os.Mkdir(f.onB("spool/"+name), 0o755))
		lookUpName(spool, name)
		require.NoError(f, os.Rename(f.onB("spool/"+name), f.onB("done/"+name)))
		lookUpName(done, name)
	}
}

func testReadsOfGrowingFile(f *fixture, read positionalCall) {
	contents := strings.Repeat("abcdefg", requestSize/2)
	f.writeFile(f.onB("log"), contents)
	log, descriptor := f.openFile(f.onB("log"), os.O_WRONLY|os.O_APPEND), int(f.openFile(f.onA("log"), os.O_RDONLY).Fd())
	for size, callCount := range map[int]int{1000: 40, requestSize: 3} {
		buffer := make([]byte, size)
		for index := range callCount {
			byteCount, err := read(descriptor, buffer, int64(index*size))
			require.NoError(f, err)
			require.True(f, string(buffer[:byteCount]) == contents[index*size:][:size], "read %d of %d bytes", index, size)
			f.writeString(log, ".")
		}
	}
}

// startBlockedCall runs call with a buffer of getSplitCallSize() bytes of value. Its last page is mapped from pager, which
// is stopped, so the call blocks in a page fault before its last request. finish lets it return.
func (f *fixture) startBlockedCall(pager *mountProcess, value byte, call func([]byte) (int, error)) (buffer []byte, finish func() (int, error)) {
	const protection = unix.PROT_READ | unix.PROT_WRITE
	pageSize := os.Getpagesize()
	buffer, err := unix.Mmap(-1, 0, getSplitCallSize(), protection, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, unix.Munmap(buffer)) })
	copy(buffer, repeatByte(value, getSplitCallSize()))
	f.writeFile(f.onB("page"), repeatByte(value, pageSize))
	page := f.openFile(strings.Replace(f.onB("page"), f.rootB, pager.path, 1), os.O_RDONLY)
	_, err = unix.MmapPtr(int(page.Fd()), 0, unsafe.Pointer(&buffer[getSplitCallSize()-pageSize]), uintptr(pageSize), protection, unix.MAP_PRIVATE|unix.MAP_FIXED)
	require.NoError(f, err)

	var caller sync.WaitGroup
	var byteCount int
	var callErr error
	finish = func() (int, error) {
		require.NoError(f, pager.command.Process.Signal(unix.SIGCONT))
		caller.Wait()
		return byteCount, callErr
	}
	f.Cleanup(func() { _, _ = finish() })
	pager.findWatchdog(f.T) // A mount that is starting may not stop.
	require.NoError(f, pager.command.Process.Signal(unix.SIGSTOP))
	f.waitUntilStopped(pager.command.Process.Pid)
	caller.Go(func() { byteCount, callErr = call(buffer) })
	return buffer, finish
}

func TestMountWithoutCapabilityOfItsParentDoesNotStart(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("a new capability set needs root")
	}
	configPath := startCluster(t).ConfigPath()
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "setpriv", "--bounding-set=-sys_ptrace", devclustertest.GetExecutable(t), "mount", "--config", configPath, t.TempDir())
	command.Cancel = func() error { return command.Process.Signal(unix.SIGTERM) }
	output, _ := command.CombinedOutput()
	require.Equal(t, 2, command.ProcessState.ExitCode(), "%s", output)
	require.Regexp(t, "may not trace.*bounding set", string(output))
}
