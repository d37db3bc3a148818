package mount

import (
	"cmp"
	"context"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// volumeEntryTimeout is how long the kernel reuses the name of a volume. It saves each path a round trip, and grants
// nothing, because the volume still answers every request below the name.
const volumeEntryTimeout = time.Second

// driveRoot answers the requests for the read-only root of a drive, and for the probes' directory. It must answer every
// request that a directory can get, because ENOSYS would disable that for the volumes too.
type driveRoot struct {
	fuse.RawFileSystem
	drive *drive
}

func (r driveRoot) handle(interrupt <-chan struct{}, header *fuse.InHeader, handler func(context.Context) error) fuse.Status {
	ctx := &requestContext{connection: r.drive.connection, interrupt: interrupt, threadID: header.Pid}
	defer ctx.end()
	defer r.drive.activity.requestCount.Add(1)
	err := handler(ctx)
	if err == nil {
		return fuse.OK
	}
	if getErrno(err) != syscall.ENOENT && ctx.Err() == nil {
		r.drive.logger.Error("listing or opening volumes failed", "opcode", header.Opcode, "error", err)
	}
	return fuse.Status(getErrno(err))
}

func (r driveRoot) Lookup(interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if status, isAnswered := r.drive.prober.answerLookup(header, name, out); isAnswered {
		return status
	}
	if _, isProbe := r.drive.prober.permissionThreads.Load(header.Pid); isProbe {
		return r.drive.confirmVolume(name, out)
	}
	out.SetEntryTimeout(volumeEntryTimeout)
	return r.handle(interrupt, header, func(ctx context.Context) error { return r.drive.lookUpVolume(ctx, name, out) })
}

func (r driveRoot) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.SetTimeout(probeDirectoryTimeout)
	if out.Attr = probeDirectoryAttributes; in.NodeId != probeDirectoryID {
		current := fuse.CurrentOwner()
		owner := cmp.Or(r.drive.options.Owner, &Owner{current.Uid, current.Gid})
		out.Attr = fuse.Attr{Ino: getInodeNumber(format.RootID), Mode: syscall.S_IFDIR | 0o555, Nlink: 1, Owner: fuse.Owner{Uid: owner.UID, Gid: owner.GID}}
		out.SetTimes(&r.drive.startTime, &r.drive.startTime, &r.drive.startTime)
	}
	return fuse.OK
}

func (r driveRoot) OpenDir(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.Fh = r.drive.lastListingID.Add(1)
	return fuse.OK
}

// ReadDir fetches all volumes at the start of a listing, so that a change of access does not shift its offsets.
func (r driveRoot) ReadDir(interrupt <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return r.handle(interrupt, &in.InHeader, func(ctx context.Context) error {
		stored, _ := r.drive.listings.Load(in.Fh)
		entries, _ := stored.([]fuse.DirEntry)
		if entries == nil || in.Offset == 0 {
			volumes, err := r.drive.set.List(ctx)
			if err != nil {
				return err
			}
			entries = listDotEntries(getInodeNumber(format.RootID), getInodeNumber(format.RootID))
			for _, volume := range volumes {
				entries = append(entries, fuse.DirEntry{Name: volume.Name, Ino: getVolumeInodeNumber(volume.ID), Mode: syscall.S_IFDIR, Off: uint64(len(entries) + 1)})
			}
			r.drive.listings.Store(in.Fh, entries)
		}
		for _, entry := range entries[min(in.Offset, uint64(len(entries))):] {
			if !out.AddDirEntry(entry) {
				break
			}
		}
		return nil
	})
}

func (r driveRoot) ReleaseDir(in *fuse.ReleaseIn) { r.drive.listings.Delete(in.Fh) }

func (r driveRoot) StatFs(interrupt <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return r.handle(interrupt, header, func(ctx context.Context) error {
		return reportCapacity(ctx, &r.drive.capacity, r.drive.set.GetCapacity, out)
	})
}

func (driveRoot) GetXAttr(<-chan struct{}, *fuse.InHeader, string, []byte) (uint32, fuse.Status) {
	return 0, fuse.ENOTSUP
}

func (driveRoot) ListXAttr(<-chan struct{}, *fuse.InHeader, []byte) (uint32, fuse.Status) {
	return 0, fuse.OK
}

func (driveRoot) SetAttr(<-chan struct{}, *fuse.SetAttrIn, *fuse.AttrOut) fuse.Status {
	return fuse.EROFS
}

func (driveRoot) Mknod(<-chan struct{}, *fuse.MknodIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EROFS
}

func (driveRoot) Mkdir(<-chan struct{}, *fuse.MkdirIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EROFS
}

func (driveRoot) Symlink(<-chan struct{}, *fuse.InHeader, string, string, *fuse.EntryOut) fuse.Status {
	return fuse.EROFS
}

func (driveRoot) Create(<-chan struct{}, *fuse.CreateIn, string, *fuse.CreateOut) fuse.Status {
	return fuse.EROFS
}

func (driveRoot) Tmpfile(<-chan struct{}, *fuse.CreateIn, *fuse.CreateOut) fuse.Status {
	return fuse.EROFS
}

func (driveRoot) Unlink(<-chan struct{}, *fuse.InHeader, string) fuse.Status {
	return fuse.EROFS
}

func (driveRoot) Rmdir(<-chan struct{}, *fuse.InHeader, string) fuse.Status {
	return fuse.EROFS
}

func (driveRoot) SetXAttr(<-chan struct{}, *fuse.SetXAttrIn, string, []byte) fuse.Status {
	return fuse.EROFS
}

func (driveRoot) RemoveXAttr(<-chan struct{}, *fuse.InHeader, string) fuse.Status {
	return fuse.EROFS
}
