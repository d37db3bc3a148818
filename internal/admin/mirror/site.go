package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// GetSite returns the role of a cluster.
func GetSite(ctx context.Context, c *client.Client) (*wire.Site, error) {
	if err := c.RequireMetaFeatureLevel(ctx, format.FeatureLevel3, "a mirror"); err != nil {
		return nil, err
	}
	return session.CallCluster(ctx, c.Client, wire.GetSite, &wire.GetSiteRequest{})
}

func changeSite(ctx context.Context, c *client.Client, command *wire.SiteCommand) (*wire.SiteResponse, error) {
	if command.GetKeepChanges() != nil || command.GetFollow() != nil {
		command.DeviceProof, command.CreatorApproval = c.SignDeviceProof(c.Meta().GetCachedCluster().Placement.GetClusterId()), c.Config().Trust.CreatorApproval
	}
	if !c.HasCachedMetaFeatureLevel(format.FeatureLevel4) {
		command.PeerId, command.TakesOver = 0, false
	}
	method := wire.ChangeSite
	switch command.Command.(type) {
	case *wire.SiteCommand_DetachStandby, *wire.SiteCommand_Fence, *wire.SiteCommand_BeginPromotion, *wire.SiteCommand_FinishPromotion:
		method = method.AsIdempotentMutation() // The other commands are steps of the mirror, which repeats them after Unavailable.
	}
	response, err := session.CallCluster(ctx, c.Client, method, command)
	if errors.Is(err, errcode.SessionExpired) {
		c.DiscardSession(command.Session)
	}
	return response, err
}

// Detach makes a primary forget its standby, and release the snapshots and the log that it keeps for it.
func Detach(ctx context.Context, primary *client.Client) error { return detachStandby(ctx, primary, 0) }

// detachStandby detaches any standby if standbyID is 0.
func detachStandby(ctx context.Context, primary *client.Client, standbyID uint64) error {
	_, err := changeSite(ctx, primary, &wire.SiteCommand{PeerId: standbyID, Command: &wire.SiteCommand_DetachStandby{DetachStandby: true}})
	return err
}

// fenceSite returns once a former primary takes no more changes. The cluster with peerID has started epoch.
func fenceSite(ctx context.Context, c *client.Client, peerID uint64, epoch uint32) error {
	_, err := changeSite(ctx, c, &wire.SiteCommand{PeerId: peerID, Command: &wire.SiteCommand_LearnEpoch{LearnEpoch: epoch}})
	return err
}

// ListVolumes returns the volumes and groups of a cluster, in the order of their names.
func ListVolumes(ctx context.Context, c *client.Client) ([]*wire.MirroredVolume, error) {
	return listVolumes(ctx, c, &wire.ListMirroredVolumesRequest{})
}

func listVolumes(ctx context.Context, c *client.Client, request *wire.ListMirroredVolumesRequest) (volumes []*wire.MirroredVolume, err error) {
	for ; ; request.After = volumes[len(volumes)-1].Name {
		page, err := session.CallCluster(ctx, c.Client, wire.ListMirroredVolumes, request)
		if err != nil || len(page.Volumes) == 0 {
			return volumes, err
		}
		volumes = append(volumes, page.Volumes...)
	}
}

func indexVolumes(ctx context.Context, c *client.Client) (map[uint64]*wire.MirroredVolume, error) {
	volumes, err := ListVolumes(ctx, c)
	return indexByID(volumes), err
}

func indexByID(volumes []*wire.MirroredVolume) map[uint64]*wire.MirroredVolume {
	byID := map[uint64]*wire.MirroredVolume{}
	for _, volume := range volumes {
		byID[volume.Id] = volume
	}
	return byID
}

// listChangedVolumes returns, by volume, the newest hidden snapshot that the volume may differ from.
func listChangedVolumes(ctx context.Context, c *client.Client) (map[uint64]uint64, error) {
	cluster, err := c.Meta().GetSummary(ctx)
	if err != nil {
		return nil, err
	}
	lists, indices := make([][]*wire.SnapshotReference, cluster.CountShards()), []uint32{}
	for index := range cluster.CountShards() {
		indices = append(indices, index)
	}
	err = session.RunWithConcurrency(ctx, len(indices), indices, func(ctx context.Context, index uint32) error {
		for request := (&wire.ListChangedVolumesRequest{Shard: index + 1}); ; request.After = lists[index][len(lists[index])-1].Id {
			page, err := session.Call(ctx, c.Client, index+1, wire.ListChangedVolumes, request)
			if err != nil || len(page.Snapshots) == 0 {
				return err
			}
			lists[index] = append(lists[index], page.Snapshots...)
		}
	})
	changed := map[uint64]uint64{}
	for _, list := range lists {
		for _, snapshot := range list {
			changed[snapshot.Volume] = max(changed[snapshot.Volume], snapshot.Id)
		}
	}
	return changed, err
}

