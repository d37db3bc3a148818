// Package metaclient routes requests to the metadata servers and caches the cluster's layout.
//
// Every metadata request is idempotent, so Call may have several copies of one in flight, and a copy
// may still be executed after Call has returned. The cached leaders and addresses are hints: a wrong one
// costs time, never an answer.
package metaclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/peer"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	followInterval = 2 * timing.CallTimeout
	followTimeout  = timing.FailoverTimeout
	// maxCachedGroup is above every existing group. A server also answers, with an error, for one that does not exist.
	maxCachedGroup = 1 << 12
)

// Client is safe for concurrent use. It has no goroutines, so it needs no Close.
type Client struct {
	pool *rpc.Pool
	// ownAddress is empty unless the caller is a metadata server.
	ownAddress string
	hasMutated atomic.Bool
	// deviceKeys maps a volume ID to the key from RestrictToDevice.
	deviceKeys sync.Map

	mutex sync.RWMutex
	// addresses is replaced, never modified.
	addresses []string
	// groupAddresses has the servers of each group, if they are known. It is replaced, never modified.
	groupAddresses [][]string
	// leaders is indexed by group, and has nil for an unknown leader. It is replaced under the mutex, never modified.
	// latencies is replaced too.
	leaders   atomic.Pointer[[]*rpc.Endpoint]
	latencies atomic.Pointer[[]methodLatency]

	// home is the server that has answered the last renewal, or nil.
	home atomic.Pointer[string]

	cluster atomic.Pointer[clusterCache]
	// notedEpoch is the highest placement epoch that is known to exist.
	notedEpoch atomic.Uint64
	// refreshCount is the number of refreshes begun.
	refreshCount atomic.Uint64
	// refreshSemaphore admits one refresh at a time.
	refreshSemaphore chan struct{}
}

type methodLatency struct {
	methodName string
	latency    *peer.Latency
}

type clusterCache struct {
	info *wire.ClusterInfo
	// refreshNumber is the Client's refreshCount when the refresh began.
	refreshNumber uint64
	// coveredEpoch is the higher of the map's epoch and the Client's notedEpoch at that time.
	coveredEpoch uint64
	// isSummary is set if the server has omitted the map's servers and groups.
	isSummary bool
}

func (cache *clusterCache) isSufficient(needsGroups bool) bool {
	return cache != nil && (!needsGroups || !cache.isSummary)
}

// New returns a Client that uses seedAddresses until it has read the cluster's own list.
func New(pool *rpc.Pool, seedAddresses []string) *Client {
	c := &Client{pool: pool, addresses: slices.Clone(seedAddresses), refreshSemaphore: make(chan struct{}, 1)}
	c.leaders.Store(new([]*rpc.Endpoint))
	c.latencies.Store(new([]methodLatency))
	return c
}

// NewForMetaServer returns a Client of the metadata server at ownAddress. It has no servers until SetServers.
func NewForMetaServer(pool *rpc.Pool, ownAddress string) *Client {
	c := New(pool, nil)
	c.ownAddress = ownAddress
	return c
}

// GetCluster returns the cached layout, which the caller must not modify. It refreshes the cache if
// that is empty or older than an epoch given to NotePlacementEpoch.
func (c *Client) GetCluster(ctx context.Context) (*wire.ClusterInfo, error) {
	return c.loadCluster(ctx, true, c.coversNotedEpoch)
}

// GetSummary is GetCluster for a caller that needs no storage servers or placement groups. A large map lacks those
// until another caller has needed them.
func (c *Client) GetSummary(ctx context.Context) (*wire.ClusterInfo, error) {
	return c.loadCluster(ctx, false, c.coversNotedEpoch)
}

func (c *Client) coversNotedEpoch(cache *clusterCache) bool {
	return c.notedEpoch.Load() <= cache.coveredEpoch
}

// GetCachedCluster returns the last layout that was fetched, however stale, or nil. It may be a result of GetSummary.
func (c *Client) GetCachedCluster() *wire.ClusterInfo {
	if cache := c.cluster.Load(); cache != nil {
		return cache.info
	}
	return nil
}

// RefreshCluster returns the result of a linearizable read that begins after the call. Concurrent
// callers share reads.
func (c *Client) RefreshCluster(ctx context.Context) (*wire.ClusterInfo, error) {
	return c.refreshCluster(ctx, true)
}

// RefreshSummary is to RefreshCluster as GetSummary is to GetCluster.
func (c *Client) RefreshSummary(ctx context.Context) (*wire.ClusterInfo, error) {
	return c.refreshCluster(ctx, false)
}

