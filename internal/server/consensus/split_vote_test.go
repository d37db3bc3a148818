package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestConstantPreVotesSuspendFewTicks(t *testing.T) {
	const tickCount = 80
	e := &elector{group: &Group{}}
	var yieldCount, contestCount int
	for ; e.group.tickCount < tickCount; e.group.tickCount++ {
		e.recordPreVote(&wire.RaftMessage{Type: int32(raftpb.MsgPreVoteResp)})
		e.recordPreVote(&wire.RaftMessage{Type: int32(raftpb.MsgPreVote)})
		if e.group.tickCount < e.yieldEndTick {
			yieldCount++
		}
		if e.group.tickCount < e.contestEndTick {
			contestCount++
		}
	}
	require.Equal(t, tickCount/4, yieldCount)
	require.Equal(t, tickCount/4, contestCount)
}
