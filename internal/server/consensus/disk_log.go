package consensus

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
	"github.com/blindfs/blindfs/internal/server/topology"
)

const (
	segmentsPerCheckpoint = 2
	maxDeferredMessages   = 4096
)

// logWriter tracks a group's records on their way to the disk.
type logWriter struct {
	group                    *Group
	writtenTerm, writtenVote uint64
	storedIndex              storedIndex
	pendingWrites            []pendingWrite
	pendingWriteBytes        int
	deferredMessageCount     int
	lastSegment              uint64
	recordBuffer             []byte
	// lastWriteTicks is the duration of the last finished write.
	lastWriteTicks uint64
}

type pendingWrite struct {
	byteCount int
	tickCount uint64
	// deferredMessages are sent once the record is durable.
	deferredMessages []*wire.RaftMessage
}

func (n *Node) openLog() (err error) {
	n.log, err = segmentlog.Open(segmentlog.Options{
		FS:                 n.config.FS,
		Directory:          n.config.FS.PathJoin(n.config.Directory, logDirectoryName),
		SegmentSize:        n.config.LogSegmentBytes,
		MaxSpareSegments:   segmentsPerCheckpoint + 1,
		PreallocationBytes: n.getLogReserveBytes(),
		Executor:           n.executor,
		// Append must never block, because it is called with a group locked and from the log's own
		// callbacks. Each group bounds its share instead; see logWriter.isQueueFull.
		MaxPendingBytes: math.MaxInt32,
	})
	if err != nil {
		return err
	}
	return n.log.Replay(segmentlog.Position{}, func(at segmentlog.Position, payload []byte) error {
		var record wire.RaftLogRecord
		if err := record.UnmarshalVTUnsafe(payload); err != nil || record.Entry != nil && record.Entry.Index == 0 {
			return errcode.New(errcode.Corrupt, "the Raft log record at offset %d of segment %d is malformed", at.Offset, at.Segment)
		}
		if record.Group >= topology.MaxGroupCount {
			return errcode.New(errcode.Corrupt, "the Raft log has group %d, expected one below %d", record.Group, topology.MaxGroupCount)
		}
		n.continuity.replayedPosition = encodeLogPosition(at)
		n.Group(record.Group).writer.replayRecord(&record)
		return nil
	})
}

// replayRecord treats a record like an append from a leader, except that an unknown predecessor
// restarts the log: the predecessor was then truncated from the disk, or came in a snapshot.
func (w *logWriter) replayRecord(record *wire.RaftLogRecord) {
	g := w.group
	g.term, g.vote = record.Term, record.Vote
	w.writtenTerm, w.writtenVote = record.Term, record.Vote
	if record.StoredIndex != nil {
		w.storedIndex = storedIndex{value: *record.StoredIndex, isLogged: true}
	}
	entry := record.Entry
	if entry == nil {
		return
	}
	if previous := (position{term: record.PreviousTerm, index: entry.Index - 1}); !g.log.contains(previous) {
		g.log.reset(previous)
	}
	if !g.log.contains(position{term: entry.Term, index: entry.Index}) {
		g.log.put(decodeEntry(entry))
	}
}

// writeRecords starts writing entries, which are in the in-memory log, and any new term or vote.
func (w *logWriter) writeRecords(entries []*raftpb.Entry) {
	for _, entry := range entries {
		w.writeRecord(entry)
	}
	if w.group.term != w.writtenTerm || w.group.vote != w.writtenVote {
		w.writeRecord(nil)
	}
}

