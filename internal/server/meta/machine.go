package meta

import (
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/fileaudit"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/lock"
	"github.com/blindfs/blindfs/internal/server/meta/namespace"
	"github.com/blindfs/blindfs/internal/server/meta/readlease"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

// commandKind is the first byte of a shard's command. The rest is a protobuf message.
type commandKind byte

// The kinds and their messages. The values are stored in the Raft log, so new ones go at the end.
const (
	kindCommit          commandKind = iota + 1 // wire.CommitRequest
	kindPin                                    // wire.PinRequest
	kindUnpin                                  // wire.UnpinRequest
	kindAbort                                  // wire.AbortRequest
	kindSetLiveSessions                        // wire.LiveSessions
	kindFencePlacement                         // wire.FencePlacementCommand
	kindFollowAccess                           // wire.FollowAccessCommand
	kindDeleteFiles                            // wire.DeleteFilesCommand
	kindCleanSession                           // wire.CleanSessionCommand
	kindSweep                                  // wire.SweepCommand
	kindTrimFeed                               // wire.TrimFeedCommand
	kindUpdateLocks                            // wire.UpdateLocksRequest
	kindDropLocks                              // wire.DropLocksCommand
	kindPurgeVolume                            // wire.PurgeVolumeCommand

	kindFenceCommits commandKind = 0x20 // wire.CommitFence

	kindReserveQuota      commandKind = 0x25 // wire.ReserveQuotaCommand
	kindClearRestore      commandKind = 0x2f // wire.ClearRestoreRequest
	kindLimitedCommit     commandKind = 0x30 // wire.LimitedCommitCommand
	kindRestoreWindow     commandKind = 0x31 // wire.RestoreWindowRequest
	kindRestoreEntries    commandKind = 0x32 // wire.RestoreEntriesRequest
	kindFenceQuotaShare   commandKind = 0x33 // wire.QuotaFence
	kindAcquireReadLeases commandKind = 0x34 // wire.AcquireReadLeasesRequest
	kindRevokeReadLeases  commandKind = 0x35 // wire.RevokeReadLeasesCommand
	kindAnnounceMode      commandKind = 0x36 // wire.ModeAnnouncement
	kindMarkTrash         commandKind = 0x37 // wire.MarkTrashCommand
	kindStepSnapshot      commandKind = 0x38 // wire.SnapshotStep
	kindImportRecords     commandKind = 0x39 // wire.ImportRecordsRequest
	kindImportWindow      commandKind = 0x3a // wire.ImportWindowRequest

	kindEnableStripeRecords commandKind = 0x3b // wire.Empty
	kindRecordFileAudit     commandKind = 0x3c // wire.RecordFileAuditRequest
	kindExpireFileAudit     commandKind = 0x3d // wire.ExpireFileAuditCommand
	kindResealAuditedNames  commandKind = 0x3e // wire.ResealAuditedNamesRequest
	kindRepair              commandKind = 0x3f // wire.RepairCommand

	// Kinds from this one on belong to package namespace.
	firstNamespaceKind commandKind = 0x40
)

func encodeCommand(kind commandKind, message rpc.Message) ([]byte, error) {
	command := make([]byte, 1+message.SizeVT())
	command[0] = byte(kind)
	_, err := message.MarshalToSizedBufferVT(command[1:])
	return command, err
}

// shardMachine is the state machine of a shard.
type shardMachine struct{ content.Shard }

// Apply implements consensus.StateMachine. The result of a command of this package is an error, the
// command's response, or nil if it has none.
func (m shardMachine) Apply(tx kv.Writer, entry consensus.Entry, commands [][]byte, results []any) {
	memory := applyMemoryPool.Get().(*applyMemory)
	defer applyMemoryPool.Put(memory)
	batch := &memory.batch
	batch.Reset(m.Shard, tx, entry.Time)
	batch.RecoveryNumber, batch.OmitsCommitResponses = entry.GetRecoveryNumber(), entry.DiscardsResults
	var lockResults lock.ResultBudget
	for i, command := range commands {
		switch {
		case len(command) == 0:
			results[i] = errcode.New(errcode.InvalidArgument, "shard command is empty")
		case commandKind(command[0]) >= firstNamespaceKind:
			results[i] = namespace.Apply(tx, entry, command)
		case commandKind(command[0]) == kindCommit:
			results[i] = applyDecoded(memory.resetRequest(), command[1:], batch.Commit)
		case commandKind(command[0]) == kindUpdateLocks:
			results[i] = applyRequest(command[1:], func(request *wire.UpdateLocksRequest) (*wire.UpdateLocksResponse, error) {
				return lockResults.Admit(lock.Update(tx, batch, request))
			})
		default:
			results[i] = applyCommand(tx, entry, batch, commandKind(command[0]), command[1:])
		}
	}
	batch.Flush()
}

// CanApplyInline implements consensus.InlineApplier.
func (shardMachine) CanApplyInline(command []byte) bool {
	return len(command) > 0 && (commandKind(command[0]) == kindCommit || commandKind(command[0]) == kindLimitedCommit)
}

// applyMemory is the memory of one Apply, and of one decoded commit at a time. No result refers to it.
type applyMemory struct {
	batch     content.Batch
	request   wire.CommitRequest
	operation wire.OperationID
}

var applyMemoryPool = sync.Pool{New: func() any { return new(applyMemory) }}

// resetRequest returns an empty request. An empty operation ID is as invalid as none.
func (d *applyMemory) resetRequest() *wire.CommitRequest {
	d.operation = wire.OperationID{}
	d.request = wire.CommitRequest{Operation: &d.operation, Extents: d.request.Extents[:0], ReadSet: d.request.ReadSet[:0]}
	return &d.request
}

// Prefetch implements consensus.Prefetcher.
func (m shardMachine) Prefetch(reader kv.Reader, command []byte) {
	var limited wire.LimitedCommitCommand
	var request wire.CommitRequest
	switch {
	case len(command) == 0:
	case commandKind(command[0]) >= firstNamespaceKind:
		namespace.Prefetch(reader, command)
	case commandKind(command[0]) == kindCommit && request.UnmarshalVTUnsafe(command[1:]) == nil:
		m.PrefetchCommit(reader, &request)
	case commandKind(command[0]) == kindLimitedCommit && limited.UnmarshalVTUnsafe(command[1:]) == nil && limited.Commit != nil:
		m.PrefetchCommit(reader, limited.Commit)
	}
}

func applyCommand(tx kv.Writer, entry consensus.Entry, batch *content.Batch, kind commandKind, payload []byte) any {
	switch kind {
	case kindLimitedCommit:
		return applyRequest(payload, batch.CommitWithinLimit)
	case kindFenceQuotaShare:
		return applyRequest(payload, batch.FenceQuotaShare)
	case kindRestoreWindow:
		return applyMessage(payload, batch.RestoreWindow)
	case kindClearRestore:
		return applyRequest(payload, func(request *wire.ClearRestoreRequest) (*wire.ClearRestoreResponse, error) {
			return batch.ClearRestore(request, maxStepFiles, namespace.PurgeVolume)
		})
	case kindRestoreEntries:
		return applyMessage(payload, func(request *wire.RestoreEntriesRequest) error { return namespace.RestoreEntries(tx, entry, request) })
	case kindImportRecords:
		return applyRequest(payload, func(request *wire.ImportRecordsRequest) (*wire.ImportRecordsResponse, error) {
			return namespace.ImportRecords(tx, entry, request)
		})
	case kindImportWindow:
		return applyMessage(payload, batch.ImportWindow)
	case kindStepSnapshot:
		return applyRequest(payload, func(step *wire.SnapshotStep) (*wire.SnapshotStepResponse, error) {
			defer namespace.RecountReclaimableTrash(tx, format.VolumeID(step.Volume))
			return batch.StepSnapshot(step)
		})
	case kindAcquireReadLeases:
		return applyRequest(payload, func(request *wire.AcquireReadLeasesRequest) (*wire.AcquireReadLeasesResponse, error) {
			return readlease.ApplyAcquisition(tx, entry, readObjectVersion, request)
		})
	case kindRevokeReadLeases:
		return applyMessage(payload, func(command *wire.RevokeReadLeasesCommand) error {
			return readlease.ApplyRevocation(tx, entry, command)
		})
	case kindEnableStripeRecords:
		batch.EnableStripeRecords()
		return nil
	case kindAnnounceMode:
		return applyMessage(payload, batch.AnnounceMode)
	case kindFenceCommits:
		return applyMessage(payload, batch.FenceCommits)
	case kindReserveQuota:
		return applyMessage(payload, batch.ReserveQuota)
	case kindMarkTrash:
		return applyMessage(payload, batch.MarkTrash)
	case kindRecordFileAudit:
		return applyMessage(payload, func(request *wire.RecordFileAuditRequest) error { return fileaudit.ApplyRecords(tx, request, hasInode) })
	case kindExpireFileAudit:
		return applyMessage(payload, func(command *wire.ExpireFileAuditCommand) error { return fileaudit.ApplyExpiry(tx, command) })
	case kindResealAuditedNames:
		return applyMessage(payload, func(request *wire.ResealAuditedNamesRequest) error { return fileaudit.ApplyReseal(tx, request) })
	case kindRepair:
		return applyMessage(payload, batch.Repair)
	case kindPin:
		return applyRequest(payload, batch.Pin)
	case kindUnpin:
		return applyMessage(payload, batch.Unpin)
	case kindAbort:
		return applyRequest(payload, func(request *wire.AbortRequest) (*wire.AbortResponse, error) {
			return session.Abort(tx, request.Operation)
		})
	case kindSetLiveSessions:
		return applyMessage(payload, func(sessions *wire.LiveSessions) error { return session.SetLiveSessions(tx, sessions) })
	case kindFencePlacement:
		return applyMessage(payload, batch.FencePlacement)
	case kindFollowAccess:
		return applyMessage(payload, batch.FollowAccess)
	case kindPurgeVolume:
		return applyRequest(payload, func(command *wire.PurgeVolumeCommand) (*wire.PurgeVolumeCommand, error) {
			return applyPurgeVolume(tx, command), nil
		})
	case kindDeleteFiles:
		return applyMessage(payload, batch.DeleteFiles)
	case kindCleanSession:
		return applyMessage(payload, batch.CleanSession)
	case kindSweep:
		return applyMessage(payload, batch.Sweep)
	case kindTrimFeed:
		return applyMessage(payload, batch.TrimFeed)
	case kindDropLocks:
		return applyMessage(payload, func(command *wire.DropLocksCommand) error { return lock.Drop(tx, batch, command) })
	default:
		return errcode.New(errcode.UnsupportedVersion, "shard command kind %d is unknown", kind)
	}
}

type messagePointer[Message any] interface {
	*Message
	rpc.Message
}

// applyRequest decodes payload and returns the error or the response of apply.
func applyRequest[Request any, Pointer messagePointer[Request], Response any](payload []byte, apply func(Pointer) (Response, error)) any {
	return applyDecoded(Pointer(new(Request)), payload, apply)
}

// applyDecoded is applyRequest with an empty message to decode into.
func applyDecoded[Request rpc.Message, Response any](request Request, payload []byte, apply func(Request) (Response, error)) any {
	if err := request.UnmarshalVTUnsafe(payload); err != nil {
		return errcode.New(errcode.InvalidArgument, "decode %T: %v", request, err)
	}
	response, err := apply(request)
	if err != nil {
		return err
	}
	return response
}

// applyMessage is applyRequest for a command without a response.
func applyMessage[Message any, Pointer messagePointer[Message]](payload []byte, apply func(Pointer) error) any {
	return applyRequest(payload, func(message Pointer) (any, error) { return nil, apply(message) })
}
