package deployment

import (
	"context"
	"crypto/tls"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/periodic"
	"github.com/blindfs/blindfs/internal/pki"
	"github.com/blindfs/blindfs/internal/rpc"
)

// reloadInterval is the period at which a server reads its certificate and key again.
const reloadInterval = 5 * time.Second

// credentialSource supplies each new connection with the newest valid certificate that a server's
// files have held. Open connections are not affected by a renewal.
type credentialSource struct {
	server      *Server
	initial     *tls.Config
	certificate atomic.Pointer[tls.Certificate]
}

func newCredentialSource(server *Server) (*credentialSource, error) {
	initial, err := server.loadTLSConfig()
	if err != nil {
		return nil, err
	}
	source := &credentialSource{server: server, initial: initial}
	source.certificate.Store(&initial.Certificates[0])
	return source, nil
}

// issueMemberCertificate reads the server's credentials at each call, so that it uses a renewed certificate.
func (s *Server) issueMemberCertificate(publicKey []byte) ([][]byte, error) {
	credentials, err := pki.LoadCredentials(s.TLS.Authority, s.TLS.Certificate, s.TLS.Key)
	if err != nil {
		return nil, err
	}
	return credentials.IssueMember(publicKey)
}

func (s *Server) loadTLSConfig() (*tls.Config, error) {
	credentials, err := pki.LoadCredentials(s.TLS.Authority, s.TLS.Certificate, s.TLS.Key)
	if err != nil {
		return nil, err
	}
	if credentials.Peer != s.getPeer() {
		return nil, errcode.New(errcode.InvalidArgument, "certificate %s belongs to %v, expected %v", s.TLS.Certificate, credentials.Peer, s.getPeer())
	}
	return credentials.TLSConfig(), nil
}

func (c *credentialSource) newNetwork() rpc.Network {
	config := c.initial.Clone()
	config.Certificates = nil
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate.Load(), nil }
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.certificate.Load(), nil }
	return rpc.NewTLSNetwork(config)
}

func (c *credentialSource) getExpiry() time.Time { return c.certificate.Load().Leaf.NotAfter }

// reload keeps the current certificate if the files are invalid or come from another authority.
func (c *credentialSource) reload() (hasChanged bool, err error) {
	config, err := c.server.loadTLSConfig()
	if err != nil {
		return false, err
	}
	if !config.RootCAs.Equal(c.initial.RootCAs) {
		return false, errcode.New(errcode.InvalidArgument, "%s holds another authority than the one that the server started with", c.server.TLS.Authority)
	}
	loaded := &config.Certificates[0]
	return !c.certificate.Swap(loaded).Leaf.Equal(loaded.Leaf), nil
}

func (c *credentialSource) reloadPeriodically(ctx context.Context, logger *slog.Logger) {
	for range periodic.Ticks(ctx, reloadInterval) {
		if hasChanged, err := c.reload(); err != nil {
			logger.Warn("certificate was not reloaded", "error", err)
		} else if hasChanged {
			logger.Info("certificate reloaded", "expiry", c.getExpiry())
		}
	}
}
