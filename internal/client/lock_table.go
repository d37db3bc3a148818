package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// LockScope reports whether a call depends on a lock that the client holds on file.
type LockScope func(file format.FileID, held Lock) bool

type lockScopeKey struct{}

// WithLockScope returns a context whose mutations depend only on the locks in scope. By default a
// mutation depends on every lock of its client, since a lock on one file often guards others.
func WithLockScope(ctx context.Context, scope LockScope) context.Context {
	return context.WithValue(ctx, lockScopeKey{}, scope)
}

type lockKey struct {
	volume format.VolumeID
	file   format.FileID
}

// lockTable has the files on which a client holds or is changing locks. The zero value is empty.
type lockTable struct {
	mutex sync.Mutex
	files map[lockKey]*lockedFile
	// bySession has the files whose held locks are not empty.
	bySession map[uint64]map[*lockedFile]bool
	// aborts has a channel for each abandoned operation that can still apply. It is closed afterwards.
	aborts map[chan struct{}]bool
	queue  lockQueue
}

// lockedFile is a client's view of the locks on one file. Its steps run one at a time, in call order.
// A step changes session, held and changed under the table's mutex, and alone uses remote and lostSession.
type lockedFile struct {
	file *file
	// session is the one that acquired held.
	session uint64
	held    lockSet
	// changed is closed and replaced when held changes.
	changed chan struct{}
	remote  remoteLocks
	// lostSession is the last session whose locks could not be recovered.
	lostSession uint64
	// lastStep is closed when the last queued step has ended.
	lastStep chan struct{}
}

// runLockStep queues step on a file and waits for it. The step runs on even if ctx ends, until it has
// an answer or the client closes, so that the client always knows which locks it holds.
func (v *Volume) runLockStep(ctx context.Context, id format.FileID, step func(context.Context, *lockedFile) error) error {
	t, key, done := &v.client.locks, lockKey{v.id, id}, make(chan struct{})
	t.mutex.Lock()
	if t.files == nil {
		t.files, t.bySession = map[lockKey]*lockedFile{}, map[uint64]map[*lockedFile]bool{}
	}
	if t.files[key] == nil {
		t.files[key] = &lockedFile{file: v.getFile(id), changed: make(chan struct{})}
	}
	locked := t.files[key]
	previous := locked.lastStep
	locked.lastStep = done
	t.mutex.Unlock()

	var err error
	isStarted := v.client.startTask(func(lifetime context.Context) {
		defer close(done)
		if previous != nil {
			<-previous
		}
		err = step(WithLockScope(lifetime, func(format.FileID, Lock) bool { return false }), locked)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if locked.lastStep == done && len(locked.held) == 0 {
			delete(t.files, key)
		}
	})
	if !isStarted {
		close(done)
		return v.client.checkOpen()
	}
	select {
	case <-done:
		return err
	case <-ctx.Done():
		return newOutcomeUnknown(ctx.Err())
	}
}

func (t *lockTable) setHeld(locked *lockedFile, session uint64, held lockSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.bySession[locked.session], locked); len(t.bySession[locked.session]) == 0 {
		delete(t.bySession, locked.session)
	}
	if len(held) > 0 {
		if t.bySession[session] == nil {
			t.bySession[session] = map[*lockedFile]bool{}
		}
		t.bySession[session][locked] = true
	}
	close(locked.changed)
	locked.session, locked.held, locked.changed = session, held, make(chan struct{})
}

// listExpired returns a copy of each file whose locks belong to a session before session.
func (t *lockTable) listExpired(session uint64) (expired []lockedFile) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for holder, files := range t.bySession {
		if holder < session {
			for locked := range files {
				expired = append(expired, lockedFile{file: locked.file, session: holder, held: locked.held})
			}
		}
	}
	return expired
}

// checkSession fails if a call that runs under session depends on a lock of an earlier session that cannot
// be recovered. An operation keeps its session, so one that passes applies only while its locks are held.
func (t *lockTable) checkSession(ctx context.Context, session uint64) error {
	for _, locked := range t.listExpired(session) {
		scope, isScoped := ctx.Value(lockScopeKey{}).(LockScope)
		if !isScoped || slices.ContainsFunc(locked.held, func(held Lock) bool { return scope(locked.file.id, held) }) {
			if err := locked.requireRecovery(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// HasLostLocks reports whether the client may have lost a lock on any file. It sends no request.
func (v *Volume) HasLostLocks() bool {
	t, current := &v.client.locks, v.client.sessions.current.Load()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for holder := range t.bySession {
		if current == nil || holder != current.id || !current.isFresh(v.client.config.WallClock()) {
			return true
		}
	}
	return false
}

func (l *lockedFile) newLostError() error {
	return errcode.New(errcode.LockLost, "locks on file %v ended with session %d; unlock or close the file to continue", l.file.id, l.session)
}

// CheckLocks fails with LockLost if the client has lost a lock on a file. A reader calls it after
// reading. It sends a request only if the file is locked, and the session is overdue for renewal or
// another client has changed the file. The second condition covers a client whose clock has stopped.
func (v *Volume) CheckLocks(ctx context.Context, id format.FileID) error {
	t := &v.client.locks
	t.mutex.Lock()
	var observed lockedFile
	if locked := t.files[lockKey{v.id, id}]; locked != nil {
		observed = lockedFile{file: locked.file, session: locked.session, held: locked.held}
	}
	t.mutex.Unlock()
	if len(observed.held) == 0 {
		return nil
	}
	session, err := v.client.sessions.getID(ctx)
	if err != nil {
		return err
	}
	if session != observed.session {
		return observed.requireRecovery(ctx)
	}
	f := v.getFile(id)
	changeCount := f.changeCount.Load()
	if f.checkedChangeCount.Load() == changeCount+1 {
		return nil
	}
	ctx, cancel := v.client.withTimeout(ctx)
	defer cancel()
	err = v.runLockStep(ctx, id, func(_ context.Context, locked *lockedFile) error { return locked.checkRecord(ctx) })
	if errors.Is(err, errcode.LockLost) {
		return observed.requireRecovery(ctx)
	}
	if err == nil {
		f.checkedChangeCount.Store(changeCount + 1)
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
	if slices.ContainsFunc(l.remote.records, func(record *wire.LockRecord) bool { return record.Session == l.session }) {
		return nil
	}
	l.file.volume.client.sessions.discard(l.session)
	return l.newLostError()
}

// trackAbort delays releases until finish is called.
func (t *lockTable) trackAbort() (finish func()) {
	done := make(chan struct{})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.aborts == nil {
		t.aborts = map[chan struct{}]bool{}
	}
	t.aborts[done] = true
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.aborts, done)
		close(done)
	}
}

// waitForAborts returns when no operation that was abandoned before the call can apply any more. The
// last write of a killed process must not land after its lock has passed to another.
func (t *lockTable) waitForAborts() {
	t.mutex.Lock()
	pending := slices.Collect(maps.Keys(t.aborts))
	t.mutex.Unlock()
	for _, done := range pending {
		<-done
	}
}
