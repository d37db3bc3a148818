package namespace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

func TestRetentionCountsServiceTime(t *testing.T) {
	for _, beginsBelowLevel2 := range []bool{false, true} {
		s := newTestShard()
		require.NoError(t, s.applyChange(makeCreate(2, wire.Inode_FILE, nil)))
		require.NoError(t, updateHolds(s, &wire.UpdateHoldsRequest{Volume: testVolume, Session: 1, Retain: true}).err)
		require.NoError(t, session.SetLiveSessions(s, &wire.LiveSessions{Version: 1, HighestId: 1}))
		if beginsBelowLevel2 {
			s.applyCommand(encodeSessionRelease())
		}
		for _, serviceTime := range []time.Duration{time.Hour, 0, wire.HoldRetention, wire.HoldRetention + time.Hour} {
			s.index += uint64(10 * wire.HoldRetention.Seconds()) // The wall time of a command is its index.
			s.applyCommand(encodeCommand(&wire.NamespaceCommand{Command: &wire.NamespaceCommand_ReleaseSession{ReleaseSession: 1}, ServiceTimeNs: int64(serviceTime)}))
			s.applyCommand(encodeReclaim(100))
			require.Equal(t, serviceTime <= wire.HoldRetention, s.hasInode(2), "at service time %v", serviceTime)
		}
	}
}

func TestOnlyItsOwnerEndsARetention(t *testing.T) {
	for _, caller := range []string{"owner", "other"} {
		s := newTestShard()
		require.NoError(t, s.applyChange(makeCreate(2, wire.Inode_FILE, nil)))
		require.NoError(t, updateHolds(s, &wire.UpdateHoldsRequest{Volume: testVolume, Session: 1, Retain: true, OwnerTag: computeOwnerTag("owner")}).err)
		require.NoError(t, session.SetLiveSessions(s, &wire.LiveSessions{Version: 1, HighestId: 1}))
		require.NoError(t, updateHolds(s, &wire.UpdateHoldsRequest{Volume: testVolume, Session: 2, PreviousSession: 1, OwnerTag: computeOwnerTag(caller)}).err)
		s.applyCommand(encodeSessionRelease())
		s.index += uint64(time.Hour.Seconds())
		s.applyCommand(encodeReclaim(100))
		require.Equal(t, caller != "owner", s.hasInode(2), caller)
	}
}

func TestHoldSequenceIsDeletedWithItsSession(t *testing.T) {
	s := newTestShard()
	require.NoError(t, updateHolds(s, &wire.UpdateHoldsRequest{Volume: 1, Session: 1, Sequence: 2}).err)
	require.EqualValues(t, 2, updateHolds(s, &wire.UpdateHoldsRequest{Volume: 1, Session: 1, Sequence: 1}).minSequence)
	require.NoError(t, session.SetLiveSessions(s, &wire.LiveSessions{Version: 1, HighestId: 1}))
	releaseSessionHolds(s, 1, cleanupTime{})
	require.Zero(t, findNextHolder(s, 0))
	require.Zero(t, session.GetUsage(s, 0))
}
