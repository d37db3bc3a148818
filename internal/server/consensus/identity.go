package consensus

// Raft takes the log with the highest term for the truth, so a log of another cluster must never meet this one's. A
// server therefore exchanges no Raft message until its directory is bound to a cluster ID, and then only with servers
// that have the same ID and settings. The binding is durable and final. A directory gets it in one of four ways:
//
//   - It was written by a release without identities, and its replica of group 0 has the ID.
//   - It is the first founder of group 0, and all of those report that they are unbound. It draws the ID, and lists
//     the nonces of the directories that it has heard from.
//   - A peer's identity lists its nonce.
//   - A quorum of peers report one ID. So no single peer can bind it.
//
// A server stops if a quorum of peers report another ID, or other settings, than its own.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// identityState holds an immutable identity, which is replaced at most once after Start.
type identityState struct {
	current atomic.Pointer[wire.MetaIdentity]
	// foreignCallers maps each other cluster ID to the first metadata server that has called with it.
	foreignCallers sync.Map
}

// identityReports has the answers of the other servers, by name.
type identityReports map[string]*wire.MetaIdentityReport

// GetClusterID returns 0 until the directory is bound, which precedes any leadership.
func (n *Node) GetClusterID() uint64 { return n.identity.current.Load().ClusterId }

// CheckDirectory fails if config.Directory belongs to another server, or if the peers that run show that it or the
// configuration belongs to another cluster. It writes nothing. A running Node makes the same checks.
func CheckDirectory(config Config) error {
	n := &Node{config: config.withDefaults()}
	n.logger = n.config.Logger
	if _, err := n.loadFiles(); err != nil {
		return err
	}
	return n.checkAgainstQuorum(n.queryIdentities(context.Background()))
}

// getSettingsDigest hashes what all servers of a cluster must be configured with.
func getSettingsDigest(identity *wire.MetaIdentity) uint64 {
	hash := fnv.New64a()
	_, _ = fmt.Fprintf(hash, "%q %q", identity.Founders, identity.Layout)
	return hash.Sum64()
}

// compareSettings returns how the settings of this server differ from those of other, or nil.
func (n *Node) compareSettings(other *wire.MetaIdentity) error {
	switch own := n.identity.current.Load(); {
	case !slices.Equal(other.Founders, own.Founders):
		return fmt.Errorf("the cluster was created with the metadata servers %v, but this server's configuration lists %v", other.Founders, own.Founders)
	case other.Layout != own.Layout:
		return fmt.Errorf("the cluster's layout is %q, but this server's is %q", other.Layout, own.Layout)
	}
	return nil
}

func isSameCluster(a, b *wire.MetaIdentity) bool {
	return a.ClusterId == b.ClusterId && getSettingsDigest(a) == getSettingsDigest(b)
}

// checkPeerIdentity refuses a peer of another cluster. A peer that has no ID runs a release below feature level 2.
func (n *Node) checkPeerIdentity(name string, clusterID, settingsDigest uint64) error {
	switch ownID := n.GetClusterID(); {
	case ownID == 0:
		return errcode.New(errcode.Unavailable, "metadata server %s waits: %v", n.self.name, cmp.Or(n.getRejoinBlocker(), errors.New("it has just started")))
	case clusterID == 0:
		return errcode.New(errcode.UnsupportedVersion, "metadata server %s sends no cluster ID, so it runs a release below feature level %d; upgrade the server", name, format.MinFeatureLevel)
	case clusterID != ownID:
		return errcode.New(errcode.PermissionDenied, "metadata server %s belongs to cluster %d, but %s belongs to cluster %d", name, clusterID, n.self.name, ownID)
	case settingsDigest != n.sender.SettingsDigest:
		return errcode.New(errcode.PermissionDenied, "metadata servers %s and %s are configured with different founders or layouts", name, n.self.name)
	}
	return nil
}

func (n *Node) getIdentityReport() *wire.MetaIdentityReport {
	return &wire.MetaIdentityReport{
		Identity: n.identity.current.Load(), Topology: n.GetTopology(), Empty: !n.membership.isInitialized.Load(), MinFeatureLevel: n.minFeatureLevel.Load(),
		GroupsWithLog: n.listGroupsWithLog(),
	}
}

func (n *Node) handleGetIdentity(context.Context, rpc.Peer, *wire.Empty) (*wire.MetaIdentityReport, error) {
	return n.getIdentityReport(), nil
}

