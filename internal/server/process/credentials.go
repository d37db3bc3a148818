package process

import (
	"context"
	"log/slog"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// reloadInterval is the period at which a server reads its certificate and key again, and exchanges
// revocations with the metadata servers.
const reloadInterval = 5 * time.Second

// OpenCredentials loads the server's certificate and key, and checks that they belong to it.
func (c *Config) OpenCredentials() (*pki.Store, error) {
	store, err := pki.OpenStore(pki.Files{AuthorityPath: c.TLS.Authority, CertificatePath: c.TLS.Certificate, KeyPath: c.TLS.Key})
	if err != nil {
		return nil, err
	}
	if peer := store.GetCredentials().Peer; peer != c.GetPeer() {
		return nil, errcode.New(errcode.InvalidArgument, "certificate %s belongs to %v, expected %v", c.TLS.Certificate, peer, c.GetPeer())
	}
	return store, nil
}

// reloadCredentials logs each change of the certificate, whether it came through the files or a request.
func reloadCredentials(ctx context.Context, store *pki.Store, logger *slog.Logger) {
	previous := store.GetCredentials().GetCertificate()
	for range periodic.Ticks(ctx, reloadInterval) {
		if err := store.Reload(); err != nil {
			logger.Warn("certificate was not reloaded", "error", err)
		}
		current := store.GetCredentials().GetCertificate()
		if !current.Equal(previous) {
			logger.Info("certificate reloaded", "expiry", current.NotAfter)
		}
		if err := store.CheckRevocation(current); err != nil {
			logger.Error("this server must join again", "cause", err)
		}
		previous = current
	}
}

// spreadRevocations brings a revocation to the servers that its command did not reach. It needs no quorum.
func spreadRevocations(ctx context.Context, getMetaAddresses func() []string, store *pki.Store, logger *slog.Logger) {
	pool := rpc.NewPool(store.GetNetwork())
	defer pool.Close()
	exchange := func() {
		if err := store.SyncWithMetaServers(ctx, pool, getMetaAddresses()); err != nil {
			logger.Debug("revocations were not exchanged with every server", "error", err)
		}
	}
	exchange()
	for range periodic.Ticks(ctx, reloadInterval) {
		exchange()
	}
}
