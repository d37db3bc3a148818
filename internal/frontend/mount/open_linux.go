package mount

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

func isOpenForWriting(flags uint32) bool {
	return flags&syscall.O_ACCMODE != syscall.O_RDONLY
}

func (f *fileSystem) openFile(id format.FileID, generation uint64, hold *namespace.Handle, flags, threadID uint32) fuse.OpenOut {
	file := f.volume.OpenFile(id, isOpenForWriting(flags))
	isReadWrite := flags&syscall.O_ACCMODE == syscall.O_RDWR
	opened := &openHandle{
		fileID: id, inodeNumber: getInodeNumber(id), openerID: threadID, openTime: advanceClock(), hold: hold, file: file,
		isReadWrite: isReadWrite, isAppender: isOpenForWriting(flags) && flags&syscall.O_APPEND != 0, isSynchronous: flags&syscall.O_DSYNC != 0,
	}
	opened.baseGeneration.Store(generation)
	var openFlags uint32 = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES
	if lacksBaselines := isReadWrite && f.cache.mappings.addHandle(opened); !lacksBaselines && f.shouldKeepPages(opened) {
		openFlags |= fuse.FOPEN_KEEP_CACHE
	}
	return fuse.OpenOut{Fh: f.handles.add(opened), OpenFlags: openFlags}
}

// shouldKeepPages reports whether an open leaves the file's pages cached. An eviction discards the data of direct I/O that
// has pinned them as its destination, and the kernel can delay it until a mapping has pages that it lacks now.
func (f *fileSystem) shouldKeepPages(opened *openHandle) bool {
	file := f.nodes.find(opened.fileID)
	if file == nil || !file.pages.mayHavePages() {
		return true
	}
	pages := f.cache.mappings.findPages(file.id)
	return pages != nil && !pages.isPoisoned.Load() && !pages.hasLoadOnlyPages.Load() && !f.refusesSplice(file, opened)
}

// Open never has O_TRUNC, which follows as a SETATTR without a handle.
func (f *fileSystem) Open(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, file *node) error {
		if err := f.refuseAlias(in.Pid, file); err != nil {
			return err
		}
		if err := f.recheckPermission(file, in.Caller, getOpenAccess(in.Flags)); err != nil {
			return err
		}
		if isOpenForWriting(in.Flags) {
			if err := f.volume.CheckWritable(ctx); err != nil {
				return err
			}
		}
		generation := file.reportedGeneration.Load() // restoreKernelSize covers a dropped report of it.
		if err := f.restoreKernelSize(ctx, file, in.Pid); err != nil {
			return err
		}
		hold, err := f.volume.OpenHeld(ctx, file.id, f.prefetcher.RecordOpen(file.id))
		if err != nil {
			return err
		}
		*out = f.openFile(file.id, generation, hold, in.Flags, in.Pid)
		f.recordOpen(file, in, f.handles.get(out.Fh))
		return nil
	})
}

func (f *fileSystem) Create(interrupt <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	var hasEffect bool
	status := f.handleEntry(interrupt, &in.InHeader, name, &out.EntryOut, func(ctx context.Context, parent *node) (namespace.Info, error) {
		var occupant nameOccupant
		inode := describeInode(in.Caller, in.Mode)
		inode.IsHeld = true
		for {
			var history content.WriteHistory
			info, err := f.requireLocks(parent, in.Pid).Create(ctx, parent.describeDirectory(), name, inode)
			hasEffect = err == nil || in.Flags&syscall.O_TRUNC != 0
			if errors.Is(err, errcode.Exists) && in.Flags&syscall.O_EXCL == 0 {
				if info, err = f.openExisting(ctx, parent, name, in, &history); errors.Is(err, errcode.NotFound) || errors.Is(err, content.ErrNameChanged) {
					continue
				}
				if errors.Is(err, errStaleName) && occupant.waitForRemoval(info.ID) {
					continue
				}
			}
			if err != nil {
				return info, err
			}
			hold, err := f.volume.OpenHeld(ctx, info.ID, nil)
			if err == nil {
				out.OpenOut = f.openFile(info.ID, info.PlaintextGeneration, hold, in.Flags, in.Pid)
				f.handles.get(out.Fh).file.IncludeCommit(&history)
				f.handles.get(out.Fh).file.RecordMode(ctx, info)
			} else if hasEffect {
				err = failAfterEffect(err)
			}
			return info, err
		}
	})
	if status.Ok() && hasEffect { // The kernel sends a GETATTR before open returns, and returns its error.
		f.nodes.get(out.NodeId).creatingThreads.Store(in.Pid, nil)
	}
	return status
}

// failAfterEffect keeps the error of an open that has created or truncated its file from saying that nothing has changed.
func failAfterEffect(cause error) error {
	if errors.Is(cause, errcode.FileDeleted) {
		return cause
	}
	return errcode.NewOutcomeUnknown(cause)
}

const (
	// stableOccupantAge is how long an inode that CREATE cannot open must keep its name before the kernel is sent to look it up.
	stableOccupantAge = time.Second
	// maxOccupantCount ends the wait if the name is replaced continually, and so is never missing for that lookup.
	maxOccupantCount = 64
)

// nameOccupant is the inode that keeps a CREATE from creating its name. The zero value is none.
type nameOccupant struct {
	id            format.FileID
	firstSeenTime time.Time
	count         int
}

