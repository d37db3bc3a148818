package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestCombinedCommitIsOwnOnlyIfAllItsOperationsAre(t *testing.T) {
	const own, other = 1, 2
	for sessions, expected := range map[[2]uint64]bool{{own, own}: true, {own, other}: false, {other, other}: false} {
		request := &wire.CommitRequest{Operation: &wire.OperationID{Session: own}}
		for _, session := range sessions {
			request.Combined = append(request.Combined, &wire.CombinedOperation{Operation: &wire.OperationID{Session: session}})
		}
		var changes ownChanges
		changes.finishCommit(changes.beginCommit(), request, &wire.CommitResponse{Status: wire.CommitResponse_COMMITTED, State: &wire.FileState{Generation: 2}})
		isOwn, _ := changes.includesRun(generationRun{1, 2})
		require.Equal(t, expected, isOwn, "sessions %v", sessions)
	}
}
