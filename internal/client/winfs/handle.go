package winfs

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// AppendOffset as the offset of a write selects the end of the file.
const AppendOffset = math.MaxUint64

// maxShrinkAttempts bounds the attempts of SetAllocationSize beside another writer.
const maxShrinkAttempts = 16

// Handle is an open file, directory or named stream. It is safe for concurrent use.
type Handle struct {
	// overwriteTime is zero unless the open has overwritten the file.
	overwriteTime time.Time
	share         *Share
	node          *node
	hold          *namespace.Handle
	// releaseVolume is set once the open has succeeded.
	releaseVolume func()
	access        Access
	options       Options
	claims        claims
	isDirectory   bool
	// streamName is as stored.
	streamName string
	// baseHandle is set for a named stream, and holds its claims on the file.
	baseHandle *Handle
	// contents is nil for a directory, and without access to the data.
	contents contents
	// link and ancestors are guarded by the volume's mutex.
	link      link
	ancestors []*ancestor
	// lookupChangeIndex is that of the inode when the handle last found it, under foundLink. The node's gate guards both.
	foundLink         link
	lookupChangeIndex uint64
	// endReason is guarded by the node's gate, and is not 0 once the handle is closed or invalid.
	endReason ntstatus.Status
	// fixedWriteTime is the time that the handle has set, which its writes must not change.
	fixedWriteTime           atomic.Pointer[time.Time]
	hasWrittenSinceFixedTime atomic.Bool
	isClosed                 atomic.Bool
	// lacksArchive is set from the open of a file without Archive until the handle has written or set attributes.
	lacksArchive atomic.Bool

	// listing is set for a directory.
	listing *listing
	// watch is guarded by the node's gate.
	watch *watch
}

// contents are the bytes of a file or a named stream. Each mutation is atomic and durable.
type contents interface {
	readAt(ctx context.Context, buffer []byte, offset int64) (int, error)
	writeAt(ctx context.Context, data []byte, offset int64, guard writeGuard) error
	append(ctx context.Context, data []byte, guard writeGuard) error
	truncate(ctx context.Context, size int64) error
	// shrink is truncate for contents that are longer than size.
	shrink(ctx context.Context, size int64) error
	sync(ctx context.Context) error
	close() error
}

type fileContents struct{ file *vfs.File }

func (c fileContents) readAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	byteCount, err := c.file.WithContext(ctx).ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return byteCount, err
}

func (c fileContents) writeAt(ctx context.Context, data []byte, offset int64, guard writeGuard) error {
	file := c.file.WithContext(ctx)
	// The guard would keep a write within the handle's own lock from being combined with others.
	if isCovered, err := guard.checkOwnRanges(offset, int64(len(data))); err != nil {
		return err
	} else if !isCovered {
		file = file.Require(vfs.Checks{RangeGuard: guard.checkCommit})
	}
	_, err := file.WriteAt(data, offset)
	return err
}

func (c fileContents) append(ctx context.Context, data []byte, guard writeGuard) error {
	_, err := c.file.WithContext(ctx).Require(vfs.Checks{RangeGuard: guard.checkCommit}).Append(data)
	return err
}

func (c fileContents) truncate(ctx context.Context, size int64) error {
	return c.file.WithContext(ctx).Truncate(size)
}

func (c fileContents) shrink(ctx context.Context, size int64) error {
	for range maxShrinkAttempts {
		if err := c.file.WithContext(ctx).Shrink(size); !errors.Is(err, errcode.Conflict) {
			return err
		}
	}
	return ntstatus.SharingViolation
}

func (c fileContents) sync(ctx context.Context) error { return c.file.WithContext(ctx).Sync() }
func (c fileContents) close() error                   { return c.file.Close() }

// GetAccess returns the rights that the open has granted.
func (h *Handle) GetAccess() Access { return h.access }

// IsDirectory reports whether the handle is that of a directory, and not of one of its streams.
func (h *Handle) IsDirectory() bool { return h.isDirectory }

func (h *Handle) getLink() link {
	h.node.volume.mutex.Lock()
	defer h.node.volume.mutex.Unlock()
	return h.link
}

// use runs call if the handle is valid and has one of rights, unless that is 0. If call finds that a lock was lost,
// the handles of the node become invalid.
func (h *Handle) use(ctx context.Context, mode gateMode, rights Access, call func(*node) error) error {
	if h.baseHandle != nil {
		if err := h.baseHandle.use(ctx, sharedGate, 0, func(base *node) error { return base.checkLocks(ctx) }); err != nil {
			return err
		}
	}
	n := h.node
	err := n.passGate(ctx, mode, func() error {
		switch {
		case h.endReason != 0:
			return h.endReason
		case rights != 0 && h.access&rights == 0:
			return ntstatus.AccessDenied
		}
		return call(n)
	})
	if errors.Is(err, errcode.LockLost) {
		_ = n.passGate(ctx, exclusiveGate, func() error { // A later call repeats this if it fails.
			if !slices.Contains(n.handles, h) {
				return nil
			}
			return n.invalidate(ctx)
		})
	}
	return err
}

// useContents is use for a call that needs a file or stream.
func (h *Handle) useContents(ctx context.Context, mode gateMode, rights Access, call func(*node) error) error {
	if h.isDirectory {
		return ntstatus.InvalidDeviceRequest
	}
	return h.use(ctx, mode, rights, call)
}

func validateExtent(offset uint64, length int) error {
	if offset > math.MaxInt64-uint64(length) {
		return ntstatus.InvalidParameter
	}
	return nil
}

