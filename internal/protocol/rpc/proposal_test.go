package rpc_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

func TestTransientErrorOfProposedMutationIsUnavailable(t *testing.T) {
	for name, c := range map[string]struct {
		isProposed         bool
		returned, expected errcode.Code
	}{
		"deposed leader":           {true, errcode.NotLeader, errcode.Unavailable},
		"overload in a later step": {true, errcode.Overloaded, errcode.Unavailable},
		"state machine refuses":    {true, errcode.Exists, errcode.Exists},
		"redirect":                 {false, errcode.NotLeader, errcode.NotLeader},
		"overload":                 {false, errcode.Overloaded, errcode.Overloaded},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				method := testMethod.AsMutation().WithMutationID(make([]byte, rpc.MutationIDSize))
				method.HandleMutation(f.server, func(_ context.Context, origin *rpc.Mutation, _ rpc.Peer, _ *message) (*message, error) {
					if c.isProposed {
						origin.RecordProposal()
					}
					return nil, &errcode.Error{Code: c.returned, Redirect: "meta2:1"}
				})
				var received *errcode.Error
				require.ErrorAs(t, f.call(t.Context(), method, 1), &received)
				require.Equal(t, c.expected, received.Code)
				require.Equal(t, "meta2:1", received.Redirect)
			})
		})
	}
}
