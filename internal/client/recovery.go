package client

import (
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// EnableSessionRecovery lets the volume's state outlast a session that expires, as during a laptop's
// suspension (journal/session-recovery.md). The locks on a file pass to the next session unless another
// client has locked that file meanwhile, and open files are kept for wire.HoldRetention. It is for
// long-lived clients, because a crash then delays the deletion of their open files.
//
// The caller calls disable before it closes the client.
func (v *Volume) EnableSessionRecovery() (disable func()) {
	v.isRecoveryEnabled.Store(true)
	return func() {
		v.isRecoveryEnabled.Store(false)
		if session := v.handles.retainedSession.Load(); session != 0 {
			ctx, cancel := context.WithTimeout(context.Background(), cleanupTimeout)
			defer cancel()
			_, _ = callGroup(ctx, v.client, v.shard, wire.UpdateHolds, &wire.UpdateHoldsRequest{Volume: uint64(v.id), Session: session})
		}
	}
}

func (v *Volume) canRecover(ctx context.Context) (bool, error) {
	if !v.isRecoveryEnabled.Load() {
		return false, nil
	}
	return v.client.meta.HasFeatureLevel(ctx, format.FeatureLevel1)
}

// recoverAllLocks runs when session has replaced another, so that idle holders exclude other clients again.
func (c *Client) recoverAllLocks(ctx context.Context, session uint64) {
	for _, expired := range c.locks.listExpired(session) {
		_ = expired.requireRecovery(ctx) // A call that depends on the locks reports their loss.
	}
}

// requireRecovery fails with LockLost unless the locks of l, which is a copy from an expired session,
// pass to a later one.
func (l *lockedFile) requireRecovery(ctx context.Context) error {
	if !l.file.volume.isRecoveryEnabled.Load() {
		return l.newLostError()
	}
	return l.file.volume.runLockStep(ctx, l.file.id, func(lifetime context.Context, current *lockedFile) error {
		err := current.attemptRecovery(lifetime)
		if err == nil && (current.session <= l.session || current.lostSession >= l.session) {
			return l.newLostError()
		}
		return err
	})
}

// attemptRecovery moves the locks of an expired session to the current one, or marks them as lost.
func (l *lockedFile) attemptRecovery(ctx context.Context) error {
	for len(l.held) > 0 && l.lostSession != l.session {
		session, err := l.file.volume.client.sessions.getID(ctx)
		if err != nil || session == l.session {
			return err
		}
		switch err := l.moveRecord(ctx, session); {
		case errors.Is(err, errcode.Unavailable) || ctx.Err() != nil:
			return err
		case err != nil && !errors.Is(err, errcode.SessionExpired):
			l.lostSession = l.session
		}
	}
	return nil
}

// moveRecord is one attempt to store the held locks under session. It succeeds if another is due.
func (l *lockedFile) moveRecord(ctx context.Context, session uint64) error {
	canRecover, err := l.file.volume.canRecover(ctx)
	if err != nil {
		return err
	}
	if !canRecover {
		return l.newLostError()
	}
	if err := l.readTable(ctx); err != nil {
		return err
	}
	// The old record stays for as long as a delayed mutation of its session can apply.
	if index := slices.IndexFunc(l.remote.records, func(record *wire.LockRecord) bool { return record.Session == l.session }); index >= 0 {
		return (&LockConflict{file: l.file, record: l.remote.records[index]}).Wait(ctx)
	}
	// The old record lacks some of the held locks if the reply to a release was lost.
	if l.findRemoteConflict(session, l.held...) != nil {
		return l.newLostError()
	}
	reply, err := l.storeRecord(ctx, session, l.held, checkedUpdate)
	if reply.GetStored() {
		l.file.volume.client.locks.setHeld(l, session, l.held)
	}
	return err
}