// describePeer returns what the other cluster of a pair records of site.
func describePeer(ctx context.Context, c *client.Client, site *wire.Site) (*wire.SiteCommand_Peer, error) {
	peer := &wire.SiteCommand_Peer{Id: site.ClusterId, Addresses: c.Meta().GetCachedCluster().MetaAddresses, Epoch: site.Epoch, RecoveryNumber: site.RecoveryNumber}
	volumes, err := ListVolumes(ctx, c)
	for _, volume := range volumes {
		if volume.HasLocalHold {
			peer.HeldVolumes = append(peer.HeldVolumes, volume.Id)
		}
	}
	return peer, err
}

var errRivals error = errcode.New(errcode.InvalidArgument, "both clusters were promoted, so both are fenced; run 'blindfs mirror promote --fenced' in the one with the newer changes, and fail back")

var errHalfPromoted error = errcode.New(errcode.InvalidArgument, "the standby has begun a promotion, so it cannot follow the primary, which has returned to service; "+
	"run 'blindfs mirror detach', and mirror to an empty cluster; or, with an outage, run 'blindfs mirror promote' in the standby, "+
	"and if that fences the primary, run 'blindfs mirror promote --fenced' and 'blindfs mirror confirm' in the primary, and fail back")

// checkPair fails unless standby can follow primary. It fences the one that the other has succeeded, and returns the standby's site.
// It changes a cluster only if that has the other as its peer, and if primary has no third one.
func (m *mirror) checkPair(ctx context.Context, primary, standby *wire.Site, takesOver bool) (*wire.Site, error) {
	isPaired, peerErr := standby.PeerId == primary.ClusterId, primary.CheckStandby(standby.ClusterId)
	switch {
	case primary.ClusterId == standby.ClusterId:
		return nil, errcode.New(errcode.InvalidArgument, "both configurations are of the same cluster")
	case primary.Role == wire.Site_STANDBY || primary.Role == wire.Site_PROMOTING:
		return nil, errcode.New(errcode.InvalidArgument, "the cluster to mirror is a standby, expected the primary's configuration")
	case peerErr != nil && primary.Role == wire.Site_FENCED && !primary.IsPlanned:
		return nil, ErrPromoted
	case peerErr != nil:
		return nil, peerErr
	case isPaired && primary.PeerId == 0 && standby.Epoch > primary.Epoch:
		return nil, errcode.New(errcode.InvalidArgument, "the standby was detached and then promoted, expected an empty cluster; create one with --standby-of")
	case isPaired && primary.IsRivalOf(standby):
		primaryErr := fenceSite(ctx, m.primary, standby.ClusterId, primary.GetFencingEpoch(standby))
		standbyErr := fenceSite(ctx, m.standby, primary.ClusterId, standby.GetFencingEpoch(primary))
		return nil, cmp.Or(primaryErr, standbyErr, errRivals)
	case isPaired && primary.Role == wire.Site_FENCED && standby.Role == wire.Site_FENCED && primary.Epoch == standby.Epoch:
		return nil, errRivals
	case isPaired && standby.Epoch > primary.Epoch || primary.Role == wire.Site_FENCED && !primary.IsPlanned:
		if isPaired {
			if err := fenceSite(ctx, m.primary, standby.ClusterId, standby.Epoch); err != nil {
				return nil, err
			}
		}
		return nil, ErrPromoted
	case !isPaired && (standby.VolumeCount > 0 || standby.IsUsed || standby.PeerId != 0):
		return nil, errcode.New(errcode.InvalidArgument, "the standby has or has had volumes or another peer, expected an empty cluster; create one with --standby-of")
	case isPaired && standby.Role == wire.Site_PROMOTING:
		return nil, errHalfPromoted
	case isPaired && standby.Role != wire.Site_STANDBY:
		return m.prepareFailback(ctx, primary, takesOver)
	}
	return standby, nil
}

func (m *mirror) getSites(ctx context.Context) (primary, standby *wire.Site, err error) {
	if primary, err = GetSite(ctx, m.primary); err != nil {
		return nil, nil, fmt.Errorf("primary: %w", err)
	}
	if standby, err = GetSite(ctx, m.standby); err != nil {
		return nil, nil, fmt.Errorf("standby: %w", err)
	}
	return primary, standby, nil
}

