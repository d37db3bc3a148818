package content

// Windows' locks bind writes. A file's lock table is in the shard of its contents, so a commit can name the copy of the
// table that its writer has checked, and conflicts if another session has acquired a lock since.

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// RangeGuard precedes each commit of a write or append. It fails if a lock forbids writing length bytes at offset, and
// returns nil if no lock on them can be granted before the mutation ends. conflictCount is the number of its results that
// the mutation has found outdated.
type RangeGuard func(ctx context.Context, offset, length int64, conflictCount int) (*wire.LockCheck, error)

// RequireUnlockedRange returns a handle whose single writes and appends apply only where guard allows them.
func (s *Store) RequireUnlockedRange(guard RangeGuard) *Store {
	guarded := *s
	guarded.checks.rangeGuard = guard
	return &guarded
}

// sendLockCheckedCommit is sendCheckedCommit, and sends the same draft again after another session's acquisition.
func (t *transaction) sendLockCheckedCommit(ctx context.Context, request *wire.CommitRequest) (reply *wire.CommitResponse, err error) {
	if t.checks.rangeGuard == nil {
		return t.sendCheckedCommit(ctx, request)
	}
	for ; ; t.lockConflictCount++ {
		if request.LockCheck, err = t.checks.rangeGuard(ctx, t.draftOffset, int64(len(t.mutations[0].data)), t.lockConflictCount); err != nil {
			return nil, err
		}
		t.lease.noteProgress()
		if reply, err = t.sendCheckedCommit(ctx, request); err != nil || !reply.HasLaterLocks || request.LockCheck == nil {
			return reply, err
		}
	}
}
