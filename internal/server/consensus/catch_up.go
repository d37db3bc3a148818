package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/logarchive"
)

// minSnapshotSegments is the size of archived entries, in log segments, up to which they are sent even if the state
// seems smaller. Its estimate omits what is not yet flushed.
const minSnapshotSegments = 16

var errSnapshotNeeded = errors.New("the peer needs a snapshot")

// catchUpSender sends a peer what the in-memory log no longer has.
type catchUpSender struct{ group *Group }

// start serves Raft's request for a snapshot. It brings the voter or learner id up to the in-memory
// log, with archived entries if it can, and reports the outcome.
func (c *catchUpSender) start(id uint64) {
	g := c.group
	to, term := g.replicator.findFollower(id), g.term
	if to == nil {
		return
	}
	g.node.goroutines.Go(func() {
		err := c.sendArchivedEntries(to.peer, id, term)
		if errors.Is(err, errSnapshotNeeded) {
			g.logger.Info("sending a snapshot", "peer", to.name, "cause", err)
			err = c.sendSnapshot(to.peer, term, func() error { return c.checkLeaderOf(id, term) })
		}
		status := raft.SnapshotFinish
		if err != nil {
			status = raft.SnapshotFailure
			g.logger.Warn("catch-up failed", "peer", to.name, "error", err)
		}
		if g.lock() {
			if g.term == term {
				g.raft.ReportSnapshot(id, status)
			}
			g.unlock()
		}
	})
}

// sendArchivedEntries sends ordinary appends, so the peer needs no support for it, and Raft reads no disk
// under the group's lock. A peer drops appends while its apply queue is full, so each round starts from
// the commit index that it reports.
func (c *catchUpSender) sendArchivedEntries(to *peer, id, term uint64) error {
	g := c.group
	if g.node.archive.isSuspended.Load() {
		return fmt.Errorf("%w: the log archive is suspended", errSnapshotNeeded)
	}
	stream := newChunkStream(g.node, to, wire.StepRaft)
	var commitIndex uint64
	var sent logarchive.Range
	chunkCount, progressTime := 1, time.Now()
	for {
		reportedIndex, err := c.fetchCommitIndex(to)
		if err != nil {
			return err
		}
		if g.checkLocked(func() bool { return reportedIndex >= g.log.getBaseIndex() }) {
			if sent.Last > 0 {
				g.logger.Info("sent archived entries", "peer", to.name, "index", reportedIndex)
			}
			return nil
		}
		if reportedIndex != commitIndex {
			commitIndex, progressTime = reportedIndex, time.Now()
		} else if sent.After > commitIndex || time.Since(progressTime) > chunkTimeout {
			// A run above the commit index is tried once, because the log of a restarted peer reaches further.
			return fmt.Errorf("%w: it accepts no entry after %d", errSnapshotNeeded, commitIndex)
		}
		if commitIndex >= sent.Last {
			chunkCount = min(2*chunkCount, maxInflightBytes/chunkBytes)
		} else {
			chunkCount = max(chunkCount/2, 1)
			if err := periodic.Sleep(g.node.ctx, tickInterval); err != nil {
				return err
			}
		}
		if sent, err = c.sendRuns(stream, id, term, commitIndex, chunkCount); err != nil {
			return err
		}
	}
}

// sendRuns sends at most maxCount archived runs with the entries above index, and returns their range.
func (c *catchUpSender) sendRuns(stream *chunkStream[wire.RaftBatch, wire.Empty], id, term, index uint64, maxCount int) (sent logarchive.Range, err error) {
	g := c.group
	for ; maxCount > 0 && g.checkLocked(func() bool { return index < g.log.getBaseIndex() }); maxCount-- {
		run, err := c.readArchivedRun(index)
		if err != nil {
			return sent, fmt.Errorf("%w: %w", errSnapshotNeeded, err)
		}
		// A snapshot may have replaced this replica's discarded commits, but not its archive.
		if len(run.Entries) > 0 && getRecoveryNumber(run.Entries[len(run.Entries)-1].Term) < getRecoveryNumber(term) {
			return sent, fmt.Errorf("%w: the archived entries after %d predate a recovery", errSnapshotNeeded, index)
		}
		if err := c.checkLeaderOf(id, term); err != nil {
			return sent, err
		}
		run.Type, run.From, run.To, run.Term = int32(raftpb.MsgApp), g.node.self.id, id, term
		if err := stream.sendChunk(&wire.RaftBatch{Sender: g.node.sender, Messages: []*wire.RaftMessage{run}}); err != nil {
			return sent, err
		}
		if sent.Last == 0 {
			sent.After = run.Index
		}
		index, sent.Last = run.Commit, run.Commit
	}
	return sent, stream.awaitAllResponses()
}

// readArchivedRun returns the first archived entries above index, unless a snapshot is smaller than all of those.
func (c *catchUpSender) readArchivedRun(index uint64) (*wire.RaftMessage, error) {
	g := c.group
	data, remainingBytes, err := g.node.archive.ReadRun(g.index, index)
	if err != nil {
		return nil, err
	}
	if remainingBytes > minSnapshotSegments*int64(g.node.config.LogSegmentBytes) {
		if stateBytes, err := g.store.EstimateDiskUsage(); err == nil && stateBytes < uint64(remainingBytes) {
			return nil, fmt.Errorf("it lacks %d bytes of entries, and the state has only %d", remainingBytes, stateBytes)
		}
	}
	run := &wire.RaftMessage{}
	if err := run.UnmarshalVTUnsafe(data); err != nil {
		return nil, err
	}
	// Raft ignores an append that starts below the commit index.
	for len(run.Entries) > 0 && run.Index < index {
		run.Index, run.LogTerm, run.Entries = run.Entries[0].Index, run.Entries[0].Term, run.Entries[1:]
	}
	return run, nil
}

func (c *catchUpSender) fetchCommitIndex(p *peer) (uint64, error) {
	g := c.group
	ctx, cancel := context.WithTimeout(g.node.ctx, chunkTimeout)
	defer cancel()
	status, err := wire.GetConsensusStatus.Call(ctx, g.node.config.Pool, p.getAddress(), &wire.Empty{})
	return g.findStatus(status).GetCommitIndex(), err
}
