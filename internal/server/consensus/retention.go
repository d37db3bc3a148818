package consensus

// A replica keeps applied entries for peers that lack them: the newest in memory, and the others in the
// archive on disk. Followers do too, because any of them may lead when the peer returns. The archive is
// written only while a peer lags. journal/catch-up.md has the measurements.

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/logarchive"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

const (
	// maxArchiveAge is the longest absence that the archive covers, and how long it can keep superseded metadata.
	maxArchiveAge = 2 * time.Hour
	// maxUnarchivedBytes bounds the entries of a group that stay in memory until they are archived or every peer has them.
	maxUnarchivedBytes = 256 << 20
	// catchUpRetentionFactor multiplies Config.LogRetentionBytes while a peer catches up without the archive.
	catchUpRetentionFactor = 16
)

// archiveState is a node's archive, and what its goroutines share about it.
type archiveState struct {
	*logarchive.Archive
	// isSuspended is set while the archive is disabled, has no space or has failed.
	isSuspended atomic.Bool
	// peersPolled wakes runArchiver.
	peersPolled signal
}

// initializeArchive takes a file system whose writes fail on a full disk, since the archive must then yield.
func (n *Node) initializeArchive(fs vfs.FS) {
	directory := fs.PathJoin(n.config.Directory, archiveDirectoryName)
	n.archive.Archive = logarchive.New(segmentlog.Options{FS: fs, Directory: directory, SegmentSize: n.config.LogSegmentBytes})
	n.archive.peersPolled = newSignal()
	if usage, err := fs.GetDiskUsage(n.config.Directory); err == nil && isBelowReserve(usage) {
		_ = fs.RemoveAll(directory) // The start needs the space. If it stays in use, the next write reports that.
	}
}

// logRetention is what a replica knows about its peers' progress.
type logRetention struct {
	group *Group
	// reportedIndices holds the commit indices in each peer's last two statuses, the older first.
	reportedIndices map[string][2]uint64
	// releasedIndex is an index that every peer has on disk. The newer report may precede the sync. A wrong
	// value costs only a snapshot.
	releasedIndex uint64
	// hasLaggingPeer is set if a peer has not reported polledIndex, the applied index at the previous poll.
	hasLaggingPeer bool
	polledIndex    uint64
	archivedIndex  uint64
}

// recordPeerProgress takes the result of a poll. A peer that did not answer has no status.
func (n *Node) recordPeerProgress(view *membershipView, statuses map[string]*wire.ConsensusStatus) {
	for index, assignment := range view.Groups {
		peerNames := slices.DeleteFunc(listNames(view.members), func(name string) bool { return !n.sharesGroup(assignment, name) })
		n.Group(uint32(index)).retention.recordPeerProgress(peerNames, statuses)
	}
	n.archive.peersPolled.notify()
}

func (r *logRetention) recordPeerProgress(peerNames []string, statuses map[string]*wire.ConsensusStatus) {
	g := r.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	previous := r.reportedIndices
	r.reportedIndices, r.releasedIndex, r.hasLaggingPeer = map[string][2]uint64{}, math.MaxUint64, false
	for _, name := range peerNames {
		indices := previous[name]
		if status := g.findStatus(statuses[name]); status != nil {
			indices = [2]uint64{indices[1], status.CommitIndex}
		}
		r.reportedIndices[name] = indices
		r.releasedIndex = min(r.releasedIndex, indices[0], indices[1])
		r.hasLaggingPeer = r.hasLaggingPeer || indices[1] < r.polledIndex
	}
	r.polledIndex = g.appliedIndex
}

// findStatus returns the group's part of a peer's status, or nil.
func (g *Group) findStatus(status *wire.ConsensusStatus) *wire.RaftGroupStatus {
	if int(g.index) >= len(status.GetGroups()) {
		return nil
	}
	return status.Groups[g.index]
}

