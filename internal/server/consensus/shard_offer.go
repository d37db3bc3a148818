package consensus

// The leaders of several shards can find the same server underloaded in the same tick. So a leader first offers its shard in
// heartbeats. The receiver orders the offers, and reports to each leader a count that includes the earlier ones.

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// offerTimeout ends an offer whose leader has fallen silent.
const offerTimeout = electionTicks * tickInterval

// shardLoad has the shards that a server leads or is offered. It is safe for concurrent use.
type shardLoad struct {
	mutex failstop.Mutex
	// ledCount is as of the last tick. Messages share the value.
	ledCount *uint32
	offers   []shardOffer
}

type shardOffer struct {
	group       *Group
	receiveTime time.Time
}

func (l *shardLoad) findOfferLocked(g *Group) int {
	return slices.IndexFunc(l.offers, func(offer shardOffer) bool { return offer.group == g })
}

// recordTick replaces the offers that ledCount includes. Only a tick may call it.
func (l *shardLoad) recordTick(ledCount int, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ledCount = new(uint32(ledCount))
	l.offers = slices.DeleteFunc(l.offers, func(offer shardOffer) bool {
		return offer.group.transfer.expectedLeader == offer.group.node.self || now.Sub(offer.receiveTime) > offerTimeout
	})
}

// getReport returns the count for the leader of g, and whether that leader's offer is recorded.
func (l *shardLoad) getReport(g *Group) (shardCount *uint32, hasOffer bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.offers) == 0 || l.ledCount == nil {
		return l.ledCount, false
	}
	if index := l.findOfferLocked(g); index >= 0 {
		return new(*l.ledCount + uint32(index)), true
	}
	return new(*l.ledCount + uint32(len(l.offers))), false
}

// recordOffer adds, renews or removes the offer of the leader that has sent heartbeat.
func (t *leadershipTransfer) recordOffer(heartbeat *wire.RaftMessage) {
	g, l := t.group, &t.group.node.health.shardLoad
	if !heartbeat.HasShardOffer && !t.isOffered {
		return
	}
	t.isOffered = heartbeat.HasShardOffer
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch index := l.findOfferLocked(g); {
	case t.isOffered && index < 0:
		l.offers = append(l.offers, shardOffer{g, time.Now()})
	case t.isOffered:
		l.offers[index].receiveTime = time.Now()
	case index >= 0:
		l.offers = slices.Delete(l.offers, index, index+1)
	}
}

// offerShard reports whether successor has recorded the offer, so that its count includes all earlier ones.
func (t *leadershipTransfer) offerShard(successor *follower) bool {
	if t.offerTarget != successor {
		t.offerTarget, successor.hasRecordedOffer = successor, false
		t.group.step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
	}
	return successor.hasRecordedOffer
}