func (c *Client) refreshCluster(ctx context.Context, needsGroups bool) (*wire.ClusterInfo, error) {
	begunCount := c.refreshCount.Load()
	return c.loadCluster(ctx, needsGroups, func(cache *clusterCache) bool { return cache.refreshNumber > begunCount })
}

// FollowCluster refreshes the cache until ctx ends, so that even an idle node learns of new metadata servers
// before the ones that it knows are removed.
func (c *Client) FollowCluster(ctx context.Context) {
	load := c.GetSummary
	for range periodic.ImmediateTicks(ctx, followInterval) {
		// Other refreshes wait for this one, so it must not outlast an outage.
		loadContext, cancel := context.WithTimeout(ctx, followTimeout)
		_, _ = load(loadContext)
		cancel()
		load = c.RefreshSummary
	}
}

// HasFeatureLevel reports whether every server, storage servers included, supports level. It uses the
// cached layout, so it can turn true late, but never turns false again.
func (c *Client) HasFeatureLevel(ctx context.Context, level uint32) (bool, error) {
	info, err := c.GetSummary(ctx)
	return info.GetPlacement().GetFeatureLevel() >= level, err
}

// NotePlacementEpoch records that a placement map of this epoch exists. It does not block.
func (c *Client) NotePlacementEpoch(epoch uint64) {
	for noted := c.notedEpoch.Load(); noted < epoch && !c.notedEpoch.CompareAndSwap(noted, epoch); {
		noted = c.notedEpoch.Load()
	}
}

func (c *Client) loadCluster(ctx context.Context, needsGroups bool, isFresh func(*clusterCache) bool) (*wire.ClusterInfo, error) {
	if cache := c.cluster.Load(); cache.isSufficient(needsGroups) && isFresh(cache) {
		return cache.info, nil
	}
	select {
	case c.refreshSemaphore <- struct{}{}:
		defer func() { <-c.refreshSemaphore }()
	case <-ctx.Done():
		return nil, retry.NewTimeoutError(ctx, wire.GetCluster.Name(), nil)
	}
	if cache := c.cluster.Load(); cache.isSufficient(needsGroups) && isFresh(cache) {
		return cache.info, nil
	}
	cache := &clusterCache{refreshNumber: c.refreshCount.Add(1), coveredEpoch: c.notedEpoch.Load()}
	var err error
	if cache.info, err = c.fetchCluster(ctx, needsGroups); err != nil {
		return nil, err
	}
	cache.isSummary = !needsGroups && len(cache.info.Placement.GetGroups()) == 0
	cache.coveredEpoch = max(cache.coveredEpoch, cache.info.Placement.GetEpoch())
	c.pool.SetClusterID(cache.info.Placement.GetClusterId())
	c.SetServers(cache.info)
	expectMetaNames(c.pool, cache.info)
	ExpectStorageNames(c.pool, cache.info.Placement)
	c.cluster.Store(cache)
	return cache.info, nil
}

// fetchCluster asks any server, because after a change all clients need the placement map at once. Only
// its differences from the cached one are sent, if the server has them.
func (c *Client) fetchCluster(ctx context.Context, needsGroups bool) (*wire.ClusterInfo, error) {
	var known *wire.PlacementMap
	request := &wire.GetClusterRequest{SupportsAddedShards: true}
	if cache := c.cluster.Load(); cache.isSufficient(true) {
		known = cache.info.Placement
		request.KnownEpoch, request.AcceptsChanges = known.GetEpoch(), known.GetMetaFeatureLevel() >= format.FeatureLevel3
	} else if !needsGroups {
		request.KnownEpoch = wire.SummaryEpoch
	}
	info, address, err := route(ctx, c, format.ClusterGroup, c.newEndpoint(c.SelectReplica()), wire.GetCluster, request)
	if address != "" && errors.Is(err, errcode.InvalidArgument) { // The first release refuses supports_added_shards.
		return nil, errcode.New(errcode.UnsupportedVersion, "metadata server %s is below feature level %d; upgrade every server first: %v", address, format.MinFeatureLevel, err)
	}
	if err != nil {
		return nil, err
	}
	switch {
	case info.Placement != nil:
		err = placement.Validate(info.Placement)
	case len(info.PlacementChanges) > 0:
		info.Placement, err = placement.ApplyChanges(known, info.PlacementChanges...)
		info.PlacementChanges = nil
	default:
		info.Placement = known
	}
	return info, err
}

