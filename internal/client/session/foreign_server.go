package session

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// foreignServerTimeout bounds the wait for configured servers that may no longer exist.
const foreignServerTimeout = 2 * time.Second

// checkSingleCluster fails if cluster has at most half as many metadata servers as the configuration lists, and another
// of those belongs to a different cluster. A server that is wrongly configured as a cluster of one needs no peer to
// answer, so a majority of the configured addresses must reach it. The configuration has no cluster ID, because it stays
// valid when the cluster is rebuilt from backups.
func (c *Client) checkSingleCluster(ctx context.Context, cluster *wire.ClusterInfo) error {
	if 2*len(cluster.MetaAddresses) > len(c.config.MetaAddresses) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, foreignServerTimeout)
	defer cancel()
	pool := rpc.NewPool(c.config.Network) // The client's own expects only the servers of cluster.
	defer pool.Close()
	pool.SetClusterID(cluster.Placement.GetClusterId())
	failures := make([]error, len(c.config.MetaAddresses))
	var calls sync.WaitGroup
	for index, address := range c.config.MetaAddresses {
		calls.Go(func() { _, failures[index] = wire.GetServiceTime.Call(ctx, pool, address, &wire.Empty{}) })
	}
	calls.Wait()
	replyCount := 0
	for index, err := range failures {
		if err == nil {
			replyCount++
		}
		if errors.Is(err, rpc.ErrOtherCluster) {
			return fmt.Errorf("the metadata servers %v and %s belong to different clusters; check meta_servers in their server.toml: %w", cluster.MetaAddresses, c.config.MetaAddresses[index], err)
		}
	}
	if len(cluster.MetaAddresses) == 1 && 2*replyCount <= len(failures) {
		return errcode.New(errcode.Unavailable, "the metadata server %s is a cluster of one, but only %d of the %d meta_addresses reach it; check meta_servers in its server.toml, "+
			"or remove the addresses of servers that no longer exist from client.toml", cluster.MetaAddresses[0], replyCount, len(failures))
	}
	return nil
}
