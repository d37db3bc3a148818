package deployment

import (
	"context"
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// revokeInPeerSite sends the revocations to the other site of a mirrored pair, which accepts the same certificates. If the
// sites share their server names, it sends nothing, and fails if that site has a server of the revoked name.
func (i *Issuer) revokeInPeerSite(ctx context.Context, name string) error {
	cluster := metaclient.New(i.pool, i.metaAddresses)
	if hasSites, err := cluster.HasFeatureLevel(ctx, format.FeatureLevel3); err != nil || !hasSites {
		return err
	}
	site, err := metaclient.Call(ctx, cluster, format.ClusterGroup, wire.GetSite, &wire.GetSiteRequest{})
	if err != nil || site.PeerId == 0 {
		return err
	}
	pool := rpc.NewPool(i.credentials.GetNetwork())
	defer pool.Close()
	pool.SetClusterID(site.PeerId)
	peerCluster := metaclient.New(pool, site.PeerAddresses)
	targets, err := listTargets(ctx, peerCluster)
	if err != nil {
		return fmt.Errorf("the other site, at %v, did not get the revocation: %w", site.PeerAddresses, err)
	}
	if slices.ContainsFunc(targets, func(t target) bool { return t.name == name }) {
		return errcode.New(errcode.Conflict, "the revocation also covers the other site's server %[1]q, which has the same name, so members would refuse it after a switch; "+
			"give it a new key: with this configuration, run 'cluster renew --dir OTHER_SITE', and then 'cluster issue --dir OTHER_SITE %[1]s' and 'cluster join' on its machine", name)
	}
	if slices.ContainsFunc(targets, func(t target) bool { return parseServerName(t.name).siteSuffix == parseServerName(name).siteSuffix }) {
		return nil // That site can add a server of this name, which it must not refuse.
	}
	if err := i.credentials.SyncWithMetaServers(ctx, pool, peerCluster.GetAddresses()); err != nil {
		return fmt.Errorf("the other site: %w", err)
	}
	return nil
}
