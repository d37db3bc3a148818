package consensus

import (
	"fmt"
	"math/rand/v2"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// sendSnapshot streams the group's state to a peer, for as long as checkNeeded returns nil.
func (c *catchUpSender) sendSnapshot(to *peer, term uint64, checkNeeded func() error) error {
	g := c.group
	snapshot, err := g.store.NewSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	chunk := &wire.SnapshotChunk{
		Sender: g.node.sender, Group: g.index, TransferId: rand.Uint64(), Index: snapshot.Index, LogTerm: snapshot.Term, Term: term,
	}
	if g.index != 0 {
		chunk.Prerequisite = g.node.prerequisites.required.Load()
	}
	stream := newChunkStream(g.node, to, wire.InstallSnapshot)
	buffer := make([]byte, 0, chunkBytes)
	sendChunk := func() error {
		if err := checkNeeded(); err != nil {
			return err
		}
		err := stream.sendChunk(chunk)
		if err == nil && (chunk.Last || !stream.lastResponse.GetKeepsOrder()) {
			err = stream.awaitAllResponses()
		}
		chunk.Sequence, chunk.Keys, chunk.Values, buffer = chunk.Sequence+1, chunk.Keys[:0], chunk.Values[:0], buffer[:0]
		return err
	}
	copyToBuffer := func(data []byte) []byte {
		buffer = append(buffer, data...)
		return buffer[len(buffer)-len(data):]
	}
	var sendErr error
	err = snapshot.ScanBorrowed(func(key, value []byte) bool {
		if len(buffer) > 0 && len(buffer)+len(key)+len(value) > chunkBytes {
			sendErr = sendChunk()
		}
		chunk.Keys, chunk.Values = append(chunk.Keys, copyToBuffer(key)), append(chunk.Values, copyToBuffer(value))
		return sendErr == nil
	})
	if err != nil {
		g.node.fail(fmt.Errorf("read a snapshot of group %d: %w", g.index, err))
		return err
	}
	if sendErr != nil {
		return sendErr
	}
	chunk.Last = true
	return sendChunk()
}

// checkLeaderOf returns nil if this server still leads in term, and the peer still uses the Raft ID id.
func (c *catchUpSender) checkLeaderOf(id, term uint64) error {
	g := c.group
	if !g.checkLocked(func() bool { return g.isLeader() && g.term == term && g.replicator.isResponding(id) }) {
		return errcode.New(errcode.Conflict, "term %d has ended, or the peer has restarted", term)
	}
	return nil
}

type receivedChunk struct {
	*wire.SnapshotChunk
	from  *peer
	reply func(error)
}

// handleInstallSnapshot runs on the connection's reader, so chunks are queued in the order of their arrival.
func (n *Node) handleInstallSnapshot(caller rpc.Peer, chunk *wire.SnapshotChunk, respond func(*wire.SnapshotChunkResponse, error)) {
	reply := func(err error) { respond(&wire.SnapshotChunkResponse{KeepsOrder: true}, err) }
	if err := n.enqueueChunk(caller, chunk, reply); err != nil {
		reply(err)
	}
}

func (n *Node) enqueueChunk(caller rpc.Peer, chunk *wire.SnapshotChunk, reply func(error)) error {
	from, err := n.identifySender(caller, chunk.Sender)
	if err != nil {
		return err
	}
	g, err := n.findGroup(chunk.Group)
	if err != nil {
		return err
	}
	if len(chunk.Keys) != len(chunk.Values) {
		return errcode.New(errcode.InvalidArgument, "the snapshot chunk has %d keys and %d values", len(chunk.Keys), len(chunk.Values))
	}
	if !g.lock() {
		return n.newStoppedError()
	}
	defer g.mutex.Unlock()
	select {
	case g.applier.chunks <- receivedChunk{chunk, from, reply}:
		return nil
	default:
		return errcode.New(errcode.Overloaded, "group %d has %d snapshot chunks queued", g.index, cap(g.applier.chunks))
	}
}

// rejectChunks answers the queued chunks of a group that has stopped.
func (a *applier) rejectChunks(err error) {
	for {
		select {
		case chunk := <-a.chunks:
			chunk.reply(err)
		default:
			return
		}
	}
}

// snapshotReceiver assembles one snapshot at a time, on the group's apply goroutine. A snapshot is
// committed state, so it is valid whoever leads by the time it arrives, and bypasses Raft.
type snapshotReceiver struct {
	group        *Group
	restorer     *kv.Restorer // nil between transfers
	transferID   uint64
	index        uint64
	nextSequence uint64
}

func (r *snapshotReceiver) abort() {
	if r.restorer != nil {
		r.restorer.Abort()
		r.restorer = nil
	}
}

func (r *snapshotReceiver) abortIfObsolete() {
	if r.index <= r.group.appliedIndex {
		r.abort()
	}
}

func (r *snapshotReceiver) addChunk(chunk receivedChunk) error {
	g := r.group
	if !g.replica.isHeld.Load() {
		return errcode.New(errcode.Conflict, "metadata server %s has no replica of group %d", g.node.self.name, g.index)
	}
	if chunk.Index <= g.appliedIndex {
		g.applier.acknowledgeObsoleteSnapshot(chunk)
		return errcode.New(errcode.Conflict, "snapshot index %d is not above applied index %d", chunk.Index, g.appliedIndex)
	}
	if err := g.node.checkPrerequisite(chunk.from, chunk.Prerequisite); err != nil {
		return err
	}
	isNext := r.restorer != nil && chunk.TransferId == r.transferID && chunk.Sequence == r.nextSequence
	if !isNext && chunk.Sequence != 0 {
		return errcode.New(errcode.Conflict, "chunk %d of snapshot transfer %x is out of sequence", chunk.Sequence, chunk.TransferId)
	}
	if err := r.writeChunk(chunk); err != nil {
		g.node.fail(fmt.Errorf("install a snapshot of group %d: %w", g.index, err))
		return g.node.newStoppedError()
	}
	if chunk.Last {
		g.applier.finishSnapshot(chunk)
	}
	return nil
}

func (r *snapshotReceiver) writeChunk(chunk receivedChunk) (err error) {
	if chunk.Sequence == 0 {
		r.abort()
		r.transferID, r.index = chunk.TransferId, chunk.Index
		if r.restorer, err = r.group.store.NewRestorer(chunk.Index, chunk.LogTerm); err != nil {
			return err
		}
	}
	r.nextSequence = chunk.Sequence + 1
	for index, key := range chunk.Keys {
		if err := r.restorer.Add(key, chunk.Values[index]); err != nil {
			return err
		}
	}
	if !chunk.Last {
		return nil
	}
	defer r.abort()
	if err := r.restorer.Commit(); err != nil {
		return err
	}
	return r.group.configurator.loadStoredConfiguration()
}

// finishSnapshot moves the replica to the position of a snapshot that its store has installed.
func (a *applier) finishSnapshot(chunk receivedChunk) {
	g := a.group
	if !g.lock() {
		return
	}
	defer g.unlock()
	g.logger.Info("installed a snapshot", "peer", chunk.from.name, "index", chunk.Index)
	if chunk.Index <= g.commitIndex {
		g.appliedIndex = chunk.Index
		g.adoptPrerequisites(position{term: chunk.LogTerm, index: chunk.Index})
	} else {
		g.adoptStorePosition(chunk.Index, chunk.LogTerm)
		// A leader of an earlier term may lack the snapshot's entries, and must not hear of them.
		g.raiseTerm(chunk.Term)
		g.restartRaft()
	}
	g.writer.recordStoredIndex(chunk.Index)
	g.proposer.rejections = append(g.proposer.rejections, rejection{g.proposer.takeCallbacks(g.log.getPosition(chunk.Index)), g.newNotLeaderError()})
	g.reads.releaseReads()
	g.leaderTerm.start(chunk.LogTerm)
	g.lastLeaderID = chunk.from.id
	g.acknowledgeCommitIndex()
}

// acknowledgeObsoleteSnapshot reports the commit index to a leader that has missed an earlier report.
// That leader sends no appends, only snapshots, and may be unable to commit without this replica.
func (a *applier) acknowledgeObsoleteSnapshot(chunk receivedChunk) {
	g := a.group
	if !g.lock() {
		return
	}
	defer g.unlock()
	if chunk.Term == g.term {
		g.lastLeaderID = chunk.from.id
		g.acknowledgeCommitIndex()
	}
}
