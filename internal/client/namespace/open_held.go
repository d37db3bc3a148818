package namespace

// A hold must be committed before OpenHeld returns, which takes a round trip unless the session has it already. So a
// creation includes one, and a request also asks for those of predicted opens. No server can tell that a silent client has not
// used a hold, so it retains them all. An unused one is therefore released within holdInterval, like that of a closed file.

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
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
	file.requestedSession = max(file.requestedSession, sessionID)
	return file.heldSession < sessionID || !file.isVerified.Load()
}

// confirmCreatedHold records that a creation under sessionID has included the hold on file.
func (table *handleTable) confirmCreatedHold(file *openFile, sessionID uint64) {
	table.confirmUpdates(sessionID, []holdUpdate{{file: file}})
	file.isVerified.Store(true)
}
