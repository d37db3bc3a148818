package cluster

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// MaxStorageServers is the number of storage servers that can register.
const MaxStorageServers = 4096

// heartbeatBatchInterval is the period at which the heartbeats of a large cluster share one confirmation of the leadership.
const heartbeatBatchInterval = 100 * time.Millisecond

// heartbeat is the newest heartbeat of a storage server. It is immutable.
type heartbeat struct {
	address       string
	failureDomain string
	arrivalTime   time.Duration // in service time
	moves         map[uint32]*wire.MoveReport
	usage         *wire.StorageUsage
	featureLevel  uint32
	restarts      restartHistory
	inventory     []uint32

	awaitsTrashEviction bool
}

func (s *service) handleHeartbeat(ctx context.Context, peer rpc.Peer, request *wire.HeartbeatRequest) (*wire.HeartbeatResponse, error) {
	failureDomain := cmp.Or(request.FailureDomain, request.Name)
	if err := cmp.Or(validateName("server name", request.Name), validateName("server address", request.Address), validateName("failure domain", failureDomain)); err != nil {
		return nil, err
	}
	if request.Name != peer.Name {
		return nil, errcode.New(errcode.PermissionDenied, "storage server %q presented the certificate of %q", request.Name, peer.Name)
	}
	if known := s.placementMap.Load(); request.Access != nil && len(known.GetServers()) >= wire.LargeStorageCount && known.Epoch == request.PlacementEpoch {
		now := time.Now()
		_ = periodic.Sleep(ctx, now.Truncate(heartbeatBatchInterval).Add(heartbeatBatchInterval).Sub(now)) // The read fails too.
	}
	current, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	placementMap, err := s.readPlacement(ctx)
	if err != nil {
		return nil, err
	}
	response := &wire.HeartbeatResponse{ClusterId: placementMap.ClusterId, ShardCount: s.config.ShardCount, HasTrash: placementMap.MetaFeatureLevel >= format.FeatureLevel3 && !s.isTrashEmpty.Load()}
	if request.ClusterId != 0 && request.ClusterId != placementMap.ClusterId {
		// The server is not registered, and stops when it sees the cluster ID.
		return response, nil
	}
	if level := max(placementMap.FeatureLevel, format.MinFeatureLevel); request.FeatureLevel < level {
		// This code stops a storage server of any release.
		return nil, errcode.New(errcode.InvalidArgument, "storage server %q supports feature level %d, but the cluster uses level %d; upgrade the server",
			request.Name, request.FeatureLevel, level)
	}
	response.Placement, response.PlacementChanges = s.describePlacement(placementMap, request.PlacementEpoch, request.FeatureLevel >= format.FeatureLevel3)
	if request.Access != nil {
		_ = s.group.ReadLocal(func(reader kv.Reader) (err error) { // The read of the map has confirmed the leadership.
			response.Access, err = s.grantAccessLease(reader, peer, request.Access)
			return err
		})
	}
	if request.DiskStalled {
		return response, checkInventoryAdopted(placementMap, request)
	}
	if count := max(len(request.Moves), len(request.Inventory)); count > len(placementMap.Groups) {
		return nil, errcode.New(errcode.TooLarge, "heartbeat reports %d groups, limit %d", count, len(placementMap.Groups))
	}
	record := heartbeat{address: request.Address, failureDomain: failureDomain, usage: request.Usage, featureLevel: request.FeatureLevel,
		inventory: request.Inventory, awaitsTrashEviction: request.AwaitsTrashEviction, moves: map[uint32]*wire.MoveReport{}}
	for _, move := range request.Moves {
		record.moves[move.Group] = move
	}

	current.mutex.Lock()
	defer current.mutex.Unlock()
	if _, known := current.heartbeats[request.Name]; !known && max(len(current.heartbeats), len(placementMap.Servers)) >= MaxStorageServers {
		if _, registered := placement.FindServer(placementMap, request.Name); !registered {
			return nil, errcode.New(errcode.TooLarge, "register %q: the limit of %d storage servers is reached", request.Name, MaxStorageServers)
		}
	}
	if err := current.checkNameUnused(placementMap, request, s.config.DownTimeout); err != nil {
		return nil, err
	}
	record.restarts = current.heartbeats[request.Name].restarts.addHeartbeat(request.Incarnation, current.serviceTime)
	record.arrivalTime = record.restarts.getLastWorkingTime(s.config.DownTimeout + s.config.EvictionDelay)
	current.heartbeats[request.Name] = record
	return response, checkInventoryAdopted(placementMap, request)
}

