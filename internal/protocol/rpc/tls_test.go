package rpc_test

import (
	"context"
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

func newAuthority(t *testing.T) *pki.Authority {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	return authority
}

func issueConfig(t *testing.T, authority *pki.Authority, peer rpc.Peer) *tls.Config {
	credentials, err := authority.Issue(peer)
	require.NoError(t, err)
	return credentials.TLSConfig()
}

func newTLSFixture(t *testing.T, serverConfig, clientConfig *tls.Config) *fixture {
	f := &fixture{pool: newPool(t, rpc.NewTLSNetwork(clientConfig))}
	f.server, f.address = startServer(t, rpc.NewTLSNetwork(serverConfig), "127.0.0.1:0")
	return f
}

func TestTLSCarriesCallsAndIdentity(t *testing.T) {
	authority := newAuthority(t)
	f := newTLSFixture(t, issueConfig(t, authority, serverPeer), issueConfig(t, authority, clientPeer))
	checkConcurrentEchoes(t, f)
	callers := make(chan rpc.Peer, 1)
	testMethod.Handle(f.server, func(_ context.Context, caller rpc.Peer, _ *message) (*message, error) {
		callers <- caller
		return nil, nil
	})
	require.NoError(t, f.call(t.Context(), testMethod, 1))
	require.Equal(t, clientPeer, <-callers)
}

// The server stops reading, so that inline writes meet a full socket and leave partial records.
func TestTLSSenderDoesNotBlockOnFullSocket(t *testing.T) {
	authority := newAuthority(t)
	f := newTLSFixture(t, issueConfig(t, authority, serverPeer), issueConfig(t, authority, clientPeer))
	const size, count = 60_000, 400
	resume, received := make(chan struct{}), make(chan []byte, count)
	testMethod.HandleInline(f.server, func(_ rpc.Peer, request *message, reply func(*message, error)) {
		<-resume
		received <- request.SealedBlocks
		reply(nil, nil)
	})
	require.NoError(t, f.call(t.Context(), echoMethod, 1))
	request := newMessage(size)
	for index := range count {
		request.SealedBlocks[size-1] = byte(index)
		require.NoError(t, testMethod.Send(f.pool, f.address, request))
	}
	close(resume)
	require.NoError(t, f.call(t.Context(), inlineMethod, 1))
	require.Len(t, received, count)
	for index := range count {
		require.Equal(t, byte(index), (<-received)[size-1])
	}
}

func TestTLSRefusesWrongCertificates(t *testing.T) {
	authority, foreign := newAuthority(t), newAuthority(t)
	server, client := issueConfig(t, authority, serverPeer), issueConfig(t, authority, clientPeer)
	foreignClient, anonymousClient := client.Clone(), client.Clone()
	foreignClient.Certificates = issueConfig(t, foreign, clientPeer).Certificates
	anonymousClient.Certificates = nil
	for name, c := range map[string]struct{ server, client *tls.Config }{
		"server of another cluster":    {issueConfig(t, foreign, serverPeer), client},
		"client certificate on server": {client, client},
		"storage certificate on meta":  {issueConfig(t, authority, rpc.Peer{Role: rpc.RoleStorage, Name: "storage"}), client},
		"client of another cluster":    {server, foreignClient},
		"client without certificate":   {server, anonymousClient},
	} {
		t.Run(name, func(t *testing.T) {
			err := newTLSFixture(t, c.server, c.client).call(t.Context(), echoMethod, 1)
			require.ErrorIs(t, err, errcode.PermissionDenied)
			require.ErrorIs(t, err, rpc.ErrRefused)
		})
	}
}

func TestErrorNamesTheConnectionLimit(t *testing.T) {
	authority := newAuthority(t)
	for name, limit := range map[string]int64{"limit of the server": 0, "share of one identity": 8} {
		t.Run(name, func(t *testing.T) {
			listener, err := rpc.NewTLSNetwork(issueConfig(t, authority, serverPeer)).Listen("127.0.0.1:0")
			require.NoError(t, err)
			f := &fixture{server: rpc.NewServer(nil), address: listener.Address()}
			f.server.SetMaxConnCount(limit)
			testMethod.Handle(f.server, func(context.Context, rpc.Peer, *message) (*message, error) { return nil, nil })
			t.Cleanup(f.server.Close)
			go func() { _ = f.server.Serve(listener) }()
			for connCount := int64(0); err == nil && connCount <= limit; connCount++ {
				f.pool = newPool(t, rpc.NewTLSNetwork(issueConfig(t, authority, clientPeer)))
				err = f.call(t.Context(), testMethod, 1)
			}
			require.ErrorIs(t, err, errcode.Unavailable)
			require.ErrorContains(t, err, "limit of connections")
		})
	}
}
