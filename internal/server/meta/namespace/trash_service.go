package namespace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/fileaudit"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

// prepareTrash sets the trash fields of the command of a validated change.
func (s *service) prepareTrash(ctx context.Context, command *wire.NamespaceCommand) (err error) {
	request := command.GetChange()
	restoredID := request.GetLink().GetTrashId()
	if restoredID != 0 || request.GetResealName().GetTrashId() != 0 || request.GetSetAttributes().GetAllowTrashed() {
		if err := s.features.RequireLevel(ctx, format.FeatureLevel3); err != nil {
			return err
		}
	}
	isVersion := len(request.GetCreate().GetVersionOf()) > 0
	if isVersion {
		if err := s.features.RequireLevel(ctx, format.FeatureLevel4); err != nil {
			return err
		}
	}
	if isVersion || restoredID != 0 || request.GetResealName().GetTrashId() != 0 {
		command.ShardCount = s.ShardCount
	}
	command.HasTrash = s.features.HasLevel(format.FeatureLevel3)
	if restoredID != 0 {
		command.UntrashedVersion, err = s.untrashContents(ctx, request.Volume, restoredID)
	}
	return err
}

// untrashContents returns wire.NamespaceCommand.UntrashedVersion for the restore of a record.
func (s *service) untrashContents(ctx context.Context, volume, id uint64) (uint64, error) {
	shard := s.getVolumeShard(volume)
	begin := &wire.NamespaceCommand_BeginRestore{BeginRestore: &wire.NamespaceCommand_TrashRecords{Volume: volume, Ids: []uint64{id}}}
	applied, err := s.proposeCommand(ctx, shard, &wire.NamespaceCommand{Command: begin})
	if err != nil || applied.mark == nil {
		return 0, err
	}
	file := decodeAddress(applied.mark.FileKey).file
	_, err = routing.Call(ctx, s.Router, format.GetFileShard(file, s.ShardCount), wire.UntrashContents, applied.mark)
	if err != nil && !errors.Is(err, errcode.NoSpace) {
		err = errcode.New(errcode.Unavailable, "restore the contents of file %s: %v", file, err)
	}
	return applied.mark.Version, err
}

// readTrash is a linearizable read for a client's request.
func (s *service) readTrash(ctx context.Context, volume uint64, read func(treeReader)) error {
	if err := cmp.Or(validateVolume(volume), s.features.RequireLevel(ctx, format.FeatureLevel3)); err != nil {
		return err
	}
	return s.node.Group(s.getVolumeShard(volume)).Read(ctx, treeVersion{volume: volume}.bindReader(func(t treeReader) error {
		read(t)
		return nil
	}))
}

func (s *service) readLocalTrash(volume uint64, read func(treeReader)) error {
	return s.node.Group(s.getVolumeShard(volume)).ReadLocal(treeVersion{volume: volume}.bindReader(func(t treeReader) error {
		read(t)
		return nil
	}))
}

func (s *service) listTrash(ctx context.Context, _ rpc.Peer, request *wire.ListTrashRequest) (*wire.ListTrashResponse, error) {
	var records []*wire.TrashRecord
	page := &wire.ListTrashResponse{}
	err := s.readTrash(ctx, request.Volume, func(t treeReader) {
		page.RecoveryBase = format.GetRecoveryBase(content.GetRecoveryNumber(t.reader))
		if page.Summary = t.loadTrashSummary(); !request.OmitRecords && page.Summary.RecordCount > 0 && request.AfterId < page.Summary.LastId {
			records = t.scanTrash(max(request.AfterId+1, page.Summary.FirstId), wire.MaxEntriesPerPage)
		}
	})
	if len(records) == wire.MaxEntriesPerPage {
		page.NextAfterId = records[len(records)-1].Id
	}
	for batch := range slices.Chunk(records, viewsPerLock) {
		err = cmp.Or(err, s.readLocalTrash(request.Volume, func(t treeReader) {
			for _, record := range batch {
				if inode := t.findInode(format.FileID(record.Child)); inode != nil { // Otherwise it was purged after the scan.
					if inode.Type == wire.Inode_FILE {
						record.RenamedParent, record.RenamedSealedName = fileaudit.FindRenamedEntry(t.reader, request.Volume, record.Child)
					}
					page.Records, page.Views = append(page.Records, record), append(page.Views, &wire.InodeView{File: record.Child, Inode: inode})
				}
			}
		}))
	}
	if err != nil {
		return nil, err
	}
	return page, s.joinStates(ctx, treeVersion{volume: request.Volume}, page.Views...)
}

