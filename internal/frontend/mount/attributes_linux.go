package mount

import (
	"context"
	"encoding/binary"
	"io/fs"
	"math"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// preferredIOSize is st_blksize. Programs size their buffers by it, and each write is a commit
	// (journal/mount.md).
	preferredIOSize = 1 << 20
	// statBlockSize is the unit of st_blocks.
	statBlockSize = 512
)

// modeBits pairs the parts of an fs.FileMode with those of st_mode, except for the nine permission
// bits. A part is present if the bits under its mask equal it.
var modeBits = [...]struct {
	mode, modeMask fs.FileMode
	unix, unixMask uint32
}{
	{0, fs.ModeType, syscall.S_IFREG, syscall.S_IFMT},
	{fs.ModeDir, fs.ModeType, syscall.S_IFDIR, syscall.S_IFMT},
	{fs.ModeSymlink, fs.ModeType, syscall.S_IFLNK, syscall.S_IFMT},
	{fs.ModeNamedPipe, fs.ModeType, syscall.S_IFIFO, syscall.S_IFMT},
	{fs.ModeSocket, fs.ModeType, syscall.S_IFSOCK, syscall.S_IFMT},
	{fs.ModeDevice, fs.ModeType, syscall.S_IFBLK, syscall.S_IFMT},
	{fs.ModeDevice | fs.ModeCharDevice, fs.ModeType, syscall.S_IFCHR, syscall.S_IFMT},
	{fs.ModeSetuid, fs.ModeSetuid, syscall.S_ISUID, syscall.S_ISUID},
	{fs.ModeSetgid, fs.ModeSetgid, syscall.S_ISGID, syscall.S_ISGID},
	{fs.ModeSticky, fs.ModeSticky, syscall.S_ISVTX, syscall.S_ISVTX},
}

func encodeMode(mode fs.FileMode) uint32 {
	unixMode := uint32(mode.Perm())
	for _, bits := range modeBits {
		if mode&bits.modeMask == bits.mode {
			unixMode |= bits.unix
		}
	}
	return unixMode
}

func decodeMode(unixMode uint32) fs.FileMode {
	mode := fs.FileMode(unixMode).Perm()
	for _, bits := range modeBits {
		if unixMode&bits.unixMask == bits.unix {
			mode |= bits.mode
		}
	}
	return mode
}

// getInodeNumber returns st_ino, which is the same on every mount and fits a signed integer.
func getInodeNumber(id format.FileID) uint64 {
	return (binary.BigEndian.Uint64(id[:8]) ^ binary.BigEndian.Uint64(id[8:])) &^ (1 << 63)
}

func encodeAttributes(info namespace.Info) fuse.Attr {
	attributes := fuse.Attr{
		Ino:     getInodeNumber(info.ID),
		Size:    uint64(info.Size),
		Blocks:  min(uint64(info.Size+format.BlockSize-1)/format.BlockSize, info.StoredBlockCount) * (format.BlockSize / statBlockSize),
		Mode:    encodeMode(info.Mode),
		Nlink:   info.LinkCount,
		Owner:   fuse.Owner{Uid: info.UID, Gid: info.GID},
		Rdev:    uint32(info.Device),
		Blksize: preferredIOSize,
	}
	attributes.SetTimes(&info.AccessTime, &info.ModifyTime, &info.ChangeTime)
	return attributes
}

func (f *fileSystem) GetAttr(interrupt <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, n *node) error {
		hasHandle := in.Flags()&fuse.FUSE_GETATTR_FH != 0 // This is SEEK_END, or precedes a SETATTR.
		if hasHandle {
			n.kernel.recordExclusiveLock()
		} else {
			n.newHandles.Delete(in.Pid)
		}
		_, endsCreation := n.creatingThreads.LoadAndDelete(in.Pid)
		// No raise waits for this request, so it can outlast them all.
		return retryOutdatedSize(math.MaxInt, func() error {
			origin := newOrigin(in.Pid)
			info, err := f.volume.Stat(ctx, n.id)
			if n.describeReclaimed(err, &out.Attr) {
				return nil
			}
			if err != nil && endsCreation {
				return failAfterEffect(err)
			} else if err != nil {
				return err
			}
			n.recordAttributes(info, &out.Attr)
			f.followMove(ctx, n, info)
			isDropped, isCapped := f.reportAttributes(n, origin, &out.Attr)
			if isCapped && !hasHandle {
				return errOutdatedSize // stat must not exceed the kernel's size, which limits copies and stores.
			}
			n.reportedGeneration.Store(info.PlaintextGeneration)
			if err = f.applyPermissions(ctx, n, in.Pid, isDropped); err == nil && hasHandle {
				err = f.prepareSeekToEnd(ctx, n, origin, out.Size)
			}
			return err
		})
	})
}

