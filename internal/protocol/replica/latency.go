package replica

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// sizeClassCount covers reads of 1, 2-3, 4-7 ... 256 blocks, whose latencies differ too much to share
	// an estimate.
	sizeClassCount = 9
	minHedgeDelay  = 5 * time.Millisecond
	// maxHedgeDelay keeps the stall on a hung server short, unless reads usually take over half as long.
	maxHedgeDelay = 100 * time.Millisecond
	// slowPenalty is how long a server that was late is asked last for reads, and not asked to forward.
	slowPenalty = time.Second
)

// latencyEstimate is smoothed like the round-trip estimate of TCP.
type latencyEstimate struct {
	mean, deviation time.Duration
}

func getSizeClass(blockCount int) int { return min(bits.Len(uint(blockCount)), sizeClassCount) - 1 }

// getHedgeDelay returns how long a read waits for one replica before it also asks the next.
func (c *Client) getHedgeDelay(blockCount int) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	estimate := c.latencies[getSizeClass(blockCount)]
	switch {
	case estimate.mean != 0:
	case blockCount >= largePutBlocks: // The first bytes follow a handshake, and a needless copy is expensive.
		return maxHedgeDelay + 4*c.meta.GetShortestRoundTrip()
	default:
		return maxHedgeDelay
	}
	return max(minHedgeDelay, 2*estimate.mean, min(estimate.mean+4*estimate.deviation, maxHedgeDelay))
}

// recordRead takes the latency of a read's successful request, and the earlier requests that it overtook.
func (c *Client) recordRead(blockCount int, latency time.Duration, earlier []readAttempt) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	estimate := &c.latencies[getSizeClass(blockCount)]
	if estimate.mean == 0 {
		*estimate = latencyEstimate{mean: max(latency, 1), deviation: latency / 2}
	} else {
		// One stalled read must not disable hedging for the next ones.
		difference := min(latency, 4*estimate.mean+minHedgeDelay) - estimate.mean
		estimate.deviation += (difference.Abs() - estimate.deviation) / 4
		estimate.mean += difference / 8
	}
	for _, attempt := range earlier {
		if attempt.err == nil {
			c.slowUntil[attempt.server.Address] = time.Now().Add(slowPenalty)
		}
	}
}

func (c *Client) markSlow(address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.slowUntil[address] = time.Now().Add(slowPenalty)
}

func (c *Client) isHealthy(server *wire.StorageServer) bool {
	return !server.Down && !c.getStatus(server.Address).Unresponsive && !c.isSlow(server.Address)
}

func (c *Client) isSlow(address string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	until, ok := c.slowUntil[address]
	if ok && !time.Now().Before(until) {
		delete(c.slowUntil, address)
		return false
	}
	return ok
}

// rankReplicas orders the servers of l: healthy before slow before down, and within each class current
// before previous. rotation selects the first among equals.
func (c *Client) rankReplicas(l location, rotation uint32) []readAttempt {
	attempts := make([]readAttempt, 0, len(l.current)+len(l.previous))
	for _, servers := range [...][]*wire.StorageServer{l.current, l.previous} {
		for offset := range uint32(len(servers)) {
			attempt := readAttempt{server: servers[(rotation%uint32(len(servers))+offset)%uint32(len(servers))]}
			status := c.getStatus(attempt.server.Address)
			if attempt.priorBytes = status.ReceivedBytes; attempt.server.Down || status.Unresponsive {
				attempt.rank = 2
			} else if c.isSlow(attempt.server.Address) {
				attempt.rank = 1
			}
			attempts = append(attempts, attempt)
		}
	}
	slices.SortStableFunc(attempts, func(a, b readAttempt) int { return cmp.Compare(a.rank, b.rank) })
	return attempts
}
