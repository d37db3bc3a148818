package mount

// The requests in this file have one answer for every node of a snapshot. The kernel sends no WRITE or FALLOCATE,
// because no such file is open for writing.

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

func (h *snapshotHandler) SetAttr(interrupt <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if isSnapshotNode(in.NodeId) {
		return fuse.EROFS
	}
	return h.probeHandler.SetAttr(interrupt, in, out)
}

func (h *snapshotHandler) Mkdir(interrupt <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	if isSnapshotNode(in.NodeId) {
		return fuse.EROFS
	}
	return h.probeHandler.Mkdir(interrupt, in, name, out)
}

func (h *snapshotHandler) Mknod(interrupt <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if isSnapshotNode(in.NodeId) {
		return fuse.EROFS
	}
	return h.probeHandler.Mknod(interrupt, in, name, out)
}

func (h *snapshotHandler) Symlink(interrupt <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	if isSnapshotNode(header.NodeId) {
		return fuse.EROFS
	}
	return h.probeHandler.Symlink(interrupt, header, target, name, out)
}

func (h *snapshotHandler) Create(interrupt <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	if isSnapshotNode(in.NodeId) {
		return fuse.EROFS
	}
	return h.probeHandler.Create(interrupt, in, name, out)
}

func (h *snapshotHandler) Tmpfile(interrupt <-chan struct{}, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	if isSnapshotNode(in.NodeId) {
		return fuse.EROFS
	}
	return h.probeHandler.Tmpfile(interrupt, in, out)
}

func (h *snapshotHandler) Unlink(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if isSnapshotNode(header.NodeId) {
		return fuse.EROFS
	}
	return h.probeHandler.Unlink(interrupt, header, name)
}

func (h *snapshotHandler) Rmdir(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if isSnapshotNode(header.NodeId) {
		return fuse.EROFS
	}
	return h.probeHandler.Rmdir(interrupt, header, name)
}

func (h *snapshotHandler) Rename(interrupt <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	if isSnapshotNode(in.NodeId) || isSnapshotNode(in.Newdir) {
		return fuse.EROFS
	}
	return h.probeHandler.Rename(interrupt, in, oldName, newName)
}

func (h *snapshotHandler) SetXAttr(interrupt <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	if isSnapshotNode(in.NodeId) {
		return fuse.EROFS
	}
	return h.probeHandler.SetXAttr(interrupt, in, name, value)
}

func (h *snapshotHandler) RemoveXAttr(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if isSnapshotNode(header.NodeId) {
		return fuse.EROFS
	}
	return h.probeHandler.RemoveXAttr(interrupt, header, name)
}

func (h *snapshotHandler) OpenDir(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if isSnapshotNode(in.NodeId) {
		return fuse.OK
	}
	return h.probeHandler.OpenDir(interrupt, in, out)
}

func (h *snapshotHandler) Flush(interrupt <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	if isSnapshotNode(in.NodeId) {
		return fuse.OK
	}
	return h.probeHandler.Flush(interrupt, in)
}

func (h *snapshotHandler) Fsync(interrupt <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if isSnapshotNode(in.NodeId) {
		return fuse.OK
	}
	return h.probeHandler.Fsync(interrupt, in)
}

// SetLk grants every lock, because nothing can change the file.
func (h *snapshotHandler) SetLk(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	if isSnapshotNode(in.NodeId) {
		return fuse.OK
	}
	return h.probeHandler.SetLk(interrupt, in)
}

func (h *snapshotHandler) SetLkw(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	if isSnapshotNode(in.NodeId) {
		return fuse.OK
	}
	return h.probeHandler.SetLkw(interrupt, in)
}

func (h *snapshotHandler) GetLk(interrupt <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	if isSnapshotNode(in.NodeId) {
		out.Lk.Typ = syscall.F_UNLCK
		return fuse.OK
	}
	return h.probeHandler.GetLk(interrupt, in, out)
}

func (h *snapshotHandler) Link(interrupt <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	switch {
	case isSnapshotNode(in.NodeId):
		return fuse.EROFS
	case isSnapshotNode(in.Oldnodeid):
		return fuse.EXDEV
	}
	return h.probeHandler.Link(interrupt, in, name, out)
}

// CopyFileRange fails with EXDEV, on which the kernel copies by reading and writing.
func (h *snapshotHandler) CopyFileRange(interrupt <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	if isSnapshotNode(in.NodeId) {
		return 0, fuse.EXDEV
	}
	return h.probeHandler.CopyFileRange(interrupt, in)
}

func (h *snapshotHandler) Release(interrupt <-chan struct{}, in *fuse.ReleaseIn) {
	if !isSnapshotNode(in.NodeId) {
		h.probeHandler.Release(interrupt, in)
	} else {
		h.handles.handles.Delete(in.Fh) // It has no hold.
	}
}

func (h *snapshotHandler) ReleaseDir(in *fuse.ReleaseIn) {
	if !isSnapshotNode(in.NodeId) {
		h.probeHandler.ReleaseDir(in)
	}
}

func (h *snapshotHandler) StatFs(interrupt <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	if isSnapshotNode(header.NodeId) {
		header = h.redirectToRoot(header)
	}
	return h.probeHandler.StatFs(interrupt, header, out)
}