// readSummaryAsLeader keeps a follower from adding an audit entry for a command that it cannot propose.
func (s *service) readSummaryAsLeader(ctx context.Context, volume uint64) (summary *wire.TrashSummary, err error) {
	if err = s.node.Group(s.getVolumeShard(volume)).AwaitLeader(ctx); err == nil {
		err = s.readTrash(ctx, volume, func(t treeReader) { summary = t.loadTrashSummary() })
	}
	return summary, err
}

func (s *service) recordAudit(ctx context.Context, entry *wire.AuditEntry) error {
	if _, err := routing.Call(ctx, s.Router, format.ClusterGroup, wire.RecordTrashAudit, entry); err != nil {
		return errcode.New(errcode.Unavailable, "record %s in the audit log: %v", entry.Action, err)
	}
	return nil
}

func (s *service) purgeTrash(ctx context.Context, peer rpc.Peer, request *wire.PurgeTrashRequest) (*wire.PurgeTrashResponse, error) {
	request.DeviceProof = nil // A reader of the log could use it again.
	if len(request.Ids) > wire.MaxPurgedRecords {
		return nil, errcode.New(errcode.TooLarge, "purge has %d IDs, expected at most %d", len(request.Ids), wire.MaxPurgedRecords)
	}
	if _, err := s.readSummaryAsLeader(ctx, request.Volume); err != nil {
		return nil, err
	}
	ids, err := s.selectPurgedRecords(request)
	if err != nil || len(ids) == 0 {
		return &wire.PurgeTrashResponse{}, err
	}
	entry := &wire.AuditEntry{Action: wire.AuditEntry_PURGE_TRASH, Caller: peer.Name, Volume: request.Volume, Detail: fmt.Sprintf("%d entries", len(ids))}
	if err := s.recordAudit(ctx, entry); err != nil {
		return nil, err
	}
	return &wire.PurgeTrashResponse{More: request.ThroughId != 0 && len(ids) == wire.MaxPurgedRecords}, s.eraseRecords(ctx, request.Volume, ids)
}

// selectPurgedRecords returns those of the requested IDs that exist.
func (s *service) selectPurgedRecords(request *wire.PurgeTrashRequest) (ids []uint64, err error) {
	if request.ThroughId != 0 {
		return s.selectOldestRecords(request.Volume, allRecords, func(record *wire.TrashRecord, _ uint64) bool { return record.Id <= request.ThroughId })
	}
	for batch := range slices.Chunk(request.Ids, viewsPerLock) {
		err = cmp.Or(err, s.readLocalTrash(request.Volume, func(t treeReader) {
			for _, id := range batch {
				if t.findTrashRecord(id) != nil {
					ids = append(ids, id)
				}
			}
		}))
	}
	return ids, err
}

// recordScope selects the candidates of an erasure.
type recordScope int

const (
	allRecords recordScope = iota
	// reclaimableRecords are those of the regular files that no snapshot has.
	reclaimableRecords
	// mirroredRecords are those of the regular files that at most hidden snapshots have, and without a name. It needs feature level 4.
	mirroredRecords
)

