package consensus

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	spaceCheckInterval = time.Second
	// The reserve is 1/reserveDivisor of the file system, and at most maxReserveBytes.
	reserveDivisor  = 16
	maxReserveBytes = 1 << 30
	// The log keeps 1/logReserveDivisor of the file system allocated, and at most one segment.
	logReserveDivisor  = 256
	spaceRetryInterval = 100 * time.Millisecond
)

// spaceState tracks which servers have less free disk space than their reserve. If another program fills
// the disk regardless, the log uses the space that it has allocated in advance, and other writes wait.
type spaceState struct {
	isLow atomic.Bool
	// canWait is set once Start has opened the disk. Nothing could interrupt a wait before that.
	canWait atomic.Bool
	// isQuorumLow is set while no quorum can be formed without a server that is low on space.
	isQuorumLow atomic.Bool
}

// CheckSpace returns NoSpace if commands that add data should be refused, so that the remaining space
// is left to those that remove it. A minority of full disks refuses nothing.
func (n *Node) CheckSpace() error {
	if n.space.isQuorumLow.Load() {
		return errcode.New(errcode.NoSpace, "fewer than %d metadata servers have more free disk space than their reserve", len(n.members)/2+1)
	}
	return nil
}

func (n *Node) getLogReserveBytes() int64 {
	usage, _ := n.config.FS.GetDiskUsage(n.config.Directory) // A disk of unknown size gets no reserve.
	return min(int64(usage.TotalBytes/logReserveDivisor), int64(n.config.LogSegmentBytes))
}

// waitForSpace reports whether a write that lacked space should be repeated, after a delay.
func (n *Node) waitForSpace() bool {
	return n.space.canWait.Load() && periodic.Sleep(n.ctx, spaceRetryInterval) == nil
}

func (n *Node) runSpaceMonitor() {
	for range periodic.ImmediateTicks(n.ctx, spaceCheckInterval) {
		usage, err := n.config.FS.GetDiskUsage(n.config.Directory)
		if errors.Is(err, vfs.ErrUnsupported) {
			return
		}
		if err == nil {
			isLow := usage.AvailBytes < min(usage.TotalBytes/reserveDivisor, maxReserveBytes)
			if wasLow := n.space.isLow.Swap(isLow); isLow && !wasLow {
				n.logger.Warn("the disk is nearly full", "available_bytes", usage.AvailBytes)
			}
		}
		lowCount, sufficientCount := n.countServersBySpace()
		n.space.isQuorumLow.Store(lowCount > 0 && sufficientCount <= len(n.members)/2 && lowCount+sufficientCount > len(n.members)/2)
	}
}

// countServersBySpace counts this server and the peers that answer.
func (n *Node) countServersBySpace() (lowCount, sufficientCount int) {
	ctx, cancel := context.WithTimeout(n.ctx, spaceCheckInterval)
	defer cancel()
	statuses := make([]*wire.ConsensusStatus, len(n.peers))
	var calls sync.WaitGroup
	for index, p := range n.peers {
		calls.Go(func() {
			statuses[index], _ = wire.GetConsensusStatus.Call(ctx, n.config.Pool, p.getAddress(), &wire.Empty{})
		})
	}
	calls.Wait()
	for _, status := range append(statuses, &wire.ConsensusStatus{LowOnSpace: n.space.isLow.Load()}) {
		if status.GetLowOnSpace() {
			lowCount++
		} else if status != nil {
			sufficientCount++
		}
	}
	return lowCount, sufficientCount
}
