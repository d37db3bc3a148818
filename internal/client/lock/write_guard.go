package lock

import (
	"context"
	"math/rand/v2"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxOptimisticChecks is the number of conflicts after which a write locks its bytes. Others' acquisitions of unrelated
// bytes could otherwise starve it. That acquisition also ends the claim of a suspended client to its locks.
const maxOptimisticChecks = 2

// WriteGuard keeps one write out of other clients' locks, up to the instant of its commit. It ignores the locks of its
// own client, and is not safe for concurrent use.
type WriteGuard struct {
	manager *Manager
	id      format.FileID
	owner   uint64
	// mayHold is set once the guard has requested a lock, on the bytes first to last.
	mayHold     bool
	first, last int64
}

// NewWriteGuard returns a guard for the lock table id. The caller calls Release after the write.
func (m *Manager) NewWriteGuard(id format.FileID) *WriteGuard {
	return &WriteGuard{manager: m, id: id, owner: rand.Uint64() | 1}
}

func (g *WriteGuard) newLock(first, last int64) Lock {
	return Lock{Mode: Exclusive, First: first, Last: last, Owner: g.owner, isTransient: true}
}

// CheckRange returns a lock that forbids a write of the bytes first to last of the file id, or else the condition of
// its commit, which may be nil. conflictCount is the number of such conditions that have failed.
func (g *WriteGuard) CheckRange(ctx context.Context, first, last int64, conflictCount int) (*wire.LockCheck, *Conflict, error) {
	if conflictCount >= maxOptimisticChecks || !g.manager.volume.Client.HasCachedMetaFeatureLevel(format.FeatureLevel4) {
		conflict, err := g.LockRange(ctx, first, last)
		return nil, conflict, err
	}
	check := &wire.LockCheck{IncludesTombstones: true}
	conflict, err := g.manager.testLock(ctx, g.id, g.newLock(first, last), &check.ObservedVersion)
	return check, conflict, err
}

// LockRange is CheckRange for a write that can carry no condition. It delays other clients' locks on the bytes until Release.
func (g *WriteGuard) LockRange(ctx context.Context, first, last int64) (*Conflict, error) {
	// With a lock from an earlier offset, two appenders could wait for each other.
	if g.mayHold && (g.first != first || g.last != last) {
		if err := g.Release(ctx); err != nil {
			return nil, err
		}
	}
	g.mayHold, g.first, g.last = true, first, last
	return g.manager.SetLock(ctx, g.id, g.newLock(first, last))
}

// Release ends any lock of g. The client completes a release that has timed out.
func (g *WriteGuard) Release(ctx context.Context) (err error) {
	if g.mayHold {
		_, err = g.manager.SetLock(ctx, g.id, Lock{Last: MaxOffset, Owner: g.owner})
	}
	return err
}
