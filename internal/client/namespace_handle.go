package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// An unlinked inode outlives a grace period anyway, so only a file that stays open for holdDelay
// needs a hold.
const (
	holdDelay    = time.Second
	holdInterval = 500 * time.Millisecond
)

// Handle keeps an inode usable after its last name is removed. The inode can still be reclaimed if
// the client loses its session (but see EnableSessionRecovery), or cannot reach the cluster for the grace
// period after Open.
type Handle struct {
	table     *handleTable
	file      *openFile
	closeOnce sync.Once
}

// openFile is an inode with handles, or one whose hold awaits its release.
type openFile struct {
	id          format.FileID
	token       uint64
	openedAt    time.Time
	handleCount int
	// requestedSession is the last session that may have a hold, and heldSession the last that does.
	requestedSession, heldSession uint64
}

// handleTable has the open files of a volume. The zero value is empty.
type handleTable struct {
	mutex sync.Mutex
	open  map[format.FileID]*openFile
	// closed has the files whose hold must be released.
	closed    []*openFile
	isSyncing bool
	// retainedSession is the last session that had all due holds and asked for their retention.
	retainedSession atomic.Uint64
}

// Open returns a handle on an inode that the caller has just looked up. It sends no request.
func (v *Volume) Open(id format.FileID) *Handle { return v.openHandle(id, rand.Uint64(), 0) }

// openHandle takes the token for the inode's hold, and the session that has that hold already or 0.
func (v *Volume) openHandle(id format.FileID, token, heldSession uint64) *Handle {
	t := &v.handles
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.open == nil {
		t.open = map[format.FileID]*openFile{}
	}
	if t.open[id] == nil {
		t.open[id] = &openFile{id: id, token: token, openedAt: time.Now(), requestedSession: heldSession, heldSession: heldSession}
	}
	t.open[id].handleCount++
	if !t.isSyncing && v.snapshotID == 0 {
		t.isSyncing = v.client.startTask(v.syncHoldsPeriodically)
	}
	return &Handle{table: t, file: t.open[id]}
}

// Close releases the handle. It is idempotent and sends no request.
func (h *Handle) Close() {
	h.closeOnce.Do(func() {
		t := h.table
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if h.file.handleCount--; h.file.handleCount > 0 {
			return
		}
		delete(t.open, h.file.id)
		if h.file.requestedSession != 0 {
			t.closed = append(t.closed, h.file)
		}
	})
}

// syncHoldsPeriodically runs while the table is not empty.
func (v *Volume) syncHoldsPeriodically(ctx context.Context) {
	for range periodic.Ticks(ctx, holdInterval) {
		needsSession, isEmpty := v.handles.checkPending()
		if isEmpty {
			return
		}
		if needsSession {
			if err := v.syncHolds(ctx); err != nil && ctx.Err() == nil {
				v.client.config.Logger.Warn("registration of open files failed", "error", err)
			}
		}
	}
}

// checkPending reports whether any hold is due or awaits its release. If the table is empty, the
// caller must stop syncing.
func (t *handleTable) checkPending() (needsSession, isEmpty bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, file := range t.open {
		if time.Since(file.openedAt) >= holdDelay {
			return true, false
		}
	}
	t.isSyncing = len(t.open)+len(t.closed) > 0
	return len(t.closed) > 0, !t.isSyncing
}

func (v *Volume) syncHolds(ctx context.Context) error {
	session, err := v.client.sessions.getID(ctx)
	if err != nil {
		return err
	}
	canRecover, err := v.canRecover(ctx)
	if err != nil {
		return err
	}
	batches := slices.Collect(slices.Chunk(v.handles.listUpdates(session), wire.MaxHoldsPerRequest))
	if len(batches) == 0 && canRecover && v.handles.retainedSession.Load() != session {
		batches = append(batches, nil) // CreateUnlinked adds a hold without asking for its retention.
	}
	for index, updates := range batches {
		request := &wire.UpdateHoldsRequest{Volume: uint64(v.id), Session: session, Retain: canRecover}
		if index == len(batches)-1 {
			request.PreviousSession = v.handles.retainedSession.Load()
		}
		for _, update := range updates {
			request.Holds = append(request.Holds, &wire.UpdateHoldsRequest_Hold{File: update.file.id[:], Token: update.file.token, Release: update.release})
		}
		_, err := callGroup(ctx, v.client, v.shard, wire.UpdateHolds, request)
		if errors.Is(err, errcode.SessionExpired) {
			v.client.sessions.discard(session)
		}
		if err != nil {
			return err
		}
		v.handles.confirmUpdates(session, updates)
	}
	if canRecover {
		v.handles.retainedSession.Store(session)
	}
	return nil
}

type holdUpdate struct {
	file    *openFile
	release bool
}

// listUpdates returns the holds that session lacks, followed by those that it no longer needs.
func (t *handleTable) listUpdates(session uint64) (updates []holdUpdate) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, file := range t.open {
		if file.heldSession != session && time.Since(file.openedAt) >= holdDelay {
			file.requestedSession = session
			updates = append(updates, holdUpdate{file, false})
		}
	}
	// The holds of an earlier session end with it. Session IDs increase.
	t.closed = slices.DeleteFunc(t.closed, func(file *openFile) bool { return file.requestedSession < session })
	for _, file := range t.closed {
		if file.requestedSession == session {
			updates = append(updates, holdUpdate{file, true})
		}
	}
	return updates
}

func (t *handleTable) confirmUpdates(session uint64, updates []holdUpdate) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, update := range updates {
		if update.release {
			update.file.requestedSession = 0 // The next listUpdates drops it.
		} else {
			update.file.heldSession = session
		}
	}
}
