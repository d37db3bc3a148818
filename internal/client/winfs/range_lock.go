package winfs

// Windows' locks belong to a handle, stack, never merge, and bind every read and write ([MS-FSA] 2.1.4.10). The bytes
// that they cover are the same cluster locks that fcntl(2) on a mount and the SDK take.

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
)

// maxRangeCount limits the locks of one client on one stream.
const maxRangeCount = 4096

// Range is a byte range and the mode of its lock. One of length 0 lies between two bytes, and binds only its client.
type Range struct {
	Offset, Length uint64
	IsExclusive    bool
}

var allBytes = Range{Length: math.MaxUint64}

type heldRange struct {
	Range
	owner *Handle
}

func (r Range) getLast() uint64 { return r.Offset + r.Length - 1 }

func (r Range) validate() error {
	if r.Length > 0 && r.getLast() < r.Offset {
		return ntstatus.InvalidLockRange
	}
	return nil
}

func (r Range) overlaps(other Range) bool {
	return r.Offset|r.Length != 0 && other.Offset|other.Length != 0 && r.Offset <= other.getLast() && other.Offset <= r.getLast()
}

// toClusterLock requires a length above 0. The byte lock.MaxOffset also stands for all later ones.
func (r Range) toClusterLock() lock.Lock {
	converted := lock.Lock{Mode: lock.Shared, First: int64(min(r.Offset, lock.MaxOffset)), Last: int64(min(r.getLast(), lock.MaxOffset)), Owner: lockOwner}
	if r.IsExclusive {
		converted.Mode = lock.Exclusive
	}
	return converted
}

// preventsLock reports whether handle cannot lock requested.
func (held heldRange) preventsLock(handle *Handle, requested Range) bool {
	return held.overlaps(requested) && (requested.IsExclusive || held.IsExclusive && held.owner != handle)
}

// preventsAccess reports whether handle cannot read accessed or, if that is exclusive, write it.
func (held heldRange) preventsAccess(handle *Handle, accessed Range) bool {
	if held.IsExclusive {
		return held.overlaps(accessed) && held.owner != handle
	}
	return held.overlaps(accessed) && accessed.IsExclusive
}

func (n *node) hasRangesOf(handle *Handle) bool {
	return slices.ContainsFunc(n.ranges, func(held heldRange) bool { return held.owner == handle })
}

func (n *node) wakeRangeWaiters() {
	close(n.rangesReleased)
	n.rangesReleased = make(chan struct{})
}

// listRangeChanges returns the changes that make the cluster locks within spans those of n.ranges.
func (n *node) listRangeChanges(spans ...Range) (changes []lock.Lock) {
	for _, span := range spans {
		if span.Length == 0 {
			continue
		}
		cleared := span.toClusterLock()
		cleared.Mode = lock.Unlocked
		changes = append(changes, cleared)
		for _, held := range n.ranges {
			part := held.toClusterLock()
			if part.First, part.Last = max(part.First, cleared.First), min(part.Last, cleared.Last); held.Length > 0 && part.First <= part.Last {
				changes = append(changes, part)
			}
		}
	}
	// A later change replaces an earlier one, so the strongest mode comes last.
	slices.SortStableFunc(changes, func(a, b lock.Lock) int { return cmp.Compare(a.Mode, b.Mode) })
	return changes
}

// publishRanges follows the release of ranges within span.
func (n *node) publishRanges(ctx context.Context, span Range) error {
	if !n.mayHaveRanges || span.Length == 0 {
		return nil
	}
	_, err := n.inodes.SetLock(ctx, n.rangeTable, n.listRangeChanges(span)...)
	return err
}

// Lock acquires all of ranges or none. If another lock prevents that, it fails with LockNotGranted, unless beginWait is
// set. It then waits, for as long as the context from beginWait lasts.
func (h *Handle) Lock(ctx context.Context, ranges []Range, beginWait func() context.Context) error {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		var conflict *lock.Conflict
		var released <-chan struct{}
		err := h.useContents(ctx, exclusiveGate, ReadData|WriteData, func(n *node) (err error) {
			released = n.rangesReleased
			conflict, err = n.attemptRanges(ctx, h, ranges)
			return err
		})
		if errors.Is(err, ntstatus.FileClosed) && !isFirstAttempt {
			return ntstatus.RangeNotLocked
		}
		if beginWait == nil || !errors.Is(err, ntstatus.LockNotGranted) {
			return err
		}
		if err := waitForSignal(beginWait(), conflict, released); err != nil {
			return err
		}
	}
}

// attemptRanges also returns the conflict if that is another client's lock.
func (n *node) attemptRanges(ctx context.Context, handle *Handle, ranges []Range) (conflict *lock.Conflict, err error) {
	previousCount := len(n.ranges)
	defer func() {
		if err != nil {
			n.ranges = n.ranges[:previousCount]
		}
	}()
	if previousCount+len(ranges) > maxRangeCount {
		return nil, ntstatus.InsufficientResources
	}
	if err := n.checkLocks(ctx); err != nil {
		return nil, err
	}
	for _, requested := range ranges {
		if err := requested.validate(); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(n.ranges, func(held heldRange) bool { return held.preventsLock(handle, requested) }) {
			return nil, ntstatus.LockNotGranted
		}
		n.ranges = append(n.ranges, heldRange{requested, handle})
	}
	if changes := n.listRangeChanges(ranges...); n.isPublished && len(changes) > 0 {
		n.mayHaveRanges = true
		if conflict, err = n.inodes.SetLock(ctx, n.rangeTable, changes...); conflict != nil {
			err = ntstatus.LockNotGranted
		}
	}
	return conflict, err
}

// waitForSignal returns once signal is closed, or conflict, which may be nil, may have ended.
func waitForSignal(ctx context.Context, conflict *lock.Conflict, signal <-chan struct{}) error {
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if conflict != nil {
		go func() {
			defer cancel()
			_ = conflict.Wait(waitContext) // It fails only if waitContext has ended.
		}()
	}
	select {
	case <-signal:
	case <-waitContext.Done():
	}
	return context.Cause(ctx)
}

// Unlock releases one lock of the handle with exactly this offset and length, an exclusive one first.
func (h *Handle) Unlock(ctx context.Context, offset, length uint64) error {
	return h.useContents(ctx, exclusiveGate, 0, func(n *node) error {
		span := Range{Offset: offset, Length: length}
		isMatch := func(held heldRange) bool { return held.owner == h && held.Offset == offset && held.Length == length }
		index := slices.IndexFunc(n.ranges, func(held heldRange) bool { return isMatch(held) && held.IsExclusive })
		if index < 0 {
			index = slices.IndexFunc(n.ranges, isMatch)
		}
		if index < 0 {
			return cmp.Or(span.validate(), error(ntstatus.RangeNotLocked))
		}
		if err := n.checkLocks(ctx); err != nil { // The release would hide their loss.
			return err
		}
		n.ranges = slices.Delete(n.ranges, index, index+1)
		n.wakeRangeWaiters()
		return n.publishRanges(ctx, span)
	})
}
