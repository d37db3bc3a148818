package cluster

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/kv"
)

func TestOneClientCannotTakeEverySession(t *testing.T) {
	db, err := kv.Open(vfs.NewMem(), "db", kv.Options{})
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.Store(0).Update(1, 1, func(tx kv.Writer) {
		var err error
		for err == nil {
			_, err = applyOpenSession(tx, "first")
		}
		assert.ErrorIs(t, err, errcode.Overloaded)
		assert.EqualValues(t, MaxSessions/4*3, sessionCount.get(tx))
		applyEndSessions(tx, []uint64{1})
		for _, owner := range []string{"first", "second"} {
			_, err = applyOpenSession(tx, owner)
			assert.NoError(t, err, owner)
		}
	}))
}
