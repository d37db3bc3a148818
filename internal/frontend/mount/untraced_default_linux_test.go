package mount_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
)

// TestUntracedCallersOfDefaultMount has mounts without --allow-untraced.
func TestUntracedCallersOfDefaultMount(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a new capability set needs root")
	}
	const defaultMode = "--allow-untraced=false"
	cluster := startCluster(t)
	pager, tracingRoot := startMount(t, cluster), startMount(t, cluster).path
	// The mount starts because its parent, timeout, lacks the capability too.
	wrapper := []string{"setpriv", "--bounding-set=-sys_ptrace", "timeout", "--foreground", "--preserve-status", "0"}
	f := &fixture{T: t, cluster: cluster, rootB: startMount(t, cluster).path}
	for _, caller := range []struct {
		name, root  string
		read, write positionalCall
	}{
		{"Protected", startMountWithWrapper(t, cluster, 0, wrapper, defaultMode).path, unix.Pread, unix.Pwrite},
		{"Ring", tracingRoot, newRingCall(ringReadOpcode), newRingCall(ringWriteOpcode)},
		{"Submit", tracingRoot, newSubmitCall(submitReadOpcode), newSubmitCall(submitWriteOpcode)},
	} {
		f.rootA = caller.root
		for name, test := range map[string]func(*fixture){
			"ReadDuringOverwrite": func(f *fixture) { testReadDuringOverwrite(f, pager, caller.read) },
			"ReadsOfGrowingFile":  func(f *fixture) { testReadsOfGrowingFile(f, caller.read) },
			"ReadAfterOverwrite":  func(f *fixture) { testReadAfterOverwrite(f, caller.read) },
			"LargeWrites":         func(f *fixture) { testEachWriteIsOneRequestOrJoined(f, caller.write, caller.name != "Protected") },
			"ConsecutiveWrites":   func(f *fixture) { testConsecutiveFullWrites(f, caller.write) },
			"LargeAppend":         func(f *fixture) { testLargeAppendIsWholeOrRefused(f, caller.write, caller.name == "Submit") },
		} {
			f.runCase(caller.name+name, func(f *fixture) {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				if caller.name == "Ring" {
					skipUnlessRingIsAvailable(f.T)
				}
				test(f)
			})
		}
		if caller.name == "Ring" {
			f.runCase("RingCallsBetweenLocalWrites", testRingCallsBetweenLocalWrites)
			f.runCase("RingLargeOverwrite", func(f *fixture) {
				skipUnlessRingIsAvailable(f.T)
				testBlockedOverwriteIsInvisible(f, pager, caller.write)
			})
			f.runCase("RingReadDuringLocalOverwrite", func(f *fixture) {
				skipUnlessRingIsAvailable(f.T)
				testBlockedReadHasOneGeneration(f, pager, f.onA("file"), caller.read)
			})
		}
		if caller.name == "Protected" {
			f.runCase("ProtectedAppendOfOneRequest", testUntracedAppendOfOneRequest)
			f.runCase("ProtectedSequentialRead", testUntracedSequentialReadAfterOverwrite)
			f.runCase("ProtectedMovedDirectory", testLookupOfDirectoryMovedOutOfBusyParent)
			f.runCase("ProtectedReadOfManyBuffers", func(f *fixture) {
				f.rootA, f.rootB = f.rootB, f.rootA
				testReadHasOneGeneration(f, f.onA, 3072, 1024)
			})
		}
	}
	f.runCase("LoopDevice", testLoopDeviceIsNotRefused)
	f.runCase("RefusedStart", testMountWithoutTraceRightDoesNotStart)
	f.rootA = startMountWithWrapper(t, cluster, 0, wrapper, defaultMode, "--write-back").path
	f.runCase("BufferedWriteBeforeTruncate", testUntracedExtensionIsNotLost)
	f.rootA = startMount(t, cluster, "--write-back").path
	f.runCase("RingOpenWithTruncate", testRingTruncateIsBuffered)
	f.rootA = startMountWithCloneFlags(t, cluster, unix.CLONE_NEWPID, defaultMode).path
	f.runCase("OtherNamespace", testAnonymousCallerOpensNoFile)
	f.runCase("ReadInOtherNamespace", testAnonymousCallerReadsFile)
}

func testMountWithoutTraceRightDoesNotStart(f *fixture) {
	ctx, cancel := context.WithTimeout(f.Context(), hangTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "setpriv", "--bounding-set=-sys_ptrace", devclustertest.GetExecutable(f.T), "mount", "--config", f.cluster.ConfigPath(), f.TempDir())
	command.Cancel = func() error { return command.Process.Signal(unix.SIGTERM) }
	output, _ := command.CombinedOutput()
	require.Equal(f, 2, command.ProcessState.ExitCode(), "%s", output)
	require.Regexp(f, "may not trace.*blindfs-mount@USER.*--allow-untraced", string(output))
}

func testAnonymousCallerOpensNoFile(f *fixture) {
	f.writeFile(f.onB("file"), "contents")
	require.ErrorIs(f, os.WriteFile(f.onA("file"), nil, 0o644), unix.EPERM)
	require.ErrorIs(f, os.WriteFile(f.onA("new"), nil, 0o644), unix.EPERM)
	require.Equal(f, []string{"file"}, f.listNames(f.onA("")))
	require.Equal(f, "contents", readFile(f.T, f.onB("file")))
}

