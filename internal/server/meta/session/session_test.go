package session

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// runUpdate runs test in an update of an empty store.
func runUpdate(t *testing.T, test func(tx kv.Writer)) {
	db, err := kv.Open(vfs.NewMem(), "db", kv.Options{MemoryBytes: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	require.NoError(t, db.Store(1).Update(1, 1, test))
}

func newOperation(id, sequence uint64) *wire.OperationID {
	return &wire.OperationID{Session: id, Slot: 3, Sequence: sequence, Nonce: 99}
}

func getState(reader kv.Reader, operation *wire.OperationID) State {
	state, _ := GetOutcome(reader, operation)
	return state
}

func TestSlotKeepsLastOutcome(t *testing.T) {
	runUpdate(t, func(tx kv.Writer) {
		_, duplicate, err := Begin(tx, newOperation(1, 5))
		require.NoError(t, err)
		require.False(t, duplicate)
		Record(tx, newOperation(1, 5), []byte("result"))
		Record(tx, newOperation(1, 4), []byte("older"))

		result, duplicate, err := Begin(tx, newOperation(1, 5))
		require.NoError(t, err)
		require.True(t, duplicate)
		require.Equal(t, []byte("result"), result)

		_, _, err = Begin(tx, newOperation(1, 4))
		require.ErrorIs(t, err, errcode.SessionExpired)
		require.Equal(t, Pending, getState(tx, newOperation(1, 6)), "a late duplicate must not end the session")
		require.Equal(t, Pending, getState(tx, &wire.OperationID{Session: 1, Slot: 4, Sequence: 1}))
	})
}

func TestAbort(t *testing.T) {
	runUpdate(t, func(tx kv.Writer) {
		Record(tx, newOperation(1, 5), []byte("result"))
		response, err := Abort(tx, newOperation(1, 5))
		require.NoError(t, err)
		require.True(t, response.Applied)
		require.Equal(t, []byte("result"), response.SealedResult)

		for range 2 {
			response, err = Abort(tx, newOperation(1, 6))
			require.NoError(t, err)
			require.False(t, response.Applied)
		}
		_, _, err = Begin(tx, newOperation(1, 6))
		require.ErrorIs(t, err, errcode.Conflict)

		_, err = Abort(tx, newOperation(1, 5))
		require.ErrorIs(t, err, errcode.SessionExpired, "a forgotten outcome must not be reported as not applied")
	})
}

func TestClonedSessionIsEnded(t *testing.T) {
	runUpdate(t, func(tx kv.Writer) {
		Record(tx, newOperation(1, 5), []byte("result"))
		clone := newOperation(1, 5)
		clone.Nonce++
		result, duplicate, err := Begin(tx, clone)
		require.ErrorIs(t, err, errcode.SessionExpired)
		require.False(t, duplicate)
		require.Nil(t, result)

		require.NoError(t, SetLiveSessions(tx, &wire.LiveSessions{Version: 1, HighestId: 2, Ids: []uint64{1, 2}}))
		require.Equal(t, Expired, getState(tx, newOperation(1, 6)))
		require.Equal(t, []uint64{1}, ListCloned(tx))

		require.NoError(t, SetLiveSessions(tx, &wire.LiveSessions{Version: 2, HighestId: 2, Ids: []uint64{2}}))
		require.Empty(t, ListCloned(tx))
		require.Equal(t, []uint64{1}, ListExpired(tx, 0, 10))
	})
}

func TestExpiry(t *testing.T) {
	runUpdate(t, func(tx kv.Writer) {
		require.NoError(t, SetLiveSessions(tx, &wire.LiveSessions{Version: 1, HighestId: 3, Ids: []uint64{1, 2, 3}}))
		for _, id := range []uint64{1, 2, 4, 9} {
			Record(tx, newOperation(id, 1), nil)
		}
		// Session 3 has no slots, 4 opens and ends between two copies, and 9 is newer than both.
		require.NoError(t, SetLiveSessions(tx, &wire.LiveSessions{Version: 5, HighestId: 5, Ids: []uint64{2, 5}}))
		require.Equal(t, []uint64{1, 4}, ListExpired(tx, 0, 10))
		require.Equal(t, []uint64{4}, ListExpired(tx, 1, 10))

		require.NoError(t, SetLiveSessions(tx, &wire.LiveSessions{Version: 4, HighestId: 4}))
		require.NoError(t, SetLiveSessions(tx, &wire.LiveSessions{Version: 6, HighestId: 5, Ids: []uint64{1, 2, 5}}))
		require.Error(t, SetLiveSessions(tx, &wire.LiveSessions{Version: 7, HighestId: 2}))
		for id, expected := range map[uint64]State{1: Expired, 2: Applied, 3: Expired, 4: Expired, 5: Pending, 9: Applied} {
			Forget(tx, id)
			require.Equal(t, expected, getState(tx, newOperation(id, 1)), "session %d", id)
		}
		require.Empty(t, ListExpired(tx, 0, 10))
		require.Nil(t, tx.Get(makeSlotKey(1, 3)))
	})
}
