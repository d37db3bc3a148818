package namespace

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// cleanupBatchSize bounds the work of one cleanup command, which delays the shard's commits.
const cleanupBatchSize = 128

func reclaimOrphans(tx kv.Writer, entry consensus.Entry, command *wire.NamespaceCommand_ReclaimOrphans) result {
	if command.GetShardCount() == 0 {
		return result{err: errcode.New(errcode.InvalidArgument, "shard count is 0")}
	}
	getShard := format.GetInitialFileShard
	if command.HasAddedShards {
		getShard = format.GetFileShard
	}
	return result{more: getOrphanQueue().removeItems(tx, command.ThroughSequence, func(sequence uint64, orphan queueItem) {
		t, fileShard := newTreeWriter(tx, orphan.volume, entry), getShard(orphan.file, command.ShardCount)
		switch inode := t.findInode(orphan.file); {
		case inode == nil: // The item stands for the contents of a failed creation.
			getTombstoneQueue(fileShard).addItem(tx, orphan)
		case inode.OrphanSequence != sequence: // It gained a link or a hold after it was queued.
		case inode.TrashCount > 0:
			t.trashInode(orphan.file, inode, fileShard)
		default:
			t.deleteInode(orphan.file, inode, fileShard)
		}
	})}
}

func (t treeWriter) deleteInode(file format.FileID, inode *wire.Inode, fileShard uint32) {
	tombstone := queueItem{address: address{t.volume, file}}
	if t.command.GetReleasesUnnamedFiles() && !t.isRetainedBySnapshot(file) {
		tombstone.trashVersion = content.UnnamedTrashVersion
	}
	t.tx.Delete(t.encodeKey(prefixInode, file))
	if key := t.encodeKey(prefixExtendedAttributes, file); t.tx.Get(key) != nil {
		t.tx.Delete(key)
	}
	if inode.Type == wire.Inode_FILE {
		getTombstoneQueue(fileShard).addItem(t.tx, tombstone)
	}
}

// ListTombstones returns, in ascending order, up to limit of the files that targetShard must
// delete, starting above afterSequence.
func ListTombstones(r kv.Reader, targetShard uint32, afterSequence uint64, limit int) []content.Tombstone {
	var tombstones []content.Tombstone
	pending := getTombstoneQueue(targetShard)
	removed, added := pending.getBounds(r)
	for sequence := max(afterSequence, removed); sequence < added && len(tombstones) < limit; {
		sequence++
		item := pending.getItem(r, sequence)
		tombstones = append(tombstones, content.Tombstone{Sequence: sequence, Key: content.FileKey{Volume: item.volume, File: item.file}, TrashVersion: item.trashVersion})
	}
	return tombstones
}

func trimTombstones(tx kv.Writer, entry consensus.Entry, command *wire.NamespaceCommand_TrimTombstones) (more bool) {
	return getTombstoneQueue(command.GetTargetShard()).removeItems(tx, command.GetThroughSequence(), func(sequence uint64, item queueItem) {
		if distance, count := command.ThroughSequence-sequence, uint64(len(command.BlockCounts)); item.trashVersion != 0 && distance < count {
			newTreeWriter(tx, item.volume, entry).recordTrashedContents(item.file, item.trashVersion, command.BlockCounts[count-1-distance])
		}
	})
}
