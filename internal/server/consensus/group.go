package consensus

import (
	"log/slog"
	"math"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	maxAppendBytes   = 1 << 20
	maxInflightCount = 256
	maxInflightBytes = 8 << 20
	// maxBacklogBytes bounds both the unsynced and the committed but unapplied entries of a group.
	maxBacklogBytes = 16 << 20
)

// Group is this server's replica of one Raft group. It is safe for concurrent use.
type Group struct {
	node         *Node
	index        uint32
	logger       *slog.Logger
	stateMachine StateMachine
	store        *kv.Store
	committed    signal // wakes the apply goroutine
	chunks       chan receivedChunk
	// leadership is written with mutex held.
	leadership atomic.Pointer[leadership]

	mutex        failstop.Mutex
	isStopped    bool
	raft         *raft.RawNode
	log          memoryLog
	term, vote   uint64
	commitIndex  uint64
	appliedIndex uint64
	softState    raft.SoftState
	tickCount    uint64
	// requestCount counts commands and reads, as a measure of load.
	requestCount uint64

	replicaState
	configurationState
	writeState
	retentionState
	proposalState
	readState
	electionState
	voterState
	lagState
	contactState
	slowLeaderState
	slowVoteState
	deferralState

	// prefetch belongs to runApply.
	prefetch prefetchState
}

func newGroup(n *Node, index uint32) *Group {
	g := &Group{
		node:         n,
		index:        index,
		logger:       n.logger.With("group", index),
		stateMachine: n.config.NewStateMachine(index),
		store:        n.database.Store(index),
		committed:    newSignal(),
		chunks:       make(chan receivedChunk, maxPendingChunks),
	}
	g.learnerID, g.topologyChanged = n.sender.Incarnation, newSignal()
	g.isEmpty = !n.membership.isInitialized.Load()
	g.leaderTermStarted = make(chan struct{})
	g.log.reset(position{})
	g.leadership.Store(&leadership{})
	return g
}

// Index returns the group's index in the topology.
func (g *Group) Index() uint32 { return g.index }

// startGoroutine runs a function that Node.Close waits for, unless the group has stopped.
func (g *Group) startGoroutine(run func()) {
	if g.lock() {
		defer g.mutex.Unlock()
		g.node.goroutines.Go(run)
	}
}

// lock locks the group and returns true, unless the group has stopped.
func (g *Group) lock() bool {
	g.mutex.Lock()
	if g.isStopped {
		g.mutex.Unlock()
		return false
	}
	return true
}

// unlock handles Raft's output, unlocks the group and sends the resulting messages.
func (g *Group) unlock() {
	if value := recover(); value != nil {
		failstop.ResumePanic(value)
	}
	g.unlockWithoutFlush()
	g.node.flushPeers()
}

// unlockWithoutFlush is unlock for a caller that calls Node.flushPeers after several groups.
func (g *Group) unlockWithoutFlush() {
	for again := !g.isStopped; again; again = g.proposeNextEntry() || g.requestReadIndex() {
		g.drainRaft()
	}
	rejections := g.rejections
	g.rejections = nil
	g.mutex.Unlock()
	for _, rejection := range rejections {
		rejection.deliver()
	}
}

func (g *Group) stop() {
	if !g.lock() {
		return
	}
	g.isStopped = true
	err := g.node.newStoppedError()
	g.rejectProposals(0, err)
	g.rejectReads(math.MaxUint64, err)
	g.rejectChunks(err)
	g.endLeaderTerm()
	g.leadership.Store(&leadership{term: g.term})
	g.unlockWithoutFlush()
}

// adoptStorePosition makes the log agree with a store that is at the given applied position after a
// start or a snapshot. The caller then calls restartRaft.
func (g *Group) adoptStorePosition(index, term uint64) {
	if applied := (position{term: term, index: index}); !g.log.contains(applied) {
		g.log.reset(applied)
	}
	g.commitIndex, g.appliedIndex = index, index
	g.adoptPrerequisites(position{term: term, index: index})
	g.raiseTerm(term)
}

func (g *Group) raiseTerm(term uint64) {
	if term > g.term {
		g.term, g.vote = term, raft.None
	}
}

// restartRaft builds a follower from the group's fields. Raft's output must have been drained.
func (g *Group) restartRaft() {
	g.findLastConfiguration()
	g.computeRaftMembers()
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:                        g.getRaftID(),
		Storage:                   raftStorage{memoryLog: &g.log, group: g},
		Applied:                   g.commitIndex,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		PreVote:                   true,
		CheckQuorum:               true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxInflightMsgs:           maxInflightCount,
		MaxInflightBytes:          maxInflightBytes,
		Logger:                    newRaftLogger(g.logger),
	})
	if err != nil {
		panic(err) // the configuration is constant
	}
	g.raft, g.softState = rawNode, raft.SoftState{}
	for _, f := range g.followers {
		f.learnerID = raft.None
	}
	g.observeLeadership()
}

// drainRaft handles all of Raft's pending output. Raft is told at once that entries are stored and
// applied, because the in-memory log stores them and the apply goroutine reads them from there.
// Only the responses that promise durability wait for the disk.
func (g *Group) drainRaft() {
	for g.raft.HasReady() {
		ready := g.raft.Ready()
		if state := ready.HardState; state != nil {
			g.term, g.vote, g.commitIndex = state.GetTerm(), state.GetVote(), state.GetCommit()
		}
		if ready.SoftState != nil {
			g.softState = *ready.SoftState
		}
		for _, entry := range ready.Entries {
			g.log.put(entry)
		}
		g.writeRecords(ready.Entries)
		g.observeEntries(ready.Entries)
		g.observeLeadership()
		for _, state := range ready.ReadStates {
			g.confirmRead(state)
		}
		for _, m := range ready.Messages {
			g.dispatchMessage(m)
		}
		if len(ready.CommittedEntries) > 0 {
			g.committed.notify()
		}
	}
	g.advanceRejoin()
}

