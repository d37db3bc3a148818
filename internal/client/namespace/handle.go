package namespace

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/session"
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
// the client loses its session without recovery being enabled, or cannot reach the cluster for the grace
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
	// isVerified is set once a reply has confirmed that the inode existed when it got a hold.
	isVerified atomic.Bool
}

// handleTable has the open files of a volume. The zero value is empty.
type handleTable struct {
	mutex sync.Mutex
	open  map[format.FileID]*openFile
	// closed has the files whose hold must be released.
	closed map[*openFile]bool
	// reusable has those of them whose release is not yet requested. An open takes their hold over.
	reusable  map[format.FileID]*openFile
	isSyncing bool
	syncOnce  sync.Once
	syncLock  *semaphore.Weighted
	// retainedSession is the last session that had all due holds and asked for their retention.
	retainedSession atomic.Uint64
}

// Open returns a handle on an inode that the caller has just looked up. It sends no request.
func (t *Tree) Open(id format.FileID) *Handle { return t.openHandle(id, rand.Uint64(), 0) }

// openHandle takes the token for the inode's hold, and the session that has that hold already or 0.
func (t *Tree) openHandle(id format.FileID, token, heldSession uint64) *Handle {
	table := &t.handles
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.open == nil {
		table.open, table.reusable, table.closed = map[format.FileID]*openFile{}, map[format.FileID]*openFile{}, map[*openFile]bool{}
	}
	if file := table.reusable[id]; file != nil {
		table.open[id] = file
		delete(table.reusable, id)
		delete(table.closed, file)
	}
	if table.open[id] == nil {
		table.open[id] = &openFile{id: id, token: token, openedAt: time.Now(), requestedSession: heldSession, heldSession: heldSession}
	}
	table.open[id].handleCount++
	if !table.isSyncing && t.volume.SnapshotID == 0 {
		table.isSyncing = t.volume.Client.StartTask(t.syncHoldsPeriodically)
	}
	return &Handle{table: table, file: table.open[id]}
}

// Close releases the handle. It is idempotent and sends no request.
func (h *Handle) Close() {
	h.closeOnce.Do(func() {
		table := h.table
		table.mutex.Lock()
		defer table.mutex.Unlock()
		if h.file.handleCount--; h.file.handleCount > 0 {
			return
		}
		delete(table.open, h.file.id)
		if h.file.requestedSession != 0 {
			table.closed[h.file], table.reusable[h.file.id] = true, h.file
		}
	})
}

// syncHoldsPeriodically runs while the table is not empty. It logs a refusal once, because that lasts until the device regains the volume.
func (t *Tree) syncHoldsPeriodically(ctx context.Context) {
	var previousErr error
	for range periodic.Ticks(ctx, holdInterval) {
		needsSession, isEmpty := t.handles.checkPending()
		if isEmpty {
			return
		}
		if needsSession {
			err := t.syncHolds(ctx)
			isRepeatedRefusal := errors.Is(err, errcode.PermissionDenied) && errors.Is(previousErr, errcode.PermissionDenied)
			if previousErr = err; err != nil && ctx.Err() == nil && !isRepeatedRefusal {
				t.volume.Client.Config().Logger.Warn("registration of open files failed", "error", err)
			}
		}
	}
}

// checkPending reports whether any hold is due or awaits its release. If the table is empty, the
// caller must stop syncing.
func (table *handleTable) checkPending() (needsSession, isEmpty bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, file := range table.open {
		if time.Since(file.openedAt) >= holdDelay {
			return true, false
		}
	}
	table.isSyncing = len(table.open)+len(table.closed) > 0
	return len(table.closed) > 0, !table.isSyncing
}

