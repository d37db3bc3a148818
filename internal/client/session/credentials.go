package session

import (
	"context"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// credentialsInterval is the period at which a client reads the revocations and checks its own expiry.
	credentialsInterval = time.Minute
	// majorityTimeout is how long fetchRevocations waits for a majority after the first answer.
	majorityTimeout = timing.QueryTimeout
)

// maintainCredentials updates the credentials once before it returns, so that short commands do so too,
// and then in the background. A failure leaves the client usable, and the next period retries.
func (c *Client) maintainCredentials(ctx context.Context) {
	c.fetchRevocations(ctx)
	c.renewCertificateIfDue(ctx)
	c.StartTask(func(ctx context.Context) {
		for range periodic.Ticks(ctx, credentialsInterval) {
			if c.pool.TakeActivity() {
				c.fetchRevocations(ctx)
			} else {
				c.fetchRevocationsWhileIdle()
			}
			c.renewCertificateIfDue(ctx)
		}
	})
}

// fetchRevocationsWhileIdle leaves only the connection that renews the session, so that idle clients cost no connection per server.
func (c *Client) fetchRevocationsWhileIdle() {
	home := c.meta.SelectReplica()
	for _, address := range c.meta.GetAddresses() {
		c.StartTask(func(ctx context.Context) {
			if _ = c.fetchServerRevocations(ctx, address); address != home {
				c.pool.CloseConnectionIfInactive(address, rpc.RoleMeta)
			}
		})
	}
}

func (c *Client) fetchServerRevocations(ctx context.Context, address string) error {
	_, err := c.config.Credentials.SyncWithServer(ctx, c.pool, wire.SyncMetaCredentials, address, &wire.ServerCredentials{})
	if err != nil {
		c.config.Logger.Debug("revocations were not updated", "error", err)
	}
	return err
}

// fetchRevocations asks every metadata server, because a revoked one would withhold its own revocation.
// It waits only for a majority, so that a server that is down causes no delay. Later answers still take effect.
func (c *Client) fetchRevocations(ctx context.Context) {
	addresses := c.meta.GetAddresses()
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		c.StartTask(func(ctx context.Context) { results <- c.fetchServerRevocations(ctx, address) })
	}
	var timeout <-chan time.Time
	for resultCount, successCount := 0, 0; resultCount < len(addresses) && successCount <= len(addresses)/2; resultCount++ {
		select {
		case err := <-results:
			if err == nil {
				if successCount++; successCount == 1 {
					timeout = time.After(majorityTimeout)
				}
			}
		case <-timeout:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (c *Client) renewCertificateIfDue(ctx context.Context) {
	credentials := c.config.Credentials.GetCredentials()
	if time.Until(credentials.GetExpiry()) > pki.RenewalPeriod {
		return
	}
	if err := c.renewCertificate(ctx, credentials); err != nil {
		c.config.Logger.Warn("certificate was not renewed", "expiry", credentials.GetExpiry(), "error", err)
	}
}

func (c *Client) renewCertificate(ctx context.Context, credentials *pki.Credentials) error {
	if !credentials.Peer.IsMember { // Only 'cluster renew' can issue it, and replaces the file.
		return c.config.Credentials.Reload()
	}
	chain, err := CallCluster(ctx, c, wire.RenewMemberCertificate, &wire.Empty{})
	if err != nil {
		return err
	}
	return c.config.Credentials.InstallCertificate(chain.Certificates)
}
