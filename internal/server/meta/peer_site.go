package meta

// Each metadata server of a pair asks the other cluster for its epoch and addresses, and tells its own. So the two find each other
// as long as either knows an address of the other, and a primary whose standby was promoted fences itself. Its gate renews no
// lease without a recent attempt, so a site that returns asks before it takes a change.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

const (
	peerCheckInterval = time.Second
	// peerCheckTimeout is the delay that a standby without an answer adds to a server's start. One that has moved calls meanwhile.
	peerCheckTimeout = 2 * time.Second
	// maxPeerCheckAge exceeds the time between the ends of two checks.
	maxPeerCheckAge = 2 * peerCheckTimeout
)

type peerSite struct {
	// pool announces no cluster ID.
	pool   *rpc.Pool
	checks singleflight.Group
	// reports has what a server of another cluster has said of it.
	reports chan *wire.Site
	// checkTime is the end of the last check, whether or not the standby answered.
	checkTime atomic.Pointer[time.Time]
}

// watchPeerSite runs until ctx ends.
func (s *Server) watchPeerSite(ctx context.Context) {
	defer s.peerSite.pool.Close()
	var callbacks sync.WaitGroup
	defer callbacks.Wait()
	callbacks.Go(func() { s.followPeerReports(ctx) })
	for range periodic.Ticks(ctx, peerCheckInterval) {
		if err := s.checkPeerSite(ctx); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("recording the state of the other site failed", "error", err)
		}
	}
}

// readCheckedAccess is the source of the gate.
func (s *Server) readCheckedAccess(ctx context.Context, query *wire.ReadAccessRequest) (*wire.ReadAccessResponse, error) {
	answer, err := s.readAccess(ctx, query)
	if last := s.peerSite.checkTime.Load(); err != nil || last != nil && time.Since(*last) < maxPeerCheckAge {
		return answer, err
	}
	if site := s.findPairedSite(); site == nil || site.Role != wire.Site_PRIMARY {
		return answer, nil
	}
	if err := s.checkPeerSite(ctx); err != nil {
		return nil, err
	}
	return s.readAccess(ctx, query)
}

// findPairedSite returns nil unless this server's replica says that the cluster has a peer.
func (s *Server) findPairedSite() *wire.Site {
	site, _ := readLocal(s.node.Group(format.ClusterGroup), cluster.GetSite) // A replica that is not readable serves no request.
	if site.GetPeerId() == 0 {
		return nil
	}
	return site
}

func (s *Server) checkPeerSite(ctx context.Context) error {
	site := s.findPairedSite()
	if site == nil {
		return nil
	}
	_, err, _ := s.peerSite.checks.Do("", func() (any, error) {
		own := &wire.Site{ClusterId: s.node.GetClusterID(), Role: site.Role, Epoch: site.Epoch, SkippedEpoch: site.SkippedEpoch, Addresses: s.GetMetaAddresses()}
		if err := s.learnFromPeer(ctx, site, site.PeerAddresses, &wire.GetSiteRequest{Caller: own}); err != nil {
			return nil, err
		}
		s.peerSite.checkTime.Store(new(time.Now()))
		return nil, nil
	})
	return err
}

func (s *Server) observePeerSite(reported *wire.Site) {
	select {
	case s.peerSite.reports <- reported:
	default: // The caller repeats it.
	}
}

// followPeerReports asks back after each report with news, because that can come from a replica that is behind.
func (s *Server) followPeerReports(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case reported := <-s.peerSite.reports:
			if site := s.findPairedSite(); site != nil && reported.ClusterId == site.PeerId && (mustFence(site, reported) || s.hasMoved(site, reported)) {
				_ = s.learnFromPeer(ctx, site, reported.Addresses, &wire.GetSiteRequest{}) // The caller repeats its report.
			}
		}
	}
}

func mustFence(site, peer *wire.Site) bool {
	return site.Role == wire.Site_PRIMARY && site.GetFencingEpoch(peer) > site.Epoch
}

func (s *Server) hasMoved(site, peer *wire.Site) bool {
	return len(peer.Addresses) > 0 && !slices.Equal(site.PeerAddresses, peer.Addresses) && s.features.HasLevel(format.FeatureLevel4)
}

// learnFromPeer records what the other cluster answers at one of addresses, if anything. It fails only if a fence does.
func (s *Server) learnFromPeer(ctx context.Context, site *wire.Site, addresses []string, request *wire.GetSiteRequest) error {
	peer := s.fetchPeerSite(ctx, site.PeerId, addresses, request)
	if peer == nil {
		return nil
	}
	changeSite := func(command *wire.SiteCommand) error {
		ctx, cancel := context.WithTimeout(ctx, peerCheckTimeout)
		defer cancel()
		_, err := routing.Call(ctx, s.router, format.ClusterGroup, wire.ChangeSite, command)
		return err
	}
	// The peer may have called meanwhile, and this cluster have acted on it.
	if site = s.findPairedSite(); site.GetPeerId() != peer.ClusterId {
		return nil
	}
	if mustFence(site, peer) {
		s.config.Logger.Warn("the other site was promoted, so this cluster is fenced", "site_epoch", peer.Epoch, "is_rival", site.IsRivalOf(peer))
		s.peerSite.checkTime.Store(nil)
		return changeSite(&wire.SiteCommand{Command: &wire.SiteCommand_LearnEpoch{LearnEpoch: site.GetFencingEpoch(peer)}})
	}
	if s.hasMoved(site, peer) {
		// The next check repeats it.
		_ = changeSite(&wire.SiteCommand{Command: &wire.SiteCommand_LearnAddresses{LearnAddresses: &wire.SiteCommand_Peer{Id: peer.ClusterId, Addresses: peer.Addresses}}})
	}
	return nil
}

// fetchPeerSite returns nil after peerCheckTimeout if no server of the cluster id answers.
func (s *Server) fetchPeerSite(ctx context.Context, id uint64, addresses []string, request *wire.GetSiteRequest) *wire.Site {
	ctx, cancel := context.WithTimeout(ctx, peerCheckTimeout)
	defer cancel()
	var answer atomic.Pointer[wire.Site]
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() {
			if peer, err := wire.GetSite.Call(ctx, s.peerSite.pool, address, request); err == nil && peer.ClusterId == id {
				answer.CompareAndSwap(nil, peer)
				cancel()
			}
		})
	}
	<-ctx.Done()
	calls.Wait()
	return answer.Load()
}
