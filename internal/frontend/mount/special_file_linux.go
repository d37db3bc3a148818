package mount

import (
	"errors"
	"io/fs"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// describeReclaimed fills out and reports true if statErr means that n, a FIFO, socket or device, has been reclaimed.
// The kernel sends no OPEN for those, so they have no hold, and it serves their descriptors by itself.
func (n *node) describeReclaimed(statErr error, out *fuse.Attr) bool {
	if !errors.Is(statErr, errcode.FileDeleted) || n.lastSeen.Load().mode&(fs.ModeNamedPipe|fs.ModeSocket|fs.ModeDevice) == 0 {
		return false
	}
	*out = n.getProbeAttributes()
	out.Nlink = 0
	return true
}
