package winfs

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// lockOwner owns the cluster locks of every node. It is even, and so differs from the owner of each vfs.File.
const lockOwner = 2

// gateMode is the weight with which a call passes a node's gate.
type gateMode int64

const (
	sharedGate    gateMode = 1
	exclusiveGate gateMode = math.MaxInt32
)

type nodeKey struct {
	id           format.FileID
	foldedStream string
}

// node is the state that the handles of one stream share.
type node struct {
	nodeKey
	volume *volume
	// inodes depends on the locks in claimTable and rangeTable.
	inodes                 *vfs.Inodes
	claimTable, rangeTable format.FileID
	// isPublished is set if the node has cluster locks.
	isPublished bool
	// referenceCount is guarded by the volume's mutex.
	referenceCount int

	// gate guards the fields below. Reads and writes hold it shared, so no lock changes while one is in progress.
	gate    *semaphore.Weighted
	handles []*Handle
	// deletions are the handles, perhaps closed, whose names the last close removes. There is one per hard link.
	deletions []*Handle
	// publishedClaims include all that the cluster may have, and mayHaveRanges says the same of byte ranges.
	publishedClaims claims
	mayHaveRanges   bool
	ranges          []heldRange
	// rangesReleased is closed and replaced when a range is unlocked or a handle ends.
	rangesReleased chan struct{}
}

// acquireNode returns the node of a stream, which the caller must release.
func (v *volume) acquireNode(info namespace.Info, streamName string) *node {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	key := nodeKey{info.ID, foldText(streamName)}
	n := v.nodes[key]
	if n == nil {
		n = &node{nodeKey: key, volume: v, gate: semaphore.NewWeighted(int64(exclusiveGate)), rangesReleased: make(chan struct{})}
		n.isPublished = (info.Mode.IsRegular() || streamName != "") && !v.isSnapshot()
		n.claimTable, n.rangeTable = lock.DeriveID(key.id, "share modes"), key.id
		if streamName != "" {
			n.claimTable = v.inodes.DeriveNamedID(key.id, "share modes", key.foldedStream)
			n.rangeTable = v.inodes.DeriveNamedID(key.id, "byte ranges", key.foldedStream)
		}
		if v.inodes != nil {
			n.inodes = v.requireLocksOf(n)
		}
		v.nodes[key] = n
	}
	n.referenceCount++
	return n
}

// requireLocksOf returns the view whose mutations depend on the cluster locks of nodes.
func (v *volume) requireLocksOf(nodes ...*node) *vfs.Inodes {
	return v.inodes.Require(vfs.Checks{LockScope: func(table format.FileID, _ lock.Lock) bool {
		return slices.ContainsFunc(nodes, func(n *node) bool {
			return table == n.claimTable || table == n.rangeTable || table == getDescendantTable(n.id)
		})
	}})
}

func (n *node) release() {
	n.volume.mutex.Lock()
	defer n.volume.mutex.Unlock()
	if n.referenceCount--; n.referenceCount == 0 {
		delete(n.volume.nodes, n.nodeKey)
	}
}

func (n *node) passGate(ctx context.Context, mode gateMode, call func() error) error {
	if err := n.gate.Acquire(ctx, int64(mode)); err != nil {
		return err
	}
	defer n.gate.Release(int64(mode))
	return call()
}

// getClaims returns the union of the handles' claims.
func (n *node) getClaims() (union claims) {
	for _, handle := range n.handles {
		union = union.union(handle.claims)
	}
	if n.isDeletePending() {
		union.denied |= newOpenBit
	}
	return union
}

// acquireClaims admits a new open. The caller then adds its handle, or calls publishClaims.
func (n *node) acquireClaims(ctx context.Context, added claims) error {
	err := n.checkLocks(ctx)
	if err == nil {
		err = n.attemptClaims(ctx, added)
	}
	if errors.Is(err, errcode.LockLost) {
		return cmp.Or(n.invalidate(ctx), n.attemptClaims(ctx, added))
	}
	return err
}

func (n *node) attemptClaims(ctx context.Context, added claims) error {
	switch {
	case n.isDeletePending():
		return ntstatus.DeletePending
	case added.conflictsWith(n.getClaims()):
		return ntstatus.SharingViolation
	case !n.isPublished:
		return nil
	}
	newOpen := claims{used: newOpenBit}
	if added == (claims{}) {
		conflict, err := n.inodes.TestLock(ctx, n.claimTable, newOpen.listLocks(lock.Mirrored)[0])
		return cmp.Or(err, getConflictStatus(conflict))
	}
	conflict, err := n.inodes.SetLock(ctx, n.claimTable, slices.Concat(added.union(newOpen).listLocks(lock.Mirrored), newOpen.listLocks(lock.Unlocked))...)
	if conflict == nil {
		n.publishedClaims = n.publishedClaims.union(added)
	}
	return cmp.Or(err, getConflictStatus(conflict))
}

// publishClaims releases the claims that no handle has any longer, and announces a pending deletion. Neither can conflict.
func (n *node) publishClaims(ctx context.Context) error {
	current := n.getClaims()
	if !n.isPublished || current == n.publishedClaims {
		return nil
	}
	changes := slices.Concat(current.subtract(n.publishedClaims).listLocks(lock.Mirrored), n.publishedClaims.subtract(current).listLocks(lock.Unlocked))
	n.publishedClaims = n.publishedClaims.union(current)
	conflict, err := n.inodes.SetLock(ctx, n.claimTable, changes...)
	if err = cmp.Or(err, getConflictStatus(conflict)); err == nil {
		n.publishedClaims = current
	}
	return err
}

// lookUpOwnEntry describes the node's file, and fails with FileRenamed if entry no longer names it.
func (n *node) lookUpOwnEntry(ctx context.Context, entry link) (namespace.Info, error) {
	info, err := n.inodes.Lookup(ctx, entry.getParent(), entry.getName())
	if isMissing(err) || err == nil && info.ID != n.id {
		err = ntstatus.FileRenamed
	}
	return info, err
}

func isMissing(err error) bool {
	return errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.FileDeleted)
}

// checkLocks fails with LockLost if another client may have ignored a lock of the node.
func (n *node) checkLocks(ctx context.Context) error {
	if !n.isPublished {
		return nil
	}
	return cmp.Or(n.inodes.CheckLocks(ctx, n.claimTable), n.inodes.CheckLocks(ctx, n.rangeTable))
}

// invalidate ends every handle of a node that has lost a lock, so that the stream can be opened again.
func (n *node) invalidate(ctx context.Context) error {
	for _, handle := range slices.Clone(n.handles) {
		n.removeHandle(handle, ntstatus.FileInvalid)
	}
	n.deletions = nil
	return cmp.Or(n.publishRanges(ctx, allBytes), n.publishClaims(ctx))
}

// removeHandle makes each later call of handle fail with reason. The caller publishes the claims and ranges.
func (n *node) removeHandle(handle *Handle, reason ntstatus.Status) {
	handle.endReason = reason
	n.handles = slices.DeleteFunc(n.handles, func(other *Handle) bool { return other == handle })
	n.ranges = slices.DeleteFunc(n.ranges, func(held heldRange) bool { return held.owner == handle })
	n.wakeRangeWaiters()
	n.volume.mutex.Lock()
	defer n.volume.mutex.Unlock()
	delete(n.volume.handles, handle)
}

func (n *node) addHandle(handle *Handle) {
	n.handles = append(n.handles, handle)
	n.volume.mutex.Lock()
	defer n.volume.mutex.Unlock()
	n.volume.handles[handle] = true
}
