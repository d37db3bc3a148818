package replica

import (
	"cmp"
	"slices"
	"time"
)

// The ranks of a server, in order of preference.
const (
	rankHealthy = iota
	rankSlow
	rankUnconnected
	rankLate
	rankDown
)

func (s *server) getRank(now time.Time) int {
	switch health := s.endpoint.GetHealth(); {
	case s.Down || health.Unresponsive:
		return rankDown
	case health.WasLate(now):
		return rankLate
	case xConnect != "" && !health.IsEstablished:
		return rankUnconnected
	case xRank && s.key.excess.get(now) > 2*time.Millisecond:
		return rankSlow
	}
	return rankHealthy
}

func (s *server) isHealthy(now time.Time) bool { return !s.Down && s.getRank(now) == rankHealthy }

// recordLateness makes reads ask the server last, and keeps puts from using it as their forwarder, for a while.
func (s *server) recordLateness() { s.endpoint.RecordLateness() }

// rankReplicas appends the servers of l to targets by rank, and within each rank current before previous. rotation selects the
// first among equals.
func (l location) rankReplicas(targets []readTarget, rotation uint32) []readTarget {
	now := time.Now()
	for _, servers := range [...][]*server{l.current, l.previous} {
		for offset := range uint32(len(servers)) {
			next := servers[(rotation%uint32(len(servers))+offset)%uint32(len(servers))]
			targets = append(targets, readTarget{server: next, rank: next.getRank(now)})
		}
	}
	slices.SortStableFunc(targets, func(a, b readTarget) int { return cmp.Compare(a.rank, b.rank) })
	return targets
}
