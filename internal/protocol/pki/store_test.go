package pki

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func createStore(t testing.TB, authority *Authority, peer rpc.Peer) *Store {
	credentials, err := authority.Issue(peer)
	require.NoError(t, err)
	directory := t.TempDir()
	files := Files{AuthorityPath: filepath.Join(directory, "authority.pem"), CertificatePath: filepath.Join(directory, "certificate.pem"), KeyPath: filepath.Join(directory, "key.pem")}
	require.NoError(t, credentials.Save(files.AuthorityPath, files.CertificatePath, files.KeyPath))
	store, err := OpenStore(files)
	require.NoError(t, err)
	return store
}

func createAuthority(t testing.TB) *Authority {
	authority, err := NewAuthority()
	require.NoError(t, err)
	return authority
}

func TestRevocationCoversOnlyEarlierCertificatesOfOneServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, peer := createAuthority(t), rpc.Peer{Role: rpc.RoleStorage, Name: "s1"}
		revoked := createStore(t, authority, peer).GetCredentials().certificate
		client := createStore(t, authority, rpc.Peer{Role: rpc.RoleClient, Name: "s1"})
		store := createStore(t, authority, rpc.Peer{Role: rpc.RoleStorage, Name: "s2"})
		revocation := authority.Revoke("s1")
		for _, forged := range []*wire.Revocation{
			createAuthority(t).Revoke("s1"),
			{ServerName: "s2", IssuedBeforeUnixSeconds: revocation.IssuedBeforeUnixSeconds, Signature: revocation.Signature},
			{ServerName: "s1", IssuedBeforeUnixSeconds: revocation.IssuedBeforeUnixSeconds + 1, Signature: revocation.Signature},
		} {
			require.ErrorIs(t, store.AddRevocations([]*wire.Revocation{forged}), errcode.InvalidArgument)
		}
		require.Empty(t, store.ListRevocations())

		second := createStore(t, authority, peer).GetCredentials().certificate
		require.NoError(t, store.AddRevocations([]*wire.Revocation{revocation}))
		require.Error(t, store.CheckRevocation(revoked))
		require.NoError(t, store.CheckRevocation(second))
		require.NoError(t, store.CheckRevocation(client.GetCredentials().certificate))
		require.NoError(t, store.CheckRevocation(store.GetCredentials().certificate))
		_, err := authority.Renew(revoked.Raw, peer, store.CheckRevocation)
		require.ErrorContains(t, err, "revoked")

		require.NoError(t, store.AddRevocations([]*wire.Revocation{authority.Revoke("s1"), revocation}))
		reopened, err := OpenStore(store.files)
		require.NoError(t, err)
		require.Error(t, reopened.CheckRevocation(second), "a replayed revocation must not undo a newer one")
	})
}

// Servers refuse an administrator's request with an unknown field, so one such revocation would block all later ones.
func TestRevocationKeepsOnlySignedFields(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := createAuthority(t)
		store := createStore(t, authority, rpc.Peer{Role: rpc.RoleClient, Name: "administrator"})
		signed := wire.MustMarshal(authority.Revoke("s1"))
		padded := wire.DecodeStored[wire.Revocation](append(slices.Clone(signed), "\x7a\x07unknown"...))
		require.NoError(t, store.AddRevocations([]*wire.Revocation{padded}))
		require.Equal(t, signed, wire.MustMarshal(store.ListRevocations()[0]))
	})
}

// A server names itself to the issuer, and can return any certificate that it has seen.
func TestRenewalChecksRole(t *testing.T) {
	authority := createAuthority(t)
	store := createStore(t, authority, rpc.Peer{Role: rpc.RoleClient, Name: "s1"})
	_, err := authority.Renew(store.GetCredentials().certificate.Raw, rpc.Peer{Role: rpc.RoleStorage, Name: "s1"}, store.CheckRevocation)
	require.ErrorIs(t, err, errcode.PermissionDenied)
}

func TestInstallCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, peer := createAuthority(t), rpc.Peer{Role: rpc.RoleMeta, Name: "m1"}
		store := createStore(t, authority, peer)
		original := store.GetCredentials()
		time.Sleep(nodeLifetime - time.Hour)
		foreign := createStore(t, createAuthority(t), peer).GetCredentials().certificate.Raw
		_, err := authority.Renew(foreign, peer, store.CheckRevocation)
		require.ErrorIs(t, err, errcode.PermissionDenied)
		_, err = authority.Renew(original.certificate.Raw, rpc.Peer{Role: rpc.RoleMeta, Name: "m2"}, store.CheckRevocation)
		require.ErrorIs(t, err, errcode.PermissionDenied)
		for _, invalid := range [][]byte{foreign, createStore(t, authority, peer).GetCredentials().certificate.Raw, {0}} {
			require.ErrorIs(t, store.InstallCertificate([][]byte{invalid}), errcode.InvalidArgument)
		}

		renewed, err := authority.Renew(original.certificate.Raw, peer, store.CheckRevocation)
		require.NoError(t, err)
		require.NoError(t, store.InstallCertificate([][]byte{renewed}))
		require.NoError(t, store.InstallCertificate([][]byte{original.certificate.Raw}), "an older certificate is ignored")
		time.Sleep(2 * time.Hour)
		_, err = OpenStore(store.files)
		require.NoError(t, err)
	})
}

func FuzzRevocationsFile(f *testing.F) {
	store := createStore(f, createAuthority(f), rpc.Peer{Role: rpc.RoleStorage, Name: "s1"})
	f.Add(wire.MustMarshal(&wire.Revocation{ServerName: "s1", IssuedBeforeUnixSeconds: 1 << 40, Signature: make([]byte, 64)}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		path := getRevocationsPath(store.files.AuthorityPath)
		require.NoError(t, replacePEM(path, revocationBlockType, [][]byte{encoded}))
		defer os.Remove(path)
		_ = store.Reload()
		require.Empty(t, store.ListRevocations())
	})
}

func TestRenewalKeepsKeyInCertificateFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, peer := createAuthority(t), rpc.Peer{Role: rpc.RoleClient, Name: "operator"}
		files := createStore(t, authority, peer).files
		certificate, err := os.ReadFile(files.CertificatePath)
		require.NoError(t, err)
		key, err := os.ReadFile(files.KeyPath)
		require.NoError(t, err)
		files.CertificatePath = files.KeyPath
		require.NoError(t, os.WriteFile(files.KeyPath, slices.Concat([]byte("\xef\xbb\xbf"), key, certificate), 0o600))
		store, err := OpenStore(files)
		require.NoError(t, err)
		time.Sleep(time.Hour)
		renewed, err := authority.Renew(store.GetCredentials().certificate.Raw, peer, store.CheckRevocation)
		require.NoError(t, err)
		require.NoError(t, store.InstallCertificate([][]byte{renewed}))
		store, err = OpenStore(files)
		require.NoError(t, err)
		require.Equal(t, renewed, store.GetCredentials().certificate.Raw)
	})
}
