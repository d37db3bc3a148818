package mount

// Only some builds of Linux 7.3 fail to advance the offset of an io_uring call, and on the others the guards against that refuse
// correct calls. So the mount measures its kernel, on a file of the probes' directory (journal/bugs/ring4-guard-on-correct-kernel.md).

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// ringProbeFileID is the node ID of a file that reads as zeros and discards writes.
	ringProbeFileID = secondRootID - 1
	opcodeRelease   = 18
)

var ringProbeAttributes = fuse.Attr{Ino: ringProbeFileID, Mode: unix.S_IFREG | 0o666, Nlink: 1, Size: 2}

// advancesRingOffset is the result of measureRingOffset, or nil if there is none.
var advancesRingOffset atomic.Pointer[bool]

// mayContinueAtFirstOffset reports whether io_uring may send the rest of a call to the call's first offset.
func mayContinueAtFirstOffset() bool {
	isAdvanced := advancesRingOffset.Load()
	return isAdvanced == nil || !*isAdvanced
}

// measureRingOffset sets advancesRingOffset. It fails if this process may not use io_uring.
func (p *prober) measureRingOffset(ctx context.Context) error {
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
		for _, opcode := range []uint8{ringReadOpcodes[0], ringWriteOpcodes[0]} {
			results, err := runRingEntries(submissionEntry{opcode: opcode, descriptor: uint32(descriptor), offset: math.MaxUint64, count: 1}, make([]byte, 1))
			if err != nil {
				return err
			} else if results[0] != 1 {
				return fmt.Errorf("io_uring opcode %d returned %d, expected 1", opcode, results[0])
			}
		}
		offset, err := unix.Seek(descriptor, 0, io.SeekCurrent)
		if err == nil {
			advancesRingOffset.Store(new(offset == 2))
		}
		return err
	}))
}

// buildRingProbeReply answers every request on ringProbeFileID but FORGET. ENOSYS would disable the opcode for all files.
func buildRingProbeReply(header *fuse.InHeader) []byte {
	out, body := fuse.OutHeader{Unique: header.Unique}, []byte(nil)
	switch header.Opcode {
	case opcodeOpen:
		body = viewAsBytes(&fuse.OpenOut{OpenFlags: fuse.FOPEN_DIRECT_IO})
	case opcodeRead:
		body = []byte{0}
	case opcodeWrite:
		body = viewAsBytes(&fuse.WriteOut{Size: 1})
	case opcodeFlush, opcodeRelease:
	default:
		out.Status = -int32(unix.EOPNOTSUPP)
	}
	out.Length = uint32(unsafe.Sizeof(out)) + uint32(len(body))
	return slices.Concat(viewAsBytes(&out), body)
}

func viewAsBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}
