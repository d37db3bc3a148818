package content

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// draft is the result of applying mutations to a base in memory. It does no I/O.
type draft struct {
	base   *base
	length int64
	// blocks holds the plaintext of each block to write. It can alias a mutation's data, so a block
	// is replaced and never modified.
	blocks  blockList
	buffers *blockBuffers
	// truncatedBlockCount is the lowest block count that a truncate set, or 0.
	truncatedBlockCount uint64
	// hasEdge is set if the commit must write the edge block and reseal the length.
	hasEdge bool
	// hole is the blocks that a kindZero removes, or nil.
	hole *wire.BlockRange
	// lastMerged is the last result of mergeBlock. It is the exception: a write at the end modifies it.
	lastMerged []byte
	// appliedCount is the number of mutations in the draft.
	appliedCount int
}

func newDraft(base *base, buffers *blockBuffers) *draft {
	return &draft{base: base, length: base.state.Size, buffers: buffers}
}

// apply adds a mutation and returns the offset at which it took effect. After an error the draft is
// unchanged.
func (d *draft) apply(m mutation) (offset int64, err error) {
	if m.kind == kindAppend {
		m.offset = d.length
	}
	if err := m.validate(); err != nil {
		return 0, err
	}
	if m.mustExtend && m.offset != d.length {
		return 0, errcode.New(errcode.Conflict, "a write that may be an append has offset %d, and another client has changed the length to %d", m.offset, d.length)
	}
	switch m.kind {
	case kindTruncate:
		err = d.truncate(m.offset)
	case kindZero:
		err = d.zero(m)
	case kindEdit:
		err = d.edit(m)
	default:
		err = d.write(m)
	}
	if err == nil {
		d.appliedCount++
	}
	return m.offset, err
}

// isPureTruncate reports whether the draft is one truncate and nothing else.
func (d *draft) isPureTruncate() bool { return d.appliedCount == 1 && d.truncatedBlockCount != 0 }

func (d *draft) write(m mutation) error {
	first, last := m.getBoundaryBlocks()
	data, offset, end := m.data, m.offset, m.getEnd()
	firstBlock, err := d.mergeBlock(first, data, offset)
	if err != nil {
		return err
	}
	lastBlock := firstBlock
	if last != first {
		if lastBlock, err = d.mergeBlock(last, data, offset); err != nil {
			return err
		}
	}
	written := d.blocks.replaceRange(first, last+1)
	written[0].plaintext, written[last-first].plaintext = firstBlock, lastBlock
	for index := first + 1; index < last; index++ {
		written[index-first].plaintext = data[getBlockOffset(index)-offset:][:format.BlockSize]
	}
	if last >= getBlockIndex(d.length) {
		d.length, d.hasEdge = max(d.length, end), true
		if edge := getBlockIndex(d.length); edge > last {
			d.blocks.setPlaintext(edge, d.buffers.copyPadded(nil))
		}
	}
	return nil
}

// mergeBlock returns a copy of a block with the overlapping part of a write applied.
func (d *draft) mergeBlock(index uint64, data []byte, offset int64) ([]byte, error) {
	var old []byte
	start := getBlockOffset(index)
	// The edge block is required even if data covers all of its bytes. Otherwise servers that withhold it would learn
	// from the outcome where the file ends in it.
	if index == getBlockIndex(d.length) || offset > start || offset+int64(len(data)) < min(start+format.BlockSize, d.length) {
		var err error
		if old, err = d.getBlock(index); err != nil {
			return nil, err
		}
	}
	// No later step of a write at the end can fail.
	if offset != d.length || len(old) == 0 || d.lastMerged == nil || &old[0] != &d.lastMerged[0] {
		d.lastMerged = d.buffers.copyPadded(old)
	}
	copyOverlap(d.lastMerged, start, data, offset)
	return d.lastMerged, nil
}

func (d *draft) truncate(length int64) error {
	var kept []byte
	edge := getBlockIndex(length)
	if keptCount := length - getBlockOffset(edge); keptCount > 0 {
		old, err := d.getBlock(edge)
		if err != nil {
			return err
		}
		kept = old[:min(int(keptCount), len(old))]
	}
	d.blocks = append(d.blocks[:d.blocks.countBelow(edge)], block{index: edge, plaintext: d.buffers.copyPadded(kept)})
	d.length, d.hasEdge = length, true
	if d.truncatedBlockCount == 0 || edge < d.truncatedBlockCount {
		d.truncatedBlockCount = edge + 1
	}
	return nil
}

// getBlock returns the current plaintext of a boundary block, or nil for a hole.
func (d *draft) getBlock(index uint64) ([]byte, error) {
	if found, ok := d.blocks.findBlock(index); ok {
		return found.plaintext, nil
	}
	if d.truncatedBlockCount != 0 && index >= d.truncatedBlockCount {
		return nil, nil
	}
	return d.base.blocks.getPlaintext(index), d.base.damage[index]
}
