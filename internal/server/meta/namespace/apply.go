package namespace

import (
	"cmp"
	"errors"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/readlease"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// commandKind is the first byte of a namespace command. A wire.NamespaceCommand follows it.
const commandKind = 0x40

// result is what Apply returns to the proposer.
type result struct {
	err  error
	view *wire.InodeView // for a change
	more bool            // for a cleanup command: another batch remains
	// changedInodes is wire.InodeView.ChangedInodes, which the slot table does not store.
	changedInodes []*wire.ChangedInode
	// minSequence is wire.UpdateHoldsResponse.MinSequence.
	minSequence uint64
	// mark is the result of beginRestore.
	mark *wire.TrashMark
}

func encodeCommand(command *wire.NamespaceCommand) []byte {
	return append([]byte{commandKind}, wire.MustMarshal(command)...)
}

// decodeCommand reports whether encoded is well-formed. command then aliases it.
func decodeCommand(command *wire.NamespaceCommand, encoded []byte) bool {
	return len(encoded) > 0 && encoded[0] == commandKind && command.UnmarshalVTUnsafe(encoded[1:]) == nil
}

// Apply executes one namespace command of a shard's Raft log. It is deterministic, and accepts
// arbitrary bytes.
func Apply(tx kv.Writer, entry consensus.Entry, encoded []byte) any {
	var command wire.NamespaceCommand
	if !decodeCommand(&command, encoded) {
		return result{err: errcode.New(errcode.InvalidArgument, "namespace command of %d bytes is malformed", len(encoded))}
	}
	if command.GetChange() != nil {
		return applyChange(tx, entry, &command)
	}
	tx = &preservingWriter{Writer: tx}
	now := cleanupTime{entry.Time, time.Duration(command.ServiceTimeNs)}
	openTree := func(volume uint64) treeWriter {
		return newTreeWriter(tx, format.VolumeID(volume), entry).withCommand(&command)
	}
	endsRetention := command.EndsRetention
	switch command := command.Command.(type) {
	case *wire.NamespaceCommand_PurgeTrash:
		return result{err: openTree(command.PurgeTrash.GetVolume()).purgeTrash(command.PurgeTrash.GetIds())}
	case *wire.NamespaceCommand_BeginRestore:
		return result{mark: openTree(command.BeginRestore.GetVolume()).beginRestore(command.BeginRestore.GetIds())}
	case *wire.NamespaceCommand_SetTrashPolicy:
		return result{err: openTree(command.SetTrashPolicy.GetVolume()).setTrashPolicy(command.SetTrashPolicy.GetPolicy())}
	case *wire.NamespaceCommand_UpdateHolds:
		return updateHolds(tx, command.UpdateHolds)
	case *wire.NamespaceCommand_ReleaseSession:
		if endsRetention {
			tx.Delete(encodeRetentionKey(command.ReleaseSession))
		}
		return result{more: releaseSessionHolds(tx, command.ReleaseSession, now)}
	case *wire.NamespaceCommand_ReclaimOrphans_:
		return reclaimOrphans(tx, entry, command.ReclaimOrphans)
	case *wire.NamespaceCommand_TrimTombstones_:
		return result{more: trimTombstones(tx, entry, command.TrimTombstones)}
	}
	return result{err: errcode.New(errcode.UnsupportedVersion, "namespace command is of an unknown type")}
}

func applyChange(tx kv.Writer, entry consensus.Entry, command *wire.NamespaceCommand) result {
	request, namedContents := command.GetChange(), command.NamedContents
	if err := validateChange(request); err != nil {
		return result{err: err}
	}
	stored, duplicate, err := session.Begin(tx, request.Operation)
	if err != nil {
		return result{err: err}
	}

	// This refusal is not recorded. The client repeats the operation under the new epoch, and the fence
	// refuses every delayed copy of this request.
	fence := content.LoadVolumeFence(tx, format.VolumeID(request.Volume))
	if err := checkLowestKeyEpoch(request.KeyEpoch, fence.GetLowestNewKeyEpoch()); !duplicate && err != nil {
		return result{err: err}
	}
	if err := fence.CheckNotFrozen(); !duplicate && err != nil {
		return result{err: err} // The operation stays pending, as if the request were lost.
	}
	if fence.HasSnapshots() {
		tx = &preservingWriter{Writer: tx, volume: format.VolumeID(request.Volume), fence: fence}
	}

	outcome := &wire.NamespaceOutcome{}
	var changedInodes []*wire.ChangedInode
	if !duplicate {
		tree := newTreeWriter(tx, format.VolumeID(request.Volume), entry).withCommand(command)
		if err := cmp.Or(tree.checkUntrashed(request.GetLink()), tree.checkWatchesFenced()); err != nil {
			return result{err: err} // The operation stays pending.
		}
		auditRecords := tree.listAuditRecords()
		if err = cmp.Or(tree.checkFirstLinks(namedContents), tree.checkRequiredGenerations(request, namedContents), tree.checkReplacement(request, namedContents)); err == nil {
			outcome.View, changedInodes, err = executeUnlessLeased(tx, entry, command)
		}
		if err == nil {
			tree.raiseMinContents(namedContents)
			tree.addAuditRecords(auditRecords)
		}
		if _, isLeased := errors.AsType[*readlease.ConflictError](err); isLeased {
			return result{err: err} // The operation stays pending.
		}
		if failure, ok := errors.AsType[*errcode.Error](err); ok {
			outcome.ErrorCode, outcome.ErrorMessage = uint32(failure.Code), failure.Message
		}
		session.Record(tx, request.Operation, wire.MustMarshal(outcome))
	} else if outcome.UnmarshalVTUnsafe(stored) != nil || outcome.View != nil && validateID(outcome.View.File) != nil {
		return result{err: errcode.New(errcode.InvalidArgument, "operation ID was used by a request of another kind")}
	}

	if outcome.ErrorCode != 0 {
		return result{err: &errcode.Error{Code: errcode.Code(outcome.ErrorCode), Message: outcome.ErrorMessage}}
	}
	return result{view: outcome.View, changedInodes: changedInodes}
}

// executeChange executes a validated request. Every error is an *errcode.Error.
func (t treeWriter) executeChange(request *wire.ChangeNamespaceRequest) (*wire.InodeView, error) {
	if err := t.checkConditions(request.Conditions); err != nil {
		return nil, err
	}
	switch {
	case request.GetLink().GetTrashId() != 0:
		return t.restoreTrashRecord(request.GetLink())
	case len(request.GetCreate().GetVersionOf()) > 0:
		return t.createTrashVersion(request.GetCreate())
	case request.GetResealName().GetTrashId() != 0:
		return nil, t.resealTrashRecord(request.GetResealName())
	case request.GetResealName() != nil:
		t.resealName(request.GetResealName())
		return nil, nil
	case request.GetCreate() != nil:
		return t.createInode(request.GetCreate(), request.Operation.Session)
	case request.GetLink() != nil:
		return t.linkInode(request.GetLink())
	case request.GetRemove() != nil:
		return nil, t.removeName(request.GetRemove())
	case request.GetRename() != nil:
		return nil, t.renameEntry(request.GetRename())
	default:
		return t.setAttributes(request.GetSetAttributes())
	}
}
