package lock

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

func TestRecoveryAfterDropBesideTentativeRecord(t *testing.T) {
	const holderSession, contenderSession, recoverySession = 1, 2, 3
	fileID := format.FileID{1, 2, 3}
	newRequest := func(sessionID, sequence uint64) *wire.UpdateLocksRequest {
		operation := &wire.OperationID{Session: sessionID, Sequence: sequence, Nonce: 1}
		return &wire.UpdateLocksRequest{Volume: 1, File: fileID[:], Operation: operation, SealedLocks: []byte("locks")}
	}
	for name, test := range map[string]struct {
		checkTentative, isContenderLive bool
		expectedErr                     error
	}{
		"live contender":    {checkTentative: true, isContenderLive: true, expectedErr: errcode.LockLost},
		"expired contender": {checkTentative: true},
		"command of feature level 1 keeps its effect": {isContenderLive: true},
	} {
		t.Run(name, func(t *testing.T) {
			db, err := kv.Open(vfs.NewMem(), "db", kv.Options{MemoryBytes: 1 << 20})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, db.Close()) })
			var recoveryErr error
			require.NoError(t, db.Store(1).Update(1, 1, func(tx kv.Writer) {
				applyRequest := func(request *wire.UpdateLocksRequest) *wire.UpdateLocksResponse {
					response, err := Update(tx, nil, request)
					require.NoError(t, err)
					return response
				}
				require.True(t, applyRequest(newRequest(holderSession, 1)).Stored)
				tentative := newRequest(contenderSession, 1)
				tentative.AllowTentative = true
				require.True(t, applyRequest(tentative).Tentative) // This reply is lost.

				liveSessions := &wire.LiveSessions{Version: 1, HighestId: recoverySession, Ids: []uint64{recoverySession}}
				if test.isContenderLive {
					liveSessions.Ids = []uint64{contenderSession, recoverySession}
				}
				require.NoError(t, session.SetLiveSessions(tx, liveSessions))
				key, err := Validate(tentative)
				require.NoError(t, err)
				command := &wire.DropLocksCommand{Session: holderSession, FileKeys: [][]byte{key.Encode()}, AddTombstones: true, CheckTentative: test.checkTentative}
				require.NoError(t, Drop(tx, nil, command))

				if test.isContenderLive {
					require.Nil(t, FindRecord(applyRequest(tentative).Table, holderSession))
					confirmation, unlock := newRequest(contenderSession, 2), newRequest(contenderSession, 3)
					confirmation.Release, unlock.Release, unlock.SealedLocks = true, true, nil
					require.True(t, applyRequest(confirmation).Stored)
					require.True(t, applyRequest(unlock).Stored)
				}
				recovery := newRequest(recoverySession, 1)
				recovery.PreviousSession = holderSession
				_, recoveryErr = Update(tx, nil, recovery)
			}))
			require.ErrorIs(t, recoveryErr, test.expectedErr)
		})
	}
}