// queryIdentities asks the known peers, and those that their topologies reveal. It ends early once one has this
// server's cluster ID, or a quorum has any.
func (n *Node) queryIdentities(ctx context.Context) identityReports {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	own, reports, isQueried := n.identity.current.Load(), identityReports{}, map[Member]bool{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	var startQuery func(Member) // requires mutex
	startQuery = func(member Member) {
		if isQueried[member] || member.Name == n.self.name || member.Address == "" {
			return
		}
		isQueried[member] = true
		calls.Go(func() {
			report, err := wire.GetMetaIdentity.Call(ctx, n.config.Pool, member.Address, &wire.Empty{})
			if err != nil || report.Identity.GetName() != member.Name || len(report.Topology.GetGroups()) == 0 || topology.Validate(report.Topology) != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			reports[member.Name] = report
			if own.ClusterId != 0 && isSameCluster(own, report.Identity) || own.ClusterId == 0 && len(reports.listWitnesses(report.Identity)) > 1 && n.findQuorum(reports) != nil {
				cancel()
			}
			for _, other := range report.Topology.Members {
				if !other.Removed {
					startQuery(Member{Name: other.Name, Address: other.Address})
				}
			}
		})
	}
	mutex.Lock()
	for _, p := range n.getView().peerList {
		startQuery(Member{Name: p.name, Address: p.getAddress()})
	}
	for _, server := range n.listRunningServers() {
		startQuery(server.Member)
	}
	mutex.Unlock()
	calls.Wait()
	return reports
}

// listWitnesses returns the servers that report the cluster of identity.
func (reports identityReports) listWitnesses(identity *wire.MetaIdentity) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(reports)), func(name string) bool { return !isSameCluster(reports[name].Identity, identity) })
}

// findQuorum returns a report of the cluster that has more witnesses than any other, if they are as many as a majority
// of group 0. A server that an operator has declared lost counts for every cluster. The smaller of the group's first and
// present sizes counts, because the servers that it grows to may be unbound themselves.
func (n *Node) findQuorum(reports identityReports) (best *wire.MetaIdentityReport) {
	bestCount := 0
	for _, report := range reports {
		if report.Identity.ClusterId == 0 {
			continue
		}
		witnesses := reports.listWitnesses(report.Identity)
		count := len(witnesses)
		for _, member := range report.Topology.Members {
			if member.Name != n.self.name && n.isLost(member.Name) && !slices.Contains(witnesses, member.Name) {
				count++
			}
		}
		// A wrong configuration may list fewer peers than a quorum, and the report may be that of a cluster of one server.
		switch group := report.Topology.Groups[0]; {
		case count < 2 || count < min(len(group.Servers)/2+1, len(group.Founders)/2+1, len(n.getView().peerList)):
		case count > bestCount:
			best, bestCount = report, count
		case count == bestCount && best != nil && !isSameCluster(best.Identity, report.Identity):
			best = nil
		}
	}
	return best
}

// checkAgainstQuorum fails if the other servers show that this one does not belong to their cluster.
func (n *Node) checkAgainstQuorum(reports identityReports) error {
	own, quorum := n.identity.current.Load(), n.findQuorum(reports)
	if quorum == nil {
		return nil
	}
	witnesses := reports.listWitnesses(quorum.Identity)
	// A server that force-rejoin has named must not help a single peer to stop this one.
	if len(witnesses) < 2 || own.ClusterId != 0 && len(witnesses) <= len(reports.listWitnesses(own))+1 {
		return nil
	}
	if own.ClusterId != 0 && own.ClusterId != quorum.Identity.ClusterId {
		return errcode.New(errcode.InvalidArgument, "directory %s belongs to cluster %d, but metadata servers %v belong to cluster %d; give this server its own directory or an empty one",
			n.config.Directory, own.ClusterId, witnesses, quorum.Identity.ClusterId)
	}
	if err := n.compareSettings(quorum.Identity); err != nil {
		return errcode.New(errcode.InvalidArgument, "the configuration differs from that of metadata servers %v: %v", witnesses, err)
	}
	return nil
}

// recordForeignCaller stops a cluster's only server once two servers of another cluster take it for their peer. It has no
// peers to ask, and would answer that cluster's new clients.
func (n *Node) recordForeignCaller(caller rpc.Peer, clusterID uint64) {
	if caller.Role != rpc.RoleMeta || len(n.membership.founders) > 1 {
		return
	}
	if first, _ := n.identity.foreignCallers.LoadOrStore(clusterID, caller.Name); first != caller.Name {
		n.fail(errcode.New(errcode.InvalidArgument, "this server is configured as the only metadata server of cluster %d, but %s and %s of cluster %d expect a peer at its address",
			n.GetClusterID(), first, caller.Name, clusterID))
	}
}