func (g *Group) dispatchMessage(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgStorageAppend, raftpb.MsgStorageApply:
		for _, response := range m.Responses {
			if raft.IsLocalMsgTarget(response.GetFrom()) {
				g.step(response)
				continue
			}
			encoded := encodeMessage(g.index, response)
			if to := g.findFollower(response.GetTo()); to != nil && response.GetType() == raftpb.MsgVoteResp {
				encoded.CandidateIncarnation = to.candidateIncarnation
			}
			g.sendWhenDurable(encoded)
		}
	case raftpb.MsgVote:
		g.startVoteWait()
		g.send(encodeMessage(g.index, m))
	case raftpb.MsgSnap:
		g.startCatchUp(m.GetTo())
	case raftpb.MsgApp:
		if g.admitAppend(m) {
			g.send(encodeMessage(g.index, m))
		}
	case raftpb.MsgHeartbeatResp:
		encoded := encodeMessage(g.index, m)
		encoded.Lagging, encoded.FollowsClusterGroup = g.isLagging.Load(), !g.node.isFirstGroupStale.Load()
		g.send(encoded)
	default:
		g.send(encodeMessage(g.index, m))
	}
}

// step passes m to Raft. Raft returns an error only for a message that it drops, as the network may.
func (g *Group) step(m *raftpb.Message) { _ = g.raft.Step(m) }

func (g *Group) send(m *wire.RaftMessage) {
	if hasWriteTicks(m) {
		m.WriteTicks = g.getReportedWriteTicks(m)
	}
	if m.To == g.getRaftID() {
		g.step(decodeMessage(m))
	} else if to := g.findFollower(m.To); to != nil && !g.isBelowVoteFloor(m) {
		g.sendOrDefer(to, m)
	}
}

func (g *Group) receive(from *peer, incarnation uint64, m *wire.RaftMessage) {
	sender := g.getFollower(from)
	if m.To != g.getRaftID() || m.From != from.id && m.From < minLearnerID || g.isBelowVoteFloor(m) {
		return
	}
	if hasWriteTicks(m) {
		sender.writeTicks = m.WriteTicks
	}
	switch getType(m) {
	case raftpb.MsgHeartbeatResp:
		sender.isLagging, sender.followsClusterGroup = m.Lagging, m.FollowsClusterGroup
	case raftpb.MsgHeartbeat, raftpb.MsgReadIndex, raftpb.MsgReadIndexResp, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
	case raftpb.MsgTransferLeader:
		if g.refusesTakeovers.Load() {
			return
		}
	case raftpb.MsgAppResp:
		if m.Term == g.term && !m.Reject && m.Index > g.log.getLastIndex() {
			return // The sender has another history, and Raft would panic.
		}
	case raftpb.MsgApp:
		if g.refuseDivergedLog(m) {
			return
		}
		g.leaderCommitIndex = max(g.leaderCommitIndex, m.Commit)
		if g.isWriteQueueFull() || len(m.Entries) > 0 && g.isApplyQueueFull() || g.node.checkPrerequisite(from, findPrerequisite(m.Entries)) != nil {
			return // the leader sends it again
		}
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if g.isWriteQueueFull() || m.From != from.id || getType(m) == raftpb.MsgPreVote && g.isWritingSlowVote() {
			return
		}
		sender.candidateIncarnation = incarnation
		g.forgetSlowLeader()
	case raftpb.MsgVoteResp:
		// An earlier incarnation may have campaigned in the same term with another log.
		if m.CandidateIncarnation != g.node.sender.Incarnation {
			return
		}
	default:
		return
	}
	sender.contact = contact{raftID: m.From, tickCount: g.tickCount}
	if m.From == from.id {
		g.setLearner(from, raft.None)
		if getType(m) == raftpb.MsgAppResp && !m.Reject && m.Index > g.commitIndex && sender.isVoter {
			g.promoteFollower(sender)
		}
	}
	g.step(decodeMessage(m))
}

// isResponding reports whether a peer has used the Raft ID id within the last two election timeouts.
func (g *Group) isResponding(id uint64) bool {
	return slices.ContainsFunc(g.followers, func(f *follower) bool {
		return f.contact.raftID == id && g.tickCount-f.contact.tickCount <= 2*electionTicks
	})
}

// acknowledgeCommitIndex tells the leader how far this replica got by means that the leader's Raft
// did not observe. It must precede the next heartbeat response, or the leader sends a needless
// snapshot. It need not wait for the disk, because it covers only entries that are committed already.
func (g *Group) acknowledgeCommitIndex() {
	g.send(&wire.RaftMessage{
		Group: g.index, Type: int32(raftpb.MsgAppResp), From: g.getRaftID(), To: g.lastLeaderID, Term: g.term, Index: g.commitIndex,
	})
}

func (g *Group) tick() {
	g.tickCount++
	if !g.isElectionAwaitingSync() && !g.isAwaitingSlowVote() {
		g.raft.Tick()
	}
	g.drainRaft()
	g.isTransferring = false
	g.tickConfiguration()
	g.tickReads()
	g.tickContact()
	if g.isLeader() {
		g.demoteSilentFollowers()
	}
	g.tickElection()
	g.tickSlowLeader()
	g.tickHandover()
	g.sampleLag()
	g.compactLog()
}
