package client

import (
	"context"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// getSealContext returns the associated data that binds a message to an operation.
func getSealContext(id *wire.OperationID) []byte {
	data := make([]byte, 0, 28)
	data = binary.BigEndian.AppendUint64(data, id.GetSession())
	data = binary.BigEndian.AppendUint32(data, id.GetSlot())
	data = binary.BigEndian.AppendUint64(data, id.GetSequence())
	return binary.BigEndian.AppendUint64(data, id.GetNonce())
}

// sealResult returns the outcome that the shard stores for a mutation: an append's sealed offset,
// and nothing for the other kinds.
func sealResult(keys *fileKeys, id *wire.OperationID, kind mutationKind, offset int64) []byte {
	if kind != kindAppend {
		return nil
	}
	return keys.SealMessage(seal.PurposeResult, binary.BigEndian.AppendUint64(nil, uint64(offset)), getSealContext(id))
}

// openResult returns the offset at which m took effect. The mutation has applied by now, so a
// failure must not read as a refusal.
func (f *file) openResult(ctx context.Context, id *wire.OperationID, m *mutation, sealed []byte) (offset int64, err error) {
	if m.kind != kindAppend {
		return m.offset, nil
	}
	err = f.useKeys(ctx, func(keys *seal.FileKeys) error {
		plaintext, err := keys.OpenMessage(seal.PurposeResult, sealed, getSealContext(id))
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
		return 0, newOutcomeUnknown(err)
	}
	return offset, nil
}
