package namespace

// A hold must be committed before OpenHeld returns, which takes a round trip unless the session has it already. So a hold
// outlasts its handles by idleHoldDuration, a creation includes one, and each request asks for those of predicted opens.

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// idleHoldDuration delays the reclamation of a file that another client removes.
	idleHoldDuration = 4 * time.Second
	// maxIdleHolds bounds the closed files that a crashed client retains.
	maxIdleHolds = 2048
)

// OpenPredictor returns fewer than wire.MaxHoldsPerRequest other files that the caller will probably open soon.
type OpenPredictor func() []format.FileID

// OpenHeld is Open, but returns only once the inode's hold is committed, so that no later pause of the
// client loses the inode. It fails with FileDeleted if the inode was reclaimed before. If it must send a request,
// it calls predict, which may be nil.
func (t *Tree) OpenHeld(ctx context.Context, id format.FileID, predict OpenPredictor) (*Handle, error) {
	handle := t.Open(id)
	if t.volume.SnapshotID != 0 {
		return handle, nil
	}
	for {
		err := t.commitHold(ctx, handle.file, predict)
		if err == nil {
			return handle, nil
		}
		if predict = nil; !errors.Is(err, errcode.SessionExpired) && !errors.Is(err, errPredictionRefused) {
			handle.Close()
			return nil, err
		}
	}
}

// errPredictionRefused means that a refusal may concern only a predicted file.
var errPredictionRefused = errors.New("a request with predicted holds was refused")

// commitHold requires a handle on file, which keeps syncHolds from releasing the hold meanwhile.
func (t *Tree) commitHold(ctx context.Context, file *openFile, predict OpenPredictor) error {
	client := t.volume.Client
	sessionID, err := client.GetSessionID(ctx)
	if err != nil {
		return err
	}
	request := &wire.UpdateHoldsRequest{Volume: uint64(t.volume.ID), Session: sessionID, Retain: t.volume.IsRecoveryEnabled(), RequireInodes: true}
	// Only syncHolds may start a retention, because it records the one that ReleaseRetention must end.
	if request.Retain && t.handles.retainedSession.Load() != sessionID {
		if err := t.syncHolds(ctx); err != nil {
			return err
		}
	}
	if !t.handles.requestHold(file, sessionID) {
		return nil
	}
	updates := []holdUpdate{{file: file}}
	if predict != nil {
		for _, id := range predict() {
			handle := t.Open(id)
			defer handle.Close()
			if t.handles.requestHold(handle.file, sessionID) {
				updates = append(updates, holdUpdate{file: handle.file})
			}
		}
	}
	if err := t.sendHoldUpdates(ctx, request, updates); err != nil {
		if len(updates) > 1 && (errors.Is(err, errcode.FileDeleted) || errors.Is(err, errcode.TooLarge)) {
			return errPredictionRefused
		}
		return err
	}
	for _, update := range updates {
		update.file.isVerified.Store(true)
	}
	return nil
}

// requestHold reports whether sessionID still lacks a verified hold on file.
func (table *handleTable) requestHold(file *openFile, sessionID uint64) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	file.requestedSession, file.keepsIdleHold = max(file.requestedSession, sessionID), true
	return file.heldSession < sessionID || !file.isVerified.Load()
}

// confirmCreatedHold records that a creation under sessionID has included the hold on file.
func (table *handleTable) confirmCreatedHold(file *openFile, sessionID uint64) {
	table.confirmUpdates(sessionID, []holdUpdate{{file: file}})
	file.isVerified.Store(true)
}

// dropIdleHold lets the hold on the child of a removed entry end with its last handle, so that its space is freed sooner.
func (t *Tree) dropIdleHold(removed entryName) {
	child, ok := t.recentChildren.Peek(removed)
	if !ok {
		return
	}
	table := &t.handles
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if file := cmp.Or(table.open[child], table.reusable[child]); file != nil {
		file.keepsIdleHold = false
	}
}
