package client

import (
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// LockConflict is a lock that prevents another.
type LockConflict struct {
	Lock
	file *file
	// record is set for the lock of another session, and changed for one of this client.
	record  *wire.LockRecord
	changed <-chan struct{}
}

// SetLock acquires, converts or releases the bytes of each change for its owner, in order and in one step.
// If another owner's lock prevents one, it changes nothing and returns that lock. After OutcomeUnknown,
// a release is still carried out, and an acquisition may be.
//
// Locks end with the client's session. Until their owner has released them, mutations that depend on
// them (see WithLockScope) and that owner's acquisitions on the file fail with LockLost. But see
// EnableSessionRecovery.
func (v *Volume) SetLock(ctx context.Context, id format.FileID, changes ...Lock) (*LockConflict, error) {
	for _, change := range changes {
		if err := change.validate(); err != nil {
			return nil, err
		}
	}
	ctx, cancel := v.client.withTimeout(ctx)
	defer cancel()
	if err := v.client.checkOpen(); err != nil {
		return nil, err
	}
	queue, key, call := &v.client.locks.queue, lockKey{v.id, id}, &lockCall{ctx: ctx, changes: changes}
	queue.addCall(key, call)
	return v.runUntilDefinite(ctx, id, func(lifetime context.Context, locked *lockedFile) (*LockConflict, error) {
		if locked.applyBatch(lifetime, call, queue.removeCall(key, call)); call.isApplied {
			return nil, nil
		}
		for getStrongestMode(changes) == Unlocked || ctx.Err() == nil {
			conflict, err := locked.applyChanges(lifetime, changes)
			if !errors.Is(err, errcode.Unavailable) && !errors.Is(err, errcode.SessionExpired) || lifetime.Err() != nil {
				return conflict, err
			}
		}
		return nil, errcode.New(errcode.Unavailable, "lock file %v: %v", id, ctx.Err())
	})
}

// TestLock returns a lock that prevents query, or nil.
func (v *Volume) TestLock(ctx context.Context, id format.FileID, query Lock) (*LockConflict, error) {
	if err := query.validate(); err != nil {
		return nil, err
	}
	ctx, cancel := v.client.withTimeout(ctx)
	defer cancel()
	return v.runUntilDefinite(ctx, id, func(lifetime context.Context, locked *lockedFile) (*LockConflict, error) {
		if err := locked.attemptRecovery(lifetime); err != nil {
			return nil, err
		}
		session, err := v.client.sessions.getID(ctx)
		if err != nil {
			return nil, err
		}
		if conflict, err := locked.findLocalConflict(session, query); conflict != nil || err != nil {
			return conflict, err
		}
		err = locked.readTable(ctx)
		return locked.findRemoteConflict(session, query), err
	})
}

// Wait blocks until the conflicting lock may have been released, or ctx ends. It changes nothing.
func (c *LockConflict) Wait(ctx context.Context) error {
	client := c.file.volume.client
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(client.lifetime, cancel)()
	if c.record == nil {
		select {
		case <-c.changed:
		case <-waitContext.Done():
		}
		return ctx.Err()
	}
	request := &wire.ReadLocksRequest{Volume: uint64(c.file.volume.id), File: c.file.id[:], WaitSession: c.record.Session, WaitSequence: c.record.Sequence}
	// The next SetLock reports a failure that persists.
	_, _ = callGroup(waitContext, client, c.file.shard, wire.ReadLocks, request)
	return ctx.Err()
}

// remoteLocks is a copy of a file's table, which may be stale. The zero value is a valid copy.
type remoteLocks struct {
	version uint64
	records []*wire.LockRecord
	// locks holds the plaintext of each record.
	locks []lockSet
}

// applyChanges is one attempt of SetLock. It has changed nothing if it fails.
func (l *lockedFile) applyChanges(ctx context.Context, changes []Lock) (*LockConflict, error) {
	client := l.file.volume.client
	mode, isRelease, next := getStrongestMode(changes), true, l.held
	for _, change := range changes {
		isRelease, next = isRelease && (change.isFreeze || l.held.covers(change)), next.apply(change)
	}
	if mode == Unlocked && slices.Equal(next, l.held) {
		return nil, nil
	}
	kind := checkedUpdate
	if isRelease {
		kind = releaseUpdate
	}
	for isCurrent := false; ; isCurrent = true {
		session, err := client.sessions.getID(ctx)
		if err != nil {
			return nil, err
		}
		if len(l.held) > 0 && session != l.session && l.lostSession != l.session && len(next) > 0 {
			if err := l.attemptRecovery(ctx); err != nil {
				return nil, err
			}
			continue
		}
		if mode == Unlocked && session != l.session {
			client.locks.setHeld(l, l.session, next)
			return nil, nil
		}
		if conflict, err := l.findLocalConflict(session, changes...); conflict != nil || err != nil {
			return conflict, err
		}
		if conflict := l.findRemoteConflict(session, changes...); conflict != nil && !isRelease {
			if isCurrent {
				return conflict, nil
			}
			if err := l.readTable(ctx); err != nil {
				return nil, err
			}
			continue
		}
		// An acquisition in shared mode can also downgrade some bytes.
		if len(l.held) > 0 && slices.ContainsFunc(changes, func(change Lock) bool { return change.Mode != ExclusiveLock }) {
			client.locks.waitForAborts()
		}
		reply, err := l.storeRecord(ctx, session, next, kind)
		if err != nil {
			return nil, err
		}
		if reply.Tentative {
			return l.resolveTentative(ctx, session, next, changes, reply.Table)
		}
		if reply.Stored {
			client.locks.setHeld(l, session, next)
			return nil, nil
		}
		if err := l.openTable(ctx, reply.Table); err != nil {
			return nil, err
		}
		kind = l.selectRetryKind(ctx, changes)
	}
}

// findLocalConflict treats a lost lock as one on the whole file: no other owner could write there.
func (l *lockedFile) findLocalConflict(session uint64, changes ...Lock) (*LockConflict, error) {
	isLost := session != l.session
	for _, change := range changes {
		if isLost && slices.ContainsFunc(l.held, func(held Lock) bool { return held.Owner == change.Owner }) {
			return nil, l.newLostError()
		}
		for _, held := range l.held {
			if isLost || !held.hasSameOwner(change) && held.excludes(change) {
				return &LockConflict{Lock: held, file: l.file, changed: l.changed}, nil
			}
		}
	}
	return nil, nil
}

// findRemoteConflict returns a lock of a tentative record only if no other prevents changes.
func (l *lockedFile) findRemoteConflict(session uint64, changes ...Lock) (conflict *LockConflict) {
	for _, change := range changes {
		for position, record := range l.remote.records {
			locks := l.remote.locks[position]
			if index := slices.IndexFunc(locks, change.getRemoteView().excludes); index >= 0 && record.Session != session {
				if conflict = (&LockConflict{Lock: locks[index], file: l.file, record: record}); !record.Tentative {
					return conflict
				}
			}
		}
	}
	return conflict
}

// storeRecord has no timeout: it returns once the shard has decided, or the session is over.
func (l *lockedFile) storeRecord(ctx context.Context, session uint64, locks lockSet, kind updateKind) (*wire.UpdateLocksResponse, error) {
	f, client := l.file, l.file.volume.client
	plaintext, err := encodeLocks(locks)
	if err != nil {
		return nil, err
	}
	op, err := f.beginOperation(ctx)
	if err != nil {
		return nil, err
	}
	defer op.finish()
	if op.id.Session != session {
		return nil, errSessionReplaced
	}
	var reply *wire.UpdateLocksResponse
	// Loading new keys has a timeout, after which a copy under the old keys may still have applied.
	for isPending := true; isPending; isPending = errors.Is(err, errcode.Unavailable) && ctx.Err() == nil {
		err = f.useKeys(ctx, func(keys *seal.FileKeys) (err error) {
			request := &wire.UpdateLocksRequest{Volume: uint64(f.volume.id), File: f.id[:], Operation: op.id, ObservedVersion: l.remote.version}
			request.Release, request.AllowTentative = kind == releaseUpdate, kind == tentativeUpdate
			request.Freeze = slices.ContainsFunc(locks, func(held Lock) bool { return held.isFreeze })
			if len(l.held) > 0 && l.session != session {
				request.PreviousSession = l.session
			}
			if len(locks) > 0 {
				request.SealedLocks = keys.SealMessage(seal.PurposeLocks, plaintext, getLockContext(session, op.id.Sequence))
			}
			reply, err = metaclient.Call(ctx, client.meta, f.shard, wire.UpdateLocks, request)
			return err
		})
	}
	if errors.Is(err, errcode.SessionExpired) {
		client.sessions.discard(session)
	}
	return reply, err
}

func getLockContext(session, sequence uint64) []byte {
	return getSealContext(&wire.OperationID{Session: session, Sequence: sequence})
}

func (l *lockedFile) readTable(ctx context.Context) error {
	f := l.file
	table, err := metaclient.Call(ctx, f.volume.client.meta, f.shard, wire.ReadLocks, &wire.ReadLocksRequest{Volume: uint64(f.volume.id), File: f.id[:]})
	if err != nil {
		return err
	}
	return l.openTable(ctx, table)
}

func (l *lockedFile) openTable(ctx context.Context, table *wire.LockTable) error {
	opened := remoteLocks{records: table.GetRecords(), locks: make([]lockSet, len(table.GetRecords()))}
	for position, record := range opened.records {
		opened.version = max(opened.version, record.Version)
		err := l.file.useKeys(ctx, func(keys *seal.FileKeys) error {
			plaintext, err := keys.OpenMessage(seal.PurposeLocks, record.SealedLocks, getLockContext(record.Session, record.Sequence))
			if err == nil {
				opened.locks[position], err = decodeLocks(plaintext)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	l.remote = opened
	return nil
}