func testReadDuringOverwrite(f *fixture, pager *mountProcess, read positionalCall) {
	other := f.openFile(f.onB("file"), os.O_WRONLY|os.O_CREATE)
	require.NoError(f, other.Truncate(splitCallSize))
	descriptor := int(f.openFile(f.onA("file"), os.O_RDONLY).Fd())
	buffer, finish := f.startBlockedCall(pager, '.', func(buffer []byte) (int, error) { return read(descriptor, buffer, 0) })
	waitUntil(f.T, "the first part has been read", func() bool { return buffer[0] == 0 })
	f.writeAt(other, repeatByte('b', splitCallSize), 0)
	byteCount, err := finish()
	require.NoError(f, err)
	require.Positive(f, byteCount)
	require.Equal(f, byteCount, bytes.Count(buffer[:byteCount], buffer[:1]), "bytes of the first generation")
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

// retryTwice repeats a call after EINTR, which io_uring can get twice.
func retryTwice(call positionalCall, file *os.File, buffer []byte, offset int) (byteCount int, err error) {
	for range 3 {
		if byteCount, err = call(int(file.Fd()), buffer, int64(offset)); !errors.Is(err, unix.EINTR) {
			break
		}
	}
	return byteCount, err
}

func testReadAfterOverwrite(f *fixture, read positionalCall) {
	f.writeFile(f.onB("file"), repeatByte('a', 2*requestSize))
	a, b := f.openOnBothMounts("file")
	buffer := make([]byte, requestSize)
	for index, expected := range []byte("ab") {
		byteCount, err := retryTwice(read, a, buffer, index*requestSize)
		require.NoError(f, err)
		require.Equal(f, requestSize, bytes.Count(buffer[:byteCount], []byte{expected}))
		f.writeAt(b, repeatByte('b', 2*requestSize), 0)
	}
}

// testEachWriteIsOneRequestOrJoined extends a file and then overwrites it.
func testEachWriteIsOneRequestOrJoined(f *fixture, write positionalCall, isJoined bool) {
	b := f.openFile(f.onB("file"), os.O_CREATE)
	for index, flags := range []int{0, 0, unix.O_DIRECT} { // Without O_DIRECT, io_uring writes on a worker.
		a, value := f.openFile(f.onA("file"), os.O_WRONLY|flags), 'a'+byte(index)
		data := bytes.Repeat([]byte{value}, splitCallSize)
		offset, err := write(int(a.Fd()), data, 0)
		require.NoError(f, err)
		require.Equal(f, isJoined, offset == len(data), "the count is %d", offset)
		require.Equal(f, offset, strings.Count(readFile(f.T, b.Name()), string(value)))
		if !isJoined {
			byteCount, err := write(int(a.Fd()), data[:1000], int64(offset))
			require.NoError(f, err)
			require.Equal(f, 1000, byteCount)
			require.True(f, readFile(f.T, b.Name())[:offset+1000] == string(data[:offset+1000]))
		}
		require.NoError(f, a.Truncate(splitCallSize))
	}
}

// Each call sends one full request, which starts where a later part of the previous call would.
func testConsecutiveFullWrites(f *fixture, write positionalCall) {
	const size, callCount = requestSize - 4096, 4
	a, _ := f.openOnBothMounts("file")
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

// Each call starts where a later part of the previous one would. fio does not repeat an asynchronous call after EINTR.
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

func testLargeAppendIsWholeOrRefused(f *fixture, write positionalCall, isJoined bool) {
	descriptor := int(f.openFile(f.onA("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND).Fd())
	data, expectedSize := bytes.Repeat([]byte{'a'}, splitCallSize), 1_000_000
	if _, err := write(descriptor, data, 0); isJoined {
		require.NoError(f, err)
		expectedSize += splitCallSize
	} else {
		require.ErrorIs(f, err, unix.EMSGSIZE)
	}
	_, err := write(descriptor, data[:1_000_000], 0)
	require.NoError(f, err)
	f.requireContents("log", repeatByte('a', expectedSize))
}

func testUntracedExtensionIsNotLost(f *fixture) {
	f.writeFile(f.onB("log"), "first\n")
	log := f.openFile(f.onA("log"), os.O_WRONLY)
	f.writeAt(log, "second\n", 6)
	require.NoError(f, os.Truncate(f.onB("log"), 9))
	require.NoError(f, log.Close())
	f.requireContents("log", "first\nsec")
}

func testRingTruncateIsBuffered(f *fixture) {
	skipUnlessRingIsAvailable(f.T)
	f.writeFile(f.onB("settings"), "version")
	startTime := time.Now()
	descriptor, err := runRingOperation(ringOperation{opcode: ringOpenOpcode, descriptor: unix.AT_FDCWD, flags: unix.O_WRONLY | unix.O_TRUNC | unix.O_CLOEXEC}, []byte(f.onA("settings")+"\x00"))
	require.NoError(f, err)
	// A buffered change is committed after 5 s, which a paused machine can take.
	isBuffered := readFile(f.T, f.onB("settings")) == "version" || time.Since(startTime) >= 5*time.Second
	require.NoError(f, unix.Close(descriptor))
	require.True(f, isBuffered, "mount B read an empty file before close")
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