// ReadAt reads from one generation of the file. It returns fewer bytes than buffer holds only at the end.
func (h *Handle) ReadAt(ctx context.Context, buffer []byte, offset uint64) (byteCount int, err error) {
	err = h.useContents(ctx, sharedGate, readAccess, func(n *node) (err error) {
		if err := validateExtent(offset, len(buffer)); err != nil || len(buffer) == 0 {
			return err
		}
		if byteCount, err = h.contents.readAt(ctx, buffer, int64(offset)); err != nil {
			return err
		}
		// These follow the read, so that it returns nothing that a holder has written under a lock that it still has.
		if err := n.checkLocks(ctx); err != nil {
			return err
		}
		return h.checkReadAccess(ctx, Range{Offset: offset, Length: uint64(len(buffer))})
	})
	return byteCount, err
}

// WriteAt is one atomic and durable mutation. It appends if offset is AppendOffset. Any other offset holds even for a
// handle without WriteData, because a client sends the parts of one append concurrently, and again after a reconnection.
func (h *Handle) WriteAt(ctx context.Context, data []byte, offset uint64) error {
	return h.changeContents(ctx, writeAccess, func(n *node) error {
		guard := writeGuard{h, n.inodes.NewWriteGuard(n.rangeTable)}
		defer func() { _ = guard.cluster.Release(ctx) }() // The client completes a release that has timed out.
		if offset == AppendOffset {
			return h.contents.append(ctx, data, guard)
		}
		if err := validateExtent(offset, len(data)); err != nil || len(data) == 0 {
			return err
		}
		return h.contents.writeAt(ctx, data, int64(offset), guard)
	})
}

// SetSize truncates or extends the file.
func (h *Handle) SetSize(ctx context.Context, size int64) error {
	if h.isDirectory || size < 0 {
		return ntstatus.InvalidParameter
	}
	return h.changeContents(ctx, WriteData, func(*node) error { return h.contents.truncate(ctx, size) })
}

// SetAllocationSize truncates a file that is longer than size. It reserves no space.
func (h *Handle) SetAllocationSize(ctx context.Context, size int64) error {
	if h.isDirectory || size < 0 {
		return ntstatus.InvalidParameter
	}
	return h.changeContents(ctx, WriteData, func(*node) error { return h.contents.shrink(ctx, size) })
}

func (h *Handle) changeContents(ctx context.Context, rights Access, change func(*node) error) error {
	err := h.useContents(ctx, sharedGate, rights, func(n *node) error {
		if err := h.setArchive(ctx, n); err != nil {
			return err
		}
		err := change(n)
		// The overwritten contents are in the trash. Once the servers know that, they evict from it instead of refusing.
		if delay := namespace.TrashNoticeDelay - time.Since(h.overwriteTime); errors.Is(err, errcode.NoSpace) && delay > 0 && periodic.Sleep(ctx, delay) == nil {
			err = change(n)
		}
		return err
	})
	if err == nil {
		h.hasWrittenSinceFixedTime.Store(true)
		h.reportModification(ChangeSize | ChangeLastWrite)
	}
	return err
}

// Flush has nothing to store. It fails if a recovery has lost writes of the handle.
func (h *Handle) Flush(ctx context.Context) error {
	return h.use(ctx, sharedGate, writeAccess, func(*node) error {
		if h.contents == nil {
			return nil
		}
		return h.contents.sync(ctx)
	})
}

// Close releases the handle's locks and claims. The last close of a file whose deletion is pending removes its name.
// The handle is closed even if Close fails.
func (h *Handle) Close(ctx context.Context) error {
	if h.isClosed.Swap(true) {
		return ntstatus.FileClosed
	}
	n := h.node
	err := n.passGate(context.WithoutCancel(ctx), exclusiveGate, func() error {
		h.stopWatch()
		if h.endReason != 0 {
			return h.endReason
		}
		timeErr := h.restoreWriteTime(ctx, n)
		if h.options&DeleteOnClose != 0 {
			n.setDeletion(h, true)
		}
		hadRanges := n.hasRangesOf(h)
		n.removeHandle(h, ntstatus.FileClosed)
		n.interruptWatches()
		var deletionErr, rangeErr error
		if len(n.handles) == 0 {
			for _, deleter := range n.deletions {
				deletionErr = cmp.Or(deletionErr, deleter.removeName(ctx, n))
			}
			n.deletions = nil
		}
		if hadRanges || len(n.handles) == 0 {
			rangeErr = n.publishRanges(ctx, allBytes)
		}
		err := cmp.Or(rangeErr, n.publishClaims(ctx), deletionErr, timeErr)
		if errors.Is(err, errcode.LockLost) {
			return cmp.Or(n.invalidate(ctx), err)
		}
		return err
	})
	return cmp.Or(err, h.releaseResources(ctx))
}

func (h *Handle) releaseResources(ctx context.Context) (err error) {
	if h.contents != nil {
		err = h.contents.close()
	}
	if h.baseHandle != nil {
		err = cmp.Or(err, h.baseHandle.Close(ctx))
	}
	if h.hold != nil {
		h.hold.Close()
	}
	v := h.node.volume
	v.mutex.Lock()
	ancestors := h.ancestors
	h.ancestors = nil
	v.mutex.Unlock()
	err = cmp.Or(err, v.releaseAncestors(ctx, ancestors))
	if h.node.release(); h.releaseVolume != nil {
		h.releaseVolume()
	}
	return err
}
