package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// runAtOffset runs step with a clock that is offset ahead of that of a new synctest bubble.
func runAtOffset(t *testing.T, offset time.Duration, step func(t *testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(offset)
		step(t)
	})
}

func TestRevocationIgnoresClocks(t *testing.T) {
	const day = 24 * time.Hour
	peer, offsets := rpc.Peer{Role: rpc.RoleStorage, Name: "s1"}, []time.Duration{0, 400 * day}
	for _, issueOffset := range offsets {
		for _, revocationOffset := range offsets {
			var authority *Authority
			runAtOffset(t, 0, func(t *testing.T) { authority = createAuthority(t) })
			for range 2 {
				var credentials *Credentials
				runAtOffset(t, issueOffset, func(t *testing.T) {
					var err error
					credentials, err = authority.Issue(peer)
					require.NoError(t, err)
				})
				require.NoError(t, authority.revocations.checkCertificate(credentials.certificate), "issued at %v", issueOffset)
				var revocation *wire.Revocation
				runAtOffset(t, revocationOffset, func(*testing.T) { revocation = authority.Revoke(peer.Name) })
				require.Error(t, revocationSet{peer.Name: revocation}.checkCertificate(credentials.certificate), "issued at %v, revoked at %v", issueOffset, revocationOffset)
			}
		}
	}
}

func TestRevocationCoversCertificateOfEarlierRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := createAuthority(t)
		pair, err := createKeyPair(newNodeTemplate(rpc.Peer{Role: rpc.RoleMeta, Name: "m1"}), nodeLifetime, &authority.keyPair)
		require.NoError(t, err)
		authority.Revoke("m1")
		require.Error(t, authority.revocations.checkCertificate(pair.certificate))
	})
}

func TestCertificateFromTheFutureIsTemporaryError(t *testing.T) {
	credentials, err := createAuthority(t).Issue(rpc.Peer{Role: rpc.RoleMeta, Name: "m1"})
	require.NoError(t, err)
	for offset, expected := range map[time.Duration]errcode.Code{0: errcode.Unavailable, 200 * 365 * 24 * time.Hour: errcode.InvalidArgument} {
		runAtOffset(t, offset, func(t *testing.T) {
			_, err := NewMemberCredentials(credentials.authority.Raw, credentials.encodeChain(), credentials.key)
			require.ErrorIs(t, err, expected)
		})
	}
}

func TestVerificationClockIgnoresJumps(t *testing.T) {
	start := time.Now().Round(0)
	clock := verificationClock{start, func() time.Time { return start.Add(100 * time.Hour) }}
	for _, test := range []struct{ wallOffset, uptime, expected time.Duration }{
		{time.Hour, time.Hour, time.Hour},
		{-72 * time.Hour, time.Hour, time.Hour},
		{200 * time.Hour, time.Hour, time.Hour},
		{50 * time.Hour, time.Hour, 50 * time.Hour},         // A suspension.
		{200 * time.Hour, 200 * time.Hour, 200 * time.Hour}, // A real expiry.
	} {
		require.Equal(t, start.Add(test.expected), clock.correctTime(start.Add(test.wallOffset), test.uptime), "%+v", test)
	}
}

func TestCertificateOfIssuerWithWrongClockReplacesNoValidOne(t *testing.T) {
	var authority *Authority
	var store *Store
	peer := rpc.Peer{Role: rpc.RoleMeta, Name: "m1"}
	const currentOffset = 30 * 24 * time.Hour
	runAtOffset(t, 0, func(t *testing.T) { authority = createAuthority(t) })
	runAtOffset(t, currentOffset, func(*testing.T) { store = createStore(t, authority, peer) })
	original := store.GetCredentials()
	for _, issuerOffset := range []time.Duration{0, 2 * currentOffset} {
		var renewed []byte
		runAtOffset(t, issuerOffset, func(t *testing.T) {
			var err error
			renewed, err = authority.Renew(original.certificate.Raw, peer, store.CheckRevocation)
			require.NoError(t, err)
		})
		runAtOffset(t, currentOffset, func(t *testing.T) {
			require.Equal(t, issuerOffset > currentOffset, store.InstallCertificate([][]byte{renewed}) != nil)
			require.Same(t, original, store.GetCredentials())
		})
	}
}

func TestMemberCertificateIgnoresIssuerClock(t *testing.T) {
	var issuer *Credentials
	var chain [][]byte
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	runAtOffset(t, 0, func(t *testing.T) { issuer, err = createAuthority(t).Issue(rpc.Peer{Role: rpc.RoleMeta, Name: "m1"}) })
	require.NoError(t, err)
	runAtOffset(t, 72*time.Hour, func(*testing.T) { chain, err = issuer.IssueMember(publicKey) })
	require.NoError(t, err)
	runAtOffset(t, 0, func(*testing.T) { _, err = NewMemberCredentials(issuer.authority.Raw, chain, key) })
	require.NoError(t, err)
}

func TestRevocationCoversEarlierReleasesCertificateFromTheFuture(t *testing.T) {
	var authority *Authority
	var certificate *x509.Certificate
	runAtOffset(t, 0, func(t *testing.T) { authority = createAuthority(t) })
	runAtOffset(t, 2*time.Hour, func(t *testing.T) {
		pair, err := createKeyPair(newNodeTemplate(rpc.Peer{Role: rpc.RoleMeta, Name: "m1"}), nodeLifetime, &authority.keyPair)
		require.NoError(t, err)
		certificate = pair.certificate
	})
	runAtOffset(t, 0, func(*testing.T) { authority.Revoke("m1") })
	require.Error(t, authority.revocations.checkCertificate(certificate))
}
