package client

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/seal"
)

// WriteAt atomically writes data at offset. A gap after the old end of the file reads as zeros.
func (v *Volume) WriteAt(ctx context.Context, id format.FileID, data []byte, offset int64) error {
	m := mutation{kind: kindWrite, offset: offset, data: data}
	if len(data) == 0 {
		return m.validate()
	}
	_, err := v.mutate(ctx, &transaction{file: v.getFile(id), own: m})
	return err
}

// Append atomically writes data at the end of the file, and returns the offset of its first byte.
func (v *Volume) Append(ctx context.Context, id format.FileID, data []byte) (int64, error) {
	if len(data) == 0 {
		info, err := v.StatContent(ctx, id)
		return info.Size, err
	}
	return v.mutate(ctx, &transaction{file: v.getFile(id), own: mutation{kind: kindAppend, data: data}})
}

// Truncate atomically sets the length of the file. Added bytes read as zeros.
func (v *Volume) Truncate(ctx context.Context, id format.FileID, length int64) error {
	_, err := v.mutate(ctx, &transaction{file: v.getFile(id), own: mutation{kind: kindTruncate, offset: length}})
	return err
}

// createContent commits generation 1 of a new file, which a directory must then link.
func (v *Volume) createContent(ctx context.Context, id format.FileID, data []byte) (ContentInfo, error) {
	t := &transaction{file: v.getFile(id), own: mutation{kind: kindWrite, data: data}, isCreation: true}
	if len(data) == 0 {
		t.own.kind = kindTruncate
	}
	if _, err := v.mutate(ctx, t); err != nil {
		return ContentInfo{}, err
	}
	if state := t.file.lastState.Load(); state != nil {
		return state.ContentInfo, nil
	}
	return v.StatContent(ctx, id)
}

// mutate runs a transaction as one operation, and returns the offset at which it took effect.
func (v *Volume) mutate(ctx context.Context, t *transaction) (int64, error) {
	if err := t.own.validate(); err != nil {
		return 0, err
	}
	for {
		op, err := v.client.beginOperation(ctx, t.file.shard)
		if err != nil {
			return 0, err
		}
		t.operation, t.interior = op, nil
		var sealedResult []byte
		err = v.client.retryUnreachable(ctx, func() error {
			// Servers refuse a put or submission under a retired key epoch.
			return t.file.useKeys(ctx, func(*seal.FileKeys) (err error) {
				if sealedResult, err = t.run(ctx); errors.Is(err, errcode.StaleKeyEpoch) {
					t.interior = nil
				}
				return err
			})
		})
		if err == nil {
			op.finish()
		} else if sealedResult, err = op.abandon(ctx, err); errors.Is(err, errSessionReplaced) {
			continue
		} else if err != nil {
			return 0, err
		}
		return t.file.openResult(ctx, op.id, &t.own, sealedResult)
	}
}
