package lock

// The shard refuses an acquisition that has not seen every other one, so n clients that lock one file at
// once would need n rounds, even if their locks are compatible. After a refusal, a client therefore stores
// first and checks afterwards: the shard keeps its record as tentative and returns the table, and the client
// confirms or withdraws the record. Each record is checked against all earlier ones, as before. A tentative
// record may never become a lock, so callers wait for it and are not told of it. See journal/contended-inodes.md.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// updateKind says how the shard treats a record if the client's copy of the table is stale.
type updateKind int

const (
	checkedUpdate   updateKind = iota // It refuses the record.
	tentativeUpdate                   // It stores the record as tentative.
	releaseUpdate                     // It stores the record, which excludes nothing new.
)

// selectRetryKind returns how to store changes after a refusal.
func (l *lockedFile) selectRetryKind(changes []Lock) updateKind {
	// Another client may use downgraded bytes at once, so such a change cannot be withdrawn.
	if slices.ContainsFunc(changes, l.held.isDowngradedBy) {
		return checkedUpdate
	}
	return tentativeUpdate
}

// resolveTentative confirms the tentative record with next, or withdraws it if table prevents changes.
// It has no timeout, because other clients wait for it.
func (l *lockedFile) resolveTentative(ctx context.Context, sessionID uint64, next lockSet, changes []Lock, table *wire.LockTable) (*Conflict, error) {
	openErr := l.openTable(ctx, table)
	conflict := l.findRemoteConflict(sessionID, changes...)
	isGranted := openErr == nil && conflict == nil
	if !isGranted {
		next = l.held
	}
	for {
		_, err := l.storeRecord(ctx, sessionID, next, releaseUpdate)
		if errors.Is(err, errcode.Unavailable) && ctx.Err() == nil {
			continue
		}
		if err == nil && isGranted {
			l.table.setHeld(l, sessionID, next)
		}
		return conflict, cmp.Or(err, openErr)
	}
}

// runUntilDefinite repeats step on a file while its conflict is a tentative record or a transient lock.
func (m *Manager) runUntilDefinite(ctx context.Context, id format.FileID, step func(context.Context, *lockedFile) (*Conflict, error)) (*Conflict, error) {
	for {
		var conflict *Conflict
		err := m.table.runStep(ctx, m.volume.GetFile(id), func(lifetime context.Context, locked *lockedFile) (err error) {
			conflict, err = step(lifetime, locked)
			return err
		})
		if err != nil {
			return nil, err
		}
		if conflict == nil || conflict.isDefinite() {
			return conflict, nil
		}
		if err := conflict.Wait(ctx); err != nil {
			return nil, errcode.New(errcode.Unavailable, "lock file %v: %v", id, err)
		}
	}
}
