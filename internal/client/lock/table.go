package lock

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Scope reports whether a call depends on a lock that the client holds on file.
type Scope func(file format.FileID, held Lock) bool

// IncludeEveryLock is the Scope of a mutation that has no caller of its own.
func IncludeEveryLock(format.FileID, Lock) bool { return true }

// lockKey separates a snapshot's file, which can have no lock, from the live one.
type lockKey struct {
	volume     format.VolumeID
	snapshotID uint64
	file       format.FileID
}

func newLockKey(volume *session.Volume, id format.FileID) lockKey {
	return lockKey{volume.ID, volume.SnapshotID, id}
}

// Table has the files on which a client holds or is changing locks.
type Table struct {
	client *session.Client

	mutex sync.Mutex
	files map[lockKey]*lockedFile
	// bySession has the files whose held locks are not empty.
	bySession map[uint64]map[*lockedFile]bool
	queue     lockQueue
	// auxiliary has the locks of NewAuxiliaryManager.
	auxiliary *Table
}

// NewTable returns an empty Table, whose locks pass to the later sessions of client.
func NewTable(client *session.Client) *Table {
	t := newTable(client)
	t.auxiliary = newTable(client)
	client.SetSessionRecovery(t.recoverSession)
	return t
}

func newTable(client *session.Client) *Table {
	return &Table{client: client, files: map[lockKey]*lockedFile{}, bySession: map[uint64]map[*lockedFile]bool{}}
}

// lockedFile is a client's view of the locks on one file. Only steps change it: functions that runStep runs one at
// a time, in call order. Other goroutines read sessionID, held and changed, so a step changes those under the
// table's mutex. Only steps use remote and lostSession, which therefore need no mutex.
type lockedFile struct {
	table *Table
	file  *session.File
	// sessionID is the session that acquired held.
	sessionID uint64
	held      lockSet
	// changed is closed and replaced when held changes.
	changed chan struct{}
	remote  remoteLocks
	// lostSession is the last session whose locks could not be recovered.
	lostSession uint64
	// lastStep is closed when the last queued step has ended.
	lastStep chan struct{}
}

// runStep queues step on a file and waits for it. The step runs on even if ctx ends, until it has
// an answer or the client closes, so that the client always knows which locks it holds.
func (t *Table) runStep(ctx context.Context, file *session.File, step func(context.Context, *lockedFile) error) error {
	key, done := newLockKey(file.Volume, file.ID), make(chan struct{})
	t.mutex.Lock()
	if t.files[key] == nil {
		t.files[key] = &lockedFile{table: t, file: file, changed: make(chan struct{})}
	}
	locked := t.files[key]
	previous := locked.lastStep
	locked.lastStep = done
	t.mutex.Unlock()

	var err error
	isStarted := t.client.StartTask(func(lifetime context.Context) {
		defer close(done)
		if previous != nil {
			<-previous
		}
		err = step(lifetime, locked)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if locked.lastStep == done && len(locked.held) == 0 {
			delete(t.files, key)
		}
	})
	if !isStarted {
		close(done)
		return t.client.CheckOpen()
	}
	select {
	case <-done:
		return err
	case <-ctx.Done():
		return errcode.NewOutcomeUnknown(ctx.Err())
	}
}

func (t *Table) setHeld(locked *lockedFile, sessionID uint64, held lockSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.bySession[locked.sessionID], locked); len(t.bySession[locked.sessionID]) == 0 {
		delete(t.bySession, locked.sessionID)
	}
	if len(held) > 0 {
		if t.bySession[sessionID] == nil {
			t.bySession[sessionID] = map[*lockedFile]bool{}
		}
		t.bySession[sessionID][locked] = true
	}
	close(locked.changed)
	locked.sessionID, locked.held, locked.changed = sessionID, held, make(chan struct{})
}

