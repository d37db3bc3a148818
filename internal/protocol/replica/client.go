// Package replica writes fragments to, and reads them from, the storage servers of a placement group.
//
// A put succeeds only when two distinct servers of the group, in one placement map, have confirmed it.
// A read returns only data that the caller's check has accepted. A fragment is uploaded to all three servers, or to one
// that forwards it (forward.go). One dead or hung server delays a forwarded put by about 200 ms, and a read by
// the hedge delay. No volume key is needed here.
package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/peer"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// retryDelay is how long a call that is waiting for a slow server sends nothing to those that refused it.
	retryDelay = 10 * timing.Tick
	// sizeClassCount covers reads of 1, 2-3, 4-7 ... 256 blocks, whose latencies differ too much to share an estimate.
	sizeClassCount = 9
	// maxBusyReadInterval is the time between reads up to which a client is expected to use more connections before they idle out.
	maxBusyReadInterval = rpc.IdleTimeout / 16
	// maxNearbyRoundTrip is above the shortest round trip that a client sees on a saturated local network (journal/packets.md).
	maxNearbyRoundTrip = 2 * timing.WANRoundTrip
)

// Client is safe for concurrent use. It has no goroutines, so it needs no Close.
type Client struct {
	pool *rpc.Pool
	meta *metaclient.Client
	// placement is never nil. The mutex orders its changes.
	placement atomic.Pointer[placementTable]
	// rotation spreads reads and forwarded puts over equally ranked replicas.
	rotation atomic.Uint32
	// latency covers the puts that reached a quorum and the successful gets.
	latency       peer.Latency
	readLatencies [sizeClassCount]peer.Latency
	// lastReadTime is when the last read that is latency-bound began, in Unix nanoseconds.
	lastReadTime atomic.Int64
	// pendingBlockCount is the number of blocks in the puts that have not returned.
	pendingBlockCount atomic.Int64
	// lateForwarderTime is when a forwarded put last missed its quorum, or nil.
	lateForwarderTime atomic.Pointer[time.Time]

	// mutex also guards every keySlot.
	mutex sync.Mutex
}

// New returns a Client that takes placement maps from meta.
func New(pool *rpc.Pool, meta *metaclient.Client) *Client {
	c := &Client{pool: pool, meta: meta}
	c.placement.Store(new(placementTable))
	return c
}

// GetSlowThreshold returns the age from which a call is slower than the servers' congestion explains.
func (c *Client) GetSlowThreshold() time.Duration { return c.latency.GetSlowThreshold(time.Now()) }

// IsCongested reports whether a recent put or get was slow.
func (c *Client) IsCongested() bool { return c.latency.GetPeak(time.Now()) > maxForwardingLatency }

func (c *Client) isNearby() bool { return c.pool.GetShortestRoundTrip() < maxNearbyRoundTrip }

// IsCutOff reports whether too few of a range's servers are responsive for a put.
func (c *Client) IsCutOff(ctx context.Context, blocks *wire.FragmentRange) bool {
	cluster, _ := c.meta.GetCluster(ctx) // Without a map, there is no server to count.
	responsiveCount := 0
	for _, server := range c.locateRange(cluster, blocks).current {
		if !server.endpoint.GetStatus().Unresponsive {
			responsiveCount++
		}
	}
	return responsiveCount < quorumSize
}

// HasFaultyLink reports whether one of a range's servers that the map has as up is unresponsive, or has a round trip
// that exceeds another's by over maxExtraRoundTrip.
func (c *Client) HasFaultyLink(blocks *wire.FragmentRange, maxExtraRoundTrip time.Duration) bool {
	var roundTrips []time.Duration
	for _, server := range c.locateRange(c.meta.GetCachedCluster(), blocks).current {
		switch status := server.endpoint.GetStatus(); {
		case server.Down:
		case status.Unresponsive:
			return true
		default:
			roundTrips = append(roundTrips, status.RoundTrip)
		}
	}
	return len(roundTrips) > 0 && slices.Max(roundTrips)-slices.Min(roundTrips) > maxExtraRoundTrip
}

func newUnplacedError() error {
	return errcode.New(errcode.Unavailable, "the placement group has no servers, because too few storage servers have registered")
}

func validateRange(blocks *wire.FragmentRange) error {
	if _, err := format.ParseID[format.FileID](blocks.GetFile()); err != nil {
		return err
	}
	if blocks.BlockCount == 0 || blocks.BlockCount > format.FragmentBlocks {
		return errcode.New(errcode.InvalidArgument, "range has %d blocks, expected 1 to %d", blocks.BlockCount, format.FragmentBlocks)
	}
	return nil
}

// isUnreachable reports whether err shows that a server is gone from its address.
func isUnreachable(err error) bool {
	return errcode.GetCode(err) == errcode.Unavailable || errors.Is(err, rpc.ErrRefused)
}

func newBackoff() retry.Backoff {
	return retry.Backoff{Initial: timing.Tick / 5, Max: 2 * timing.Tick}
}
