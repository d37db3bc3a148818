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
		isMutation, isProposed bool
		returned, expected     errcode.Code
	}{
		"deposed leader":           {true, true, errcode.NotLeader, errcode.Unavailable},
		"overload in a later step": {true, true, errcode.Overloaded, errcode.Unavailable},
		"state machine refuses":    {true, true, errcode.Exists, errcode.Exists},
		"redirect":                 {true, false, errcode.NotLeader, errcode.NotLeader},
		"overload":                 {true, false, errcode.Overloaded, errcode.Overloaded},
		"other method":             {false, true, errcode.NotLeader, errcode.NotLeader},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				method := testMethod
				if c.isMutation {
					method = method.AsMutation().WithMutationID(make([]byte, rpc.MutationIDSize))
				}
				method.Handle(f.server, func(ctx context.Context, _ rpc.Peer, _ *message) (*message, error) {
					if c.isProposed {
						rpc.RecordProposal(ctx)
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
