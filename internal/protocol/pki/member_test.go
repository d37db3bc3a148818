package pki

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// A metadata server's key can sign any certificate. The result is a member that is named by its own key,
// or is refused.
func TestOnlyMembersDescendFromMetadataServers(t *testing.T) {
	authority, err := NewAuthority()
	require.NoError(t, err)
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	certify := func(issuerRole rpc.Role, subject rpc.Peer) (*Credentials, error) {
		issuer, err := authority.Issue(rpc.Peer{Role: issuerRole, Name: "issuer"})
		require.NoError(t, err)
		certificate, err := createCertificate(newNodeTemplate(subject), nodeLifetime, publicKey, &issuer.keyPair)
		require.NoError(t, err)
		return NewMemberCredentials(authority.certificate.Raw, [][]byte{certificate.Raw, issuer.certificate.Raw}, key)
	}

	credentials, err := certify(rpc.RoleMeta, rpc.Peer{Role: rpc.RoleClient, Name: "admin"})
	require.NoError(t, err)
	require.Equal(t, rpc.NewMemberPeer(publicKey), credentials.Peer)
	for _, role := range []rpc.Role{rpc.RoleMeta, rpc.RoleStorage} {
		_, err = certify(rpc.RoleMeta, rpc.Peer{Role: role, Name: "server"})
		require.ErrorIs(t, err, errcode.PermissionDenied, role)
	}
	for _, role := range []rpc.Role{rpc.RoleStorage, rpc.RoleClient} {
		_, err = certify(role, rpc.NewMemberPeer(publicKey))
		require.ErrorContains(t, err, "unknown authority", role)
	}
}
