package mount

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// errnos maps error classes to errno values. Every other class is EIO.
var errnos = map[errcode.Code]syscall.Errno{
	errcode.InvalidArgument:  syscall.EINVAL,
	errcode.TooLarge:         syscall.EFBIG,
	errcode.PermissionDenied: syscall.EACCES,
	errcode.NotFound:         syscall.ENOENT,
	errcode.Exists:           syscall.EEXIST,
	errcode.NotDirectory:     syscall.ENOTDIR,
	errcode.IsDirectory:      syscall.EISDIR,
	errcode.NotEmpty:         syscall.ENOTEMPTY,
	errcode.NameTooLong:      syscall.ENAMETOOLONG,
	errcode.FileDeleted:      syscall.ESTALE, // The kernel then walks the path again.
	errcode.NoSpace:          syscall.ENOSPC,
	errcode.LockLost:         syscall.ENOLCK, // SQLite would report EIO from a read as a corrupt database.
}

// errnoError is a failure that has no error class. It is distinct from syscall.Errno, so that the
// errno of a socket never reaches an application.
type errnoError syscall.Errno

func (e errnoError) Error() string { return syscall.Errno(e).Error() }

func getErrno(err error) syscall.Errno {
	if errno, ok := errors.AsType[errnoError](err); ok {
		return syscall.Errno(errno)
	}
	if errno, ok := errnos[errcode.GetCode(err)]; ok {
		return errno
	}
	return syscall.EIO
}

// handle runs the handler of a request, on the node that the request names.
func (f *fileSystem) handle(interrupt <-chan struct{}, header *fuse.InHeader, handler func(context.Context, *node) error) fuse.Status {
	if header.Opcode == opcodeOpen || header.Opcode == opcodeCreate || header.Opcode == opcodeTmpfile {
		if err := f.checkAnonymousCaller(header); err != nil {
			return fuse.Status(getErrno(err))
		}
	}
	callerID, isFlush := header.Pid, header.Opcode == opcodeFlush
	ctx := &requestContext{connection: f.connection, interrupt: interrupt, threadID: callerID, isFlush: isFlush}
	defer ctx.end()
	if !isFlush {
		if err := f.waitForDirectoryLocks(ctx, callerID); err != nil {
			return fuse.Status(getErrno(err))
		}
	}
	target := f.nodes.get(header.NodeId)
	if f.cache.stores.waitBeforeRequest(ctx, header.Opcode, target) != nil {
		return fuse.EIO
	}
	if header.Opcode == opcodeRead || header.Opcode == opcodeWrite {
		if !f.transferSlots.TryAcquire(1) && f.transferSlots.Acquire(ctx, 1) != nil {
			return fuse.EIO
		}
		defer f.transferSlots.Release(1)
	}

	if header.Opcode != opcodeLookup {
		f.lookups.Remove(callerID)
	}
	f.confirmDirectoryMove(callerID, header.Opcode, target)
	defer f.activity.recordRequest(header.Opcode, target)
	err := handler(ctx, target)
	if err == nil {
		return fuse.OK
	}
	if errors.Is(err, errcode.FileDeleted) {
		err = cmp.Or(f.checkLostContents(ctx, target.id), err)
	}
	errno := getErrno(err)
	if (errno == syscall.EIO || errors.Is(err, errcode.LockLost)) && ctx.Err() == nil {
		f.logger.Error("request failed", "opcode", header.Opcode, "file", target.id, "error", err)
	}
	if incomplete, ok := errors.AsType[buffered.IncompleteError](err); ok {
		f.logger.Error("refused a rename or link", "inode", getInodeNumber(incomplete.File), "error", err)
	}
	return fuse.Status(errno)
}

// checkLostContents fails with DataMissing for a file that has only its name left, whose shard reports it as deleted.
func (f *fileSystem) checkLostContents(ctx context.Context, id format.FileID) error {
	_, err := f.volume.Inodes.Stat(ctx, id)
	if !errors.Is(err, errcode.DataMissing) {
		return nil
	}
	if linkCount, _ := f.volume.GetLinkCount(ctx, id); linkCount == 0 { // A removed file can be reclaimed during Stat.
		return nil
	}
	return err
}

// waitUntilKilled returns when ctx ends, or when the interrupted thread threadID has a fatal signal.
func waitUntilKilled(ctx context.Context, interrupt <-chan struct{}, threadID uint32) {
	select {
	case <-interrupt:
	case <-ctx.Done():
	}
	for ctx.Err() == nil && !caller.IsBeingKilled(threadID) {
		select {
		case <-time.After(killPollInterval):
		case <-ctx.Done():
		}
	}
}
