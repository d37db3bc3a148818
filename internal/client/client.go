// Package client is the keyed side of blindfs. The SDK, the CLI and the mount are built on it. It assembles a
// [Client] and a [Volume] from these packages, each of which imports only those below it:
//
//	namespace                 directories, inodes and attributes
//	content, lock, member     the bytes of files; advisory locks; who has a volume's keys
//	readlease                 the cache that read leases keep current
//	session                   connections, the session, at-most-once operations, loaded keys
//	keyring, seal             key management and encryption, without requests
//
// It adds what concerns a volume as a whole: snapshots and capacity. All types are safe for concurrent use.
package client

import (
	"cmp"
	"context"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Config configures a Client.
type Config = session.Config

// Client is one session with a cluster, with its own connections and caches.
type Client struct {
	*session.Client
	*member.Manager
	engine *content.Engine
	locks  *lock.Table
}

// Dial connects to a cluster. The session is opened by the first call that needs one.
func Dial(ctx context.Context, config Config) (*Client, error) {
	connected, err := session.Dial(ctx, config)
	if err != nil {
		return nil, err
	}
	manager := member.NewManager(connected)
	connected.SetKeyReplacer(manager.ReplaceRetiredKey)
	return &Client{Client: connected, Manager: manager, engine: content.NewEngine(connected), locks: lock.NewTable(connected)}, nil
}

// RefreshCluster fetches the current description of the cluster, under the client's timeout.
func (c *Client) RefreshCluster(ctx context.Context) (*wire.ClusterInfo, error) {
	ctx, cancel := c.WithTimeout(ctx)
	defer cancel()
	return c.Meta().RefreshCluster(ctx)
}

// CreateVolume creates an empty volume with new keys, on the authority of this device or else of one of its groups.
func (c *Client) CreateVolume(ctx context.Context, name string) error {
	return c.CreateVolumeWithFolding(ctx, name, naming.Exact)
}

// CreateVolumeWithFolding is CreateVolume for a volume that compares names by folding.
func (c *Client) CreateVolumeWithFolding(ctx context.Context, name string, folding naming.Folding) error {
	if folding != naming.Exact {
		if err := cmp.Or(folding.Validate(), c.RequireMetaFeatureLevel(ctx, format.FeatureLevel3, "a volume that ignores case")); err != nil {
			return err
		}
	}
	if config := c.Config(); config.Identity != nil && len(config.Trust.CreatorApproval) == 0 {
		return c.CreateVolumeAsPerson(ctx, name, folding)
	}
	return c.Client.CreateVolume(ctx, name, folding)
}