// selectOldestRecords returns up to wire.MaxPurgedRecords IDs, and stops at the first record that accept refuses.
// blockCount is what erasing that record would free, in addition to the earlier ones.
func (s *service) selectOldestRecords(volume uint64, scope recordScope, accept func(record *wire.TrashRecord, blockCount uint64) bool) (ids []uint64, err error) {
	recordCounts := map[format.FileID]uint32{}
	var nextID uint64
	if scope != allRecords {
		nextID, err = s.findFirstReclaimableID(volume, scope)
	}
	for more := true; more && err == nil && len(ids) < wire.MaxPurgedRecords; {
		err = s.readLocalTrash(volume, func(t treeReader) {
			records := t.scanTrash(max(nextID, t.loadTrashSummary().FirstId), viewsPerLock)
			more = len(records) == viewsPerLock
			for _, record := range records {
				file, blockCount := format.FileID(record.Child), uint64(0)
				if nextID = record.Id + 1; scope != allRecords && !t.canFreeBlocks(file, scope) {
					continue
				}
				inode := t.findInode(file)
				if scope == mirroredRecords && inode.GetTrashBlockCount() == 0 {
					continue // The orphan queue would delete it later, and a hidden snapshot keep it.
				}
				if recordCounts[file]++; inode.GetTrashCount() == recordCounts[file] {
					blockCount = inode.TrashBlockCount
				}
				if len(ids) == wire.MaxPurgedRecords || !accept(record, blockCount) {
					more = false
					return
				}
				ids = append(ids, record.Id)
			}
		})
	}
	return ids, err
}

// eraseRecords proposes at least one command, which updates the summary even without IDs.
func (s *service) eraseRecords(ctx context.Context, volume uint64, ids []uint64) error {
	for hasLevel4 := s.features.HasLevel(format.FeatureLevel4); ; {
		count := min(len(ids), cleanupBatchSize)
		purge := &wire.NamespaceCommand_PurgeTrash{PurgeTrash: &wire.NamespaceCommand_TrashRecords{Volume: volume, Ids: ids[:count]}}
		_, err := s.proposeCommand(ctx, s.getVolumeShard(volume), &wire.NamespaceCommand{Command: purge, ShardCount: s.ShardCount, ReleasesUnnamedFiles: hasLevel4})
		if ids = ids[count:]; err != nil || len(ids) == 0 {
			return err
		}
	}
}

func (s *service) setTrashPolicy(ctx context.Context, peer rpc.Peer, request *wire.SetTrashPolicyRequest) (*wire.Empty, error) {
	request.DeviceProof = nil // A reader of the log could use it again.
	policy := request.Policy
	if err := validateTrashPolicy(policy); err != nil {
		return nil, err
	}
	// The audit entry precedes the change, so that no change lacks one. Under the lock, only a change that will apply gets one.
	lock := s.policyLocks[s.getVolumeShard(request.Volume)]
	if err := lock.Acquire(ctx, 1); err != nil {
		return nil, errcode.New(errcode.Unavailable, "wait for another change of a trash policy: %v", err)
	}
	defer lock.Release(1)
	summary, err := s.readSummaryAsLeader(ctx, request.Volume)
	if err == nil && !proto.Equal(policy, summary.Policy) {
		if err := checkPolicyVersion(policy, summary.Policy); err != nil {
			return nil, err
		}
		detail := fmt.Sprintf("retention %v, at most %d entries and %d blocks", policy.GetRetention(), policy.MaxRecordCount, policy.MaxBlockCount)
		err = s.recordAudit(ctx, &wire.AuditEntry{Action: wire.AuditEntry_SET_TRASH_POLICY, Caller: peer.Name, Volume: request.Volume, Detail: detail})
	}
	if err == nil {
		_, err = s.proposeCommand(ctx, s.getVolumeShard(request.Volume), &wire.NamespaceCommand{Command: &wire.NamespaceCommand_SetTrashPolicy{SetTrashPolicy: request}})
	}
	return &wire.Empty{}, err
}
