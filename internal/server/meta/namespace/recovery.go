package namespace

import (
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// RenumberTombstones moves each queue of tombstones above the sequences that its target may have seen before a
// recovery. The target would skip those.
func RenumberTombstones(tx kv.Writer, recoveryNumber uint32) {
	base := format.GetRecoveryBase(recoveryNumber)
	for target := uint32(1); target < topology.MaxGroupCount; target++ {
		pending := getTombstoneQueue(target)
		removed, added := pending.getBounds(tx)
		pending.setBounds(tx, base, base)
		for sequence := removed + 1; sequence <= added; sequence++ {
			pending.addItem(tx, pending.getItem(tx, sequence))
			tx.Delete(pending.encodeKey(sequence))
		}
	}
}

// getChangeIndex returns the value of wire.Inode.ChangeIndex for a change, which no lost entry has had.
func (t treeWriter) getChangeIndex() uint64 {
	return format.GetRecoveryBase(t.entry.GetRecoveryNumber()) + t.entry.Index
}
