package mutation_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/mutation"
)

func TestIDIsRefusedOnceItsRecordIsDeleted(t *testing.T) {
	db, err := kv.Open(vfs.NewMem(), "db", kv.Options{})
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.Store(0).Update(1, 1, func(tx kv.Writer) {
		applied, pending := mutation.NewID(tx), mutation.NewID(tx)
		mutation.Record(tx, applied, []byte("result"))
		for range mutation.MaxRecords - 1 {
			mutation.Record(tx, mutation.NewID(tx), nil)
		}
		result, err := mutation.FindResult(tx, applied)
		assert.NoError(t, err)
		assert.Equal(t, "result", string(result))
		result, err = mutation.FindResult(tx, pending)
		assert.NoError(t, err)
		assert.Nil(t, result)

		mutation.Record(tx, mutation.NewID(tx), nil)
		for _, id := range [][]byte{applied, pending} {
			_, err = mutation.FindResult(tx, id)
			assert.ErrorIs(t, err, errcode.OutcomeUnknown)
		}
		keyCount := 0
		tx.Scan(nil, nil, func(_, _ []byte) bool { keyCount++; return true })
		assert.Equal(t, 2*mutation.MaxRecords+1, keyCount)
	}))
}
