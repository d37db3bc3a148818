package consensus

// A started replica is a learner, with the incarnation as its Raft ID. It becomes a voter again, with
// its member's ID, in one of two ways.
//
// Barrier, while the group has a leader. The leader adds the learner and commits a new entry without
// its help. The learner becomes a voter once it has that entry. It then holds everything that an
// earlier incarnation can have acknowledged, so the leader's Progress.Match is true again. A vote that
// it has forgotten is void, because the candidate lacks an entry that a majority has.
//
// Survey, while the group has none. Every other holder reports its term and log position, twice in a
// row, from the same incarnations and without revealing a newer assignment.
// The replica moves above the highest term, which voids its old
// votes and acknowledgements, and takes the voters' highest position as its vote floor: it votes only for a
// candidate whose log reaches the floor, whether or not its own log does.
//
// If at least half of the voters are lost or empty, the survey is a recovery (recovery.go).
// The first replica of an added group does not need every holder (new_group.go), nor does a majority whose disks are
// known to be current (resume.go).
//
// No acknowledged command is lost if, at every moment, fewer than half of a group's present or former voters
// have lost synced data and not yet caught up. journal/raft-rejoin.md and journal/shard-moves.md have the reasoning.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/topology"
)

const (
	surveyTimeout     = timing.QueryTimeout
	minSurveyInterval = 5 * time.Millisecond
	maxSurveyInterval = 2 * timing.Tick
	// surveyRoundTripCount covers the report, the request for a barrier and its commit, and a spare one.
	surveyRoundTripCount = 4
	// barrierTimeout outlasts a survey, because the commit of a barrier can wait for several syncs of a slow disk.
	barrierTimeout = timing.MaxRequestLifetime
	// idleSurveyInterval is the period at which a server that knows no leader of group 0 asks for the topology.
	idleSurveyInterval = surveyTimeout
	// rejoinWarningInterval spaces the log messages of a server that cannot rejoin.
	rejoinWarningInterval = 10 * time.Second
)

// rejoiner makes a started replica a voter.
type rejoiner struct {
	group *Group
	// learnerID is the replica's Raft ID until it has rejoined. Each replica has its own, because a leader
	// remembers what a learner has acknowledged.
	learnerID uint64
	voterState
}

// voterState is a replica's progress from learner to voter.
type voterState struct {
	isVoter bool
	// barrierIndex is zero until a leader has committed a barrier for this incarnation.
	barrierIndex uint64
	// voteFloor is zero unless a survey found a position that the log has not reached yet.
	voteFloor position
	// isEmpty is true from a start on an empty or incomplete disk until hasRejoined.
	isEmpty bool
}

// rejoinState is what the rejoin goroutine shares with the rest of the node.
type rejoinState struct {
	wake signal
	// firstNewGroup is 0, or an index from which all groups were added after this incarnation started.
	firstNewGroup atomic.Uint32

	mutex       failstop.Mutex
	lostMembers []string
	// runningServers, lostShards and recoveryNumber are from the last forced rejoin.
	runningServers []runningServer
	lostShards     []uint32
	recoveryNumber uint32
	blocker        error
}

func (r *rejoiner) getRaftID() uint64 {
	if r.isVoter {
		return r.group.node.self.id
	}
	return r.learnerID
}

func (r *rejoiner) hasRejoined() bool { return r.isVoter && r.voteFloor == position{} }

// isBelowVoteFloor reports whether m, sent or received, requests a vote for a log below the floor.
func (r *rejoiner) isBelowVoteFloor(m *wire.RaftMessage) bool {
	isRequest := getType(m) == raftpb.MsgVote || getType(m) == raftpb.MsgPreVote
	return isRequest && !position{term: m.LogTerm, index: m.Index}.reaches(r.voteFloor)
}

// advance acts on the growth of the log. Raft's output must have been drained.
func (r *rejoiner) advance() {
	g := r.group
	if !r.isVoter && r.barrierIndex != 0 && g.commitIndex >= r.barrierIndex {
		r.isVoter = true
		g.restartRaft()
		g.acknowledgeCommitIndex()
		g.logger.Info("rejoined after a barrier", "index", r.barrierIndex)
	}
	if r.isVoter && g.log.getLastPosition().reaches(r.voteFloor) {
		r.voteFloor, r.isEmpty = position{}, false
	}
	g.replica.admitReads()
}

