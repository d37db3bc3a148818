package consensus

// A started replica is a learner, with the incarnation as its Raft ID. It becomes a voter again, with
// its member's ID, in one of two ways.
//
// Barrier, while the group has a leader. The leader adds the learner and commits a new entry without
// its help. The learner becomes a voter once it has that entry. It then holds everything that an
// earlier incarnation can have acknowledged, so the leader's Progress.Match is true again. A vote that
// it has forgotten is void, because the candidate lacks an entry that a majority has.
//
// Survey, while the group has none. Every other server reports its term and log position, twice in a
// row and from the same incarnations. The replica moves above the highest term, which voids its old
// votes and acknowledgements, and takes the highest position as its vote floor: it votes only for a
// candidate whose log reaches the floor, whether or not its own log does.
//
// No acknowledged command is lost if, at every moment, fewer than half of the servers have lost
// synced data and not yet caught up. journal/raft-rejoin.md has the reasoning.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	surveyTimeout     = time.Second
	minSurveyInterval = 5 * time.Millisecond
	maxSurveyInterval = 200 * time.Millisecond
	// rejoinWarningInterval spaces the log messages of a server that cannot rejoin.
	rejoinWarningInterval = 10 * time.Second
)

// voterState is a replica's progress from learner to voter, and a leader's record of learners.
type voterState struct {
	isVoter bool
	// barrierIndex is zero until a leader has committed a barrier for this incarnation.
	barrierIndex uint64
	// voteFloor is zero unless a survey found a position that the log has not reached yet.
	voteFloor position
	// isEmpty is true from a start on an empty or incomplete disk until hasRejoined.
	isEmpty bool
	// learnerIDs holds each member's learner ID in this replica's Raft configuration, or zero.
	learnerIDs []uint64
}

// rejoinState is what the rejoin goroutine shares with the rest of the node.
type rejoinState struct {
	wake signal

	mutex       sync.Mutex
	lostMembers []string
	blocker     error
}

func (g *Group) getRaftID() uint64 {
	if g.isVoter {
		return g.node.self.id
	}
	return g.node.sender.Incarnation
}

func (g *Group) hasRejoined() bool { return g.isVoter && g.voteFloor == position{} }

// isBelowVoteFloor reports whether m, sent or received, requests a vote for a log below the floor.
func (g *Group) isBelowVoteFloor(m *wire.RaftMessage) bool {
	isRequest := getType(m) == raftpb.MsgVote || getType(m) == raftpb.MsgPreVote
	return isRequest && !position{term: m.LogTerm, index: m.Index}.reaches(g.voteFloor)
}

// advanceRejoin acts on the growth of the log. Raft's output must have been drained.
func (g *Group) advanceRejoin() {
	if !g.isVoter && g.barrierIndex != 0 && g.commitIndex >= g.barrierIndex {
		g.isVoter = true
		g.restartRaft()
		g.acknowledgeCommitIndex()
		g.logger.Info("rejoined after a barrier", "index", g.barrierIndex)
	}
	if g.isVoter && g.log.getLastPosition().reaches(g.voteFloor) {
		g.voteFloor, g.isEmpty = position{}, false
	}
}

// setLearner replaces the learner ID of member. Learners count in no quorum, so the change needs no consensus.
func (g *Group) setLearner(member *peer, id uint64) {
	previous := g.learnerIDs[member.id-1]
	if id == previous {
		return
	}
	g.learnerIDs[member.id-1] = id
	if previous != raft.None {
		g.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &previous})
	}
	if id != raft.None {
		g.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: &id})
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
			g.setLearner(from, request.Sender.Incarnation)
		}
		g.unlock()
	}
	index, err := g.commitControlEntry(ctx, &wire.CommandBatch{})
	return &wire.AddLearnerResponse{BarrierIndex: index}, err
}

// requestBarrier asks leader to replicate to this learner. A failure is retried in the next round.
func (g *Group) requestBarrier(ctx context.Context, leader *peer) {
	request := &wire.AddLearnerRequest{Sender: g.node.sender, Group: g.index}
	response, err := wire.AddLearner.Call(ctx, g.node.config.Pool, leader.getAddress(), request)
	if err == nil && g.lock() {
		if g.barrierIndex == 0 {
			g.barrierIndex = response.BarrierIndex
		}
		g.unlock()
	}
}

