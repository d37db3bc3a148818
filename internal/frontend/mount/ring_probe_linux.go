package mount

import (
	"context"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// ringProbeFileID is the node ID of a file that reads as zeros and discards writes.
const ringProbeFileID = secondRootID - 1

var ringProbeAttributes = fuse.Attr{Ino: ringProbeFileID, Mode: unix.S_IFREG | 0o666, Nlink: 1, Size: 2}

// ringOffsets says whether the kernel advances the offset of an io_uring call. Where it does not, it sends the rest of a
// call with a short count, and the next call at offset -1, to the first offset again. Linux 6.1 and 6.12 have that defect
// with O_DIRECT, and some builds of 7.3 always.
type ringOffsets struct {
	// measured is closed once measure has returned.
	measured chan struct{}
	// isAdvanced has the results by the flag O_DIRECT.
	isAdvanced atomic.Pointer[map[uint32]bool]
}

// areAdvanced reports whether a descriptor with openFlags lacks the defect. If measure has failed, the kernel's version decides.
func (o *ringOffsets) areAdvanced(ctx context.Context, openFlags uint32) bool {
	if o.isAdvanced.Load() == nil {
		select {
		case <-o.measured:
		case <-ctx.Done():
		}
	}
	if isAdvanced := o.isAdvanced.Load(); isAdvanced != nil {
		return (*isAdvanced)[openFlags&unix.O_DIRECT]
	}
	return openFlags&unix.O_DIRECT == 0 && isBeforeLinux73()
}

var isBeforeLinux73 = sync.OnceValue(func() bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name) // It fails only for an invalid address.
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return major < 7 || major == 7 && minor < 3
})

// measure uses a file of the probes' directory. It fails if this process may not use io_uring.
func (o *ringOffsets) measure(ctx context.Context, p *prober) error {
	defer close(o.measured)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout) // Its open file would make an unmount fail.
	defer cancel()
	lookup := func(out *fuse.EntryOut) bool {
		out.NodeId, out.Attr = ringProbeFileID, ringProbeAttributes
		out.Owner = *fuse.CurrentOwner() // The kernel refuses to write a file whose owner is outside the user namespace.
		out.SetAttrTimeout(probeDirectoryTimeout)
		return true
	}
	return waitForProbe(ctx, p.startProbe(lookup, func(path string) error {
		descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		isAdvanced := map[uint32]bool{}
		for _, flags := range []uint32{0, unix.O_DIRECT} {
			if isAdvanced[flags], err = advancesOffset(descriptor, flags); err != nil {
				return err
			}
		}
		o.isAdvanced.Store(&isAdvanced)
		return nil
	}))
}

// advancesOffset reports whether a read and a write through io_uring advance the offset of a descriptor with flags.
func advancesOffset(descriptor int, flags uint32) (bool, error) {
	const ringReadOpcode, ringWriteOpcode = 22, 23
	if _, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, int(flags)); err != nil {
		return false, err
	}
	if _, err := unix.Seek(descriptor, 0, io.SeekStart); err != nil {
		return false, err
	}
	for _, opcode := range []uint8{ringReadOpcode, ringWriteOpcode} {
		results, err := runRingEntries(submissionEntry{opcode: opcode, descriptor: uint32(descriptor), offset: math.MaxUint64, count: 1}, make([]byte, 1))
		if err != nil {
			return false, err
		} else if results[0] != 1 {
			return false, fmt.Errorf("io_uring opcode %d returned %d, expected 1", opcode, results[0])
		}
	}
	offset, err := unix.Seek(descriptor, 0, io.SeekCurrent)
	return offset == 2, err
}

// getRingProbeReply answers every request on ringProbeFileID but FORGET. ENOSYS would disable the opcode for all files.
func getRingProbeReply(opcode uint32) (status fuse.Status, body []byte) {
	switch opcode {
	case opcodeOpen:
		body = viewAsBytes(&fuse.OpenOut{OpenFlags: fuse.FOPEN_DIRECT_IO})
	case opcodeRead:
		body = []byte{0}
	case opcodeWrite:
		body = viewAsBytes(&fuse.WriteOut{Size: 1})
	case opcodeFlush, opcodeRelease:
	default:
		status = fuse.ENOTSUP
	}
	return status, body
}

func viewAsBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}
