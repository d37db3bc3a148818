package namespace

// The trash keeps each removed or replaced entry as a wire.TrashRecord, which counts as a reference to its child.
//
// An inode that only records refer to passes through the orphan queue like any other, so open descriptors keep working.
// Instead of being reclaimed it becomes TRASHED, and its tombstone marks the contents instead of deleting them.
//
// A restore of a TRASHED file has three steps: beginRestore, the removal of the mark in the file's shard, which checks
// the quota, and the link. So contents with a name are never marked. If the link does not follow within a grace period,
// the orphan queue trashes the inode again, under a higher version.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/snapshot"
)

// The default policy is part of the state machine, so a change of it needs a feature level.
const (
	defaultTrashRetention   = 7 * 24 * time.Hour
	defaultTrashRecordCount = 1_000_000
	defaultTrashBlockCount  = 10 << 40 / format.BlockSize
	maxTrashRecordCount     = 10_000_000
)

func (t treeReader) encodeTrashKey(id uint64) []byte {
	return binary.BigEndian.AppendUint64(encodeVolumePrefix(prefixTrashRecord, uint64(t.volume)), id)
}

func (t treeReader) findTrashRecord(id uint64) *wire.TrashRecord {
	return wire.DecodeStored[wire.TrashRecord](t.reader.Get(t.encodeTrashKey(id)))
}

// getUsableInode is getInode, for which a trashed inode counts as reclaimed unless allowTrashed is set.
func (t treeReader) getUsableInode(file format.FileID, allowTrashed bool) (*wire.Inode, error) {
	inode, err := t.getInode(file)
	if inode.GetTrashState() != wire.Inode_NOT_TRASHED && !allowTrashed {
		return nil, errcode.New(errcode.FileDeleted, "inode %s is in the trash", file)
	}
	return inode, err
}

// findTrashChild returns nil if the record does not exist.
func (t treeReader) findTrashChild(id uint64) (format.FileID, *wire.Inode) {
	if record := t.findTrashRecord(id); record != nil {
		return format.FileID(record.Child), t.findInode(format.FileID(record.Child))
	}
	return format.FileID{}, nil
}

// scanTrash returns up to limit records from firstID on.
func (t treeReader) scanTrash(firstID uint64, limit int) (records []*wire.TrashRecord) {
	t.reader.Scan(t.encodeTrashKey(firstID), kv.GetPrefixEnd(encodeVolumePrefix(prefixTrashRecord, uint64(t.volume))), func(_, value []byte) bool {
		records = append(records, wire.DecodeStored[wire.TrashRecord](value))
		return len(records) < limit
	})
	return records
}

func (t treeReader) loadTrashSummary() *wire.TrashSummary {
	if summary := wire.DecodeStored[wire.TrashSummary](t.reader.Get(encodeVolumePrefix(prefixTrashSummary, uint64(t.volume)))); summary != nil {
		return summary
	}
	return &wire.TrashSummary{Policy: &wire.TrashPolicy{
		RetentionSeconds: uint32(defaultTrashRetention / time.Second), MaxRecordCount: defaultTrashRecordCount, MaxBlockCount: defaultTrashBlockCount,
	}}
}

func (t treeWriter) storeTrashSummary(summary *wire.TrashSummary) {
	t.tx.Set(encodeVolumePrefix(prefixTrashSummary, uint64(t.volume)), wire.MustMarshal(summary))
}

// addTrashRecord must precede the removal or replacement of the entry of child in parent.
func (t treeWriter) addTrashRecord(parent []byte, child *wire.InodeView, isReplaced bool) {
	if !t.command.GetHasTrash() {
		return
	}
	summary := t.loadTrashSummary()
	if summary.Policy.RetentionSeconds == 0 {
		return
	}
	summary.LastId = max(summary.LastId, format.GetRecoveryBase(t.entry.GetRecoveryNumber())) + 1
	if summary.RecordCount++; summary.RecordCount == 1 {
		summary.FirstId, summary.FirstServiceTimeNs = summary.LastId, t.command.ServiceTimeNs
	}
	t.storeTrashSummary(summary)
	t.tx.Set(t.encodeTrashKey(summary.LastId), wire.MustMarshal(&wire.TrashRecord{
		Id: summary.LastId, Parent: parent, Child: child.File, SealedName: child.SealedName, WasReplaced: isReplaced,
		TimeNs: t.entry.Time.UnixNano(), ServiceTimeNs: t.command.ServiceTimeNs, ChangeIndex: t.getChangeIndex(),
	}))
	child.Inode.TrashCount++
	storeInode(t.tx, address{t.volume, format.FileID(child.File)}, child.Inode)
}

