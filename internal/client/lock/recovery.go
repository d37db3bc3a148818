package lock

import (
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// recoverSession moves the locks of earlier sessions to sessionID, so that idle holders exclude other clients again.
func (t *Table) recoverSession(ctx context.Context, sessionID uint64) {
	for _, expired := range t.listExpired(sessionID) {
		_ = expired.requireRecovery(ctx) // A call that depends on the locks reports their loss.
	}
}

// requireRecovery fails with LockLost unless the locks of l, which is a copy from an expired session,
// pass to a later one.
func (l *lockedFile) requireRecovery(ctx context.Context) error {
	if !l.file.Volume.IsRecoveryEnabled() {
		return l.newLostError()
	}
	return l.table.runStep(ctx, l.file, func(lifetime context.Context, current *lockedFile) error {
		err := current.attemptRecovery(lifetime)
		if err == nil && (current.sessionID <= l.sessionID || current.lostSession >= l.sessionID) {
			return l.newLostError()
		}
		return err
	})
}

// attemptRecovery moves the locks of an expired session to the current one, or marks them as lost.
func (l *lockedFile) attemptRecovery(ctx context.Context) error {
	for len(l.held) > 0 && l.lostSession != l.sessionID {
		sessionID, err := l.file.Volume.Client.GetSessionID(ctx)
		if err != nil || sessionID == l.sessionID {
			return err
		}
		switch err := l.moveRecord(ctx, sessionID); {
		case errors.Is(err, errcode.Unavailable) || ctx.Err() != nil:
			return err
		case err != nil && !errors.Is(err, errcode.SessionExpired):
			l.lostSession = l.sessionID
		}
	}
	return nil
}

// moveRecord is one attempt to store the held locks under sessionID. It also returns nil if it had to wait or lost
// the compare-and-swap. l.sessionID is then unchanged, and the caller tries again.
func (l *lockedFile) moveRecord(ctx context.Context, sessionID uint64) error {
	if !l.file.Volume.IsRecoveryEnabled() {
		return l.newLostError()
	}
	if err := l.readTable(ctx); err != nil {
		return err
	}
	// The old record stays for as long as a delayed mutation of its session can apply.
	if index := slices.IndexFunc(l.remote.records, func(record *wire.LockRecord) bool { return record.Session == l.sessionID }); index >= 0 {
		return (&Conflict{file: l.file, record: l.remote.records[index]}).Wait(ctx)
	}
	// If the reply to a release was lost, l.held has locks that the shard had released, and that another client
	// may have acquired since.
	if conflict := l.findRemoteConflict(sessionID, l.held...); conflict != nil {
		if l.held.isReacquirable() {
			return conflict.Wait(ctx)
		}
		return l.newLostError()
	}
	reply, err := l.storeRecord(ctx, sessionID, l.held, checkedUpdate)
	if reply.GetStored() {
		l.table.setHeld(l, sessionID, l.held)
	}
	return err
}