func (n *Node) handleSurvey(_ context.Context, caller rpc.Peer, request *wire.SurveyRequest) (*wire.SurveyResponse, error) {
	if n.findMember(caller.Name) != nil {
		n.adoptReplacements(request.Replacements)
	}
	if _, err := n.identifySender(caller, request.Sender); err != nil {
		return nil, err
	}
	response := &wire.SurveyResponse{Name: n.self.name, Layout: n.config.Layout, Incarnation: n.sender.Incarnation, Replacements: n.getReplacements()}
	for _, g := range n.groups {
		g.mutex.Lock()
		last := g.log.getLastPosition()
		response.Groups = append(response.Groups, &wire.GroupReport{
			Term: g.term, LastIndex: last.index, LastTerm: last.term,
			Leader: g.isLeader(), Candidate: g.softState.RaftState == raft.StateCandidate, Empty: g.isEmpty,
		})
		g.mutex.Unlock()
	}
	// The sender may be the server that this one's own survey waits for.
	if n.findMember(caller.Name).surveyingIncarnation.Swap(request.Sender.Incarnation) != request.Sender.Incarnation {
		n.rejoin.wake.notify()
	}
	return response, nil
}

// runRejoin surveys the peers until every group has rejoined.
func (n *Node) runRejoin() {
	var previous survey
	interval, lastWarning := minSurveyInterval, time.Now()
	for slices.ContainsFunc(n.groups, func(g *Group) bool { return !g.checkLocked(g.hasRejoined) }) {
		current, blocker := n.surveyPeers()
		if blocker == nil && previous.hasSameIncarnations(current) {
			blocker = n.finishSurvey(current)
		} else if blocker == nil && previous == nil {
			interval = 0
		}
		previous = current
		n.setRejoinBlocker(blocker)
		if blocker != nil && time.Since(lastWarning) >= rejoinWarningInterval {
			lastWarning = time.Now()
			n.logger.Warn("this server does not vote yet", "cause", blocker)
		}
		select {
		case <-time.After(interval):
		case <-n.rejoin.wake:
		case <-n.ctx.Done():
			return
		}
		interval = min(max(2*interval, minSurveyInterval), maxSurveyInterval)
	}
	n.setRejoinBlocker(nil)
	n.runMembershipWriter()
}

// checkLocked evaluates condition with the group locked.
func (g *Group) checkLocked(condition func() bool) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return condition()
}

func (n *Node) getRejoinBlocker() error {
	n.rejoin.mutex.Lock()
	defer n.rejoin.mutex.Unlock()
	return n.rejoin.blocker
}

func (n *Node) setRejoinBlocker(blocker error) {
	n.rejoin.mutex.Lock()
	defer n.rejoin.mutex.Unlock()
	n.rejoin.blocker = blocker
}

// survey holds a response for each element of Node.peers, or nil for a lost member that gave none.
// It is nil itself if any other response is missing.
type survey []*wire.SurveyResponse

// hasSameIncarnations reports whether all responders ran at once at some moment between two surveys.
// Otherwise an entry could move between restarting servers and be missing from every response.
func (s survey) hasSameIncarnations(next survey) bool {
	return s != nil && slices.EqualFunc(s, next, func(a, b *wire.SurveyResponse) bool {
		return a.GetIncarnation() == b.GetIncarnation()
	})
}

// surveyPeers asks every peer for its reports, and each leader among them for a barrier.
func (n *Node) surveyPeers() (survey, error) {
	ctx, cancel := context.WithTimeout(n.ctx, surveyTimeout)
	defer cancel()
	responses, failures := make(survey, len(n.peers)), make([]error, len(n.peers))
	var calls sync.WaitGroup
	for index, p := range n.peers {
		calls.Go(func() {
			response, err := n.surveyPeer(ctx, p)
			if err != nil && !n.isLost(p) {
				failures[index] = fmt.Errorf("no report from metadata server %s: %w", p.name, err)
			}
			responses[index] = response
			for index, report := range response.GetGroups() {
				if g := n.groups[index]; report.Leader && !g.checkLocked(func() bool { return g.isVoter }) {
					calls.Go(func() { g.requestBarrier(ctx, p) })
				}
			}
		})
	}
	calls.Wait()
	if err := errors.Join(failures...); err != nil {
		return nil, err
	}
	return responses, nil
}

