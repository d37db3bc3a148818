package mount

// The requests in this file have one answer for every node of a snapshot. The kernel sends no WRITE or FALLOCATE,
// because no such file is open for writing.

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// snapshotStatuses has the replies without a body, which the requestLoop sends itself.
var snapshotStatuses = map[uint32]fuse.Status{
	opcodeSetAttr: fuse.EROFS, opcodeSetXAttr: fuse.EROFS, opcodeRemoveXAttr: fuse.EROFS, opcodeUnlink: fuse.EROFS, opcodeRmdir: fuse.EROFS,
	opcodeMkdir: fuse.EROFS, opcodeMknod: fuse.EROFS, opcodeSymlink: fuse.EROFS, opcodeCreate: fuse.EROFS, opcodeTmpfile: fuse.EROFS,
	opcodeFlush: fuse.OK, opcodeFsync: fuse.OK, opcodeReleaseDir: fuse.OK,
	opcodeSetLock: fuse.OK, opcodeSetLockWait: fuse.OK, // Nothing can change the file.
	opcodeCopyFileRange: fuse.EXDEV, // The kernel then copies by reading and writing.
}

func (h *snapshotHandler) Rename(interrupt <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	if isSnapshotNode(in.NodeId) || isSnapshotNode(in.Newdir) {
		return fuse.EROFS
	}
	return h.probeHandler.Rename(interrupt, in, oldName, newName)
}

func (h *snapshotHandler) OpenDir(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if isSnapshotNode(in.NodeId) {
		return fuse.OK
	}
	return h.probeHandler.OpenDir(interrupt, in, out)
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

func (h *snapshotHandler) Release(interrupt <-chan struct{}, in *fuse.ReleaseIn) {
	if !isSnapshotNode(in.NodeId) {
		h.probeHandler.Release(interrupt, in)
	} else {
		h.handles.handles.Delete(in.Fh) // It has no hold.
	}
}

func (h *snapshotHandler) StatFs(interrupt <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	if isSnapshotNode(header.NodeId) {
		header = h.redirectToRoot(header)
	}
	return h.probeHandler.StatFs(interrupt, header, out)
}
