package rpc_test

import (
	"crypto/tls"
	"crypto/x509"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

func TestNewConnectionResumesTLSSession(t *testing.T) {
	authority := newAuthority(t)
	var didResume, isRevoked atomic.Bool
	clientConfig := issueConfig(t, authority, clientPeer)
	clientConfig.VerifyConnection = func(state tls.ConnectionState) error {
		didResume.Store(state.DidResume)
		return nil
	}
	clientNetwork := rpc.NewCheckedTLSNetwork(clientConfig, func(*x509.Certificate) error {
		if isRevoked.Load() {
			return errcode.New(errcode.PermissionDenied, "the certificate is revoked")
		}
		return nil
	})
	var serverNetworks [2]*rpc.TLSNetwork
	var addresses [2]string
	for index := range addresses {
		serverNetworks[index] = rpc.NewTLSNetwork(issueConfig(t, authority, serverPeer)).(*rpc.TLSNetwork)
		_, addresses[index] = startServer(t, serverNetworks[index], "127.0.0.1:0")
	}
	callOnNewConnection := func(index int) error {
		_, err := echoMethod.Call(t.Context(), newPool(t, clientNetwork), addresses[index], newMessage(1))
		return err
	}
	requireResumption := func(index int, expected bool) {
		t.Helper()
		require.NoError(t, callOnNewConnection(index))
		require.Equal(t, expected, didResume.Load())
	}
	requireResumption(0, false)
	requireResumption(1, false)
	requireResumption(0, true)
	requireResumption(1, true)
	serverNetworks[0].ForgetSessions()
	requireResumption(0, false)
	clientNetwork.ForgetSessions()
	requireResumption(0, false)

	isRevoked.Store(true)
	require.ErrorIs(t, callOnNewConnection(0), errcode.PermissionDenied)
	require.True(t, didResume.Load())
}