func (w *logWriter) writeRecord(entry *raftpb.Entry) {
	g := w.group
	record := wire.RaftLogRecord{Group: g.index, Term: g.term, Vote: g.vote}
	if entry != nil {
		record.Entry, record.PreviousTerm = encodeEntry(entry), g.log.getPosition(entry.GetIndex()-1).term
	}
	if w.storedIndex.isChanged {
		record.StoredIndex, w.storedIndex.isChanged = &w.storedIndex.value, false
	}
	size := record.SizeVT()
	if size == 0 {
		return // group 0 has no state yet
	}
	w.writtenTerm, w.writtenVote = g.term, g.vote
	// A write that fails stays pending, and so holds back every later acknowledgement.
	w.pendingWrites = append(w.pendingWrites, pendingWrite{byteCount: size, tickCount: g.tickCount})
	w.pendingWriteBytes += size
	defer g.node.rounds.requestRound()
	w.recordBuffer = slices.Grow(w.recordBuffer[:0], size)[:size]
	_, err := record.MarshalToSizedBufferVT(w.recordBuffer)
	if err == nil {
		_, err = g.node.log.Append(w.finishWrite, w.recordBuffer)
	}
	if err != nil {
		g.node.fail(fmt.Errorf("append to the Raft log: %w", err))
	}
}

func (w *logWriter) finishWrite(at segmentlog.Position, err error) {
	g := w.group
	if err != nil {
		g.node.fail(fmt.Errorf("sync the Raft log: %w", err))
		return
	}
	g.node.continuity.recordDurablePosition(at)
	if !g.lock() {
		return
	}
	defer g.unlock()
	w.lastWriteTicks = w.getWriteAge()
	write := w.pendingWrites[0]
	w.pendingWrites[0] = pendingWrite{}
	w.pendingWrites = w.pendingWrites[1:]
	w.pendingWriteBytes -= write.byteCount
	w.deferredMessageCount -= len(write.deferredMessages)
	for _, m := range write.deferredMessages {
		g.send(m)
	}
	if at.Segment != w.lastSegment {
		w.lastSegment = at.Segment
		g.node.segmentWritten.notify()
	}
}

// sendWhenDurable sends m once every record that the group has written so far is durable.
func (w *logWriter) sendWhenDurable(m *wire.RaftMessage) {
	if len(w.pendingWrites) == 0 {
		w.group.send(m)
		return
	}
	last := &w.pendingWrites[len(w.pendingWrites)-1]
	last.deferredMessages = append(last.deferredMessages, m)
	w.deferredMessageCount++
}

func (w *logWriter) isQueueFull() bool {
	return w.pendingWriteBytes >= maxBacklogBytes || w.deferredMessageCount >= maxDeferredMessages
}

// getWriteAge returns the number of ticks for which the oldest pending write has waited.
func (w *logWriter) getWriteAge() uint64 {
	if len(w.pendingWrites) == 0 {
		return 0
	}
	return w.group.tickCount - w.pendingWrites[0].tickCount
}

func (n *Node) getActiveSegment() uint64 {
	segments := n.log.ListSegments()
	return segments[len(segments)-1].Number
}

func (n *Node) runCheckpoints() {
	checkpointSegment := n.log.ListSegments()[0].Number + 1
	for {
		select {
		case <-n.segmentWritten:
		case <-n.ctx.Done():
			return
		}
		if n.getActiveSegment() < checkpointSegment+segmentsPerCheckpoint {
			continue
		}
		if err := n.truncateLog(); err != nil {
			n.fail(fmt.Errorf("truncate the Raft log: %w", err))
			return
		}
		checkpointSegment = n.getActiveSegment()
	}
}

// truncateLog removes old segments. Whatever they hold is either applied, and so persisted by the
// database, or written again at the end of the log. One more segment is kept, so that after a
// restart a peer that is slightly behind does not need a snapshot.
func (n *Node) truncateLog() error {
	segment := n.getActiveSegment()
	for _, g := range n.getGroups() {
		if !g.lock() {
			return n.newStoppedError()
		}
		g.writer.writeRecord(nil)
		for index := g.appliedIndex + 1; index <= g.log.getLastIndex(); index++ {
			g.writer.writeRecord(g.log.getSlot(index).entry)
		}
		g.unlock()
	}
	n.archiveEntries(0) // A restart must find no gap between the archive and the log.
	if err := n.persistDatabase(); err != nil {
		return err
	}
	if err := n.log.Sync(); err != nil {
		return err
	}
	return n.log.RemoveBefore(segment - 1)
}
