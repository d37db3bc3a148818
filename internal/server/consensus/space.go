package consensus

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
	"github.com/blindfs/blindfs/internal/server/topology"
)

const (
	spaceCheckInterval = time.Second
	// The reserve is 1/reserveDivisor of the file system, and at most maxReserveBytes. It must hold the flush of what the
	// log has accepted since a checkpoint, so a small disk gives up to 1/smallReserveDivisor to reach minReserveBytes.
	minReserveBytes     = 96 << 20
	smallReserveDivisor = 4
	reserveDivisor      = 16
	maxReserveBytes     = 1 << 30
	// The archive leaves 1/archiveReserveDivisor of the file system free, and at most maxArchiveReserveBytes.
	// The margin over the reserve covers the writes between two checks, so the archive is gone before a command is refused.
	archiveReserveDivisor  = 8
	maxArchiveReserveBytes = 4 * maxReserveBytes
	// The log keeps 1/logReserveDivisor of the file system allocated, and at most one segment.
	logReserveDivisor  = 256
	spaceRetryInterval = 100 * time.Millisecond
	// A disk that is low compacts its database once the deleted keys take 1/minGarbageDivisor of the reserve.
	minGarbageDivisor    = 16
	spaceReclaimInterval = 5 * time.Second
)

// spaceState tracks which servers have less free disk space than their reserve. If another program fills
// the disk regardless, the log uses the space that it has allocated in advance, and other writes wait.
type spaceState struct {
	isLow atomic.Bool
	// fileSystem is Config.FS without the waits.
	fileSystem vfs.FS
	// isOpen is set once Start has opened the database.
	isOpen atomic.Bool
	// waitWarning is for a write that waits for space.
	waitWarning rate.Sometimes
	// lowGroups marks the groups in which no quorum can be formed without a server that is low on space.
	lowGroups [topology.MaxGroupCount]atomic.Bool
}

// CheckSpace returns NoSpace if commands that add data should be refused, so that the remaining space
// is left to those that remove it. A minority of full disks refuses nothing.
func (g *Group) CheckSpace() error {
	if g.node.space.lowGroups[g.index].Load() {
		return errcode.New(errcode.NoSpace, "most metadata servers of group %d have less free disk space than their reserve", g.index)
	}
	return nil
}

func getReserveBytes(usage vfs.DiskUsage) uint64 {
	return min(max(usage.TotalBytes/reserveDivisor, minReserveBytes), usage.TotalBytes/smallReserveDivisor, maxReserveBytes)
}

func isBelowReserve(usage vfs.DiskUsage) bool { return usage.AvailBytes < getReserveBytes(usage) }

// getArchiveFreeBytes returns how much the archive may grow, or if negative, how much it must shrink.
func (n *Node) getArchiveFreeBytes() int64 {
	usage, err := n.config.FS.GetDiskUsage(n.config.Directory)
	if err != nil {
		return n.config.LogArchiveBytes
	}
	return int64(usage.AvailBytes) - int64(min(max(usage.TotalBytes/archiveReserveDivisor, getReserveBytes(usage)/4*5), maxArchiveReserveBytes))
}

func (n *Node) getLogReserveBytes() int64 {
	usage, _ := n.config.FS.GetDiskUsage(n.config.Directory) // A disk of unknown size gets no reserve.
	return min(int64(usage.TotalBytes/logReserveDivisor), int64(n.config.LogSegmentBytes))
}

// waitForSpace reports whether a write that lacked space should be repeated, after a delay.
func (n *Node) waitForSpace() bool {
	n.space.waitWarning.Do(func() {
		n.logger.Warn("the disk is full; waiting for free space", "directory", n.config.Directory)
	})
	// The log removes its spares when it opens, which follows the database.
	if !n.space.isOpen.Load() {
		if err := segmentlog.ReleaseSpace(n.space.fileSystem, n.config.FS.PathJoin(n.config.Directory, logDirectoryName)); err != nil {
			n.logger.Debug("the Raft log has released no space", "error", err)
		}
	}
	return periodic.Sleep(n.ctx, spaceRetryInterval) == nil
}

// runSpaceReclaimer frees the space of deleted keys while the disk is low. Both the checkpoints and the database's own
// compactions follow further writes, which are then refused.
func (n *Node) runSpaceReclaimer() {
	for range periodic.ImmediateTicks(n.ctx, spaceReclaimInterval) {
		if !n.space.isLow.Load() {
			continue
		}
		usage, _ := n.config.FS.GetDiskUsage(n.config.Directory) // Without a size, any garbage counts.
		if err := n.database.ReclaimSpace(n.ctx, getReserveBytes(usage)/minGarbageDivisor); err != nil {
			n.fail(fmt.Errorf("free the space of deleted keys: %w", err))
			return
		}
	}
}

// runSpaceMonitor polls the disk and the peers. Their answers also say which entries need to be kept.
func (n *Node) runSpaceMonitor() {
	for range periodic.ImmediateTicks(n.ctx, spaceCheckInterval) {
		if usage, err := n.config.FS.GetDiskUsage(n.config.Directory); err == nil {
			isLow := isBelowReserve(usage)
			if wasLow := n.space.isLow.Swap(isLow); isLow && !wasLow {
				n.logger.Warn("the disk is nearly full", "available_bytes", usage.AvailBytes)
			}
			// The last spare has the space that the log allocates in advance.
			if isLow {
				if err := n.log.TrimSpares(1, math.MaxInt64); err != nil {
					n.fail(fmt.Errorf("remove the spares of the Raft log: %w", err))
				}
			}
		}
		view := n.getView()
		statuses := n.pollPeers(view)
		n.markLowGroups(view, statuses)
		n.recordPeerProgress(view, statuses)
	}
}

// pollPeers returns the statuses of the servers that share a group with this one.
func (n *Node) pollPeers(view *membershipView) map[string]*wire.ConsensusStatus {
	ctx, cancel := context.WithTimeout(n.ctx, spaceCheckInterval)
	defer cancel()
	return n.QueryMembers(ctx, func(name string) bool {
		return slices.ContainsFunc(view.Groups, func(assignment *wire.Assignment) bool { return n.sharesGroup(assignment, name) })
	})
}

// sharesGroup reports whether name is another server, and both it and this one hold the group with assignment.
func (n *Node) sharesGroup(assignment *wire.Assignment, name string) bool {
	return name != n.self.name && topology.IsHolder(assignment, name) && topology.IsHolder(assignment, n.self.name)
}

// markLowGroups counts, in each group of this server, the servers that answer.
func (n *Node) markLowGroups(view *membershipView, statuses map[string]*wire.ConsensusStatus) {
	statuses[n.self.name] = &wire.ConsensusStatus{LowOnSpace: n.space.isLow.Load()}
	for index, assignment := range view.Groups {
		lowCount, sufficientCount, half := 0, 0, len(assignment.Servers)/2
		for _, name := range assignment.Servers {
			if status := statuses[name]; status.GetLowOnSpace() {
				lowCount++
			} else if status != nil {
				sufficientCount++
			}
		}
		n.space.lowGroups[index].Store(sufficientCount <= half && lowCount+sufficientCount > half)
	}
}