// listExpired returns a copy of each file whose locks belong to a session before sessionID.
func (t *Table) listExpired(sessionID uint64) (expired []lockedFile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for holder, files := range t.bySession {
		if holder < sessionID {
			for locked := range files {
				expired = append(expired, lockedFile{table: t, file: locked.file, sessionID: holder, held: locked.held})
			}
		}
	}
	return expired
}

// NewGuard returns the guard of a mutation that depends on the locks in scope. A nil scope has every lock, since a lock
// on one file often guards others.
func (t *Table) NewGuard(scope Scope) session.Guard {
	return func(ctx context.Context, sessionID uint64) error { return t.checkSession(ctx, sessionID, scope) }
}

// checkSession fails if scope has a lock of a session before sessionID that
// cannot be recovered. If it succeeds, the operation and its locks belong to the same session. A shard refuses the
// operations of an expired session, so the operation applies only while those locks are held.
func (t *Table) checkSession(ctx context.Context, sessionID uint64, scope Scope) error {
	for _, locked := range t.listExpired(sessionID) {
		if scope == nil || slices.ContainsFunc(locked.held, func(held Lock) bool { return scope(locked.file.ID, held) }) {
			if err := locked.requireRecovery(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// HasLostLocks reports whether the client may have lost a lock on any file. It sends no request.
func (m *Manager) HasLostLocks() bool {
	t := m.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for holder := range t.bySession {
		if !t.client.IsSessionFresh(holder) {
			return true
		}
	}
	return false
}

// HasLocksOfHandle reports whether the client holds a lock on a file that has handle as its Handle. It sends no request.
func (m *Manager) HasLocksOfHandle(id format.FileID, handle uint64) bool {
	t := m.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	locked := t.files[newLockKey(m.volume, id)]
	return locked != nil && slices.ContainsFunc(locked.held, func(held Lock) bool { return held.Handle == handle })
}

func (l *lockedFile) newLostError() error {
	var holder string
	if len(l.held) > 0 && l.held[0].ProcessID != 0 {
		holder = fmt.Sprintf(" of process %d", l.held[0].ProcessID)
	}
	return errcode.New(errcode.LockLost, "locks%s on file %v ended with session %d; unlock or close the file to continue", holder, l.file.ID, l.sessionID)
}

// CheckLocks fails with LockLost if the client has lost a lock on a file. A reader calls it after
// reading. It sends a request only if the file is locked, and the session is overdue for renewal or
// another client has changed the file. The second condition covers a client whose clock has stopped.
func (m *Manager) CheckLocks(ctx context.Context, id format.FileID) error {
	t := m.table
	t.mutex.Lock()
	var observed lockedFile
	if locked := t.files[newLockKey(m.volume, id)]; locked != nil {
		observed = lockedFile{table: t, file: locked.file, sessionID: locked.sessionID, held: locked.held}
	}
	t.mutex.Unlock()
	if len(observed.held) == 0 {
		return nil
	}
	sessionID, err := m.volume.Client.GetSessionID(ctx)
	if err != nil {
		return err
	}
	if sessionID != observed.sessionID {
		return observed.requireRecovery(ctx)
	}
	file := m.volume.GetFile(id)
	err = file.CheckAfterChange(func() error {
		ctx, cancel := t.client.WithTimeout(ctx)
		defer cancel()
		return t.runStep(ctx, file, func(_ context.Context, locked *lockedFile) error { return locked.checkRecord(ctx) })
	})
	if errors.Is(err, errcode.LockLost) {
		return observed.requireRecovery(ctx)
	}
	return err
}

// checkRecord fails with LockLost if the shard has dropped the held locks.
func (l *lockedFile) checkRecord(ctx context.Context) error {
	if len(l.held) == 0 {
		return nil
	}
	if err := l.readTable(ctx); err != nil {
		return err
	}
	if slices.ContainsFunc(l.remote.records, func(record *wire.LockRecord) bool { return record.Session == l.sessionID }) {
		return nil
	}
	l.file.Volume.Client.DiscardSession(l.sessionID)
	return l.newLostError()
}