func (n *Node) surveyPeer(ctx context.Context, p *peer) (*wire.SurveyResponse, error) {
	request := &wire.SurveyRequest{Sender: n.sender, Replacements: n.getReplacements()}
	response, err := wire.Survey.Call(ctx, n.config.Pool, p.getAddress(), request)
	if err != nil {
		return nil, err
	}
	if response.Name != p.name || len(response.Groups) != len(n.groups) {
		return nil, errcode.New(errcode.InvalidArgument, "the server at %s is %q with %d groups, expected %q with %d",
			p.getAddress(), response.Name, len(response.Groups), p.name, len(n.groups))
	}
	if response.Layout != n.config.Layout {
		return nil, errcode.New(errcode.InvalidArgument, "its layout is %q, but this server's is %q", response.Layout, n.config.Layout)
	}
	n.adoptReplacements(response.Replacements)
	return response, nil
}

// finishSurvey applies a consistent survey to each group, and returns why a group could not use it.
func (n *Node) finishSurvey(responses survey) (blocker error) {
	for _, g := range n.groups {
		if g.lock() {
			if err := g.finishSurvey(responses); err != nil {
				blocker = err
			}
			g.unlock()
		}
	}
	return blocker
}

func (g *Group) finishSurvey(responses survey) error {
	if g.hasRejoined() {
		return nil
	}
	n := g.node
	var floor position
	var highestTerm uint64
	var emptyMembers []string
	if g.isEmpty && !n.isLost(n.self) {
		emptyMembers = append(emptyMembers, n.self.name)
	}
	for index, response := range responses {
		if response == nil {
			continue
		}
		p, report := n.peers[index], response.Groups[g.index]
		if report.Leader || report.Candidate {
			// A new term would depose it. If it has no quorum, it steps down within an election timeout.
			return fmt.Errorf("group %d is catching up from metadata server %s", g.index, p.name)
		}
		if last := (position{term: report.LastTerm, index: report.LastIndex}); last.reaches(floor) {
			floor = last
		}
		highestTerm = max(highestTerm, report.Term)
		if report.Empty && !n.isLost(p) {
			emptyMembers = append(emptyMembers, p.name)
		}
	}
	if len(emptyMembers) > len(n.members)/2 {
		return fmt.Errorf("metadata servers %v, a majority, started on empty disks: restore one, or run 'blindfs cluster force-rejoin' and accept that recent writes may be lost", emptyMembers)
	}
	// A voter repeats the survey in case the only holder of its floor has lost that entry.
	g.voteFloor = floor
	if !g.isVoter {
		g.isVoter = true
		g.raiseTerm(max(g.term, highestTerm) + 1)
		g.restartRaft()
		g.writeRecords(nil)
		g.scheduleEarlyCampaign()
		g.logger.Info("rejoined after a survey", "term", g.term, "floor_term", floor.term, "floor_index", floor.index)
	}
	return nil
}

// ForceRejoin makes this server rejoin without the data of lostMembers, which may be down for good
// or run on empty disks. A command that only they had synced is lost. It lasts until the server
// restarts, and is needed on each server that waits.
func (n *Node) ForceRejoin(lostMembers []string) error {
	for _, name := range lostMembers {
		if n.findMember(name) == nil {
			return newUnknownMemberError(name)
		}
	}
	n.logger.Warn("an operator declared metadata servers lost", "members", lostMembers)
	n.rejoin.mutex.Lock()
	defer n.rejoin.mutex.Unlock()
	n.rejoin.lostMembers = slices.Clone(lostMembers)
	n.rejoin.wake.notify()
	return nil
}

func (n *Node) handleForceRejoin(_ context.Context, _ rpc.Peer, request *wire.ForceRejoinRequest) (*wire.Empty, error) {
	return &wire.Empty{}, n.ForceRejoin(request.LostMembers)
}

func (n *Node) isLost(member *peer) bool {
	n.rejoin.mutex.Lock()
	defer n.rejoin.mutex.Unlock()
	return slices.Contains(n.rejoin.lostMembers, member.name)
}
