package mount

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// newFileSystemWithoutKernel returns a fileSystem whose notifications succeed and have no effect.
func newFileSystemWithoutKernel(t *testing.T) *fileSystem {
	const opcodeInit = 26
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	device, peer := os.NewFile(uintptr(sockets[0]), "device"), os.NewFile(uintptr(sockets[1]), "peer")
	request := fuse.InitIn{InHeader: fuse.InHeader{Opcode: opcodeInit, Unique: 1}, Major: 7, Minor: 31}
	request.Length = uint32(binary.Size(request))
	require.NoError(t, binary.Write(peer, binary.NativeEndian, request))
	go func() {
		defer peer.Close()
		_, _ = io.Copy(io.Discard, peer)
	}()
	t.Cleanup(func() { require.NoError(t, device.Close()) })
	// The server owns its descriptor, and a finalizer closes that.
	duplicate, err := unix.FcntlInt(uintptr(sockets[0]), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, err)
	server, err := fuse.NewServer(fuse.NewDefaultRawFileSystem(), fmt.Sprintf("/dev/fd/%d", duplicate), &fuse.MountOptions{})
	require.NoError(t, err)
	return &fileSystem{connection: &connection{kernel: server, prober: &prober{device: &fuseDevice{file: device}}, lifetime: t.Context()}}
}

// A reply that raised the kernel's size would zero the cached bytes from the old size on.
func TestKernelHasSizeOfSetAttrBeforeItsReply(t *testing.T) {
	f, file := newFileSystemWithoutKernel(t), new(node)
	file.kernel.hasCachedPages.Store(true)
	file.kernel.recordReport(newOrigin(1), 6, permissions{})
	origin, out := newOrigin(2), fuse.Attr{Size: 12}
	// After that fetch, a READ finds a truncate, and a GETATTR whose reply may be dropped finds an append.
	file.kernel.recordCeiling(advanceClock(), 6)
	file.kernel.recordReport(newOrigin(3), 12, permissions{})
	f.finishSetAttr(file, origin, &out, false)
	require.EqualValues(t, 12, out.Size)
	require.EqualValues(t, 12, file.kernel.getStableSize())
}
