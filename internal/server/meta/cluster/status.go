package cluster

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// handleGetStatus asks every node instead of trusting heartbeats, so that a server that was killed or
// wiped just before the call is not reported as healthy.
func (s *service) handleGetStatus(ctx context.Context, _ rpc.Peer, _ *wire.Empty) (*wire.ClusterStatus, error) {
	current, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	placementMap, err := s.readPlacement(ctx)
	if err != nil {
		return nil, err
	}
	status := &wire.ClusterStatus{PlacementEpoch: placementMap.Epoch}
	if status.SnapshotBlocks, err = s.config.CountSnapshotBlocks(ctx, 0); err != nil {
		status.Problems = append(status.Problems, fmt.Sprintf("a shard does not answer: %v", err))
	}
	err = s.group.ReadLocal(func(reader kv.Reader) error {
		status.SessionCount, status.VolumeCount = sessionCount.get(reader), volumeCount.get(reader)
		status.SnapshotCount = snapshotCount.get(reader)
		schedule := findDefaultSchedule(reader)
		status.DefaultIntervalSeconds, status.DefaultKeepCount = schedule.GetIntervalSeconds(), schedule.GetKeepCount()
		status.Problems = append(status.Problems, describeStalledSchedules(reader, s.config.WallClock())...)
		return nil
	})
	if err != nil {
		return nil, err
	}

	ctx, cancel := context.WithTimeout(ctx, s.config.StatusTimeout)
	defer cancel()
	members := s.node.GetMembers()
	metaNodes := make([]*wire.NodeStatus, len(members))
	storageNodes := make([]*wire.NodeStatus, len(placementMap.Servers))
	reports := make([]*wire.StorageStatus, len(placementMap.Servers))
	heartbeats, _ := current.copyHeartbeats()
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			metaNodes[index] = s.queryMetaServer(ctx, member)
			s.queryCertificate(ctx, wire.SyncMetaCredentials, metaNodes[index])
		})
	}
	for index, server := range placementMap.Servers {
		calls.Go(func() {
			storageNodes[index], reports[index] = s.queryStorageServer(ctx, server, heartbeats[server.Name].usage)
			s.queryCertificate(ctx, wire.SyncStorageCredentials, storageNodes[index])
		})
	}
	calls.Wait()

	if !placement.IsAssigned(placementMap) {
		status.Problems = append(status.Problems, fmt.Sprintf("%d of %d storage servers have registered", len(placementMap.Servers), s.config.StorageServerCount))
	}
	summarizeGroups(status, placementMap, storageNodes, reports)
	summarizeDomains(status, placementMap)
	countBlockedGroups(placementMap, storageNodes, reports, heartbeats)
	summarizeTopology(status, s.node.GetTopology())
	if openCount, count := s.countOpenShards(placementMap), s.config.Router.GetShardCount(); openCount < count {
		status.Problems = append(status.Problems, fmt.Sprintf("%d added shards do not take files yet", count-openCount))
	}
	status.Nodes = metaNodes
	for index, server := range placementMap.Servers {
		if !isRemoved(server) {
			status.Nodes = append(status.Nodes, storageNodes[index])
		}
	}
	summarizeNodes(status)
	status.Healthy = len(status.Problems) == 0
	return status, nil
}

// handleGetCapacity is the part of the status that members may see. DiskBytes is all that puts cannot take on the servers
// that take data, which includes reserves and other programs' files. CapacityBytes adds what puts can take until the first
// of those servers is full. Stripes are hashed to groups, so a server fills in proportion to its number of groups.
func (s *service) handleGetCapacity(ctx context.Context, peer rpc.Peer, request *wire.Empty) (*wire.StorageUsage, error) {
	status, err := s.handleGetStatus(ctx, peer, request)
	var usedBytes, groupCount uint64
	bytesPerGroup := uint64(math.MaxUint64)
	for _, node := range status.GetNodes() {
		if node.Usage.GetCapacityBytes() == 0 || node.Draining {
			continue
		}
		availableBytes := getAvailableBytes(node.Usage)
		usedBytes += node.Usage.CapacityBytes - availableBytes
		if groupCount += uint64(node.GroupCount); node.GroupCount > 0 {
			bytesPerGroup = min(bytesPerGroup, availableBytes/uint64(node.GroupCount))
		}
	}
	trashBytes := s.config.CountTrashBlocks(ctx) * placement.ReplicaCount * format.SealedBlockSize // Puts can take it.
	return &wire.StorageUsage{CapacityBytes: usedBytes + bytesPerGroup*groupCount, DiskBytes: usedBytes - min(usedBytes, trashBytes)}, err
}

func getAvailableBytes(usage *wire.StorageUsage) uint64 {
	if usage.AvailableBytes == nil {
		return usage.CapacityBytes - min(usage.DiskBytes, usage.CapacityBytes)
	}
	return min(*usage.AvailableBytes, usage.CapacityBytes)
}

