package consensus

// An empty or old disk may know neither the servers that were added later, which have the longest logs, nor an earlier
// recovery. So the operator's request names the servers that run, whose topologies are adopted before a recovery can
// begin, and has a recovery number that was reserved outside the metadata servers.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// runningServerTimeout bounds the call to one of the servers that the operator has reached.
const runningServerTimeout = 5 * time.Second

var errNoClusterData = errcode.New(errcode.NotFound,
	"no metadata server that 'blindfs cluster force-rejoin' was given has the cluster's data: add the address of one whose disk is intact, or restore the backups")

// runningServer is another server that an operator has reached.
type runningServer struct {
	Member
	report *wire.MetaIdentityReport
}

func (n *Node) handleForceRejoin(ctx context.Context, _ rpc.Peer, request *wire.ForceRejoinRequest) (*wire.ForceRejoinResponse, error) {
	servers, err := n.queryRunningServers(ctx, request.RunningMembers)
	if err != nil {
		return nil, err
	}
	for _, name := range request.LostMembers {
		isReported := func(server runningServer) bool {
			return server.Name == name || topology.FindMember(server.report.Topology, name) != nil
		}
		if name != n.self.name && topology.FindMember(n.GetTopology(), name) == nil && !slices.ContainsFunc(servers, isReported) {
			return nil, fmt.Errorf("%w; no running server knows it, so none waits for it: correct the name, or leave it out of --lost", newUnknownMemberError(name))
		}
	}
	if request.PrepareOnly {
		return n.prepareForceRejoin(ctx, request, servers)
	}
	if request.RecoveryNumber > format.MaxRecoveryNumber {
		return nil, errcode.New(errcode.InvalidArgument, "recovery_number is %d, limit %d", request.RecoveryNumber, format.MaxRecoveryNumber)
	}
	n.logger.Warn("an operator declared metadata servers lost", "members", request.LostMembers, "recovery_number", request.RecoveryNumber)
	n.rejoin.mutex.Lock()
	n.rejoin.runningServers, n.rejoin.recoveryNumber = servers, max(n.rejoin.recoveryNumber, request.RecoveryNumber)
	n.rejoin.mutex.Unlock()
	n.adoptRunningTopologies()
	n.rejoin.mutex.Lock()
	defer n.rejoin.mutex.Unlock()
	n.rejoin.lostMembers, n.rejoin.lostShards = slices.Clone(request.LostMembers), slices.Clone(request.LostShards)
	n.rejoin.wake.notify()
	return &wire.ForceRejoinResponse{}, nil
}

// ForceRejoin makes this server rejoin without the data of lostMembers, which may be down for good
// or run on empty disks. A command that no other server has is lost. It lasts until the server
// restarts, and is needed on each server that waits.
func (n *Node) ForceRejoin(lostMembers []string) error {
	_, err := n.handleForceRejoin(n.ctx, rpc.Peer{}, &wire.ForceRejoinRequest{LostMembers: lostMembers})
	return err
}

func (n *Node) queryRunningServers(ctx context.Context, members []*wire.MetaMember) (servers []runningServer, err error) {
	for _, member := range members {
		if member.Name == n.self.name {
			continue
		}
		report, err := n.awaitIdentityReport(ctx, member.Address)
		if err != nil {
			return nil, fmt.Errorf("no report from metadata server %s at %s, which may have the newest commits: %w", member.Name, member.Address, err)
		}
		if name := report.Identity.GetName(); name != member.Name {
			return nil, errcode.New(errcode.InvalidArgument, "the server at %s is %q, expected %q", member.Address, name, member.Name)
		}
		servers = append(servers, runningServer{Member{Name: member.Name, Address: member.Address}, report})
	}
	return servers, nil
}

// awaitIdentityReport retries, because the pool may still remember that the server was down.
func (n *Node) awaitIdentityReport(ctx context.Context, address string) (*wire.MetaIdentityReport, error) {
	ctx, cancel := context.WithTimeout(ctx, runningServerTimeout)
	defer cancel()
	for {
		report, err := wire.GetMetaIdentity.Call(ctx, n.config.Pool, address, &wire.Empty{})
		if !errors.Is(err, errcode.Unavailable) {
			return report, err
		}
		select {
		case <-time.After(maxSurveyInterval):
		case <-ctx.Done():
			return nil, err
		}
	}
}