// checkNameUnused refuses a storage server while one of the same name may run at another address. It requires the mutex.
func (current *leader) checkNameUnused(placementMap *wire.PlacementMap, request *wire.HeartbeatRequest, downTimeout time.Duration) error {
	last, isKnown := current.heartbeats[request.Name]
	if index, isRegistered := placement.FindServer(placementMap, request.Name); !isKnown && isRegistered && !placementMap.Servers[index].Down {
		last.address = placementMap.Servers[index].Address
	}
	if last.address != "" && last.address != request.Address && current.serviceTime-last.arrivalTime <= downTimeout {
		return errcode.New(errcode.Unavailable, "storage server %q already runs at %s, so the one at %s is not registered", request.Name, last.address, request.Address)
	}
	return nil
}

func (current *leader) copyHeartbeats() (heartbeats map[string]heartbeat, serviceTime time.Duration) {
	current.mutex.Lock()
	defer current.mutex.Unlock()
	return maps.Clone(current.heartbeats), current.serviceTime
}

// updatePlacement commits the changes that modify makes to a copy of the map, if it returns true.
func (s *service) updatePlacement(ctx context.Context, origin *rpc.Mutation, modify func(*wire.PlacementMap) (changed bool, err error)) error {
	for {
		previous, err := s.readPlacement(ctx)
		if err != nil {
			return err
		}
		next := placement.Clone(previous)
		next.Epoch++
		if changed, err := modify(next); err != nil {
			return err
		} else if !changed {
			return s.recordMutation(ctx, origin)
		}
		err = s.proposeCommand(ctx, origin, newPlacementCommand(previous, next)).err
		if err == nil {
			s.logServerChanges(previous, next)
		}
		if !errors.Is(err, errcode.Conflict) {
			return err
		}
	}
}

func (s *service) logServerChanges(previous, next *wire.PlacementMap) {
	for index, server := range next.Servers {
		if index >= len(previous.Servers) || !proto.Equal(server, previous.Servers[index]) {
			s.config.Logger.Info("storage server changed", "name", server.Name, "address", server.Address, "down", server.Down,
				"evicted", server.Evicted, "draining", server.Draining, "placement_epoch", next.Epoch)
		}
	}
}

// maintainPlacement brings the map in line with the heartbeats, and ends and starts moves.
func (s *service) maintainPlacement(ctx context.Context, current *leader) error {
	return s.updatePlacement(ctx, rpc.NoMutation, func(next *wire.PlacementMap) (bool, error) {
		heartbeats, serviceTime := current.copyHeartbeats()
		changed := current.trackRetirements(next)
		changed = registerServers(next, heartbeats) || changed
		changed = adoptInventories(next, heartbeats) || changed
		changed = current.detectFailures(next, heartbeats, serviceTime, s.config.Options) || changed
		changed = current.trackCapacities(next, heartbeats, serviceTime, s.config.EvictionDelay) || changed
		changed = raiseFeatureLevel(next, heartbeats) || changed
		if !placement.IsAssigned(next) {
			return (len(next.Servers) >= s.config.StorageServerCount && placement.Assign(next)) || changed, nil
		}
		isMoving := slices.ContainsFunc(next.Groups, placement.IsMoving)
		if !changed && !isMoving && current.plannedEpoch == next.Epoch-1 {
			return false, nil
		}
		getProgress := func(server, group uint32) placement.Progress {
			switch report := heartbeats[next.Servers[server].Name].moves[group]; {
			case report.GetGroupEpoch() != next.Groups[group].Epoch:
				return placement.Copying
			case report.Blocked:
				return placement.Blocked
			default:
				return placement.Complete
			}
		}
		maxMoves := cmp.Or(s.config.MaxMoves, placement.GetDefaultMaxMoves(next))
		usages := make([]*wire.StorageUsage, len(next.Servers))
		for index, server := range next.Servers {
			usages[index] = heartbeats[server.Name].usage
		}
		isAdvanced, lacksSpace := placement.AdvanceWithinSpace(next, getProgress, usages, maxMoves)
		if changed = isAdvanced || changed; !changed && !lacksSpace {
			current.plannedEpoch = next.Epoch - 1
		}
		return changed, nil
	})
}

