package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The handler blocks the connection's executor, so only the server's kernel responds.
func TestSaturatedServerKeepsItsConnections(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	authority := newAuthority(t)
	f := newTLSFixture(t, issueConfig(t, authority, serverPeer), issueConfig(t, authority, clientPeer))
	testMethod.HandleInline(f.server, func(_ rpc.Peer, _ *message, reply func(*message, error)) {
		time.Sleep(4 * time.Second)
		reply(nil, nil)
	})
	require.NoError(t, f.call(t.Context(), testMethod, 1))
}
