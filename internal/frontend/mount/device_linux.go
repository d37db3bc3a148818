package mount

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// fuseDevice is the mount's connection to the kernel, for the uses that go-fuse has no method for.
type fuseDevice struct {
	// file is a duplicate, because go-fuse closes its descriptor without notice.
	file        *os.File
	descriptors []int
}

// connectMutex is held from listFuseDescriptors to openFuseDevice, so that no other mount adds a descriptor in between.
var connectMutex sync.Mutex

// listFuseDescriptors returns this process's descriptors of /dev/fuse.
func listFuseDescriptors() (descriptors []int) {
	entries, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		if target, _ := os.Readlink("/proc/self/fd/" + entry.Name()); target == "/dev/fuse" {
			descriptor, _ := strconv.Atoi(entry.Name())
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors
}

// openFuseDevice returns the connection that was made since listFuseDescriptors returned earlier.
func openFuseDevice(earlier []int) (*fuseDevice, error) {
	added := slices.DeleteFunc(listFuseDescriptors(), func(descriptor int) bool { return slices.Contains(earlier, descriptor) })
	if len(added) != 1 {
		return nil, fmt.Errorf("/proc/self/fd has %d new descriptors of /dev/fuse, expected 1", len(added))
	}
	unix.CloseOnExec(added[0]) // go-fuse omits this for root, and a child would keep the connection open.
	duplicate, err := unix.FcntlInt(uintptr(added[0]), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("duplicate the descriptor of /dev/fuse: %w", err)
	}
	return &fuseDevice{os.NewFile(uintptr(duplicate), "/dev/fuse"), append(added, duplicate)}, nil
}

// useDescriptor repeats call after EINTR. Unlike the methods of os.File, it lets several reads or writes run at once.
func (d *fuseDevice) useDescriptor(call func(descriptor int) (int, error)) (size int, err error) {
	connection, err := d.file.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := connection.Control(func(descriptor uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			size, err = call(int(descriptor))
		}
	})
	return size, errors.Join(controlErr, err)
}

// readRequest waits for a request. It fails with ENODEV once the connection has ended.
func (d *fuseDevice) readRequest(buffer []byte) (size int, err error) {
	return d.useDescriptor(func(descriptor int) (int, error) { return unix.Read(descriptor, buffer) })
}

// writeMessage sends one reply or notification.
func (d *fuseDevice) writeMessage(parts ...[]byte) error {
	_, err := d.useDescriptor(func(descriptor int) (int, error) { return unix.Writev(descriptor, parts) })
	return err
}

var getUnreadableByte = sync.OnceValues(func() ([]byte, error) {
	return unix.Mmap(-1, 0, 1, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
})

// raiseSize makes the kernel's size of an inode at least size, or fails with ENOENT if it has no such inode.
//
// Only FUSE_NOTIFY_STORE changes the size, and it does so before it copies its data into the page cache. Data that
// cannot be read therefore leaves every page as it is. The debug log of go-fuse would read it.
func (d *fuseDevice) raiseSize(nodeID, size uint64) error {
	data, err := getUnreadableByte()
	if err != nil {
		return err
	}
	notification := struct {
		fuse.OutHeader
		fuse.NotifyStoreOut
	}{fuse.OutHeader{Status: -fuse.NOTIFY_STORE_CACHE}, fuse.NotifyStoreOut{Nodeid: nodeID, Offset: size - 1, Size: 1}}
	notification.Length = uint32(binary.Size(notification) + len(data))
	header, err := binary.Append(nil, binary.NativeEndian, notification)
	if err != nil {
		return err
	}
	if err := d.writeMessage(header, data); !errors.Is(err, unix.EFAULT) {
		return err
	}
	return nil
}

// startDetached runs call, which uses the mount itself, on a thread that does not keep the connection open.
// Otherwise SIGKILL could leave the thread waiting for its reply, and the connection waiting for the thread.
func (d *fuseDevice) startDetached(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread() // The thread and its table of descriptors end with this goroutine.
		if unix.Gettid() == unix.Getpid() {
			// The main thread never ends. While it is locked, the next goroutine gets another.
			defer runtime.UnlockOSThread()
			result <- <-d.startDetached(call)
			return
		}
		if err := unix.Unshare(unix.CLONE_FILES); err != nil {
			result <- os.NewSyscallError("unshare", err)
			return
		}
		for _, descriptor := range d.descriptors {
			unix.Close(descriptor)
		}
		result <- call()
	}()
	return result
}