// registerServers adds new servers to the map and updates the addresses and failure domains of the
// others. An address belongs to the server that used it last: if two entries shared one, a single
// disk could acknowledge a put twice.
func registerServers(placementMap *wire.PlacementMap, heartbeats map[string]heartbeat) (changed bool) {
	unregistered := maps.Clone(heartbeats)
	for _, server := range placementMap.Servers {
		delete(unregistered, server.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(unregistered)) {
		placementMap.Servers = append(placementMap.Servers, &wire.StorageServer{Name: name, NeedsInventory: len(heartbeats[name].inventory) > 0})
	}
	owners := map[string]string{}
	for _, server := range placementMap.Servers {
		if record, found := heartbeats[server.Name]; found {
			if owner, taken := owners[record.address]; !taken || heartbeats[owner].arrivalTime < record.arrivalTime {
				owners[record.address] = server.Name
			}
		}
	}
	for _, server := range placementMap.Servers {
		address := cmp.Or(heartbeats[server.Name].address, server.Address)
		failureDomain := cmp.Or(heartbeats[server.Name].failureDomain, server.FailureDomain)
		if owner, taken := owners[address]; taken && owner != server.Name {
			address = ""
		}
		changed = changed || address != server.Address || failureDomain != server.FailureDomain
		server.Address, server.FailureDomain = address, failureDomain
	}
	return changed
}

// detectFailures updates the down and evicted flags. A flag that an earlier leader set stays until
// the server sends a heartbeat.
func (current *leader) detectFailures(placementMap *wire.PlacementMap, heartbeats map[string]heartbeat, serviceTime time.Duration, options Options) (changed bool) {
	upCount, downCount := 0, 0
	for _, server := range placementMap.Servers {
		record, found := heartbeats[server.Name]
		down := serviceTime-record.arrivalTime > options.DownTimeout || server.Address == "" || (server.Down && !found)
		changed = changed || down != server.Down
		server.Down, server.Evicted, server.IsDeclaredLost = down, down && server.Evicted, down && server.IsDeclaredLost
		if !down {
			upCount++
		} else if !server.Evicted && !server.Draining {
			downCount++
		}
	}
	// The failure of most servers at once is more likely a partition or a power cut than a loss, and
	// the rest may lack the space for all the data. An operator can still drain them.
	if downCount > upCount {
		return changed
	}
	for index, server := range placementMap.Servers {
		silence := getSilence(heartbeats, server.Name, serviceTime, current.getInheritedSeconds(index))
		if server.Down && !server.Evicted && silence > options.DownTimeout+options.EvictionDelay {
			server.Evicted, changed = true, true
		}
	}
	return changed
}

func (s *service) handleDrainServer(ctx context.Context, origin *rpc.Mutation, _ rpc.Peer, request *wire.DrainServerRequest) (*wire.Empty, error) {
	if err := validateName("server name", request.Name); err != nil {
		return nil, err
	}
	if isMeta, err := s.isMetaServer(ctx, request.Name); err != nil {
		return nil, err
	} else if isMeta {
		return &wire.Empty{}, s.drainMetaServer(ctx, origin, request)
	}
	err := s.updatePlacement(ctx, origin, func(next *wire.PlacementMap) (bool, error) {
		index, found := placement.FindServer(next, request.Name)
		if !found {
			return false, errcode.New(errcode.NotFound, "storage server %q", request.Name)
		}
		if next.Servers[index].Draining != request.Cancel {
			return false, nil
		}
		next.Servers[index].Draining = !request.Cancel
		if request.Cancel {
			next.Servers[index].Evicted = false // detectFailures sets it again if the eviction delay has passed.
			next.Servers[index].IsDeclaredLost = false
		}
		remainingCount := 0
		for _, server := range next.Servers {
			if !server.Draining && !server.Evicted {
				remainingCount++
			}
		}
		if !request.Cancel && remainingCount < placement.ReplicaCount {
			return false, errcode.New(errcode.InvalidArgument, "drain %q: %d storage servers would remain, expected at least %d", request.Name, remainingCount, placement.ReplicaCount)
		}
		return true, nil
	})
	if err == nil && !request.Cancel {
		err = s.evictIfDead(ctx, request.Name) // The ID has been used, and a late copy evicts only a draining server.
	}
	return &wire.Empty{}, err
}

// evictIfDead evicts a server that does not work when an operator drains it, and declares it lost, so that its repair does
// not wait for a failure domain. A server that has only just failed is not marked down yet, so the call waits for that.
func (s *service) evictIfDead(ctx context.Context, name string) error {
	for deadline := time.Now().Add(2 * s.config.DownTimeout); ; {
		placementMap, err := s.readPlacement(ctx)
		if err != nil {
			return err
		}
		index, found := placement.FindServer(placementMap, name)
		if !found || placement.IsDeclaredLost(placementMap, index) || s.isWorking(ctx, placementMap.Servers[index]) {
			return nil
		}
		isDown := false
		err = s.updatePlacement(ctx, rpc.NoMutation, func(next *wire.PlacementMap) (bool, error) {
			server := next.Servers[index]
			isDown, server.Evicted = server.Down, server.Down && server.Draining
			server.IsDeclaredLost = server.Evicted && next.MetaFeatureLevel >= format.FeatureLevel4
			return server.Evicted, nil
		})
		if err != nil || isDown || time.Now().After(deadline) {
			return err
		}
		if err := periodic.Sleep(ctx, s.config.TickInterval); err != nil {
			return errcode.New(errcode.Unavailable, "wait for storage server %q to be marked down: %v", name, err)
		}
	}
}

func (s *service) isWorking(ctx context.Context, server *wire.StorageServer) bool {
	ctx, cancel := context.WithTimeout(ctx, s.config.DownTimeout/3)
	defer cancel()
	_, report := s.queryStorageServer(ctx, server, nil)
	return report != nil && report.Problem == ""
}
