package replica

import (
	"context"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const quorumProbeTimeout = timing.TransferPause

// ProbeQuorum reports whether a quorum of a range's servers answers a request. It reports false only after
// quorumProbeTimeout or the end of ctx, so a caller that repeats it needs no backoff.
func (c *Client) ProbeQuorum(ctx context.Context, blocks *wire.FragmentRange) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumProbeTimeout)
	defer cancel()
	cluster, _ := c.meta.GetCluster(ctx) // Without a map, there is no server to ask.
	servers := c.locateRange(cluster, blocks).current
	answered := make(chan struct{}, len(servers))
	for _, server := range servers {
		wire.GetReceiptKey.Start(c.pool, server.Address, &wire.ReceiptKeyRequest{}, quorumProbeTimeout, func(_ *wire.ReceiptKey, err error) {
			if !retry.IsTransient(err) {
				answered <- struct{}{}
			}
		})
	}
	for range quorumSize {
		select {
		case <-answered:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
