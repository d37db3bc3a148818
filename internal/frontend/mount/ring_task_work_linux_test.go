package mount_test

import (
	"encoding/binary"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// submitRingOperations does not wait for operations. The ring lasts until the end of the test.
func (f *fixture) submitRingOperations(operations ...ringOperation) {
	const submissionTailField, submissionsField, submissionEntriesOffset = 11, 16, 0x10000000
	var parameters [30]uint32
	ring, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, uintptr(len(operations)), uintptr(unsafe.Pointer(&parameters)), 0)
	require.Zero(f, errno)
	f.Cleanup(func() { unix.Close(int(ring)) })
	mapRing := func(offset int64) []byte {
		mapping, err := unix.Mmap(int(ring), offset, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(f, err)
		f.Cleanup(func() { require.NoError(f, unix.Munmap(mapping)) })
		return mapping
	}
	queues := mapRing(0)
	copy(unsafe.Slice((*ringOperation)(unsafe.Pointer(&mapRing(submissionEntriesOffset)[0])), len(operations)), operations)
	for index := range operations {
		binary.NativeEndian.PutUint32(queues[int(parameters[submissionsField])+4*index:], uint32(index))
	}
	binary.NativeEndian.PutUint32(queues[parameters[submissionTailField]:], uint32(len(operations)))
	_, _, errno = unix.Syscall6(unix.SYS_IO_URING_ENTER, ring, uintptr(len(operations)), 0, 0, 0, 0)
	require.Zero(f, errno)
}

// The thread sends the ring's write while it returns from its append, so /proc shows that append as its call.
// The test is not parallel, because it stops its mount.
func TestRingWriteIsNotTakenForAppendOfItsThread(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	skipUnlessRingIsAvailable(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cluster := startCluster(t)
	m := startMount(t, cluster)
	m.findWatchdog(t)
	f := &fixture{T: t, cluster: cluster, rootA: m.path, rootB: startMount(t, cluster).path}
	f.writeFile(f.onA("file"), "........")
	file := f.openFile(f.onA("file"), os.O_WRONLY|unix.O_DIRECT|unix.O_NONBLOCK) // With these flags, no worker sends the write.
	event, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(event)
	const pollOpcode, linkFlag, data = 6, 4, "ring"
	f.submitRingOperations(
		ringOperation{opcode: pollOpcode, sqeFlags: linkFlag, descriptor: int32(event), flags: unix.POLLIN},
		ringOperation{opcode: ringWriteOpcode, descriptor: int32(file.Fd()), address: uint64(uintptr(unsafe.Pointer(unsafe.StringData(data)))), count: uint32(len(data))},
	)
	var trigger errgroup.Group
	f.runWhileStopped(m.command.Process.Pid, func() {
		trigger.Go(func() error {
			defer m.command.Process.Signal(unix.SIGCONT) //nolint:errcheck // runWhileStopped repeats it.
			waitUntil(t, "the append is blocked", func() bool { return f.countThreadsInCall(unix.SYS_PWRITEV2) == 1 })
			_, err := unix.Write(event, binary.NativeEndian.AppendUint64(nil, 1))
			return err
		})
		require.NoError(t, writeWithFlags(file, "tail", 0, unix.RWF_APPEND))
	})
	require.NoError(t, trigger.Wait())
	waitUntil(t, "the ring's write has applied", func() bool { return readFile(t, f.onB("file")) != "........tail" })
	f.requireContents("file", "ring....tail")
}