// selectCluster returns the report whose cluster this unbound server joins, or why there is none yet.
func (n *Node) selectCluster(reports identityReports) (*wire.MetaIdentityReport, error) {
	own, selected := n.identity.current.Load(), n.findQuorum(reports)
	var causes []error
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		identity := reports[name].Identity
		if selected == nil && slices.Contains(identity.FounderNonces, own.Nonce) {
			selected = reports[name]
		}
		if identity.ClusterId != 0 && !n.isLost(name) {
			causes = append(causes, fmt.Errorf("metadata server %s belongs to cluster %d, which too few others confirm", name, identity.ClusterId))
		}
	}
	if selected != nil {
		return selected, n.compareSettings(selected.Identity)
	}
	if causes = append(causes, n.checkFounders(reports)); errors.Join(causes...) != nil {
		return nil, errors.Join(causes...)
	}
	created := &wire.MetaIdentity{ClusterId: max(rand.Uint64(), 1), Founders: own.Founders, Layout: own.Layout}
	for _, report := range reports {
		created.FounderNonces = append(created.FounderNonces, report.Identity.Nonce)
	}
	return &wire.MetaIdentityReport{Identity: created}, nil
}

// checkFounders returns nil if this server is to create a new cluster.
func (n *Node) checkFounders(reports identityReports) error {
	founders := slices.Sorted(slices.Values(n.GetTopology().Groups[0].Founders))
	required := founders
	if slices.ContainsFunc(founders, n.isLost) { // The cluster may exist on the other servers.
		required = listNames(n.GetMembers())
	}
	reports = maps.Clone(reports)
	reports[n.self.name] = n.getIdentityReport()
	for _, name := range required {
		if n.isLost(name) {
			continue
		}
		if reports[name] == nil {
			return fmt.Errorf("no report from metadata server %s", name)
		}
		if err := n.compareSettings(reports[name].Identity); err != nil {
			return fmt.Errorf("according to metadata server %s, %w", name, err)
		}
	}
	// Only a majority that Initialize has prepared creates a cluster. Any other has lost one, even if an operator accepts that.
	emptyMembers := slices.DeleteFunc(slices.Clone(founders), func(name string) bool { return reports[name] != nil && !reports[name].Empty })
	if 2*len(emptyMembers) >= len(founders) {
		if slices.ContainsFunc(emptyMembers, n.isLost) {
			return errNoClusterData
		}
		return newEmptyMajorityError(emptyMembers)
	}
	// One server draws the ID, so that two cannot draw different ones.
	index := slices.IndexFunc(founders, func(name string) bool { return reports[name] != nil && reports[name].Identity.ClusterId == 0 })
	if index < 0 || founders[index] != n.self.name {
		return fmt.Errorf("the first of metadata servers %v has not created the cluster", founders)
	}
	return nil
}

func newEmptyMajorityError(emptyMembers []string) error {
	return fmt.Errorf("metadata servers %v, a majority, started on empty disks: restore one, or run 'blindfs cluster force-rejoin' and accept that recent writes may be lost", emptyMembers)
}

// runIdentity binds the directory and starts the rejoin. It then checks the binding, and looks for a newer topology, whenever
// group 0 has no leader.
func (n *Node) runIdentity() {
	if n.GetClusterID() != 0 || n.awaitBinding() {
		n.adoptRunningTopologies()
		n.goroutines.Go(n.runRejoin)
	}
	for range periodic.Ticks(n.ctx, idleSurveyInterval) {
		if n.Group(0).leadership.Load().leader == nil {
			n.stopIfRefused(n.queryIdentities(n.ctx))
		}
		if !n.Group(0).health.hadLeaderContact.Load() {
			n.adoptConfirmedTopologies()
		}
	}
}

func (n *Node) stopIfRefused(reports identityReports) {
	if err := n.checkAgainstQuorum(reports); err != nil {
		n.setRejoinBlocker(err)
		n.fail(err)
	}
}

// awaitBinding returns false if the node has stopped.
func (n *Node) awaitBinding() bool {
	for interval, lastWarning := minSurveyInterval, time.Now(); ; interval = min(2*interval, tickInterval) {
		reports := n.queryIdentities(n.ctx)
		if n.stopIfRefused(reports); n.ctx.Err() != nil {
			return false
		}
		selected, blocker := n.selectCluster(reports)
		if blocker == nil {
			n.RequireFeatureLevel(selected.MinFeatureLevel)
			err := n.bindDirectory(selected.Identity.ClusterId, selected.Identity.FounderNonces)
			if err != nil {
				n.fail(err)
			}
			n.setRejoinBlocker(nil)
			return err == nil
		}
		n.setRejoinBlocker(fmt.Errorf("the directory has no cluster ID yet: %w", blocker))
		if time.Since(lastWarning) >= rejoinWarningInterval {
			lastWarning = time.Now()
			n.logger.Warn("this server does not vote yet", "cause", n.getRejoinBlocker())
		}
		if !n.waitForSurvey(interval) {
			return false
		}
	}
}
