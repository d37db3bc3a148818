package winfs

import (
	"context"

	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// checkOwnRanges fails with FileLockConflict if a lock of this client prevents reading accessed or, if that is exclusive,
// writing it. isCovered is set if no other client can have such a lock.
func (h *Handle) checkOwnRanges(accessed Range) (isCovered bool, err error) {
	if accessed.Length == 0 {
		return true, nil
	}
	for _, held := range h.node.ranges {
		if held.preventsAccess(h, accessed) {
			return false, ntstatus.FileLockConflict
		}
		isCovered = isCovered || held.Length > 0 && held.Offset <= accessed.Offset && accessed.getLast() <= held.getLast()
	}
	return isCovered || !h.node.isPublished, nil
}

// checkReadAccess fails with FileLockConflict if a lock of any client prevents reading accessed.
func (h *Handle) checkReadAccess(ctx context.Context, accessed Range) error {
	if isCovered, err := h.checkOwnRanges(accessed); isCovered || err != nil {
		return err
	}
	return getAccessStatus(h.node.inodes.TestLock(ctx, h.node.rangeTable, accessed.toClusterLock()))
}

func getAccessStatus(conflict *lock.Conflict, err error) error {
	if conflict != nil && err == nil {
		return ntstatus.FileLockConflict
	}
	return err
}

// writeGuard keeps one write out of every lock that is granted before its commit. The node's gate keeps the client's
// own locks from changing.
type writeGuard struct {
	handle  *Handle
	cluster *lock.WriteGuard
}

func (g writeGuard) checkOwnRanges(offset, length int64) (isCovered bool, err error) {
	return g.handle.checkOwnRanges(Range{Offset: uint64(offset), Length: uint64(length), IsExclusive: true})
}

// checkCommit is the content.RangeGuard of a write to a file.
func (g writeGuard) checkCommit(ctx context.Context, offset, length int64, conflictCount int) (*wire.LockCheck, error) {
	if isCovered, err := g.checkOwnRanges(offset, length); isCovered || err != nil {
		return nil, err
	}
	check, conflict, err := g.cluster.CheckRange(ctx, offset, offset+length-1, conflictCount)
	return check, getAccessStatus(conflict, err)
}

// lockRange precedes a write to a named stream, which need not be in the shard of its lock table.
func (g writeGuard) lockRange(ctx context.Context, offset, length int64) error {
	if isCovered, err := g.checkOwnRanges(offset, length); isCovered || err != nil {
		return err
	}
	return getAccessStatus(g.cluster.LockRange(ctx, offset, offset+length-1))
}
