package mount

// A drive passes each request to the volume of its node. It needs a method here for every request that snapshotHandler answers.

import "github.com/hanwen/go-fuse/v2/fuse"

// checkSameVolume is for a request that changes two nodes. On EXDEV, mv copies and removes, which must not empty a volume.
func checkSameVolume(firstNodeID, secondNodeID uint64) fuse.Status {
	switch first, second := getVolumeSlot(firstNodeID), getVolumeSlot(secondNodeID); {
	case first == 0 || second == 0:
		return fuse.EROFS
	case first != second:
		return fuse.EXDEV
	}
	return fuse.OK
}

func (d *drive) Rename(interrupt <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	if status := checkSameVolume(in.NodeId, in.Newdir); !status.Ok() {
		return status
	}
	return d.getHandler(in.NodeId).Rename(interrupt, in, oldName, newName)
}

func (d *drive) Link(interrupt <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	if status := checkSameVolume(in.NodeId, in.Oldnodeid); !status.Ok() {
		return status
	}
	return d.getHandler(in.NodeId).Link(interrupt, in, name, out)
}

func (d *drive) CopyFileRange(interrupt <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	return d.getVolume(in.NodeId).copyFileRangeTo(d.getVolume(in.NodeIdOut).fileSystem, interrupt, in)
}

func (d *drive) Release(interrupt <-chan struct{}, in *fuse.ReleaseIn) {
	d.getHandler(in.NodeId).Release(interrupt, in)
}

func (d *drive) ReleaseDir(in *fuse.ReleaseIn) { d.getHandler(in.NodeId).ReleaseDir(in) }

func (d *drive) GetAttr(interrupt <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return d.getHandler(in.NodeId).GetAttr(interrupt, in, out)
}

func (d *drive) SetAttr(interrupt <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return d.getHandler(in.NodeId).SetAttr(interrupt, in, out)
}

func (d *drive) Lookup(interrupt <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return d.getHandler(in.NodeId).Lookup(interrupt, in, name, out)
}

func (d *drive) Mknod(interrupt <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return d.getHandler(in.NodeId).Mknod(interrupt, in, name, out)
}

func (d *drive) Mkdir(interrupt <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return d.getHandler(in.NodeId).Mkdir(interrupt, in, name, out)
}

func (d *drive) Symlink(interrupt <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return d.getHandler(in.NodeId).Symlink(interrupt, in, target, name, out)
}

func (d *drive) Create(interrupt <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return d.getHandler(in.NodeId).Create(interrupt, in, name, out)
}

func (d *drive) Tmpfile(interrupt <-chan struct{}, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	return d.getHandler(in.NodeId).Tmpfile(interrupt, in, out)
}

func (d *drive) Unlink(interrupt <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return d.getHandler(in.NodeId).Unlink(interrupt, in, name)
}

func (d *drive) Rmdir(interrupt <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return d.getHandler(in.NodeId).Rmdir(interrupt, in, name)
}

func (d *drive) SetXAttr(interrupt <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return d.getHandler(in.NodeId).SetXAttr(interrupt, in, name, value)
}

func (d *drive) RemoveXAttr(interrupt <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return d.getHandler(in.NodeId).RemoveXAttr(interrupt, in, name)
}

func (d *drive) GetXAttr(interrupt <-chan struct{}, in *fuse.InHeader, name string, destination []byte) (uint32, fuse.Status) {
	return d.getHandler(in.NodeId).GetXAttr(interrupt, in, name, destination)
}

func (d *drive) ListXAttr(interrupt <-chan struct{}, in *fuse.InHeader, destination []byte) (uint32, fuse.Status) {
	return d.getHandler(in.NodeId).ListXAttr(interrupt, in, destination)
}

func (d *drive) Readlink(interrupt <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	return d.getHandler(in.NodeId).Readlink(interrupt, in)
}

func (d *drive) Open(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return d.getHandler(in.NodeId).Open(interrupt, in, out)
}

func (d *drive) Read(interrupt <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	return d.getHandler(in.NodeId).Read(interrupt, in, buffer)
}

func (d *drive) Write(interrupt <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return d.getHandler(in.NodeId).Write(interrupt, in, data)
}

func (d *drive) Lseek(interrupt <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	return d.getHandler(in.NodeId).Lseek(interrupt, in, out)
}

func (d *drive) Fallocate(interrupt <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	return d.getHandler(in.NodeId).Fallocate(interrupt, in)
}

func (d *drive) Flush(interrupt <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	return d.getHandler(in.NodeId).Flush(interrupt, in)
}

func (d *drive) Fsync(interrupt <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return d.getHandler(in.NodeId).Fsync(interrupt, in)
}

func (d *drive) GetLk(interrupt <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return d.getHandler(in.NodeId).GetLk(interrupt, in, out)
}

func (d *drive) SetLk(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return d.getHandler(in.NodeId).SetLk(interrupt, in)
}

func (d *drive) SetLkw(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return d.getHandler(in.NodeId).SetLkw(interrupt, in)
}

func (d *drive) OpenDir(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return d.getHandler(in.NodeId).OpenDir(interrupt, in, out)
}

func (d *drive) ReadDir(interrupt <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return d.getHandler(in.NodeId).ReadDir(interrupt, in, out)
}

func (d *drive) StatFs(interrupt <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return d.getHandler(in.NodeId).StatFs(interrupt, in, out)
}