// deleteTrashRecord ignores a record that does not exist. A TRASHED inode has had its grace period, so it is
// reclaimed with its last record.
func (t treeWriter) deleteTrashRecord(id uint64) {
	file, inode := t.findTrashChild(id)
	if inode == nil {
		return
	}
	t.tx.Delete(t.encodeTrashKey(id))
	summary := t.loadTrashSummary()
	summary.RecordCount--
	t.storeTrashSummary(summary)
	t.releaseTrashChild(id, file, inode)
}

// releaseTrashChild ends the reference of a record to its child.
func (t treeWriter) releaseTrashChild(id uint64, file format.FileID, inode *wire.Inode) {
	if isTrashVersion(inode) {
		t.tx.Delete(t.encodeTrashVersionKey(inode.VersionOf, id))
	}
	if inode.TrashCount--; inode.TrashCount == 0 {
		t.setTrashBlockCount(inode, 0)
	}
	if inode.TrashCount == 0 && inode.HoldCount == 0 && inode.TrashState == wire.Inode_TRASHED {
		t.deleteInode(file, inode, format.GetFileShard(file, t.command.ShardCount))
	} else {
		storeInode(t.tx, address{t.volume, file}, inode)
	}
}

func (t treeWriter) setTrashState(file format.FileID, inode *wire.Inode, state wire.Inode_TrashState) {
	inode.TrashState, inode.TrashVersion = state, max(inode.TrashVersion+1, t.getChangeIndex())
	storeInode(t.tx, address{t.volume, file}, inode)
}

// trashInode ends the grace period of an orphan that has trash records.
func (t treeWriter) trashInode(file format.FileID, inode *wire.Inode, fileShard uint32) {
	if inode.TrashState == wire.Inode_TRASHED {
		return
	}
	if t.setTrashState(file, inode, wire.Inode_TRASHED); inode.Type == wire.Inode_FILE {
		getTombstoneQueue(fileShard).addItem(t.tx, queueItem{address{t.volume, file}, inode.TrashVersion})
	}
}

// recordTrashedContents counts the blocks of contents that their shard has marked with version.
func (t treeWriter) recordTrashedContents(file format.FileID, version, blockCount uint64) {
	if inode := t.findInode(file); inode.GetTrashCount() > 0 && inode.TrashVersion == version {
		t.setTrashBlockCount(inode, 0)
		inode.TrashSnapshot = snapshot.FindNewestWithout(t.tx, uint64(t.volume), t.encodeKey(prefixInode, file))
		t.setTrashBlockCount(inode, blockCount)
		storeInode(t.tx, address{t.volume, file}, inode)
	}
}

// mayHaveMarkedContents accepts nil. The mark of a trash version never changes.
func mayHaveMarkedContents(inode *wire.Inode) bool {
	return inode.GetType() == wire.Inode_FILE && !isTrashVersion(inode) && inode.TrashState != wire.Inode_NOT_TRASHED
}

// beginRestore returns the mark that the contents need before the link, or nil if they need none.
func (t treeWriter) beginRestore(ids []uint64) *wire.TrashMark {
	if len(ids) != 1 {
		return nil
	}
	file, inode := t.findTrashChild(ids[0])
	if !mayHaveMarkedContents(inode) {
		return nil
	}
	if inode.TrashState == wire.Inode_TRASHED {
		inode.OrphanSequence = 0
		t.setTrashBlockCount(inode, 0)
		t.setTrashState(file, inode, wire.Inode_RESTORING)
	}
	return &wire.TrashMark{FileKey: address{t.volume, file}.appendTo(nil), Version: inode.TrashVersion}
}

// checkUntrashed fails with Unavailable, so that the client resends link, if its child was trashed after beginRestore.
func (t treeWriter) checkUntrashed(link *wire.ChangeNamespaceRequest_Link) error {
	if link.GetTrashId() == 0 {
		return nil
	}
	file, inode := t.findTrashChild(link.TrashId)
	if mayHaveMarkedContents(inode) && (inode.TrashState != wire.Inode_RESTORING || inode.TrashVersion != t.command.GetUntrashedVersion()) {
		return errcode.New(errcode.Unavailable, "file %s was trashed during its restore", file)
	}
	return nil
}