// getMemoryShare returns the group's part of Config.LogRetentionBytes.
func (r *logRetention) getMemoryShare() int {
	return r.group.node.config.LogRetentionBytes / r.group.node.getView().replicaCount
}

// compactLog drops old applied entries from memory, unless they may have to be archived. Without the archive,
// a leader keeps more of them for a peer that is catching up, which would otherwise need another snapshot
// as soon as it has installed one.
func (r *logRetention) compactLog() {
	g := r.group
	index := g.log.findSuffix(g.appliedIndex, r.getMemoryShare())
	if base := g.log.getBaseIndex(); !g.node.archive.isSuspended.Load() {
		index = min(index, max(r.releasedIndex, r.archivedIndex, g.log.findSuffix(g.appliedIndex, maxUnarchivedBytes)))
	} else if index > base && g.isLeader() {
		g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if received := max(progress.Match, progress.PendingSnapshot); received >= base && g.replicator.isResponding(id) {
				index = min(index, received)
			}
		})
		index = max(index, g.log.findSuffix(g.appliedIndex, r.getMemoryShare()*catchUpRetentionFactor))
	}
	g.log.compact(index)
}

func (n *Node) runArchiver() {
	for {
		select {
		case <-n.archive.peersPolled:
			n.trimArchive()
			n.archiveEntries(chunkBytes)
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *Node) trimArchive() {
	limits := logarchive.Limits{
		ReleasedIndices: map[uint32]uint64{}, MaxAge: maxArchiveAge, MaxBytes: n.config.LogArchiveBytes, FreeBytes: n.getArchiveFreeBytes(),
	}
	for _, g := range n.getGroups() {
		g.mutex.Lock()
		limits.ReleasedIndices[g.index] = g.retention.releasedIndex
		g.mutex.Unlock()
	}
	byteCount, err := n.archive.Trim(limits)
	if err != nil {
		n.suspendArchive(err)
		return
	}
	n.archive.isSuspended.Store(min(limits.MaxBytes, byteCount+limits.FreeBytes) < int64(n.config.LogSegmentBytes))
}

// suspendArchive stops writes to the archive until it is next trimmed.
func (n *Node) suspendArchive(err error) {
	if !n.archive.isSuspended.Swap(true) {
		n.logger.Warn("the log archive failed, so lagging peers need snapshots", "error", err)
	}
}

// archiveEntries writes the applied entries that a lagging peer lacks, except a remainder below minRunBytes per group.
func (n *Node) archiveEntries(minRunBytes int) {
	if n.archive.isSuspended.Load() {
		return
	}
	err := n.archive.Write(func(writer logarchive.Writer) error {
		for _, g := range n.getGroups() {
			for _, run := range g.retention.takeRuns(writer.GetLastIndex(g.index), minRunBytes) {
				if err := writer.AppendRun(logarchive.Range{Group: g.index, After: run.Index, Last: run.Commit}, wire.MustMarshal(run)); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		n.suspendArchive(err)
	}
}

// takeRuns returns the entries to archive after lastArchivedIndex, as appends that commit what they carry.
func (r *logRetention) takeRuns(lastArchivedIndex uint64, minRunBytes int) (runs []*wire.RaftMessage) {
	g := r.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	after := max(lastArchivedIndex, r.releasedIndex, g.log.getBaseIndex())
	for r.hasLaggingPeer && after < g.appliedIndex && g.log.measureBytes(after, g.appliedIndex) >= min(minRunBytes, r.getMemoryShare()) {
		entries, _ := g.log.Entries(after+1, g.appliedIndex+1, chunkBytes) // The range is in memory.
		run := &wire.RaftMessage{Group: g.index, Index: after, LogTerm: g.log.getPosition(after).term, Commit: after + uint64(len(entries))}
		for _, entry := range entries {
			run.Entries = append(run.Entries, encodeEntry(entry))
		}
		runs, after, r.archivedIndex = append(runs, run), run.Commit, run.Commit
	}
	return runs
}
