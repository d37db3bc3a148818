package meta

// Each metadata server of a pair asks the other cluster for its epoch and addresses, and tells its own. So the two find each other
// as long as either knows an address of the other, and a primary whose standby was promoted fences itself. Its gate renews no
// lease without a recent attempt, so a site that returns asks before it takes a change.
//
// The sites of a pair that the fourth release created share their server names, so a revocation in one also covers a server of the
// other. No revocation may prevent the fence. The site that has revoked still dials the other, and then either learns of its
// promotion or reports its own. If the other refuses its name too, it asks anonymously.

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
	"github.com/blindfs/blindfs/internal/server/topology"
)

const (
	peerCheckInterval = time.Second
	// peerCheckTimeout is the delay that a standby without an answer adds to a server's start. One that has moved calls meanwhile.
	peerCheckTimeout = 2 * time.Second
	// peerRetryInterval lets a promoted site reach its predecessor during the first check after that one's start.
	peerRetryInterval = peerCheckTimeout / 8
	// maxPeerCheckAge exceeds the time between the ends of two checks.
	maxPeerCheckAge = 2 * peerCheckTimeout
)

type peerSite struct {
	// pool announces no cluster ID.
	pool *rpc.Pool
	// exemptingPool also accepts a revoked certificate that has the name of one of this cluster's servers. Its answers
	// can cause a fence, which loses nothing, but change no address.
	exemptingPool *rpc.Pool
	// anonymousPool is exemptingPool without this server's name, which the other site may have revoked.
	anonymousPool *rpc.Pool
	checks        singleflight.Group
	// reports has what a server of another cluster has said of it, and currentReports the same from a linearizable read.
	reports, currentReports chan *wire.Site
	// hasReadAccess is set once the cluster group has answered. Before that, a promoted site could not fence this one during a check.
	hasReadAccess atomic.Bool
	// checkTime is the end of the last check, whether or not the standby answered.
	checkTime atomic.Pointer[time.Time]
}

func (s *Server) openPeerSite() {
	exempting, anonymous := s.config.Network, s.config.Network
	if store := s.config.Credentials; store != nil {
		isOwnName := func(name string) bool { return topology.FindMember(s.node.GetTopology(), name) != nil }
		exempting, anonymous = store.NewExemptingNetwork(isOwnName), store.NewAnonymousNetwork(isOwnName)
	}
	s.peerSite.pool, s.peerSite.exemptingPool, s.peerSite.anonymousPool = rpc.NewPool(s.config.Network), rpc.NewPool(exempting), rpc.NewPool(anonymous)
	s.peerSite.reports, s.peerSite.currentReports = make(chan *wire.Site, 1), make(chan *wire.Site, 1)
}

// watchPeerSite runs until ctx ends.
func (s *Server) watchPeerSite(ctx context.Context) {
	defer s.peerSite.pool.Close()
	defer s.peerSite.exemptingPool.Close()
	defer s.peerSite.anonymousPool.Close()
	var callbacks sync.WaitGroup
	defer callbacks.Wait()
	callbacks.Go(func() {
		s.followPeerReports(ctx, s.peerSite.reports, func(site, reported *wire.Site) error { // It can come from a replica that is behind.
			return s.learnFromPeer(ctx, site, reported.Addresses, &wire.GetSiteRequest{})
		})
	})
	callbacks.Go(func() {
		s.followPeerReports(ctx, s.peerSite.currentReports, func(_, reported *wire.Site) error { return s.recordPeerSite(ctx, reported) })
	})
	for range periodic.Ticks(ctx, peerCheckInterval) {
		if !s.peerSite.hasReadAccess.Load() {
			continue
		}
		if err := s.checkPeerSite(ctx); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("recording the state of the other site failed", "error", err)
		}
	}
}