func (t treeWriter) restoreTrashRecord(link *wire.ChangeNamespaceRequest_Link) (*wire.InodeView, error) {
	file, inode := t.findTrashChild(link.TrashId)
	if isTrashVersion(inode) {
		return t.restoreTrashVersion(link)
	}
	if inode == nil || !bytes.Equal(file[:], link.Value.Child) {
		return nil, errcode.New(errcode.NotFound, "the trash has no entry %d", link.TrashId)
	}
	if inode.Type == wire.Inode_DIRECTORY && inode.LinkCount > 0 {
		return nil, errcode.New(errcode.NotFound, "the directory of trash entry %d has its name again, because a failback has undone its removal", link.TrashId)
	}
	if inode.LinkCount == maxLinkCount {
		return nil, errcode.New(errcode.TooLarge, "inode %s has %d links", file, inode.LinkCount)
	}
	if _, err := t.getParentOfUnusedName(link.Key); err != nil {
		return nil, err
	}
	inode.TrashState = wire.Inode_NOT_TRASHED
	storeInode(t.tx, address{t.volume, file}, inode)
	t.setEntry(link.Key, link.Value)
	t.deleteTrashRecord(link.TrashId)
	return &wire.InodeView{File: file[:], Inode: t.findInode(file)}, nil
}

func (t treeWriter) resealTrashRecord(reseal *wire.ChangeNamespaceRequest_ResealName) error {
	record := t.findTrashRecord(reseal.TrashId)
	if !bytes.Equal(record.GetChild(), reseal.Value.Child) {
		file, inode := t.findTrashChild(reseal.TrashId)
		if !isTrashVersion(inode) {
			return nil
		}
		if err := t.replaceTrashVersion(record.Id, file, inode, format.FileID(reseal.Value.Child)); err != nil {
			return err
		}
	}
	record.Child, record.SealedName = reseal.Value.Child, reseal.Value.SealedName
	t.tx.Set(t.encodeTrashKey(record.Id), wire.MustMarshal(record))
	return nil
}

// checkNotDeleted keeps a command from leaving records behind the purge of its volume.
func (t treeReader) checkNotDeleted() error {
	if content.IsVolumeDeleted(t.reader, t.volume) {
		return errcode.New(errcode.NotFound, "volume %016x was deleted", uint64(t.volume))
	}
	return validateVolume(uint64(t.volume))
}

// purgeTrash also makes the summary's bounds of the oldest record exact.
func (t treeWriter) purgeTrash(ids []uint64) error {
	if len(ids) > cleanupBatchSize || t.command.ShardCount == 0 {
		return errcode.New(errcode.InvalidArgument, "purge has %d IDs and shard_count %d, expected at most %d and not 0", len(ids), t.command.ShardCount, cleanupBatchSize)
	}
	if err := t.checkNotDeleted(); err != nil {
		return err
	}
	for _, id := range ids {
		t.deleteTrashRecord(id)
	}
	summary := t.loadTrashSummary()
	for _, oldest := range t.scanTrash(summary.FirstId, 1) {
		summary.FirstId, summary.FirstServiceTimeNs = oldest.Id, oldest.ServiceTimeNs
		t.storeTrashSummary(summary)
	}
	return nil
}

func validateTrashPolicy(policy *wire.TrashPolicy) error {
	if count := policy.GetMaxRecordCount(); count == 0 || count > maxTrashRecordCount || policy.MaxBlockCount == 0 {
		return errcode.New(errcode.InvalidArgument, "the trash is limited to %d entries and %d blocks, expected 1 to %d entries and at least 1 block",
			count, policy.GetMaxBlockCount(), maxTrashRecordCount)
	}
	return nil
}

func (t treeWriter) setTrashPolicy(policy *wire.TrashPolicy) error {
	summary := t.loadTrashSummary()
	if err := cmp.Or(validateTrashPolicy(policy), t.checkNotDeleted()); err != nil || proto.Equal(policy, summary.Policy) {
		return err
	}
	if err := checkPolicyVersion(policy, summary.Policy); err != nil {
		return err
	}
	summary.Policy = policy
	t.storeTrashSummary(summary)
	return nil
}

func checkPolicyVersion(next, current *wire.TrashPolicy) error {
	if next.Version != current.Version+1 {
		return errcode.New(errcode.Conflict, "trash policy: version %d does not follow version %d", next.Version, current.Version)
	}
	return nil
}

// deleteTrashSummary ends the purge of a volume.
func (t treeWriter) deleteTrashSummary() {
	if key := encodeVolumePrefix(prefixTrashSummary, uint64(t.volume)); t.tx.Get(key) != nil {
		t.setReclaimableBlockCount(t.loadTrashSummary(), 0)
		t.tx.Delete(key)
	}
}
