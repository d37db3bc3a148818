package client

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// The methods in this file serve tools that copy ciphertext, and so need a session but no volume's keys.

// Storage returns the connection to the storage servers.
func (c *Client) Storage() *replica.Client { return c.storage }

// Pool returns the connections to all servers.
func (c *Client) Pool() *rpc.Pool { return c.pool }

// ShardCount returns the number of the cluster's shards.
func (c *Client) ShardCount() uint32 { return c.shardCount }

// RunWithTimeout calls call under Config.Timeout, and repeats it while the only copy of a referenced
// block may be on an unreachable replica.
func (c *Client) RunWithTimeout(ctx context.Context, call func(context.Context) error) error {
	return c.retryUnreachable(ctx, func() error {
		ctx, cancel := c.withTimeout(ctx)
		defer cancel()
		return call(ctx)
	})
}
