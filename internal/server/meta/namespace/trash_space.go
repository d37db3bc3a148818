package namespace

// A snapshot retains the blocks of every file whose inode it has, including one that is already trashed. The other
// trashed blocks are reclaimable. They are summed by Inode.trash_snapshot, so that creating or dropping a snapshot
// changes no inode.
//
// The mirror copies no file without a name. So from feature level 4 on, a hidden snapshot retains only those that have one in it.
// The sums do not tell those apart, and a shortage of space searches the records instead.

import (
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/snapshot"
)

// GetTrashBlocks returns the reclaimable blocks of all TRASHED inodes of a shard.
func GetTrashBlocks(r kv.Reader) uint64 { return loadCounter(r, []byte{prefixTrashBlocks}) }

func loadCounter(r kv.Reader, key []byte) uint64 {
	if value := r.Get(key); value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// addToCounter subtracts if delta has wrapped.
func addToCounter(tx kv.Writer, key []byte, delta uint64) {
	if count := loadCounter(tx, key) + delta; count == 0 {
		tx.Delete(key)
	} else {
		tx.Set(key, binary.BigEndian.AppendUint64(nil, count))
	}
}

func (t treeReader) encodeTrashSnapshotKey(snapshotID uint64) []byte {
	return binary.BigEndian.AppendUint64(encodeVolumePrefix(prefixTrashSnapshot, uint64(t.volume)), snapshotID)
}

func (t treeReader) getNewestSnapshotID() uint64 {
	fence := content.LoadVolumeFence(t.reader, t.volume)
	return fence.GetNewestID()
}

// getNewestRetainingID returns the newest snapshot that excludes the files that it has from scope.
func (t treeReader) getNewestRetainingID(scope recordScope) uint64 {
	if scope == mirroredRecords {
		return snapshot.FindNewestVisible(t.reader, uint64(t.volume))
	}
	return t.getNewestSnapshotID()
}

// countTrashBlocks returns the blocks of the trashed inodes in scope, which is not allRecords. For mirroredRecords it is an upper bound.
func (t treeReader) countTrashBlocks(scope recordScope) (blockCount uint64) {
	t.reader.Scan(t.encodeTrashSnapshotKey(t.getNewestRetainingID(scope)), kv.GetPrefixEnd(encodeVolumePrefix(prefixTrashSnapshot, uint64(t.volume))), func(_, value []byte) bool {
		blockCount += binary.BigEndian.Uint64(value)
		return true
	})
	return blockCount
}

// canFreeBlocks reports whether an inode that exists is a regular file in scope. The record of a directory frees
// nothing, and its entries need it for their paths.
func (t treeReader) canFreeBlocks(file format.FileID, scope recordScope) bool {
	if t.findInode(file).GetType() != wire.Inode_FILE {
		return false
	}
	if scope == mirroredRecords {
		return !t.isRetainedBySnapshot(file)
	}
	newestID := t.getNewestSnapshotID()
	return newestID == 0 || snapshot.FindNewestWithout(t.reader, uint64(t.volume), t.encodeKey(prefixInode, file)) >= newestID
}

// isRetainedBySnapshot reports whether a visible snapshot has the inode of file, or a hidden one has a name for it.
func (t treeReader) isRetainedBySnapshot(file format.FileID) bool {
	return snapshot.ContainsValue(t.reader, uint64(t.volume), t.encodeKey(prefixInode, file), func(id uint64, inode []byte) bool {
		return !format.IsHiddenSnapshot(id) || wire.DecodeStored[wire.Inode](inode).LinkCount > 0
	})
}

// setTrashBlockCount changes inode, which the caller stores, and the totals.
func (t treeWriter) setTrashBlockCount(inode *wire.Inode, blockCount uint64) {
	delta := blockCount - inode.TrashBlockCount
	if delta == 0 {
		return
	}
	summary := t.loadTrashSummary()
	inode.TrashBlockCount, summary.BlockCount = blockCount, summary.BlockCount+delta
	addToCounter(t.tx, t.encodeTrashSnapshotKey(inode.TrashSnapshot), delta)
	if inode.TrashSnapshot >= t.getNewestSnapshotID() {
		t.setReclaimableBlockCount(summary, summary.ReclaimableBlockCount+delta)
	}
	t.storeTrashSummary(summary)
}

// setReclaimableBlockCount changes summary, which the caller stores, and the total of the shard.
func (t treeWriter) setReclaimableBlockCount(summary *wire.TrashSummary, blockCount uint64) {
	addToCounter(t.tx, []byte{prefixTrashBlocks}, blockCount-summary.ReclaimableBlockCount)
	summary.ReclaimableBlockCount = blockCount
}

// RecountReclaimableTrash must follow each change of a volume's snapshots. It writes nothing if the trash has no blocks.
func RecountReclaimableTrash(tx kv.Writer, volume format.VolumeID) {
	t := newTreeWriter(tx, volume, consensus.Entry{})
	blockCount := t.countTrashBlocks(reclaimableRecords)
	if summary := t.loadTrashSummary(); summary.ReclaimableBlockCount != blockCount {
		t.setReclaimableBlockCount(summary, blockCount)
		t.storeTrashSummary(summary)
	}
}

// retainedRange says that no record below endID can free blocks while the volume has these snapshots.
type retainedRange struct {
	snapshotIDs []uint64
	endID       uint64
}

type retainedRangeKey struct {
	volume uint64
	scope  recordScope
}

// findFirstReclaimableID returns a lower bound of the IDs of the records that can free blocks. It continues the
// search of the previous call, so that a long one that outlasts its request is not repeated.
func (s *service) findFirstReclaimableID(volume uint64, scope recordScope) (_ uint64, err error) {
	key := retainedRangeKey{volume, scope}
	stored, _ := s.retainedRanges.Load(key)
	retained, _ := stored.(retainedRange)
	for more := true; more && err == nil; s.retainedRanges.Store(key, retained) {
		err = s.readLocalTrash(volume, func(t treeReader) {
			if ids := snapshot.ListIDs(t.reader, volume); !slices.Equal(ids, retained.snapshotIDs) {
				retained = retainedRange{snapshotIDs: ids}
			}
			records := t.scanTrash(max(retained.endID, t.loadTrashSummary().FirstId), viewsPerLock)
			more = len(records) == viewsPerLock
			for _, record := range records {
				if t.canFreeBlocks(format.FileID(record.Child), scope) {
					more = false
					return
				}
				retained.endID = record.Id + 1
			}
		})
	}
	return retained.endID, err
}
