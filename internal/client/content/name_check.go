package content

// A write by path is a lookup in one shard and a commit in another. A conditional change of names between the
// two must not take the file away, because its condition has not seen the write. Each such change freezes the
// file first, and the file's shard counts the freezes. So the commit names the count as of which the client has
// checked the path, and conflicts if there has been another.

import (
	"context"
	"errors"
	"io/fs"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxNameCheckCount bounds the checks for one commit. After the first, the leader delays new freezes while the lease lasts.
const maxNameCheckCount = 4

// ErrNameChanged means that a mutation with a NameResolver did not apply, and that its path must be resolved again.
var ErrNameChanged error = errcode.New(errcode.FileDeleted, "the path no longer leads to the file")

// NameResolver returns the file that a path leads to now.
type NameResolver func(context.Context) (format.FileID, error)

// PathGuard keeps plain renames and removals, which freeze no file, from overtaking a commit. A write without one then follows
// its file, like one to an open descriptor. The caller of the mutation calls UnfreezePath after it.
type PathGuard interface {
	// FreezePath precedes each commit, and is its NameResolver. The path then keeps leading to the result, until
	// UnfreezePath or a later freeze of the file's contents.
	FreezePath(ctx context.Context) (format.FileID, error)
	UnfreezePath()
}

// RequirePath returns a handle whose mutations apply only while the path of guard leads to their file. It needs a NameResolver.
func (s *Store) RequirePath(guard PathGuard) *Store {
	guarded := *s
	guarded.checks.pathGuard = guard
	return &guarded
}

// enableNameCheck applies the NameResolver, if there is one. Most files were never frozen, so it starts with a count of 0.
func (t *transaction) enableNameCheck() {
	if t.checks.resolveName != nil && !t.isCreation {
		t.expectedFreezes = &wire.FreezeCount{}
	}
}

// checkName resolves the path again after the shard has reported actual freezes, all of which have ended.
func (t *transaction) checkName(ctx context.Context, actual *wire.FreezeCount) error {
	if actual == nil || t.expectedFreezes == nil {
		return nil
	}
	err := t.confirmName(ctx, t.checks.resolveName)
	if err == nil {
		t.expectedFreezes, t.isCombiningDisabled = actual, true // The leader checks only a count of 0 for a combiner.
	}
	return err
}

// confirmName fails with ErrNameChanged unless the path leads to the file.
func (t *transaction) confirmName(ctx context.Context, resolveName NameResolver) error {
	id, err := resolveName(ctx)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errcode.NotDirectory) || errors.Is(err, errcode.FileDeleted) || err == nil && id != t.file.ID {
		return ErrNameChanged
	}
	return err
}

// sendCheckedCommit is sendCommit, and checks the path if the shard reports freezes. The holder of a lease then
// sends the commit again, because another wait in the queue and another upload would meet further freezes.
func (t *transaction) sendCheckedCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	for checkCount := 1; ; checkCount++ {
		reply, err := t.sendPathCheckedCommit(ctx, request)
		if err != nil || reply.ActualFreezes == nil || t.expectedFreezes == nil {
			return reply, err
		}
		t.lease.noteProgress()
		if err := t.checkName(ctx, reply.ActualFreezes); err != nil || t.lease == nil || checkCount == maxNameCheckCount {
			return reply, err
		}
		t.lease.noteProgress()
		request.ExpectedFreezes = t.expectedFreezes
	}
}

// sendPathCheckedCommit is sendModeCheckedCommit under the PathGuard, if there is one.
func (t *transaction) sendPathCheckedCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	guard := t.checks.pathGuard
	if guard == nil {
		return t.sendModeCheckedCommit(ctx, request)
	}
	if err := t.confirmName(ctx, guard.FreezePath); err != nil {
		return nil, err
	}
	t.lease.noteProgress()
	reply, err := t.sendModeCheckedCommit(ctx, request)
	if reply.GetActualFreezes() != nil { // No copy of the commit can apply. After any other conflict, a delayed one might.
		guard.UnfreezePath()
	}
	return reply, err
}
