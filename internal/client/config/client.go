package config

import (
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/configfile"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// ClientConfig loads the keys and certificates that f names. Any number of clients can share the result.
func (f *File) ClientConfig() (client.Config, error) {
	identity, trust, err := f.Keys.Load()
	if err != nil {
		return client.Config{}, err
	}
	return f.buildClientConfig(identity, trust)
}

// ClientConfigWithIdentity is ClientConfig for a File that was not loaded, and names no identity file.
func (f *File) ClientConfigWithIdentity(identity *keyring.Identity) (client.Config, error) {
	if err := f.validateSettings(); err != nil {
		return client.Config{}, errcode.New(errcode.InvalidArgument, "%v", err)
	}
	trust, err := f.Keys.loadTrust()
	if err != nil {
		return client.Config{}, err
	}
	return f.buildClientConfig(identity, trust)
}

func (f *File) buildClientConfig(identity *keyring.Identity, trust keyring.Trust) (client.Config, error) {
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
