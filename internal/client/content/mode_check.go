package content

import (
	"context"
	"fmt"
	"time"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// A file's mode is in the namespace shard, which announces each change of it to the shard of the contents beforehand.
// A commit names the attribute version that its writer has checked, and conflicts if a later one was announced. So a
// writer reads the mode only after it has changed, and no commit follows a chmod that its writer has not seen.

// minModeCheckCount is the number of checks that a mutation gets even if its upload outlasts the client's timeout.
const minModeCheckCount = 8

// ModeGuard decides under which modes the contents of one file may change.
type ModeGuard interface {
	// CheckMode returns an attribute version of at least minVersion whose mode allows a change, or 0 if the mode does so
	// now but servers cannot check that. conflictCount is the number of its results that the mutation has found outdated.
	CheckMode(ctx context.Context, minVersion uint64, conflictCount int) (version uint64, err error)
}

// RequireMode returns a handle whose mutations apply only under a mode that guard has checked.
func (s *Store) RequireMode(guard ModeGuard) *Store {
	guarded := *s
	guarded.checks.modeGuard = guard
	return &guarded
}

// modeCheck is the state of one transaction. The zero value checks nothing.
type modeCheck struct {
	version uint64
	// sessionID is the client's last session before the check.
	sessionID         uint64
	conflictCount     int
	firstConflictTime time.Time
}

func (t *transaction) checkMode(ctx context.Context) (err error) {
	if t.checks.modeGuard != nil {
		t.mode.sessionID = t.file.Volume.Client.GetLastSessionID()
		t.mode.version, err = t.checks.modeGuard.CheckMode(ctx, 0, 0)
	}
	return err
}

// checkModeAfterRecovery precedes an attempt, whose session can be the first that shows a recovery.
func (t *transaction) checkModeAfterRecovery(ctx context.Context) error {
	if !format.IsRecoveryBetween(t.mode.sessionID, t.operation.ID.Session) {
		return nil
	}
	return t.checkMode(ctx)
}

// recheckMode checks the mode again if the shard has reported a later version.
func (t *transaction) recheckMode(ctx context.Context, announcedVersion uint64) error {
	m := &t.mode
	if m.version == 0 || m.version >= announcedVersion {
		return nil
	}
	if m.conflictCount++; m.conflictCount == 1 {
		m.firstConflictTime = time.Now()
	}
	if timeout := t.file.Volume.Client.Config().Timeout; m.conflictCount > minModeCheckCount && timeout > 0 && time.Since(m.firstConflictTime) > timeout {
		return fmt.Errorf("%w: %w: the mode of file %v changed before each of %d commits", errcode.Unavailable, session.ErrAttemptLimit, t.file.ID, m.conflictCount)
	}
	version, err := t.checks.modeGuard.CheckMode(ctx, announcedVersion, m.conflictCount)
	if err == nil {
		m.version = version
	}
	return err
}

// sendModeCheckedCommit is sendCommit, and sends the same draft again after a change of the mode.
func (t *transaction) sendModeCheckedCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	for {
		request.AttributeVersion = t.mode.version
		reply, err := t.file.sendCommit(ctx, t.operation, request)
		if err != nil || t.mode.version == 0 || t.mode.version >= reply.ModeVersion {
			return reply, err
		}
		t.lease.noteProgress()
		if err := t.recheckMode(ctx, reply.ModeVersion); err != nil {
			return reply, err
		}
		t.lease.noteProgress()
	}
}
