package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/hedge"
	"github.com/blindfs/blindfs/internal/protocol/peer"
)

// The ranks of a server, in order of preference.
const (
	rankHealthy = iota
	rankLate
	rankDown
)

func (s *server) getRank(now time.Time) int {
	switch health := s.endpoint.GetHealth(); {
	case s.Down || health.Unresponsive:
		return rankDown
	case health.WasLate(now):
		return rankLate
	}
	return rankHealthy
}

func (s *server) isHealthy(now time.Time) bool { return !s.Down && s.getRank(now) == rankHealthy }

// recordLateness makes reads ask the server last, and keeps puts from using it as their forwarder, for a while.
func (s *server) recordLateness() { s.endpoint.RecordLateness() }

// isLatencyBound reports whether a transfer goes to the server that answers soonest. Others are spread over all healthy servers.
func (c *Client) isLatencyBound(blockCount int) bool {
	return blockCount <= smallTransferBlocks && c.isNearby()
}

// getPenalty orders the servers of one rank for a transfer that is latency-bound. A first call takes three to six round trips
// (journal/storage-connections.md), so a server that has answered none follows those that were slow.
func (s *server) getPenalty(now time.Time) time.Duration {
	if health := s.endpoint.GetHealth(); health.HasResponse {
		return health.GetSlowPenalty(now)
	}
	return peer.MaxSlowPenalty + 1
}

// recordLatency takes an attempt of a transfer that is latency-bound, and the estimate for its kind.
func (s *server) recordLatency(attempt *hedge.Attempt, estimate *peer.Latency) {
	if latency := attempt.EndTime.Sub(attempt.SendTime); attempt.Err == nil && latency > estimate.GetHedgeDelay(timing.Tick) {
		s.endpoint.RecordSlowAnswer(latency)
	}
}

// rankReplicas appends the servers of l to targets by rank, within each rank current before previous, and then by penalty
// if isLatencyBound is set. rotation selects the first among equals.
func (l location) rankReplicas(targets []readTarget, rotation uint32, isLatencyBound bool) []readTarget {
	now := time.Now()
	for _, servers := range [...][]*server{l.current, l.previous} {
		for offset := range uint32(len(servers)) {
			next := servers[(rotation%uint32(len(servers))+offset)%uint32(len(servers))]
			targets = append(targets, readTarget{server: next, rank: next.getRank(now)})
			if isLatencyBound {
				targets[len(targets)-1].penalty = next.getPenalty(now)
			}
		}
		slices.SortStableFunc(targets[len(targets)-len(servers):], func(a, b readTarget) int { return cmp.Compare(a.penalty, b.penalty) })
	}
	slices.SortStableFunc(targets, func(a, b readTarget) int { return cmp.Compare(a.rank, b.rank) })
	return targets
}