func (s *service) queryMetaServer(ctx context.Context, member consensus.Member) *wire.NodeStatus {
	node := &wire.NodeStatus{Name: member.Name, Role: "meta", Address: member.Address}
	current := s.node.GetTopology()
	node.HeldGroups, node.Draining = topology.ListHeldGroups(current, member.Name), topology.FindMember(current, member.Name).Draining
	node.GroupCount = uint32(len(node.HeldGroups))
	report, err := wire.GetConsensusStatus.Call(ctx, s.config.Pool, member.Address, &wire.Empty{})
	if err != nil {
		node.Problem = err.Error()
		return node
	}
	node.Up = true
	var laggingGroups []int
	for index, group := range report.Groups {
		if group.Leader == member.Name {
			node.LedGroups = append(node.LedGroups, uint32(index))
		}
		if !group.CaughtUp && !group.Absent {
			laggingGroups = append(laggingGroups, index)
		}
	}
	if !report.CaughtUp {
		node.Problem = cmp.Or(report.RejoinBlocker, fmt.Sprintf("it lags in Raft groups %v", laggingGroups))
	} else if report.LowOnSpace {
		node.Problem = "its disk is nearly full"
	}
	return node
}

// queryStorageServer returns a nil report, and lastUsage, for a server that does not answer.
func (s *service) queryStorageServer(ctx context.Context, server *wire.StorageServer, lastUsage *wire.StorageUsage) (*wire.NodeStatus, *wire.StorageStatus) {
	node := &wire.NodeStatus{Name: server.Name, Role: "storage", Address: server.Address,
		FailureDomain: server.FailureDomain, Draining: server.Draining, Usage: lastUsage}
	if isRemoved(server) {
		return node, nil
	}
	if server.Address == "" {
		node.Problem = "another server has taken its address"
		return node, nil
	}
	report, err := wire.GetStorageStatus.Call(ctx, s.config.Pool, server.Address, &wire.Empty{})
	if err == nil && report.Name != server.Name {
		err = fmt.Errorf("server %q answers at %s", report.Name, server.Address)
	}
	if err != nil {
		node.Problem = err.Error()
		return node, nil
	}
	node.Up, node.Usage, node.Problem, node.Drives = true, report.Usage, report.Problem, report.Drives
	if server.Down && node.Problem == "" {
		node.Problem = "it is marked down because it missed heartbeats"
	}
	return node, report
}

// queryCertificate leaves the expiry unknown if the node does not answer.
func (s *service) queryCertificate(ctx context.Context, method pki.SyncMethod, node *wire.NodeStatus) {
	if node.Up {
		response, _ := method.Call(ctx, s.config.Pool, node.Address, &wire.ServerCredentials{})
		node.CertificateExpiryUnixSeconds = response.GetExpiryUnixSeconds()
	}
}

// summarizeGroups counts under-replicated fragments and moves, and records which servers lag.
// nodes and reports are indexed like the map's servers.
func summarizeGroups(status *wire.ClusterStatus, placementMap *wire.PlacementMap, nodes []*wire.NodeStatus, reports []*wire.StorageStatus) {
	type replica struct{ server, group uint32 }
	replicas := map[replica]*wire.GroupStatus{}
	for server, report := range reports {
		for _, group := range report.GetGroups() {
			replicas[replica{uint32(server), group.Group}] = group
		}
	}
	unreconciledCounts, missingCounts := make([]int, len(nodes)), make([]uint64, len(nodes))
	for index, group := range placementMap.Groups {
		if placement.IsMoving(group) {
			status.MovingGroups++
		}
		var fragmentCount, missingCount uint64
		isReported, isComplete := false, false
		for _, server := range placement.ListHolders(group) {
			nodes[server].GroupCount++
			state := replicas[replica{server, uint32(index)}]
			fragmentCount, isReported = max(fragmentCount, state.GetFragmentCount()), isReported || state != nil
			isComplete = isComplete || state.GetReconciled() && state.MissingCount == 0 && reports[server].Problem == ""
		}
		if !isComplete {
			status.IncompleteGroups = append(status.IncompleteGroups, uint32(index))
		}
		if !isReported {
			fragmentCount = 1 // The count is unknown, and 0 would claim that nothing is at risk.
		}
		var unverifiedCount uint64
		for _, server := range group.Servers {
			state := replicas[replica{server, uint32(index)}]
			missingCount += state.GetMissingCount()
			missingCounts[server] += state.GetMissingCount()
			if !state.GetReconciled() {
				unreconciledCounts[server]++
			}
			if !state.GetReconciled() || reports[server].Problem != "" {
				unverifiedCount = fragmentCount
			}
		}
		status.UnderReplicatedFragments += max(missingCount, unverifiedCount)
	}
	for server, node := range nodes {
		switch {
		case node.Problem != "":
		case unreconciledCounts[server] > 0:
			node.Problem = fmt.Sprintf("%d groups are not reconciled", unreconciledCounts[server])
		case missingCounts[server] > 0:
			node.Problem = fmt.Sprintf("%d fragments are missing or damaged", missingCounts[server])
		}
	}
	if status.MovingGroups > 0 {
		status.Problems = append(status.Problems, fmt.Sprintf("%d placement groups are moving", status.MovingGroups))
	}
}