// learnAddresses gives the client of each cluster the metadata servers that the other has recorded for it, in case all known ones were replaced.
func (m *mirror) learnAddresses(ctx context.Context) {
	for _, pair := range [][2]*client.Client{{m.primary, m.standby}, {m.standby, m.primary}} {
		meta := pair[0].Meta()
		other, err := GetSite(ctx, pair[1])
		if err != nil || other.PeerId != meta.GetCachedCluster().GetPlacement().GetClusterId() {
			continue
		}
		known := meta.GetAddresses()
		if added := slices.DeleteFunc(other.PeerAddresses, func(address string) bool { return slices.Contains(known, address) }); len(added) > 0 {
			meta.SetServers(&wire.ClusterInfo{MetaAddresses: slices.Concat(added, known)})
		}
	}
}

// attach makes this mirror the owner of the standby, loads the state of each volume, and copies the catalog.
func (m *mirror) attach(ctx context.Context, takesOver bool) error {
	primary, standby, err := m.getSites(ctx)
	if err != nil {
		return err
	}
	if standby, err = m.checkPair(ctx, primary, standby, takesOver); err != nil {
		return err
	}
	attached, err := m.reportStandby(ctx, standby)
	if err != nil {
		return err
	}
	if m.session, err = m.standby.GetSessionID(ctx); err != nil {
		return fmt.Errorf("standby: %w", err)
	}
	peer, err := describePeer(ctx, m.primary, primary)
	if err != nil {
		return fmt.Errorf("primary: %w", err)
	}
	peer.TakesOver = takesOver
	response, err := m.changeStandby(ctx, &wire.SiteCommand{Command: &wire.SiteCommand_Follow{Follow: peer}})
	// A refused standby is not attached. But if force-rejoin has lost the pairing, the standby's promotion must fence the primary.
	wasDetached := primary.TrimmedPosition > standby.Catalog.GetPosition()
	hasLostPairing := standby.Role == wire.Site_STANDBY && standby.PairedPeerRecoveryNumber != primary.RecoveryNumber && !wasDetached
	if isPermanent(err) && primary.PeerId == 0 && !hasLostPairing {
		err = errors.Join(err, detachStandby(ctx, m.primary, standby.ClusterId))
	}
	if err != nil {
		return fmt.Errorf("standby: %w", err)
	}
	m.site, m.catalog.cursor = response.Site, response.Site.Catalog
	m.catalog.trimLimit.Store(max(attached.TrimmedPosition, m.catalog.cursor.GetPosition()))
	if err := m.loadVolumes(ctx); err != nil {
		return err
	}
	return m.copyCatalog(ctx)
}

var errNotAttached error = errcode.New(errcode.Conflict, "the primary has had a detach, a recovery or a promotion")

// isAttached reports whether primary has had no detach, recovery or promotion since attach. Only then are its earlier answers
// from the standby's history, and its indices of changes those that loadVolumes has found. A detach trims the catalog log past
// every cursor, so attaching a standby again does not hide it.
func (m *mirror) isAttached(primary *wire.Site) bool {
	return primary.PeerId == m.site.ClusterId && primary.TrimmedPosition <= m.catalog.trimLimit.Load() &&
		primary.RecoveryNumber == m.site.PairedPeerRecoveryNumber && primary.Epoch == m.site.Epoch
}

// reportStandby tells the primary the standby's addresses and local holds, and returns the primary's site.
func (m *mirror) reportStandby(ctx context.Context, standby *wire.Site) (*wire.Site, error) {
	peer, err := describePeer(ctx, m.standby, standby)
	if err != nil {
		return nil, fmt.Errorf("standby: %w", err)
	}
	response, err := changeSite(ctx, m.primary, &wire.SiteCommand{Command: &wire.SiteCommand_AttachStandby{AttachStandby: peer}})
	if err != nil {
		return nil, fmt.Errorf("primary: %w", err)
	}
	return response.Site, nil
}

// changePrimary names the standby, so that a delayed command does not change a primary that has got another.
func (m *mirror) changePrimary(ctx context.Context, command *wire.SiteCommand) (*wire.SiteResponse, error) {
	command.PeerId = m.site.ClusterId
	return changeSite(ctx, m.primary, command)
}

func (m *mirror) changeStandby(ctx context.Context, command *wire.SiteCommand) (*wire.SiteResponse, error) {
	command.Session = m.session
	return changeSite(ctx, m.standby, command)
}
