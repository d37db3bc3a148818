package routing

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/server/consensus"
)

const (
	// probeInterval lets a tunnel replace a broken link before a shard's leader finds its replica of group 0 stale.
	probeInterval = 5 * timing.Tick / 2
	probeTimeout  = 2 * timing.FailoverTimeout
	// proxiesPerRound bounds the probes for a server that is down.
	proxiesPerRound = 3
)

// tunnelKeeper probes the paths to the peers.
type tunnelKeeper struct {
	pool, proxyPool *rpc.Pool
	logger          *slog.Logger

	mutex sync.Mutex
	// selectors is by address.
	selectors  map[string]*routeSelector
	roundCount int
}

// KeepTunnels routes the calls of pool around the links between metadata servers that are broken or slow, until ctx ends.
// proxyPool gets the same tunnels, because a client asks any server that follows a leader to forward to it.
func KeepTunnels(ctx context.Context, node *consensus.Node, pool, proxyPool *rpc.Pool, logger *slog.Logger) {
	k := &tunnelKeeper{pool: pool, proxyPool: proxyPool, logger: logger}
	for range periodic.Ticks(ctx, probeInterval) {
		var addresses []string
		for _, member := range node.GetMembers() {
			if member.Address != node.GetAddress() {
				addresses = append(addresses, member.Address)
			}
		}
		k.runRound(addresses)
	}
}

func (k *tunnelKeeper) runRound(addresses []string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	now, selectors, routes := time.Now(), map[string]*routeSelector{}, map[string]rpc.Route{}
	k.roundCount++
	for _, address := range addresses {
		s := k.selectors[address]
		if s == nil {
			s = &routeSelector{}
		}
		previousProxy := s.proxy
		if selectors[address], routes[address] = s, s.selectRoute(now); s.proxy != previousProxy {
			k.logger.Info("changed the route to a metadata server", "address", address, "proxy", s.proxy)
		}
		if s.needsTunnelProbes(now) && k.selectors[address] != nil {
			proxies := slices.DeleteFunc(slices.Clone(addresses), func(proxy string) bool { return proxy == address })
			for offset := range min(len(proxies), proxiesPerRound) {
				k.startProbe(s, proxies[(k.roundCount*proxiesPerRound+offset)%len(proxies)], address)
			}
			k.startProbe(s, s.proxy, address)
		}
		k.startProbe(s, directPath, address)
	}
	k.selectors = selectors
	k.pool.SetRoutes(routes)
	tunnels := maps.Clone(routes)
	maps.DeleteFunc(tunnels, func(_ string, route rpc.Route) bool { return route.Proxy == directPath })
	k.proxyPool.SetRoutes(tunnels)
}

func (k *tunnelKeeper) startProbe(s *routeSelector, proxy, address string) {
	path := s.getPath(proxy)
	if !path.sendTime.IsZero() {
		return
	}
	if path.sendTime = time.Now(); path.sendTime.Sub(path.resultTime) > sampleLifetime {
		path.resultTime = time.Time{}
	}
	k.pool.ProbeRoute(proxy, address, probeTimeout, func(isAnswered bool) {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		path.recordResult(time.Now(), isAnswered)
	})
}
