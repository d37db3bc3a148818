package consensus

// The topology says where a group should be, and the group's own log says who votes. The leader closes the gap:
//
//  1. It commits the new topology to the group's log, so that every later survey learns of the new holders.
//  2. It makes each new server a voter once that has caught up as a learner.
//  3. It removes each previous server, or hands the group over if that is itself.
//
// A configuration differs from the last in one voter at most, takes effect when it is appended, and is proposed only
// when the last one and an entry of the leader's term are committed. model/rejoin.pml checks this with restarts.

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// configurationKey holds a group's last applied wire.GroupConfiguration.
const configurationKey = "\x00configuration"

// The field numbers of wire.CommandBatch that decodeConfiguration looks for.
const (
	timeFieldNumber          = 1
	configurationFieldNumber = 21
)

// configuration is zero in a group that has never moved.
type configuration struct {
	// index is that of the entry, or a later applied one.
	index      uint64
	voters     []string
	assignment *wire.Assignment
}

// configurator follows the configurations in a group's log, and on a leader proposes the next one.
type configurator struct {
	group *Group
	// appliedConfiguration is the store's, baseConfiguration precedes the unapplied entries, and lastConfiguration is in effect.
	appliedConfiguration, baseConfiguration, lastConfiguration configuration
	// raftMembers has the member IDs in Raft's configuration, and whether each votes. It was built from raftView.
	raftMembers map[uint64]bool
	raftView    *membershipView
	voterCount  int
	// isLeaving is set while the next step of a move is the removal of this leader.
	isLeaving bool
}

// getSettledVersion returns the version of the assignment that the configuration completes, or 0.
func (c configuration) getSettledVersion() uint64 {
	if servers := c.assignment.GetServers(); len(servers) != len(c.voters) || len(topology.Exclude(servers, c.voters...)) > 0 {
		return 0
	}
	return c.assignment.GetVersion()
}

// decodeConfiguration returns the configuration in an entry's data, or nil. It decodes no other entry.
func decodeConfiguration(data []byte) *wire.GroupConfiguration {
	if number, _, size := protowire.ConsumeField(data); number == timeFieldNumber {
		data = data[size:]
	}
	if number, _, _ := protowire.ConsumeTag(data); number != configurationFieldNumber {
		return nil
	}
	var batch wire.CommandBatch
	if batch.UnmarshalVTUnsafe(data) != nil {
		return nil // Applying the entry stops the node.
	}
	return batch.Configuration
}

// adoptConfiguration also adopts its topology, which is committed even if the configuration is not.
func (c *configurator) adoptConfiguration(index uint64, decoded *wire.GroupConfiguration) configuration {
	c.group.node.adoptTopology(decoded.GetTopology())
	return configuration{index: index, voters: decoded.GetVoters(), assignment: getAssignment(decoded.GetTopology(), c.group.index)}
}

// loadStoredConfiguration reads what this package keeps in the store. The apply goroutine calls it, with the group unlocked.
func (c *configurator) loadStoredConfiguration() error {
	g := c.group
	var decoded *wire.GroupConfiguration
	err := g.store.View(func(reader kv.Reader) error {
		decoded = wire.DecodeStored[wire.GroupConfiguration](reader.Get([]byte(configurationKey)))
		g.node.adoptTopology(loadTopology(reader))
		return nil
	})
	if index, _ := g.store.Applied(); decoded != nil {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		c.baseConfiguration, c.appliedConfiguration = c.appliedConfiguration, c.adoptConfiguration(index, decoded)
		c.raftView = nil
	}
	return err
}

func (c *configurator) findLastConfiguration() {
	g := c.group
	// While a snapshot is being installed, the store is ahead of the log.
	if c.appliedConfiguration.index <= g.commitIndex {
		c.baseConfiguration = c.appliedConfiguration
	}
	c.lastConfiguration = c.baseConfiguration
	for index := g.log.getLastIndex(); index > g.appliedIndex; index-- {
		if decoded := decodeConfiguration(g.log.getSlot(index).entry.Data); decoded != nil {
			c.lastConfiguration = c.adoptConfiguration(index, decoded)
			return
		}
	}
}

// observeEntries follows the configuration after entries were put into the log, perhaps in place of others.
func (c *configurator) observeEntries(entries []*raftpb.Entry) {
	if slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		return entry.GetIndex() <= c.lastConfiguration.index || decodeConfiguration(entry.Data) != nil
	}) {
		c.findLastConfiguration()
		c.reconfigureRaft()
	}
}