// SelectReplica returns a server that is connected and responsive, or else the cluster group's leader. It prefers the
// one that renews the session, so that an idle client needs one connection.
func (c *Client) SelectReplica() string {
	if home := c.home.Load(); home != nil && c.isUsable(*home) {
		return *home
	}
	addresses := c.GetAddresses()
	for _, index := range rand.Perm(len(addresses)) {
		if status := c.getStatus(addresses[index]); !status.Unresponsive && status.RoundTrip > 0 {
			return addresses[index]
		}
	}
	return c.getLeader(format.ClusterGroup)
}

// GetRoundTrip returns the smoothed round-trip time to the nearest responsive metadata server, or 0 if
// none has been contacted. It is measured with pings, so slow calls do not affect it.
func (c *Client) GetRoundTrip() time.Duration {
	var shortest time.Duration
	for _, address := range c.GetAddresses() {
		if status := c.getStatus(address); !status.Unresponsive && status.RoundTrip > 0 && (shortest == 0 || status.RoundTrip < shortest) {
			shortest = status.RoundTrip
		}
	}
	return shortest
}

// GetLeaderAddress returns the server that last answered for group, or a guess.
func (c *Client) GetLeaderAddress(group uint32) string { return c.getLeader(group) }

// NoteLeader takes a redirect that has not come from Call. It ignores an empty address.
func (c *Client) NoteLeader(group uint32, address string) {
	if address != "" {
		c.setLeader(group, address)
	}
}

// GetLeaderStatus returns the status of the connection to the server that last answered for group.
func (c *Client) GetLeaderStatus(group uint32) rpc.ServerStatus {
	return c.getStatus(c.getLeader(group))
}

// GetShortestRoundTrip returns the distance to the cluster, which overload hardly raises.
func (c *Client) GetShortestRoundTrip() time.Duration { return c.pool.GetShortestRoundTrip() }

// IsOnWAN reports whether the servers are beyond the local network.
func (c *Client) IsOnWAN() bool { return c.pool.GetLink().IsWAN() }

func (c *Client) getStatus(address string) rpc.ServerStatus {
	return c.pool.GetServerStatus(address, rpc.RoleMeta)
}

func (c *Client) getLatency(methodName string) *peer.Latency {
	for {
		known := c.latencies.Load()
		for _, entry := range *known {
			if entry.methodName == methodName {
				return entry.latency
			}
		}
		c.latencies.CompareAndSwap(known, new(append(slices.Clip(*known), methodLatency{methodName, new(peer.Latency)})))
	}
}

// GetAddresses returns the known metadata servers. The caller must not modify the result.
func (c *Client) GetAddresses() []string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.addresses
}

// getGroupAddresses returns the servers that probably hold group.
func (c *Client) getGroupAddresses(group uint32) []string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if int(group) < len(c.groupAddresses) {
		return c.groupAddresses[group]
	}
	return nil
}

// SetServers adopts the metadata servers and their groups from info, unless it has none. The caller must not modify it afterwards.
func (c *Client) SetServers(info *wire.ClusterInfo) {
	addresses, groupAddresses := info.MetaAddresses, make([][]string, len(info.Groups))
	if len(addresses) == 0 {
		return
	}
	for group, servers := range info.Groups {
		for _, index := range servers.Servers {
			if uint64(index) < uint64(len(addresses)) {
				groupAddresses[group] = append(groupAddresses[group], addresses[index])
			}
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addresses, c.groupAddresses = addresses, groupAddresses
	leaders := slices.Clone(*c.leaders.Load())
	for group, leader := range leaders {
		if leader != nil && !slices.Contains(addresses, leader.GetAddress()) {
			leaders[group] = nil
		}
	}
	c.leaders.Store(&leaders)
}

// findLeader returns the server that last answered for group, or nil.
func (c *Client) findLeader(group uint32) *rpc.Endpoint {
	if leaders := *c.leaders.Load(); uint64(group) < uint64(len(leaders)) {
		return leaders[group]
	}
	return nil
}

// getLeader returns the server that last answered for group, or a guess, or "" without any address.
func (c *Client) getLeader(group uint32) string {
	if leader := c.findLeader(group); leader != nil {
		return leader.GetAddress()
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if len(c.addresses) == 0 {
		return ""
	}
	if int(group) < len(c.groupAddresses) && len(c.groupAddresses[group]) > 0 {
		return c.groupAddresses[group][0]
	}
	return c.addresses[group%uint32(len(c.addresses))]
}

func (c *Client) setLeader(group uint32, address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if group > maxCachedGroup {
		return
	}
	leaders := slices.Clone(*c.leaders.Load())
	leaders = append(leaders, make([]*rpc.Endpoint, max(int(group)+1-len(leaders), 0))...)
	leaders[group] = c.newEndpoint(address)
	c.leaders.Store(&leaders)
}
