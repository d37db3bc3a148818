package config

import (
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/pki"
	"github.com/blindfs/blindfs/internal/rpc"
)

// ClientConfig loads the keys and certificates that f names. Any number of clients can share the result.
func (f *File) ClientConfig() (client.Config, error) {
	identity, trust, err := f.Keys.Load()
	if err != nil {
		return client.Config{}, err
	}
	credentials, err := pki.LoadCredentials(f.TLS.Authority, f.TLS.Certificate, f.TLS.Key)
	if err != nil {
		return client.Config{}, err
	}
	return client.Config{
		MetaAddresses: f.MetaAddresses,
		Network:       rpc.NewTLSNetwork(credentials.TLSConfig()),
		Identity:      identity,
		Trust:         trust,
		Timeout:       f.Timeout.Duration,
		CacheBytes:    f.CacheBytes,
	}, nil
}
