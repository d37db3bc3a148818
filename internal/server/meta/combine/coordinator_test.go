package combine

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

func TestLeaseOutlastsACommitThatItsHolderRepeats(t *testing.T) {
	for name, test := range map[string]struct {
		response   *wire.CommitResponse
		err        error
		isRepeated bool
	}{
		"not relayed":     {&wire.CommitResponse{Status: wire.CommitResponse_NOT_RELAYED}, nil, true},
		"stale placement": {nil, errcode.StalePlacement, true},
		"overloaded":      {nil, errcode.Overloaded, true},
		"conflict":        {&wire.CommitResponse{Status: wire.CommitResponse_CONFLICT}, nil, false},
		"deleted file":    {nil, errcode.FileDeleted, false},
	} {
		c, key, request := NewCoordinator(content.Shard{}, nil), content.FileKey{}, &wire.CommitRequest{}
		c.updateQueue(key, true, func(q *queue) { request.Lease = q.startLease(nil).grant.Lease })
		replied := make(chan struct{})
		finish, admitted := c.Admit(key, request, func(*wire.CommitResponse, error) { close(replied) })
		require.True(t, admitted)
		finish(test.response, test.err)
		<-replied
		assert.Equal(t, test.isRepeated, c.getQueue(key, false) != nil, name)
	}
}