// resolveVoters returns the voters of a log whose last configuration has the given ones.
func (c *configurator) resolveVoters(voters []string) []string {
	g := c.group
	if len(voters) > 0 {
		return voters
	}
	if assignment := getAssignment(g.node.GetTopology(), g.index); assignment != nil {
		return assignment.Founders
	}
	return g.node.membership.founders // Raft needs a voter, even for a group that does not exist yet.
}

// computeRaftMembers sets raftMembers. The other holders, and in group 0 all others, are learners.
func (c *configurator) computeRaftMembers() {
	g := c.group
	c.raftView, c.raftMembers = g.node.getView(), map[uint64]bool{}
	voters, learners := c.resolveVoters(c.lastConfiguration.voters), topology.ListHolders(getAssignment(c.raftView.Topology, g.index))
	if g.index == 0 {
		learners = listNames(c.raftView.members)
	}
	// A voter must not get its own removal before that is committed: it could then neither campaign nor vote for a
	// shorter log, and the others may need its vote.
	learners = topology.Exclude(learners, c.resolveVoters(c.appliedConfiguration.voters)...)
	for _, name := range slices.Concat(voters, learners) {
		c.raftMembers[g.node.getMemberID(name)] = slices.Contains(voters, name)
	}
	c.voterCount = len(voters)
	g.replicator.addFollowers()
}

// reconfigureRaft brings Raft in line with the last configuration and the newest topology.
func (c *configurator) reconfigureRaft() {
	previous := c.raftMembers
	c.computeRaftMembers()
	for id, isVoter := range c.raftMembers { // Additions come first, because Raft needs a voter at all times.
		if isVoter && !previous[id] {
			c.changeRaftMember(raftpb.ConfChangeAddNode, id)
		}
	}
	for id, isVoter := range c.raftMembers {
		if wasVoter, wasMember := previous[id]; !isVoter && (wasVoter || !wasMember) {
			c.changeRaftMember(raftpb.ConfChangeAddLearnerNode, id)
		}
	}
	for id := range previous {
		if _, isMember := c.raftMembers[id]; !isMember {
			c.changeRaftMember(raftpb.ConfChangeRemoveNode, id)
		}
	}
}

func (c *configurator) changeRaftMember(change raftpb.ConfChangeType, id uint64) {
	c.group.raft.ApplyConfChange(&raftpb.ConfChange{Type: &change, NodeId: &id})
}

// tick follows the topology and, on a leader, takes the next step of a move. Raft's output must have
// been drained.
func (c *configurator) tick() {
	g := c.group
	if c.isLeaving = false; c.raftView != g.node.getView() {
		c.reconfigureRaft()
	}
	assignment, last := getAssignment(c.raftView.Topology, g.index), c.lastConfiguration
	if g.leaderTerm.ctx == nil || last.index > g.appliedIndex {
		return
	}
	voters := c.resolveVoters(last.voters)
	if last.assignment.GetVersion() == assignment.Version {
		if !assignment.Moving {
			return
		}
		if voters = c.selectNextVoters(voters, assignment.Servers); voters == nil {
			return
		}
	}
	if g.proposer.proposeEntry(&wire.CommandBatch{Configuration: &wire.GroupConfiguration{Voters: voters, Topology: c.raftView.stored}}, nil) {
		g.logger.Info("proposed a configuration", "voters", voters, "assignment_version", assignment.Version)
		g.drainRaft()
	}
}

// selectNextVoters returns voters one step closer to servers, or nil if no such step is due.
func (c *configurator) selectNextVoters(voters, servers []string) []string {
	g := c.group
	if missing := topology.Exclude(servers, voters...); len(missing) > 0 {
		if index := slices.IndexFunc(missing, c.isUpToDate); index >= 0 {
			return append(slices.Clone(voters), missing[index])
		}
		return nil
	}
	self := g.node.self.name
	isSilent := func(name string) bool { return name != self && !g.replicator.isResponding(g.node.getMemberID(name)) }
	leaving := topology.Exclude(voters, servers...)
	for _, name := range topology.Exclude(leaving, self) {
		remaining := topology.Exclude(voters, name)
		if responding := slices.DeleteFunc(slices.Clone(remaining), isSilent); len(responding) > len(remaining)/2 {
			return remaining
		}
	}
	c.isLeaving = slices.Contains(leaving, self)
	return nil
}

// isUpToDate reports whether a member has rejoined, and has synced the last configuration and what was committed recently.
func (c *configurator) isUpToDate(name string) bool {
	g := c.group
	id := g.node.getMemberID(name)
	return g.replicator.isResponding(id) && g.raft.Status().Progress[id].Match >= max(c.lastConfiguration.index, g.health.commitSamples[1])
}
