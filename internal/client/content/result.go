package content

import (
	"context"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// sealResult returns the outcome that the shard stores for a mutation: an append's sealed offset,
// and nothing for the other kinds.
func sealResult(keys *session.FileKeys, id *wire.OperationID, kind mutationKind, offset int64) []byte {
	if kind != kindAppend {
		return nil
	}
	return keys.SealMessage(seal.PurposeResult, binary.BigEndian.AppendUint64(nil, uint64(offset)), session.GetSealContext(id))
}

// openResult returns the offset at which m took effect. The mutation has applied by now, so a
// failure must not read as a refusal.
func (f *file) openResult(ctx context.Context, id *wire.OperationID, m *mutation, sealed []byte) (offset int64, err error) {
	if m.kind != kindAppend {
		return m.offset, nil
	}
	err = f.UseKeys(ctx, func(keys *seal.FileKeys) error {
		plaintext, err := keys.OpenMessage(seal.PurposeResult, sealed, session.GetSealContext(id))
		if err != nil {
			return err
		}
		if len(plaintext) != 8 {
			return errcode.New(errcode.Corrupt, "append result has %d bytes, expected 8", len(plaintext))
		}
		offset = int64(binary.BigEndian.Uint64(plaintext))
		return nil
	})
	if err != nil {
		return 0, errcode.NewOutcomeUnknown(err)
	}
	return offset, nil
}