// prepareForceRejoin reserves a recovery number, and changes nothing on this server.
func (n *Node) prepareForceRejoin(ctx context.Context, request *wire.ForceRejoinRequest, servers []runningServer) (*wire.ForceRejoinResponse, error) {
	hasData := func(report *wire.MetaIdentityReport) bool { return !report.Empty || report.Identity.ClusterId != 0 }
	if !hasData(n.getIdentityReport()) && !slices.ContainsFunc(servers, func(server runningServer) bool { return hasData(server.report) }) {
		return nil, errNoClusterData
	}
	reports := n.listReports(servers)
	if shards := listShardsWithoutLog(request, reports); len(shards) > 0 {
		return nil, newLostShardsError(shards)
	}
	knownNumber := uint32(n.GetTopology().Version / format.GetRecoveryBase(1))
	for _, g := range n.getGroups() {
		g.mutex.Lock()
		knownNumber = max(knownNumber, getRecoveryNumber(g.term))
		g.mutex.Unlock()
	}
	// appendVoters may use the next number.
	reserved, err := &wire.RecoveryNumber{Number: knownNumber + 2}, error(nil)
	if n.config.ReserveRecoveryNumber != nil {
		reserved, err = n.config.ReserveRecoveryNumber(ctx, reserved.Number, request.LostStorageServers)
	}
	if errors.Is(err, errcode.Unavailable) && keepsEveryMajority(request.LostMembers, reports) {
		return &wire.ForceRejoinResponse{}, nil // No group is recovered, so the storage servers need not run.
	}
	if err != nil {
		return nil, err
	}
	unknownNames := slices.DeleteFunc(reserved.MetaNames, func(name string) bool {
		return slices.ContainsFunc(reports, func(report *wire.MetaIdentityReport) bool {
			return report.Identity.GetName() == name || topology.FindMember(report.Topology, name) != nil
		})
	})
	if len(unknownNames) > 0 && !keepsEveryMajority(request.LostMembers, reports) {
		return nil, errcode.New(errcode.NotFound, "the storage servers know the metadata servers %v, which none of the given ones knows, and which may have the newest commits: "+
			"start them, on empty data directories if theirs are lost, and add their addresses", unknownNames)
	}
	return &wire.ForceRejoinResponse{RecoveryNumber: reserved.Number}, nil
}

// listReports returns the report of this server and those of servers.
func (n *Node) listReports(servers []runningServer) []*wire.MetaIdentityReport {
	reports := []*wire.MetaIdentityReport{n.getIdentityReport()}
	for _, server := range servers {
		reports = append(reports, server.report)
	}
	return reports
}

// listShardsWithoutLog returns the shards that request does not give up, although each of their servers in the newest topology
// is lost or empty, and no report has their log. logRecovery.prepare decides the other cases.
func listShardsWithoutLog(request *wire.ForceRejoinRequest, reports []*wire.MetaIdentityReport) (shards []uint32) {
	newest := slices.MaxFunc(reports, func(a, b *wire.MetaIdentityReport) int {
		return cmp.Compare(a.Topology.GetVersion(), b.Topology.GetVersion())
	})
	absentNames := listAbsentNames(request.LostMembers, reports)
	for index, group := range newest.Topology.GetGroups() {
		shard := uint32(index)
		hasLog := func(report *wire.MetaIdentityReport) bool { return slices.Contains(report.GroupsWithLog, shard) }
		if shard != format.ClusterGroup && len(topology.Exclude(topology.ListHolders(group), absentNames...)) == 0 &&
			!slices.ContainsFunc(reports, hasLog) && !slices.Contains(request.LostShards, shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

func newLostShardsError(shards []uint32) error {
	return errcode.New(errcode.NotFound, "no running metadata server has a log of the shards %v: start one that has and add its address, "+
		"or name them in --lost-shards of 'blindfs cluster force-rejoin', which erases their files", shards)
}

// IsShardLost reports whether the last forced rejoin since this server's start has allowed a shard to restart empty.
func (n *Node) IsShardLost(index uint32) bool {
	n.rejoin.mutex.Lock()
	defer n.rejoin.mutex.Unlock()
	return slices.Contains(n.rejoin.lostShards, index)
}

func (n *Node) listGroupsWithLog() (indices []uint32) {
	for _, g := range n.getGroups() {
		if g.checkLocked(func() bool { return g.log.getLastIndex() > 0 }) {
			indices = append(indices, g.index)
		}
	}
	return indices
}

// listAbsentNames returns the servers that are lost or empty.
func listAbsentNames(lostMembers []string, reports []*wire.MetaIdentityReport) []string {
	absentNames := slices.Clone(lostMembers)
	for _, report := range reports {
		if report.Empty {
			absentNames = append(absentNames, report.Identity.GetName())
		}
	}
	return absentNames
}

// keepsEveryMajority reports whether, in every server's topology, no group is moving, and most servers of each are
// neither lost nor empty.
func keepsEveryMajority(lostMembers []string, reports []*wire.MetaIdentityReport) bool {
	absentNames := listAbsentNames(lostMembers, reports)
	return !slices.ContainsFunc(reports, func(report *wire.MetaIdentityReport) bool {
		return slices.ContainsFunc(report.Topology.GetGroups(), func(group *wire.Assignment) bool {
			return group.Moving || 2*len(topology.Exclude(group.Servers, absentNames...)) <= len(group.Servers)
		})
	})
}

// adoptRunningTopologies learns from the running servers that a survey would not reach. It does nothing until the
// directory is bound.
func (n *Node) adoptRunningTopologies() {
	own := n.identity.current.Load()
	for _, server := range n.listRunningServers() {
		known := n.findMember(server.Name)
		if (known == nil || known.getAddress() != server.Address) && own.ClusterId != 0 && isSameCluster(own, server.report.Identity) {
			n.adoptTopology(server.report.Topology)
		}
	}
}

func (n *Node) listRunningServers() []runningServer {
	n.rejoin.mutex.Lock()
	defer n.rejoin.mutex.Unlock()
	return n.rejoin.runningServers
}

// selectRecoveryTerm returns the first term of the recovery that continues a log whose last entry has lastTerm.
func (n *Node) selectRecoveryTerm(lastTerm uint64) uint64 {
	n.rejoin.mutex.Lock()
	defer n.rejoin.mutex.Unlock()
	return max(getRecoveryTerm(lastTerm), uint64(n.rejoin.recoveryNumber)<<recoveryTermShift)
}
