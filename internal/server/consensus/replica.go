package consensus

// A server has a replica of group 0, and of each group of which the topology makes it a holder. Any other Group is
// an empty learner that no leader knows. So a new replica joins as a restarted one does (rejoin.go).
//
// A replica that is no longer assigned is retired: it neither votes nor answers. It is deleted only once a leader of the
// group reports a log that reaches its own, because the new holders may have lost theirs since the move.

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/server/topology"
)

// replicaLifecycle creates, retires and deletes the replica. It is written with the group locked.
type replicaLifecycle struct {
	group *Group
	// isHeld is set while the replica exists. Only the apply goroutine changes it.
	isHeld atomic.Bool
	// isReadable is cleared when the replica is deleted, until a new one has caught up. So the state that local reads
	// see never goes back while the server runs.
	isReadable atomic.Bool
	// isRetired is set while the replica exists but is not assigned, and isSuperseded once it may be deleted.
	isRetired, isSuperseded bool
	// wasRetired is set once this incarnation has retired a replica of the group.
	wasRetired atomic.Bool
	// deletedIndex is the highest applied index at which the replica was deleted.
	deletedIndex uint64
	// topologyChanged wakes the apply goroutine.
	topologyChanged signal
}

// minLearnerID keeps learner IDs apart from those of members.
const minLearnerID = 1 << 62

// newLearnerID leaves the highest bit clear, which Raft's reserved IDs have.
func newLearnerID() uint64 { return rand.Uint64()>>2 | minLearnerID }

// HasReplica reports whether this server can answer reads of the group.
func (g *Group) HasReplica() bool { return g.replica.isReadable.Load() }

// HasLeaderContact reports whether this server has a replica that is in contact with its leader.
func (g *Group) HasLeaderContact() bool { return g.HasReplica() && g.health.hadLeaderContact.Load() }

// HasPermanentReplica is HasReplica, except while the group moves away from this server or the replica has no contact
// with its leader. Such a replica can stay stale for any time, so the caller should ask another server.
func (g *Group) HasPermanentReplica() bool {
	return g.HasLeaderContact() && slices.Contains(getAssignment(g.node.GetTopology(), g.index).GetServers(), g.node.self.name)
}

// isAssigned reports whether the newest known topology gives this server a replica.
func (r *replicaLifecycle) isAssigned() bool { return r.group.node.getView().isAssigned(r.group.index) }

// open keeps a replica that is no longer assigned from answering, until followTopology deletes it.
func (r *replicaLifecycle) open() {
	r.isReadable.Store(r.isAssigned())
	r.isHeld.Store(r.isAssigned() || r.group.log.getLastIndex() > 0)
}

// followTopology creates, retires or deletes the replica. It runs on the apply goroutine.
func (r *replicaLifecycle) followTopology() error {
	g := r.group
	if !g.lock() {
		return nil
	}
	view, isDeleted := g.node.getView(), false
	switch isAssigned := view.isAssigned(g.index); {
	case isAssigned && r.isRetired:
		r.isRetired, r.isSuperseded = false, false
		g.node.rejoin.wake.notify()
	case isAssigned == r.isHeld.Load():
	case isAssigned:
		r.isHeld.Store(true)
		g.rejoiner.isEmpty = !g.node.membership.isInitialized.Load()
		g.node.rejoin.wake.notify()
		g.logger.Info("created a replica")
	case !r.isRetired:
		r.retire()
		g.node.membership.replicaRetired.notify()
	case r.isSuperseded && g.node.isRecorded(view):
		// A server that forgot both its log and why would be stale, and nobody could tell.
		r.reset()
		isDeleted = true
	}
	g.unlock()
	if !isDeleted {
		return nil
	}
	g.logger.Info("deleting the replica, because the group has moved")
	if err := g.node.log.Sync(); err != nil { // A start must not take the deletion for a loss.
		return err
	}
	return g.store.Clear()
}

// retire makes the replica a learner that no leader knows.
func (r *replicaLifecycle) retire() {
	g := r.group
	r.isReadable.Store(false)
	r.wasRetired.Store(true)
	r.isRetired, g.rejoiner.learnerID, g.rejoiner.voterState = true, newLearnerID(), voterState{isEmpty: g.rejoiner.isEmpty}
	g.restartRaft()
	g.proposer.rejectProposals(0, g.newNotLeaderError())
	g.reads.rejectReads(math.MaxUint64, g.newNotLeaderError())
}

// reset makes a retired replica forget all but the term and the vote.
func (r *replicaLifecycle) reset() {
	g := r.group
	r.isHeld.Store(false)
	g.health.isLagging.Store(false)
	r.isRetired, r.isSuperseded, r.deletedIndex = false, false, max(r.deletedIndex, g.appliedIndex)
	g.rejoiner.voterState, g.health.lagState, g.configurator.appliedConfiguration = voterState{}, lagState{}, configuration{}
	g.log.reset(position{})
	g.adoptStorePosition(0, 0)
	g.writer.storedIndex.resetCount++
	g.writer.recordStoredIndex(0)
	g.restartRaft()
	g.proposer.rejectProposals(0, g.newNotLeaderError())
	g.reads.rejectReads(math.MaxUint64, g.newNotLeaderError())
}

// runReplicaRelease asks the holders of each retired replica's group for their reports, until it is deleted.
func (n *Node) runReplicaRelease() {
	for {
		var retry <-chan time.Time
		groups := slices.DeleteFunc(slices.Clone(n.getGroups()), func(g *Group) bool {
			return !g.checkLocked(func() bool { return g.replica.isRetired && !g.replica.isSuperseded })
		})
		if len(groups) > 0 {
			n.releaseReplicas(groups)
			retry = time.After(maxSurveyInterval)
		}
		select {
		case <-retry:
		case <-n.membership.replicaRetired:
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *Node) releaseReplicas(groups []*Group) {
	ctx, cancel := context.WithTimeout(n.ctx, surveyTimeout)
	defer cancel()
	view := n.getView()
	var calls sync.WaitGroup
	for _, p := range view.peerList {
		if !slices.ContainsFunc(groups, func(g *Group) bool { return topology.IsHolder(view.Groups[g.index], p.name) }) {
			continue
		}
		calls.Go(func() {
			response, err := n.surveyPeer(ctx, view, p)
			for _, g := range groups {
				if err == nil && response.Groups[g.index].Leader && g.lock() {
					g.replica.isSuperseded = g.replica.isRetired && getLastPosition(response.Groups[g.index]).reaches(g.log.getLastPosition())
					g.mutex.Unlock()
					g.replica.topologyChanged.notify()
				}
			}
		})
	}
	calls.Wait()
}

// admitReads makes a new replica readable once it has caught up.
func (r *replicaLifecycle) admitReads() {
	g := r.group
	if !r.isReadable.Load() && g.rejoiner.hasRejoined() && g.appliedIndex >= max(r.deletedIndex, g.rejoiner.barrierIndex) {
		r.isReadable.Store(true)
	}
}
