package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

func TestRetainedOutcomeIsExactOrUnknown(t *testing.T) {
	for name, dropSession := range map[string]func(kv.Writer) error{
		"age": func(tx kv.Writer) error {
			return SetLiveSessions(tx, &wire.LiveSessions{Version: 3, HighestId: 3, Ids: []uint64{3}, ServiceTimeNs: 1 + int64(outcomeRetention)})
		},
		"size": func(tx kv.Writer) error {
			Record(tx, newOperation(3, 1), make([]byte, maxRetainedBytes))
			defer Forget(tx, 3)
			return SetLiveSessions(tx, &wire.LiveSessions{Version: 3, HighestId: 3, ServiceTimeNs: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runUpdate(t, func(tx kv.Writer) {
				require.NoError(t, SetLiveSessions(tx, &wire.LiveSessions{Version: 1, HighestId: 3, Ids: []uint64{1, 2, 3}}))
				Record(tx, newOperation(1, 5), []byte("result"))
				require.NoError(t, SetLiveSessions(tx, &wire.LiveSessions{Version: 2, HighestId: 3, Ids: []uint64{3}, ServiceTimeNs: 1}))
				Forget(tx, 1)
				require.Empty(t, ListExpired(tx, 0, 1))
				for operation, expected := range map[*wire.OperationID]string{newOperation(1, 5): "result", newOperation(1, 6): "", newOperation(2, 1): ""} {
					reply, err := Abort(tx, operation)
					require.NoError(t, err)
					require.Equal(t, expected != "", reply.Applied)
					require.Equal(t, expected, string(reply.SealedResult))
					_, _, err = Begin(tx, operation)
					require.ErrorIs(t, err, errcode.SessionExpired)
				}
				for _, operation := range []*wire.OperationID{newOperation(1, 4), {Session: 1, Slot: 3, Sequence: 5, Nonce: 1}} {
					_, err := Abort(tx, operation)
					require.ErrorIs(t, err, errcode.SessionExpired)
				}

				require.NoError(t, dropSession(tx))
				_, err := Abort(tx, newOperation(1, 5))
				require.ErrorIs(t, err, errcode.SessionExpired)
				require.Nil(t, tx.Get(makeSlotKey(1, 3)))
				require.Zero(t, loadRetentionQueue(tx).byteCount)
			})
		})
	}
}

func TestAbortAnswersForSessionThatShardNeverSawAlive(t *testing.T) {
	runUpdate(t, func(tx kv.Writer) {
		setLiveSessions := func(version, highestID uint64, serviceTime time.Duration, isTracking bool) {
			require.NoError(t, SetLiveSessions(tx, &wire.LiveSessions{Version: version, HighestId: highestID, ServiceTimeNs: int64(serviceTime), TracksDroppedSessions: isTracking}))
		}
		requireOutcome := func(id uint64, isApplied bool) {
			reply, err := Abort(tx, newOperation(id, 1))
			require.NoError(t, err)
			require.Equal(t, isApplied, reply.Applied)
		}
		requireUnknownOutcome := func(id uint64) {
			_, err := Abort(tx, newOperation(id, 1))
			require.ErrorIs(t, err, errcode.SessionExpired)
		}
		setLiveSessions(1, 1, 1, false)
		requireUnknownOutcome(1)

		Record(tx, newOperation(3, 1), nil)
		setLiveSessions(2, 4, 1, true)
		Forget(tx, 3)
		requireUnknownOutcome(1)
		requireOutcome(2, false)
		requireOutcome(3, true)

		setLiveSessions(3, 5, 1+outcomeRetention, true)
		requireUnknownOutcome(3)
		requireOutcome(4, false)
	})
}
