package config

import (
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/configfile"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// ClientConfig loads the keys and certificates that f names. Any number of clients can share the result.
func (f *File) ClientConfig() (client.Config, error) {
	identity, trust, err := f.Keys.Load()
	if err != nil {
		return client.Config{}, err
	}
	credentials, err := openStore(f.TLS, identity)
	if err != nil {
		return client.Config{}, err
	}
	return client.Config{
		MetaAddresses:   f.MetaAddresses,
		Network:         credentials.GetNetwork(),
		Credentials:     credentials,
		Identity:        identity,
		Trust:           trust,
		Timeout:         f.Timeout.Duration,
		CacheBytes:      f.CacheBytes,
		DefragmentDelay: f.DefragmentDelay.Duration,
	}, nil
}

func openStore(t configfile.TLS, identity *keyring.Identity) (*pki.Store, error) {
	files := pki.Files{AuthorityPath: t.Authority, CertificatePath: t.Certificate, KeyPath: t.Key}
	if t.Key == "" && identity != nil {
		files.Key = identity.SigningKey()
	}
	return pki.OpenStore(files)
}

// FormatInvitation returns the text of a result of client.Invite, for the cluster that f configures.
func (f *File) FormatInvitation(secret *wire.InvitationSecret) (text string, err error) {
	if secret.Authority, err = pki.ReadAuthority(f.TLS.Authority); err != nil {
		return "", err
	}
	return keyring.FormatInvitation(secret)
}