// readCheckedAccess is the source of the gate.
func (s *Server) readCheckedAccess(ctx context.Context, query *wire.ReadAccessRequest) (*wire.ReadAccessResponse, error) {
	answer, err := s.readAccess(ctx, query)
	if err != nil {
		return answer, err
	}
	s.peerSite.hasReadAccess.Store(true)
	if last := s.peerSite.checkTime.Load(); last != nil && time.Since(*last) < maxPeerCheckAge {
		return answer, nil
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

func (s *Server) observePeerSite(report *wire.GetSiteRequest) {
	reports := s.peerSite.reports
	if report.IsCallerCurrent {
		reports = s.peerSite.currentReports
	}
	select {
	case reports <- report.Caller:
	default: // The caller repeats it.
	}
}

// followPeerReports calls handleNews for each of reports that differs from the stored site.
func (s *Server) followPeerReports(ctx context.Context, reports <-chan *wire.Site, handleNews func(site, reported *wire.Site) error) {
	for {
		select {
		case <-ctx.Done():
			return
		case reported := <-reports:
			if site := s.findPairedSite(); site != nil && reported.ClusterId == site.PeerId && (mustFence(site, reported) || s.hasMoved(site, reported)) {
				_ = handleNews(site, reported) // The caller repeats its report.
			}
		}
	}
}

// mustFence reports whether site must learn an epoch from peer. A site that is fenced already learns that of a serving successor,
// so that its own promotion starts a higher one.
func mustFence(site, peer *wire.Site) bool {
	hasSuccessor := site.Role == wire.Site_FENCED && !site.IsPlanned && peer.Role == wire.Site_PRIMARY
	return (site.Role == wire.Site_PRIMARY || hasSuccessor) && site.GetFencingEpoch(peer) > site.Epoch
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
	if err := s.recordPeerSite(ctx, peer); err != nil {
		return err
	}
	if mustFence(peer, site) {
		s.reportCurrentSite(ctx, site.PeerId, addresses)
	}
	return nil
}

// reportCurrentSite fences the cluster id even if that cannot ask back. The next check repeats it after a failure.
func (s *Server) reportCurrentSite(ctx context.Context, id uint64, addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, peerCheckTimeout)
	defer cancel()
	if own, err := routing.Call(ctx, s.router, format.ClusterGroup, wire.GetSite, &wire.GetSiteRequest{}); err == nil {
		s.fetchPeerSite(ctx, id, addresses, &wire.GetSiteRequest{Caller: own, IsCallerCurrent: true})
	}
}

// recordPeerSite stores the news in peer, which must come from a linearizable read. It fails only if a fence does.
func (s *Server) recordPeerSite(ctx context.Context, peer *wire.Site) error {
	changeSite := func(command *wire.SiteCommand) error {
		ctx, cancel := context.WithTimeout(ctx, peerCheckTimeout)
		defer cancel()
		if s.features.HasLevel(format.FeatureLevel4) { // This server's replica may lack a change of the peer.
			command.PeerId = peer.ClusterId
		}
		_, err := routing.Call(ctx, s.router, format.ClusterGroup, wire.ChangeSite, command)
		return err
	}
	// The peer may have called meanwhile, and this cluster have acted on it.
	site := s.findPairedSite()
	if site.GetPeerId() != peer.ClusterId {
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
			for range periodic.ImmediateTicks(ctx, peerRetryInterval) {
				if peer, err := s.callPeerServer(ctx, address, request); err == nil && peer.ClusterId == id {
					answer.CompareAndSwap(nil, peer)
					cancel()
				}
			}
		})
	}
	<-ctx.Done()
	calls.Wait()
	return answer.Load()
}

// callPeerServer omits the addresses from the answer of a server whose certificate may be revoked.
func (s *Server) callPeerServer(ctx context.Context, address string, request *wire.GetSiteRequest) (*wire.Site, error) {
	peer, err := wire.GetSite.Call(ctx, s.peerSite.pool, address, request)
	if err == nil || s.config.Credentials == nil || len(s.config.Credentials.ListRevocations()) == 0 {
		return peer, err
	}
	if peer, err = wire.GetSite.Call(ctx, s.peerSite.exemptingPool, address, request); err != nil {
		peer, err = wire.GetSiteEpoch.Call(ctx, s.peerSite.anonymousPool, address, &wire.GetSiteRequest{})
	}
	if err == nil {
		peer.Addresses = nil
	}
	return peer, err
}

func (s *Server) handleGetSiteEpoch(ctx context.Context, _ rpc.Peer, _ *wire.GetSiteRequest) (*wire.Site, error) {
	site, err := routing.Call(ctx, s.router, format.ClusterGroup, wire.GetSite, &wire.GetSiteRequest{})
	return &wire.Site{ClusterId: site.GetClusterId(), Role: site.GetRole(), Epoch: site.GetEpoch(), SkippedEpoch: site.GetSkippedEpoch()}, err
}
