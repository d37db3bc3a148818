package namespace

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// OpenHeld is Open, but returns only once the inode's hold is committed, so that no later pause of the
// client loses the inode. It fails with FileDeleted if the inode was reclaimed before.
func (t *Tree) OpenHeld(ctx context.Context, id format.FileID) (*Handle, error) {
	handle := t.Open(id)
	if t.volume.SnapshotID != 0 {
		return handle, nil
	}
	for {
		if err := t.commitHold(ctx, handle.file); err == nil {
			return handle, nil
		} else if !errors.Is(err, errcode.SessionExpired) {
			handle.Close()
			return nil, err
		}
	}
}

// commitHold requires a handle on file, which keeps syncHolds from releasing the hold meanwhile.
func (t *Tree) commitHold(ctx context.Context, file *openFile) error {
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
	if !t.handles.requestHold(file, sessionID) && file.isVerified.Load() {
		return nil
	}
	if err := t.sendHoldUpdates(ctx, request, []holdUpdate{{file: file}}); err != nil {
		return err
	}
	file.isVerified.Store(true)
	return nil
}

// requestHold reports whether sessionID still lacks the hold on file.
func (table *handleTable) requestHold(file *openFile, sessionID uint64) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	file.requestedSession = max(file.requestedSession, sessionID)
	return file.heldSession < sessionID
}
