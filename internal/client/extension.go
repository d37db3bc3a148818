package client

import (
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// HasExtension reports whether b has a change from NewExtension.
func (b Batch) HasExtension() bool {
	return slices.ContainsFunc(b, func(change Change) bool { return change.mutation.mustExtend })
}

// CommitIntoHoles is like Commit, but an extension may also replace zeros, or what batch itself has written.
// It fails with Conflict, and applies nothing, if an extension would replace other data.
func (v *Volume) CommitIntoHoles(ctx context.Context, id format.FileID, batch Batch) error {
	for isStateFresh := false; ; {
		conflict := v.Commit(ctx, id, batch)
		if !errors.Is(conflict, errcode.Conflict) {
			return conflict
		}
		batch = slices.Clone(batch)
		relaxedCount, err := v.relaxExtensions(ctx, id, batch)
		if err != nil {
			return err
		}
		// The first conflict can come from a cached length, which relaxExtensions has refreshed.
		if relaxedCount == 0 && isStateFresh {
			return conflict
		}
		isStateFresh = relaxedCount == 0
	}
}

// relaxExtensions turns into plain writes the extensions of batch that start within the file and replace no
// data of another client.
func (v *Volume) relaxExtensions(ctx context.Context, id format.FileID, batch Batch) (relaxedCount int, err error) {
	var writtenEnd int64
	var isTruncated bool
	for index := range batch {
		m := &batch[index].mutation
		isRelaxed := m.mustExtend && (isTruncated || m.offset < writtenEnd)
		if m.mustExtend && !isRelaxed {
			replaced := make([]byte, len(m.data))
			byteCount, err := v.ReadAt(ctx, id, replaced, m.offset)
			if err != nil {
				return 0, err
			}
			if slices.Max(replaced) != 0 {
				return 0, errcode.New(errcode.Conflict, "a write of %d bytes at offset %d of file %v may be an append, and another client has put data there", len(m.data), m.offset, id)
			}
			isRelaxed = byteCount > 0
		}
		if isRelaxed {
			m.mustExtend = false
			relaxedCount++
		}
		isTruncated = isTruncated || m.kind == kindTruncate
		if m.kind == kindWrite {
			writtenEnd = max(writtenEnd, m.offset+int64(len(m.data)))
		}
	}
	return relaxedCount, nil
}
