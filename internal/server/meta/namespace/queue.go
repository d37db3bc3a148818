package namespace

import (
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/server/kv"
)

// queue is the key prefix of a persistent FIFO of queueItems. Sequences start at 1 and have no gaps,
// so every access is a cached point read. The key that equals the prefix holds the bounds.
type queue []byte

// queueItem is an orphan or a tombstone.
type queueItem struct {
	address
	// trashVersion is that of content.Tombstone.
	trashVersion uint64
}

func getOrphanQueue() queue { return queue{prefixOrphan} }

func getTombstoneQueue(targetShard uint32) queue {
	return binary.BigEndian.AppendUint32([]byte{prefixTombstone}, targetShard)
}

// getBounds returns the sequences of the last removed and the last added item.
func (q queue) getBounds(r kv.Reader) (removed, added uint64) {
	if bounds := r.Get(q); bounds != nil {
		return binary.BigEndian.Uint64(bounds), binary.BigEndian.Uint64(bounds[8:])
	}
	return 0, 0
}

func (q queue) setBounds(tx kv.Writer, removed, added uint64) {
	tx.Set(q, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, removed), added))
}

func (q queue) encodeKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(q), sequence)
}

func (q queue) getItem(r kv.Reader, sequence uint64) queueItem {
	value := r.Get(q.encodeKey(sequence))
	item := queueItem{address: decodeAddress(value)}
	if len(value) > addressSize {
		item.trashVersion = binary.BigEndian.Uint64(value[addressSize:])
	}
	return item
}

func (q queue) addItem(tx kv.Writer, item queueItem) (sequence uint64) {
	removed, added := q.getBounds(tx)
	value := item.appendTo(nil)
	if item.trashVersion != 0 {
		value = binary.BigEndian.AppendUint64(value, item.trashVersion)
	}
	tx.Set(q.encodeKey(added+1), value)
	q.setBounds(tx, removed, added+1)
	return added + 1
}

// removeItems removes up to cleanupBatchSize items with sequences up to throughSequence. It passes
// each to visit, which must not add to q. It reports whether such items remain.
func (q queue) removeItems(tx kv.Writer, throughSequence uint64, visit func(sequence uint64, item queueItem)) (more bool) {
	removed, added := q.getBounds(tx)
	throughSequence = min(throughSequence, added)
	for end := min(throughSequence, removed+cleanupBatchSize); removed < end; {
		removed++
		visit(removed, q.getItem(tx, removed))
		tx.Delete(q.encodeKey(removed))
	}
	q.setBounds(tx, removed, added)
	return removed < throughSequence
}