func (t *Tree) syncHolds(ctx context.Context) error {
	unlock, err := t.handles.lockSync(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	sessionID, err := t.volume.Client.GetSessionID(ctx)
	if err != nil {
		return err
	}
	canRecover := t.volume.IsRecoveryEnabled()
	batches := slices.Collect(slices.Chunk(t.handles.listUpdates(sessionID), wire.MaxHoldsPerRequest))
	if len(batches) == 0 && canRecover && t.handles.retainedSession.Load() != sessionID {
		batches = append(batches, nil) // CreateUnlinked adds a hold without asking for its retention.
	}
	for index, updates := range batches {
		request := &wire.UpdateHoldsRequest{Volume: uint64(t.volume.ID), Session: sessionID, Retain: canRecover}
		if index == len(batches)-1 {
			request.PreviousSession = t.handles.retainedSession.Load()
		}
		t.volume.Client.FenceHoldUpdates()
		if err := t.sendHoldUpdates(ctx, request, updates); err != nil {
			return err
		}
	}
	if canRecover {
		t.handles.retainedSession.Store(sessionID)
	}
	return nil
}

func (t *Tree) sendHoldUpdates(ctx context.Context, request *wire.UpdateHoldsRequest, updates []holdUpdate) error {
	for _, update := range updates {
		request.Holds = append(request.Holds, &wire.UpdateHoldsRequest_Hold{File: update.file.id[:], Token: update.file.token, Release: update.release})
	}
	err := t.volume.Client.UpdateHolds(ctx, t.volume.Shard, request)
	if errors.Is(err, errcode.SessionExpired) {
		t.volume.Client.DiscardSession(request.Session)
	}
	if err != nil {
		return err
	}
	t.handles.confirmUpdates(request.Session, updates)
	return nil
}

// lockSync orders the requests that release holds or change the retention.
func (table *handleTable) lockSync(ctx context.Context) (unlock func(), err error) {
	table.syncOnce.Do(func() { table.syncLock = semaphore.NewWeighted(1) })
	if err := table.syncLock.Acquire(ctx, 1); err != nil {
		return nil, errcode.New(errcode.Unavailable, "update holds: %v", err)
	}
	return func() { table.syncLock.Release(1) }, nil
}

// ReleaseRetention lets the holds on open files end with the session, which they outlast while recovery is
// enabled. The caller disables recovery first.
func (t *Tree) ReleaseRetention() {
	ctx, cancel := context.WithTimeout(context.Background(), session.CleanupTimeout)
	defer cancel()
	unlock, err := t.handles.lockSync(ctx)
	if err != nil {
		return
	}
	defer unlock()
	if sessionID := t.handles.retainedSession.Load(); sessionID != 0 {
		t.volume.Client.FenceHoldUpdates()
		_ = t.volume.Client.UpdateHolds(ctx, t.volume.Shard, &wire.UpdateHoldsRequest{Volume: uint64(t.volume.ID), Session: sessionID})
	}
}

type holdUpdate struct {
	file    *openFile
	release bool
}

// listUpdates returns the holds that sessionID lacks, followed by those that it no longer needs.
func (table *handleTable) listUpdates(sessionID uint64) (updates []holdUpdate) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, file := range table.open {
		if file.heldSession < sessionID && (file.requestedSession != 0 || time.Since(file.openedAt) >= holdDelay) {
			file.requestedSession = max(file.requestedSession, sessionID)
			updates = append(updates, holdUpdate{file, false})
		}
	}
	// The holds of an earlier session end with it. Session IDs increase.
	maps.DeleteFunc(table.closed, func(file *openFile, _ bool) bool { return file.requestedSession < sessionID })
	clear(table.reusable)
	for file := range table.closed {
		if file.requestedSession == sessionID {
			updates = append(updates, holdUpdate{file, true})
		}
	}
	return updates
}

func (table *handleTable) confirmUpdates(sessionID uint64, updates []holdUpdate) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, update := range updates {
		if update.release {
			update.file.requestedSession = 0 // The next listUpdates drops it.
		} else {
			update.file.heldSession = max(update.file.heldSession, sessionID)
		}
	}
}
