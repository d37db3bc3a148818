package lock

import (
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Manager locks the files of one volume.
type Manager struct {
	table    *Table
	volume   *session.Volume
	refusals refusalCounts
	freezes  sharedFreezes
}

// NewManager returns the Manager of volume, which must belong to the client of table.
func NewManager(table *Table, volume *session.Volume) *Manager {
	return &Manager{table: table, volume: volume}
}

// Conflict is a lock that prevents another.
type Conflict struct {
	Lock
	file *session.File
	// record is set for the lock of another session, and changed for one of this client.
	record  *wire.LockRecord
	changed <-chan struct{}
	// shouldReserve makes Wait reserve the file for the next SetLock.
	shouldReserve bool
}

// SetLock acquires, converts or releases the bytes of each change for its owner, in order and in one step.
// If another owner's lock prevents one, it changes nothing and returns that lock. After OutcomeUnknown,
// a release is still carried out, and an acquisition may be. A release that the shard refuses, as after a loss of access,
// still ends the locks in this client. Other clients then find them until the file's next update or the end of the session.
//
// Locks end with the client's session. Until their owner has released them, mutations that depend on
// them (see Scope) and that owner's acquisitions on the file fail with LockLost. But see
// session.Volume.SetRecoveryEnabled.
func (m *Manager) SetLock(ctx context.Context, id format.FileID, changes ...Lock) (*Conflict, error) {
	for _, change := range changes {
		if err := change.validate(); err != nil {
			return nil, err
		}
	}
	ctx, cancel := m.volume.Client.WithTimeout(ctx)
	defer cancel()
	if err := m.volume.Client.CheckOpen(); err != nil {
		return nil, err
	}
	queue, key, call := &m.table.queue, newLockKey(m.volume, id), &lockCall{ctx: ctx, changes: changes}
	queue.addCall(key, call)
	conflict, err := m.runUntilDefinite(ctx, id, func(lifetime context.Context, locked *lockedFile) (*Conflict, error) {
		if locked.applyBatch(lifetime, call, queue.removeCall(key, call)); call.isApplied {
			return nil, nil
		}
		for getStrongestMode(changes) == Unlocked || ctx.Err() == nil {
			conflict, err := locked.applyChanges(lifetime, changes)
			if !errors.Is(err, errcode.Unavailable) && !errors.Is(err, errcode.SessionExpired) || lifetime.Err() != nil {
				if err != nil && call.isUnlock() && !errors.Is(err, errcode.TooLarge) {
					locked.forgetLocks(changes)
				}
				return conflict, err
			}
		}
		return nil, errcode.New(errcode.Unavailable, "lock file %v: %v", id, ctx.Err())
	})
	if err == nil && getStrongestMode(changes) != Unlocked {
		m.refusals.recordResult(id, conflict)
	} else if err != nil && ctx.Err() != nil {
		cancelWaits(m.volume.GetFile(id)) // The wait before this call may have reserved the file.
	}
	return conflict, err
}

// TestLock returns a lock that prevents query, or nil.
func (m *Manager) TestLock(ctx context.Context, id format.FileID, query Lock) (*Conflict, error) {
	return m.testLock(ctx, id, query, new(uint64))
}

// testLock is TestLock. If it returns neither a lock nor an error, observedVersion is that of the table that it has read.
func (m *Manager) testLock(ctx context.Context, id format.FileID, query Lock, observedVersion *uint64) (*Conflict, error) {
	if err := query.validate(); err != nil {
		return nil, err
	}
	ctx, cancel := m.volume.Client.WithTimeout(ctx)
	defer cancel()
	return m.runUntilDefinite(ctx, id, func(lifetime context.Context, locked *lockedFile) (*Conflict, error) {
		if err := locked.attemptRecovery(lifetime); err != nil {
			return nil, err
		}
		sessionID, err := m.volume.Client.GetSessionID(ctx)
		if err != nil {
			return nil, err
		}
		if conflict, err := locked.findLocalConflict(sessionID, query); conflict != nil || err != nil {
			return conflict, err
		}
		err = locked.readTable(ctx)
		*observedVersion = locked.remote.version
		return locked.findRemoteConflict(sessionID, query), err
	})
}

// isDefinite reports whether the caller is told of the lock. It waits for any other.
func (c *Conflict) isDefinite() bool { return c.record == nil || !c.record.Tentative && !c.isTransient }

// IsRemote reports whether the lock belongs to another session.
func (c *Conflict) IsRemote() bool { return c.record != nil }

// Wait blocks until the conflicting lock may have been released, or ctx ends. It changes no lock.
func (c *Conflict) Wait(ctx context.Context) error {
	client := c.file.Volume.Client
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(client.Lifetime(), cancel)()
	if c.record == nil {
		select {
		case <-c.changed:
		case <-waitContext.Done():
		}
		return ctx.Err()
	}
	request := &wire.ReadLocksRequest{Volume: uint64(c.file.Volume.ID), File: c.file.ID[:], WaitSession: c.record.Session, WaitSequence: c.record.Sequence}
	c.addReservation(waitContext, request)
	// The next SetLock reports a failure that persists.
	_, _ = session.Call(waitContext, client, c.file.Shard, wire.ReadLocks, request)
	if ctx.Err() != nil {
		cancelWaits(c.file)
	}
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
func (l *lockedFile) applyChanges(ctx context.Context, changes []Lock) (*Conflict, error) {
	client := l.file.Volume.Client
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
		sessionID, err := client.GetSessionID(ctx)
		if err != nil {
			return nil, err
		}
		if len(l.held) > 0 && sessionID != l.sessionID && l.lostSession != l.sessionID && len(next) > 0 {
			if err := l.attemptRecovery(ctx); err != nil {
				return nil, err
			}
			continue
		}
		if mode == Unlocked && sessionID != l.sessionID {
			l.table.setHeld(l, l.sessionID, next)
			return nil, nil
		}
		if conflict, err := l.findLocalConflict(sessionID, changes...); conflict != nil || err != nil {
			return conflict, err
		}
		if conflict := l.findRemoteConflict(sessionID, changes...); conflict != nil && !isRelease {
			if isCurrent {
				return conflict, nil
			}
			if err := l.readTable(ctx); err != nil {
				return nil, err
			}
			continue
		}
		// An acquisition in shared mode can also downgrade some bytes.
		if len(l.held) > 0 && slices.ContainsFunc(changes, func(change Lock) bool { return change.Mode != Exclusive }) {
			client.WaitForAborts(ctx)
		}
		reply, err := l.storeRecord(ctx, sessionID, next, kind)
		if err != nil {
			return nil, err
		}
		if reply.Tentative {
			return l.resolveTentative(ctx, sessionID, next, changes, reply.Table)
		}
		if reply.Stored {
			l.table.setHeld(l, sessionID, next)
			return nil, nil
		}
		if err := l.openTable(ctx, reply.Table); err != nil {
			return nil, err
		}
		kind = l.selectRetryKind(changes)
	}
}

// forgetLocks applies unlocks without the shard. Their owners do not repeat them, so the locks would later count as lost for ever.
func (l *lockedFile) forgetLocks(unlocks []Lock) {
	next := l.held
	for _, unlock := range unlocks {
		next = next.apply(unlock)
	}
	l.table.setHeld(l, l.sessionID, next)
}

// findLocalConflict returns a lock of this client that prevents changes. If the held locks were lost with an
// earlier session, their owners get LockLost. For other owners they conflict whatever their ranges, because those
// owners' writes to the file would fail until the lost locks are released.
func (l *lockedFile) findLocalConflict(sessionID uint64, changes ...Lock) (*Conflict, error) {
	isLost := sessionID != l.sessionID
	for _, change := range changes {
		if isLost && slices.ContainsFunc(l.held, func(held Lock) bool { return held.Owner == change.Owner }) {
			return nil, l.newLostError()
		}
		for _, held := range l.held {
			if isLost || !held.hasSameOwner(change) && !held.isTransient && !change.isTransient && held.excludes(change) {
				return &Conflict{Lock: held, file: l.file, changed: l.changed}, nil
			}
		}
	}
	return nil, nil
}

// findRemoteConflict returns a lock that is not definite only if no other prevents changes.
func (l *lockedFile) findRemoteConflict(sessionID uint64, changes ...Lock) (conflict *Conflict) {
	for _, change := range changes {
		for position, record := range l.remote.records {
			for _, held := range l.remote.locks[position] {
				if record.Session != sessionID && change.getRemoteView().excludes(held) {
					if conflict = (&Conflict{Lock: held, file: l.file, record: record}); conflict.isDefinite() {
						return conflict
					}
				}
			}
		}
	}
	return conflict
}

// storeRecord has no timeout: it returns once the shard has decided, or the session is over.
func (l *lockedFile) storeRecord(ctx context.Context, sessionID uint64, locks lockSet, kind updateKind) (*wire.UpdateLocksResponse, error) {
	f, client := l.file, l.file.Volume.Client
	plaintext, err := encodeLocks(locks)
	if err != nil {
		return nil, err
	}
	op, err := f.BeginOperation(ctx, session.AcceptAnySession)
	if err != nil {
		return nil, err
	}
	defer op.Finish()
	if op.ID.Session != sessionID {
		return nil, session.ErrReplaced
	}
	var reply *wire.UpdateLocksResponse
	// Unavailable means here that a reload of the keyring timed out. An earlier copy of the request, under the old
	// keys, may have applied, so the request is repeated under the same operation until the shard answers.
	for isPending := true; isPending; isPending = errors.Is(err, errcode.Unavailable) && ctx.Err() == nil {
		err = f.UseKeys(ctx, func(keys *seal.FileKeys) (err error) {
			request := &wire.UpdateLocksRequest{Volume: uint64(f.Volume.ID), File: f.ID[:], Operation: op.ID, ObservedVersion: l.remote.version}
			request.Release, request.AllowTentative = kind == releaseUpdate, kind == tentativeUpdate
			request.Freeze = slices.ContainsFunc(locks, func(held Lock) bool { return held.isFreeze })
			request.WatchingFiles = locks.listWatchingFiles()
			if l.sessionID != sessionID && !l.held.isReacquirable() {
				request.PreviousSession = l.sessionID
			}
			if len(locks) > 0 {
				request.SealedLocks = keys.SealMessage(seal.PurposeLocks, plaintext, getLockContext(sessionID, op.ID.Sequence))
			}
			reply, err = metaclient.Call(ctx, client.Meta(), f.Shard, wire.UpdateLocks, request)
			return err
		})
	}
	if errors.Is(err, errcode.SessionExpired) {
		client.DiscardSession(sessionID)
	}
	return reply, err
}

func getLockContext(sessionID, sequence uint64) []byte {
	return session.GetSealContext(&wire.OperationID{Session: sessionID, Sequence: sequence})
}

func (l *lockedFile) readTable(ctx context.Context) error {
	f := l.file
	table, err := metaclient.Call(ctx, f.Volume.Client.Meta(), f.Shard, wire.ReadLocks, &wire.ReadLocksRequest{Volume: uint64(f.Volume.ID), File: f.ID[:]})
	if err != nil {
		return err
	}
	return l.openTable(ctx, table)
}

func (l *lockedFile) openTable(ctx context.Context, table *wire.LockTable) error {
	opened := remoteLocks{records: table.GetRecords(), locks: make([]lockSet, len(table.GetRecords()))}
	for position, record := range opened.records {
		opened.version = max(opened.version, record.Version)
		err := l.file.UseKeys(ctx, func(keys *seal.FileKeys) error {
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