// setLearner replaces the learner ID of member. Learners count in no quorum, so the change needs no consensus.
func (r *rejoiner) setLearner(member *peer, id uint64) {
	g := r.group
	f := g.replicator.getFollower(member)
	previous := f.learnerID
	if id == previous {
		return
	}
	f.learnerID = id
	if previous != raft.None {
		g.configurator.changeRaftMember(raftpb.ConfChangeRemoveNode, previous)
	}
	if id != raft.None {
		g.configurator.changeRaftMember(raftpb.ConfChangeAddLearnerNode, id)
		g.raft.ReportUnreachable(member.id)
	}
}

func (n *Node) handleAddLearner(ctx context.Context, caller rpc.Peer, request *wire.AddLearnerRequest) (*wire.AddLearnerResponse, error) {
	from, err := n.identifySender(caller, request.Sender)
	if err != nil {
		return nil, err
	}
	g, err := n.findGroup(request.Group)
	if err != nil {
		return nil, err
	}
	if g.lock() {
		if g.isLeader() {
			g.rejoiner.setLearner(from, cmp.Or(request.LearnerId, request.Sender.Incarnation)|minLearnerID)
		}
		g.unlock()
	}
	if err := g.rejoiner.relayClaim(ctx, n.newPeerClaim(from, request.Sender, request.Lineage)); err != nil {
		return nil, err
	}
	index, err := g.proposer.commitControlEntry(ctx, rpc.NoMutation, &wire.CommandBatch{})
	return &wire.AddLearnerResponse{BarrierIndex: index}, err
}

// requestBarrier asks leader to replicate to this learner. A failure is retried in the next round.
// It returns when ctx ends, but a later response still counts.
func (r *rejoiner) requestBarrier(ctx context.Context, leader *peer) {
	g := r.group
	g.mutex.Lock()
	learnerID, isDue := r.learnerID, g.replica.isHeld.Load() && !g.replica.isRetired && !r.isVoter
	g.mutex.Unlock()
	if !isDue {
		return
	}
	request := &wire.AddLearnerRequest{Sender: g.node.sender, Group: g.index, Lineage: g.node.continuity.lineage}
	if learnerID != request.Sender.Incarnation {
		request.LearnerId = learnerID
	}
	callCtx, cancel := context.WithTimeout(g.node.ctx, barrierTimeout)
	g.node.goroutines.Go(func() {
		defer cancel()
		response, err := wire.AddLearner.Call(callCtx, g.node.config.Pool, leader.getAddress(), request)
		if err == nil && g.lock() {
			if !r.isVoter && r.barrierIndex == 0 && r.learnerID == learnerID {
				r.barrierIndex = response.BarrierIndex
			}
			g.unlock()
		}
	})
	select {
	case <-callCtx.Done():
	case <-ctx.Done():
	}
}

func (n *Node) listRejoiningGroups(view *membershipView) (groups []*Group) {
	for index := range uint32(len(view.Groups)) {
		if g := n.Group(index); view.isAssigned(index) && !g.checkLocked(g.rejoiner.hasRejoined) {
			groups = append(groups, g)
		}
	}
	return groups
}

// runRejoin rejoins the replicas that exist at the start, and those that are created later.
func (n *Node) runRejoin() {
	n.goroutines.Go(n.runReplicaRelease)
	n.goroutines.Go(n.findFirstNewGroup)
	n.goroutines.Go(n.runContinuity)
	for n.rejoinGroups(); n.waitForSurvey(idleSurveyInterval); n.rejoinGroups() {
		// The leader may be a server that was added while this one was partitioned.
		if n.Group(0).leadership.Load().leader == nil {
			n.surveyPeers(n.getView(), []*Group{n.Group(0)})
		}
	}
}

// waitForSurvey returns false if the node has stopped.
func (n *Node) waitForSurvey(interval time.Duration) bool {
	select {
	case <-time.After(interval):
	case <-n.rejoin.wake:
	case <-n.ctx.Done():
	}
	return n.ctx.Err() == nil
}

// rejoinGroups surveys the peers until every replica has rejoined.
func (n *Node) rejoinGroups() {
	var previous survey
	for interval, lastWarning := minSurveyInterval, time.Now(); ; interval = min(max(2*interval, minSurveyInterval), maxSurveyInterval) {
		view := n.getView()
		groups := n.listRejoiningGroups(view)
		if len(groups) == 0 {
			n.setRejoinBlocker(nil)
			if previous.view != nil {
				n.continuity.rejoined.notify()
			}
			if !n.membership.isInitialized.Load() {
				n.membership.changed.notify()
			}
			return
		}
		current := n.surveyPeers(view, groups)
		var blocker error
		for _, g := range groups {
			err := current.checkComplete(g)
			switch {
			case err == nil && previous.isConsistent(current, g):
				err = g.rejoiner.applySurvey(current)
			case err == nil && (previous.view == nil || previous.checkComplete(g) != nil):
				interval = 0
			case err == nil:
			case current.isOfNewGroup(g) && g.rejoiner.applySurvey(current) == nil, g.rejoiner.resume(current):
				err = nil
			default:
				err = g.explainMissingProof(err)
			}
			blocker = cmp.Or(blocker, err)
		}
		previous = current
		n.setRejoinBlocker(blocker)
		if blocker != nil && time.Since(lastWarning) >= rejoinWarningInterval {
			lastWarning = time.Now()
			n.logger.Warn("this server does not vote yet", "cause", n.getRejoinBlocker())
		}
		if !n.waitForSurvey(interval) {
			return
		}
	}
}

