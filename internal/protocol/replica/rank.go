package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/peer"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// The ranks of a server, in order of preference.
const (
	rankHealthy = iota
	rankLate
	rankDown
)

func getRank(server *wire.StorageServer, status peer.Status, now time.Time) int {
	switch {
	case server.Down || status.Unresponsive:
		return rankDown
	case status.WasLate(now):
		return rankLate
	}
	return rankHealthy
}

func (c *Client) isHealthy(server *wire.StorageServer, now time.Time) bool {
	return !server.Down && getRank(server, c.getStatus(server.Address), now) == rankHealthy
}

// recordLateness makes reads ask server last, and keeps puts from using it as their forwarder, for a while.
func (c *Client) recordLateness(server *wire.StorageServer) {
	c.pool.RecordLateness(server.Address, rpc.RoleStorage)
}

// rankReplicas orders the servers of l by rank, and within each rank current before previous. rotation selects the
// first among equals.
func (c *Client) rankReplicas(l location, rotation uint32) []readTarget {
	targets, now := make([]readTarget, 0, len(l.current)+len(l.previous)), time.Now()
	for _, servers := range [...][]*wire.StorageServer{l.current, l.previous} {
		for offset := range uint32(len(servers)) {
			server := servers[(rotation%uint32(len(servers))+offset)%uint32(len(servers))]
			status := c.getStatus(server.Address)
			targets = append(targets, readTarget{server: server, rank: getRank(server, status, now), priorBytes: status.ReceivedBytes})
		}
	}
	slices.SortStableFunc(targets, func(a, b readTarget) int { return cmp.Compare(a.rank, b.rank) })
	return targets
}
