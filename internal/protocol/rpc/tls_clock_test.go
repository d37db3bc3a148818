package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func TestWrongClockOfEitherSideIsUnavailable(t *testing.T) {
	for _, isServerWrong := range []bool{false, true} {
		authority := newAuthority(t)
		serverConfig, clientConfig := issueConfig(t, authority, serverPeer), issueConfig(t, authority, clientPeer)
		wrongConfig := clientConfig
		if isServerWrong {
			wrongConfig = serverConfig
		}
		wrongConfig.Time = func() time.Time { return time.Unix(0, 0) }
		require.ErrorIs(t, newTLSFixture(t, serverConfig, clientConfig).call(t.Context(), echoMethod, 1), errcode.Unavailable)
	}
}
