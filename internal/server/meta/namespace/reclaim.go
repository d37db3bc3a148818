package namespace

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// cleanupBatchSize bounds the work of one cleanup command, which delays the shard's commits.
const cleanupBatchSize = 128

func reclaimOrphans(tx kv.Writer, command *wire.NamespaceCommand_ReclaimOrphans) result {
	if command.GetShardCount() == 0 {
		return result{err: errcode.New(errcode.InvalidArgument, "shard count is 0")}
	}
	getShard := format.GetInitialFileShard
	if command.HasAddedShards {
		getShard = format.GetFileShard
	}
	return result{more: getOrphanQueue().removeItems(tx, command.ThroughSequence, func(sequence uint64, orphan address) {
		// An item without an inode stands for the contents of a failed creation.
		inode := treeReader{tx, orphan.volume}.findInode(orphan.file)
		if inode != nil {
			if inode.OrphanSequence != sequence {
				return // It gained a link or a hold after it was queued.
			}
			tx.Delete(orphan.encodeKey(prefixInode))
			if key := orphan.encodeKey(prefixExtendedAttributes); tx.Get(key) != nil {
				tx.Delete(key)
			}
		}
		if inode == nil || inode.Type == wire.Inode_FILE {
			getTombstoneQueue(getShard(orphan.file, command.ShardCount)).addItem(tx, orphan)
		}
	})}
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
		tombstones = append(tombstones, content.Tombstone{Sequence: sequence, Key: content.FileKey{Volume: item.volume, File: item.file}})
	}
	return tombstones
}

func trimTombstones(tx kv.Writer, command *wire.NamespaceCommand_TrimTombstones) (more bool) {
	return getTombstoneQueue(command.GetTargetShard()).removeItems(tx, command.GetThroughSequence(), func(uint64, address) {})
}