func (n *Node) getRejoinBlocker() error {
	n.rejoin.mutex.Lock()
	defer n.rejoin.mutex.Unlock()
	return n.explainUnknownPeers(n.rejoin.blocker)
}

func (n *Node) setRejoinBlocker(blocker error) {
	n.rejoin.mutex.Lock()
	defer n.rejoin.mutex.Unlock()
	n.rejoin.blocker = blocker
}

// finishSurvey applies the second of two consistent surveys, or returns why the group cannot use it.
func (r *rejoiner) finishSurvey(s survey) error {
	g := r.group
	n, holders := g.node, topology.ListHolders(s.view.Groups[g.index])
	if r.hasRejoined() || !g.replica.isHeld.Load() || g.replica.isRetired || !s.hasAssignment(n.getView(), g) {
		return nil
	}
	if !slices.Contains(holders, n.self.name) {
		return fmt.Errorf("group %d waits for a leader among metadata servers %v", g.index, holders)
	}
	var floor position
	var highestTerm uint64
	best := r.getReport()
	reports := map[string]*wire.GroupReport{n.self.name: best}
	for _, name := range holders {
		if s.responses[name] == nil {
			continue
		}
		report := s.responses[name].Groups[g.index]
		if report.Leader || report.Candidate {
			// A new term would depose it. If it has no quorum, it steps down within an election timeout.
			return fmt.Errorf("group %d is catching up from metadata server %s", g.index, name)
		}
		// A holder that is no voter cannot campaign, so nobody might reach its position.
		if slices.Contains(g.configurator.resolveVoters(report.Voters), name) && getLastPosition(report).reaches(floor) {
			floor = getLastPosition(report)
		}
		if getLastPosition(report).reaches(getLastPosition(best)) {
			best = report
		}
		reports[name], highestTerm = report, max(highestTerm, report.Term)
	}
	voters := g.configurator.resolveVoters(best.Voters)
	// If even the best log has a voter that is no holder, all holders have lost the end of a move.
	isObsolete := len(topology.Exclude(voters, holders...)) > 0
	if isObsolete {
		voters = s.view.Groups[g.index].Servers
	}
	emptyMembers := slices.DeleteFunc(slices.Sorted(slices.Values(voters)), func(name string) bool { return !isObsolete && reports[name] != nil && !reports[name].Empty })
	isRecovery := 2*len(emptyMembers) >= len(voters)
	if emptyMembers = slices.DeleteFunc(emptyMembers, n.isLost); 2*len(emptyMembers) >= len(voters) {
		return newEmptyMajorityError(emptyMembers)
	}
	if isRecovery && !r.isVoter {
		if err := g.recovery.prepare(s, isObsolete); err != nil {
			return err
		}
		highestTerm = max(highestTerm, n.selectRecoveryTerm(g.log.getLastPosition().term))
	}
	// A voter repeats the survey in case the only holder of its floor has lost that entry.
	r.admitVoter(highestTerm, floor, "rejoined after a survey")
	return nil
}

// admitVoter ends a survey. A term above highestTerm voids what the earlier incarnations have sent.
func (r *rejoiner) admitVoter(highestTerm uint64, floor position, logMessage string) {
	g := r.group
	r.voteFloor = floor
	if !r.isVoter {
		r.isVoter = true
		g.raiseTerm(max(g.term, highestTerm) + 1)
		g.restartRaft()
		g.writer.writeRecords(nil)
		g.elector.scheduleEarlyCampaign()
		g.logger.Info(logMessage, "term", g.term, "floor_term", floor.term, "floor_index", floor.index)
	}
}

func (n *Node) listLostMembers() []string {
	n.rejoin.mutex.Lock()
	defer n.rejoin.mutex.Unlock()
	return n.rejoin.lostMembers
}

func (n *Node) isLost(name string) bool { return slices.Contains(n.listLostMembers(), name) }
