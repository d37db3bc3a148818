package meta

// Each metadata server of a primary asks the standby whether it was promoted, and then fences its own cluster. Its gate
// renews no lease without a recent attempt, so a site that returns asks before it takes a change.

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
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

const (
	peerCheckInterval = time.Second
	// peerCheckTimeout is the delay that a standby without an answer adds to a server's start.
	peerCheckTimeout = 2 * time.Second
	// maxPeerCheckAge exceeds the time between the ends of two checks.
	maxPeerCheckAge = 2 * peerCheckTimeout
)

type peerSite struct {
	// pool announces no cluster ID.
	pool   *rpc.Pool
	checks singleflight.Group
	// checkTime is the end of the last check, whether or not the standby answered.
	checkTime atomic.Pointer[time.Time]
}

// watchPeerSite runs until ctx ends.
func (s *Server) watchPeerSite(ctx context.Context) {
	defer s.peerSite.pool.Close()
	for range periodic.Ticks(ctx, peerCheckInterval) {
		if err := s.checkPeerSite(ctx); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("fencing this cluster failed", "error", err)
		}
	}
}

// readCheckedAccess is the source of the gate.
func (s *Server) readCheckedAccess(ctx context.Context, query *wire.ReadAccessRequest) (*wire.ReadAccessResponse, error) {
	answer, err := s.readAccess(ctx, query)
	if last := s.peerSite.checkTime.Load(); err != nil || last != nil && time.Since(*last) < maxPeerCheckAge {
		return answer, err
	}
	if site, _ := s.findPrimarySite(); site == nil {
		return answer, nil
	}
	if err := s.checkPeerSite(ctx); err != nil {
		return nil, err
	}
	return s.readAccess(ctx, query)
}

// findPrimarySite returns nil unless this server's replica says that the cluster is a primary with a standby.
func (s *Server) findPrimarySite() (*wire.Site, error) {
	return readLocal(s.node.Group(format.ClusterGroup), func(reader kv.Reader) *wire.Site {
		if site := cluster.GetSite(reader); site.Role == wire.Site_PRIMARY && site.PeerId != 0 {
			return site
		}
		return nil
	})
}

func (s *Server) checkPeerSite(ctx context.Context) error {
	site, _ := s.findPrimarySite() // A replica that is not readable serves no request.
	if site == nil {
		return nil
	}
	_, err, _ := s.peerSite.checks.Do("", func() (any, error) {
		if epoch := s.fetchPeerEpoch(ctx, site); epoch > site.Epoch {
			s.config.Logger.Warn("the standby was promoted, so this cluster is fenced", "site_epoch", epoch)
			s.peerSite.checkTime.Store(nil)
			fenceContext, cancel := context.WithTimeout(ctx, maxPeerCheckAge)
			defer cancel()
			if _, err := routing.Call(fenceContext, s.router, format.ClusterGroup, wire.ChangeSite, &wire.SiteCommand{Command: &wire.SiteCommand_LearnEpoch{LearnEpoch: epoch}}); err != nil {
				return nil, err
			}
		}
		s.peerSite.checkTime.Store(new(time.Now()))
		return nil, nil
	})
	return err
}

// fetchPeerEpoch returns 0 if no server of the other cluster answers.
func (s *Server) fetchPeerEpoch(ctx context.Context, site *wire.Site) uint32 {
	ctx, cancel := context.WithTimeout(ctx, peerCheckTimeout)
	defer cancel()
	epochs := make([]uint32, len(site.PeerAddresses)+1)
	var calls sync.WaitGroup
	for index, address := range site.PeerAddresses {
		calls.Go(func() {
			if peer, err := wire.GetSite.Call(ctx, s.peerSite.pool, address, &wire.GetSiteRequest{}); err == nil && peer.ClusterId == site.PeerId {
				epochs[index] = peer.Epoch
				cancel()
			}
		})
	}
	calls.Wait()
	return slices.Max(epochs)
}