// waitForRemoval backs off, and reports whether CREATE should try again. If the kernel's only retry finds the name missing, the race repeats.
func (o *nameOccupant) waitForRemoval(id format.FileID) bool {
	if id != o.id {
		*o = nameOccupant{id, time.Now(), o.count + 1}
	}
	age := time.Since(o.firstSeenTime)
	time.Sleep(min(age, stableOccupantAge) / 8)
	return age < stableOccupantAge && o.count < maxOccupantCount
}

// openExisting serves O_CREAT for a name that another client created after the kernel's lookup. history gets the commit of O_TRUNC.
//
// The kernel checks no permission on the reply to CREATE, and accepts only a regular file. If the mount cannot decide, the result is
// ESTALE, which makes it look the name up again. It does that only once, so this is the last resort.
func (f *fileSystem) openExisting(ctx context.Context, parent *node, name string, in *fuse.CreateIn, history *content.WriteHistory) (namespace.Info, error) {
	info, err := f.volume.Lookup(ctx, parent.id, name)
	if err != nil {
		return info, err
	}
	if info.Mode.IsDir() {
		return info, errnoError(syscall.EISDIR)
	}
	if !info.Mode.IsRegular() {
		return info, errnoError(syscall.ESTALE)
	}
	if err := checkPermission(f.options.Owner.applyTo(info), in.Caller, getOpenAccess(in.Flags)); err != nil {
		return info, err
	}
	if in.Flags&syscall.O_TRUNC == 0 {
		return info, nil
	}
	required := f.volume.GetChecks(buffered.Origin{LockScope: newLockScope(parent, in.Pid), ClearsSetID: !hasCapability(in.Caller, unix.CAP_FSETID)}, info.ID)
	info.Size = 0
	required.History, required.ResolveName = history, f.newNameResolver(entryKey{parent.id, name})
	return info, f.volume.Truncate(ctx, required, info.ID, 0)
}

func (f *fileSystem) Tmpfile(interrupt <-chan struct{}, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	return f.handleEntry(interrupt, &in.InHeader, "", &out.EntryOut, func(ctx context.Context, parent *node) (namespace.Info, error) {
		info, sessionHold, err := f.requireLocks(parent, in.Pid).CreateUnlinked(ctx, parent.describeDirectory(), describeInode(in.Caller, in.Mode))
		if err != nil {
			return info, err
		}
		defer sessionHold.Close()
		hold, err := f.volume.OpenHeld(ctx, info.ID, nil) // It makes the hold outlast the session.
		if err == nil {
			out.OpenOut = f.openFile(info.ID, info.PlaintextGeneration, hold, in.Flags, in.Pid)
		}
		return info, err
	})
}

// Flush follows each close(2), after the kernel has written back mapped pages.
func (f *fileSystem) Flush(interrupt <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	defer f.releaseProcessLocks(in)
	file := f.nodes.get(in.NodeId)
	file.kernel.recordClose(in.Pid)
	if !f.options.WriteBack && !file.kernel.hasCachedPages.Load() && !f.handles.get(in.Fh).file.MayHaveLostWrites() {
		return fuse.OK
	}
	return f.handle(interrupt, &in.InHeader, func(ctx context.Context, _ *node) error {
		opened := f.handles.get(in.Fh)
		err := opened.file.Flush(ctx)
		if err != nil && caller.IsProcessKilled(in.Pid) {
			opened.file.RecordLossOfKilledWriter()
		} else if err != nil && !mayDropFlushResult(in.Pid) {
			opened.file.RecordFlushError()
		}
		return cmp.Or(err, f.cache.checkDeferredStores(opened, false))
	})
}

func (f *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	file, opened := f.nodes.get(in.NodeId), f.handles.get(in.Fh)
	file.newHandles.CompareAndDelete(opened.openerID, opened)
	file.pages.removeReader(in.Fh)
	file.writes.removeIdleSpans(in.Fh)
	_ = f.cache.stores.waitForFile(f.cache.stores.lifetime, file.id) // Their commits use the handle, and end with the same context.
	if err := f.handles.get(in.Fh).file.Close(); err != nil {
		f.logger.Error("buffered writes were lost", "error", err)
	}
	if f.handles.get(in.Fh).isReadWrite {
		f.cache.mappings.removeHandle(opened)
	}
	f.splitCalls.releaseAbandonedReads(f.handles.get(in.Fh))
	f.releaseHandleLocks(in)
	f.handles.release(in.Fh)
}

// recordOpen precedes the reply to OPEN, so that an O_TRUNC becomes a part of the handle's write history.
func (f *fileSystem) recordOpen(file *node, in *fuse.OpenIn, opened *openHandle) {
	if isOpenForWriting(in.Flags) {
		file.newHandles.Store(in.Pid, opened)
	} else {
		file.newHandles.Delete(in.Pid) // An earlier handle must not record the O_TRUNC of this call.
	}
}

// takeOpenedHandle returns the handle whose O_TRUNC a truncate without a handle may be, or nil.
func (n *node) takeOpenedHandle(in *fuse.SetAttrIn) *openHandle {
	opened, ok := n.newHandles.LoadAndDelete(in.Pid)
	if !ok || in.Size != 0 {
		return nil
	}
	return opened.(*openHandle)
}