func (f *fileSystem) SetAttr(interrupt <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, n *node) (err error) {
		n.kernel.recordExclusiveLock()
		n.zeroingGeneration.Store(n.sizeGeneration.Load())
		origin, isTruncate := newOrigin(in.Pid), in.Valid&fuse.FATTR_SIZE != 0
		isAnnounced := n.hasLostCapability.Swap(false) && n.kernel.capabilityRemoverID.Load() == in.Pid
		if isAnnounced {
			n.kernel.takeAnnouncement(in.Pid) // A truncate asks twice.
		}
		if isTruncate { // The hold outlasts finishSetAttr, so that each later READ finds the reply's size recorded.
			defer n.holdReadsDuringTruncate()()
		}
		defer func() {
			if err == nil && out.IsRegular() {
				f.finishSetAttr(n, origin, &out.Attr, isTruncate)
			}
		}()
		if isTruncate {
			if err := f.checkAnonymousCaller(&in.InHeader); err != nil {
				return err
			}
		}
		change := decodeChange(in)
		if err := f.recheckAttributeChange(n, in, change); err != nil {
			return err
		}
		if in.Valid&fuse.FATTR_KILL_SUIDGID != 0 && !isTruncate {
			if err := f.requireLocks(n, in.Pid).ClearSetID(ctx, n.id); err != nil {
				return err
			}
		}
		if size, ok := in.GetSize(); ok {
			if err := f.truncate(ctx, n, in, isAnnounced); err != nil {
				return err
			}
			if change == (namespace.AttributeChange{}) {
				// These attributes expire on arrival, so the kernel uses only the size.
				out.Attr = n.lastSeen.Load().encoded
				out.Size = size
				return nil
			}
		}
		// A later writeback would replace the time. The kernel suspends writeback during a truncate.
		if change.ModifyTime != nil && !isTruncate && n.kernel.hasCachedPages.Load() && f.cache.mappings.findPages(n.id) != nil {
			f.synchronizeFile(n)
			if err := f.cache.stores.waitForFile(ctx, n.id); err != nil {
				return err
			}
		}
		var info namespace.Info
		if change != (namespace.AttributeChange{}) {
			info, err = f.volume.SetAttributes(ctx, newLockScope(n, in.Pid), n.id, change)
		} else {
			info, err = f.volume.Stat(ctx, n.id)
		}
		if err == nil {
			n.recordAttributes(info, &out.Attr)
		}
		return err
	})
}

func (f *fileSystem) truncate(ctx context.Context, n *node, in *fuse.SetAttrIn, isAnnounced bool) error {
	if isRollback, err := f.isWriteRollback(ctx, n, in, isAnnounced); isRollback {
		return err
	}
	origin := buffered.Origin{LockScope: newLockScope(n, in.Pid), ClearsSetID: in.Valid&fuse.FATTR_KILL_SUIDGID != 0}
	if handle, ok := in.GetFh(); ok {
		return f.handles.get(handle).file.Apply(ctx, origin, content.NewTruncate(int64(in.Size)))
	}
	// A truncate(2) must not fail for the handle's earlier writes.
	required := f.volume.GetChecks(origin, n.id)
	if opened := n.takeOpenedHandle(in); opened != nil && !opened.file.MayHaveLostWrites() {
		required = opened.file.GetChecks(origin)
	}
	if err := f.recheckPermission(n, in.Caller, fuse.W_OK); err != nil {
		return err
	}
	defer f.volume.CountExtension(ctx, n.kernel.getMinimumSize(), in.Size)()
	// An alias is not refused, because refuseAlias can wait for a link that needs the caller's lock of the inode.
	required.ResolveName = f.takeLastLookupResolver(in.Pid, n)
	err := f.volume.Truncate(ctx, required, n.id, int64(in.Size))
	if original := f.nodes.find(n.id); err == nil && n.isAlias && original != nil {
		f.synchronizeFile(original)
		_ = f.refreshKernelSize(ctx, original, in.Pid) // Otherwise mappings see the size at the next stat.
	}
	return err
}

func decodeChange(in *fuse.SetAttrIn) (change namespace.AttributeChange) {
	if mode, ok := in.GetMode(); ok {
		change.Mode = new(decodeMode(mode))
	}
	if uid, ok := in.GetUID(); ok {
		change.UID = &uid
	}
	if gid, ok := in.GetGID(); ok {
		change.GID = &gid
	}
	if accessTime, ok := in.GetATime(); ok {
		change.AccessTime = &accessTime
	}
	// The commit of a truncate sets the time itself.
	const truncateNow = fuse.FATTR_SIZE | fuse.FATTR_MTIME_NOW
	if modifyTime, ok := in.GetMTime(); ok && in.Valid&truncateNow != truncateNow {
		change.ModifyTime = &modifyTime
	}
	return change
}
