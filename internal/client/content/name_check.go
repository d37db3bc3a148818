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
	err := t.confirmName(ctx)
	if err == nil {
		t.expectedFreezes, t.isCombiningDisabled = actual, true // The leader checks only a count of 0 for a combiner.
	}
	return err
}

// confirmName fails with ErrNameChanged unless the path leads to the file.
func (t *transaction) confirmName(ctx context.Context) error {
	t.nameCheckedOperation = nil
	id, err := t.checks.resolveName(ctx)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errcode.NotDirectory) || errors.Is(err, errcode.FileDeleted) || err == nil && id != t.file.ID {
		return ErrNameChanged
	}
	if err == nil {
		t.nameCheckedOperation = t.operation
	}
	return err
}

// sendCheckedCommit is sendCommit, and checks the path if the shard reports freezes. The holder of a lease then
// sends the commit again, because another wait in the queue and another upload would meet further freezes.
func (t *transaction) sendCheckedCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	for checkCount := 1; ; checkCount++ {
		reply, err := t.sendModeCheckedCommit(ctx, request)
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
