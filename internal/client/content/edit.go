package content

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// BlockEditor changes the contents of a block in place. They end with the file, and so can be empty. It is
// called once per attempt to commit, and returns Conflict to refuse the contents.
type BlockEditor func(index uint64, contents []byte) error

// EditBlocks atomically reads, edits and writes up to MaxBatchLength consecutive blocks. It never changes the
// length, and skips the blocks past the edge. If edit fails, nothing changes. sinceGeneration is as in
// CommitIfPrivate, or 0 for no condition.
func (s *Store) EditBlocks(ctx context.Context, id format.FileID, firstBlock uint64, blockCount int, sinceGeneration uint64, edit BlockEditor) error {
	if blockCount < 1 || blockCount > MaxBatchLength {
		return errcode.New(errcode.InvalidArgument, "edit has %d blocks, expected 1 to %d", blockCount, MaxBatchLength)
	}
	mutations := make([]mutation, blockCount)
	for index := range mutations {
		mutations[index] = mutation{kind: kindEdit, offset: getBlockOffset(firstBlock + uint64(index)), edit: edit}
	}
	t := s.newTransaction(id, mutations...)
	t.condition = generationCondition{plaintextGeneration: sinceGeneration, allowsOwnChanges: true}
	_, err := t.run(ctx)
	return err
}

// edit applies a kindEdit. An edit of a block past the edge is skipped, which is right only if the base's length
// is still current. The draft therefore rewrites the edge block unchanged, so that the commit check verifies it.
func (d *draft) edit(m mutation) error {
	edge := getBlockIndex(d.length)
	index := min(getBlockIndex(m.offset), edge)
	old, err := d.getBlock(index)
	if err != nil {
		return err
	}
	edited := newPlaintext()
	copy(edited, old)
	if m.offset <= d.length {
		if err := m.edit(index, edited[:min(d.length-m.offset, format.BlockSize)]); err != nil {
			return err
		}
	}
	d.blocks.setPlaintext(index, edited)
	d.hasEdge = d.hasEdge || index == edge
	return nil
}

// isRefusedEdit reports whether err is a BlockEditor's refusal, which a stale base can cause.
func (t *transaction) isRefusedEdit(err error) bool {
	return t.mutations[0].kind == kindEdit && errcode.GetCode(err) == errcode.Conflict
}