// summarizeDomains only warns of two copies in one failure domain, which every group of a cluster with two domains has.
func summarizeDomains(status *wire.ClusterStatus, placementMap *wire.PlacementMap) {
	const message = "%d placement groups have %s copies in one failure domain; add space in the other domains"
	violationCount, singleDomainCount := placement.CountDomainViolations(placementMap)
	if singleDomainCount > 0 {
		status.Problems = append(status.Problems, fmt.Sprintf(message, singleDomainCount, "all"))
	}
	if violationCount > singleDomainCount {
		status.Warnings = append(status.Warnings, fmt.Sprintf(message, violationCount-singleDomainCount, "two"))
	}
}

// countBlockedGroups finds the moves whose previous servers are all down, and whose servers have all finished
// copying and still lack blocks. nodes and reports are indexed like the map's servers.
func countBlockedGroups(placementMap *wire.PlacementMap, nodes []*wire.NodeStatus, reports []*wire.StorageStatus, heartbeats map[string]heartbeat) {
	for index, group := range placementMap.Groups {
		isUp := func(server uint32) bool { return nodes[server].Up || !placementMap.Servers[server].Down }
		mayAdvance := func(server uint32) bool {
			move := heartbeats[nodes[server].Name].moves[uint32(index)]
			lacksBlocks := func(state *wire.GroupStatus) bool {
				return state.Group == uint32(index) && state.Reconciled && state.MissingCount > 0
			}
			return move.GetGroupEpoch() != group.Epoch || !move.GetBlocked() || !slices.ContainsFunc(reports[server].GetGroups(), lacksBlocks)
		}
		if !placement.IsMoving(group) || slices.ContainsFunc(group.PreviousServers, isUp) || slices.ContainsFunc(group.Servers, mayAdvance) {
			continue
		}
		for _, server := range group.PreviousServers {
			nodes[server].BlockedGroupCount++
		}
	}
}

func summarizeTopology(status *wire.ClusterStatus, current *wire.Topology) {
	var movingGroups []int
	for group, assignment := range current.Groups {
		if assignment.Moving {
			movingGroups = append(movingGroups, group)
		}
	}
	if len(movingGroups) > 0 {
		status.Problems = append(status.Problems, fmt.Sprintf("Raft groups %v are moving", movingGroups))
	} else if !topology.IsBalanced(current) {
		status.Problems = append(status.Problems, "Raft groups are waiting to move")
	}
}

func summarizeNodes(status *wire.ClusterStatus) {
	for _, node := range status.Nodes {
		node.CaughtUp = node.Problem == ""
		if isDrained := node.Draining && node.GroupCount == 0; isDrained && !node.Up {
			continue
		}
		if expiry := node.CertificateExpiryUnixSeconds; expiry != 0 && time.Until(time.Unix(expiry, 0)) < pki.RenewalPeriod {
			status.Warnings = append(status.Warnings, fmt.Sprintf("the certificate of %s expires at %s; run 'blindfs cluster renew'", node.Name, formatTime(expiry)))
		}
		for _, drive := range node.Drives {
			if drive.Problem != "" {
				status.Warnings = append(status.Warnings, fmt.Sprintf("drive %s of %s has failed: %s", drive.Directory, node.Name, drive.Problem))
			}
		}
		status.StoredBytes += node.Usage.GetStoredBytes()
		status.GarbageBytes += node.Usage.GetGarbageBytes()
		switch {
		case node.BlockedGroupCount > 0:
			status.Problems = append(status.Problems, fmt.Sprintf("storage server %s is down, and no running server has some blocks of %d of its groups; 'blindfs fsck' names the files", node.Name, node.BlockedGroupCount))
		case !node.Up:
			status.Problems = append(status.Problems, fmt.Sprintf("%s server %s is down: %s", node.Role, node.Name, node.Problem))
		case !node.Draining && placement.IsFull(node.Usage):
			status.Problems = append(status.Problems, fmt.Sprintf("storage server %s is full and refuses writes; delete files or add a server", node.Name))
		case !node.CaughtUp:
			status.Problems = append(status.Problems, fmt.Sprintf("%s server %s is not caught up: %s", node.Role, node.Name, node.Problem))
		case node.Draining && node.GroupCount > 0:
			status.Problems = append(status.Problems, fmt.Sprintf("%s server %s is draining: %d groups remain", node.Role, node.Name, node.GroupCount))
		}
	}
}
