package consensus

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	// snapshotChunkBytes is small because heartbeats share the connection.
	snapshotChunkBytes   = 256 << 10
	snapshotChunkTimeout = 30 * time.Second
)

// startSnapshot streams the group's state to the voter or learner id, and reports the outcome to Raft.
func (g *Group) startSnapshot(id uint64) {
	to, term := g.findFollower(id), g.term
	if to == nil {
		return
	}
	g.node.goroutines.Go(func() {
		status := raft.SnapshotFinish
		if err := g.sendSnapshot(to.peer, id, term); err != nil {
			status = raft.SnapshotFailure
			g.logger.Warn("snapshot transfer failed", "peer", to.name, "error", err)
		}
		if g.lock() {
			if g.term == term {
				g.raft.ReportSnapshot(id, status)
			}
			g.unlock()
		}
	})
}

func (g *Group) sendSnapshot(to *peer, id, term uint64) error {
	snapshot, err := g.store.NewSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	chunk := &wire.SnapshotChunk{
		Sender: g.node.sender, Group: g.index, TransferId: rand.Uint64(), Index: snapshot.Index, LogTerm: snapshot.Term, Term: term,
	}
	byteCount := 0
	sendChunk := func() error {
		if !g.isLeaderOf(id, term) {
			return errcode.New(errcode.Conflict, "term %d has ended, or the peer has restarted", term)
		}
		ctx, cancel := context.WithTimeout(g.node.ctx, snapshotChunkTimeout)
		defer cancel()
		_, err := wire.InstallSnapshot.Call(ctx, g.node.config.Pool, to.getAddress(), chunk)
		chunk.Sequence, chunk.Keys, chunk.Values, byteCount = chunk.Sequence+1, nil, nil, 0
		return err
	}
	var sendErr error
	err = snapshot.Scan(nil, nil, func(key, value []byte) bool {
		if byteCount > 0 && byteCount+len(key)+len(value) > snapshotChunkBytes {
			sendErr = sendChunk()
		}
		chunk.Keys, chunk.Values = append(chunk.Keys, key), append(chunk.Values, value)
		byteCount += len(key) + len(value)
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

// isLeaderOf reports whether this server still leads in term, and the peer still uses the Raft ID id.
func (g *Group) isLeaderOf(id, term uint64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isLeader() && g.term == term && g.isResponding(id)
}

type receivedChunk struct {
	*wire.SnapshotChunk
	from *peer
	done callback
}

func (n *Node) handleInstallSnapshot(ctx context.Context, caller rpc.Peer, chunk *wire.SnapshotChunk) (*wire.Empty, error) {
	from, err := n.identifySender(caller, chunk.Sender)
	if err != nil {
		return nil, err
	}
	g, err := n.findGroup(chunk.Group)
	if err != nil {
		return nil, err
	}
	if len(chunk.Keys) != len(chunk.Values) {
		return nil, errcode.New(errcode.InvalidArgument, "the snapshot chunk has %d keys and %d values", len(chunk.Keys), len(chunk.Values))
	}
	_, err = awaitResult(ctx, func(done callback) {
		select {
		case g.chunks <- receivedChunk{chunk, from, done}:
		case <-ctx.Done():
		case <-n.ctx.Done():
			done(nil, n.newStoppedError())
		}
	})
	return &wire.Empty{}, err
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
	if !g.isHeld.Load() {
		return errcode.New(errcode.Conflict, "metadata server %s has no replica of group %d", g.node.self.name, g.index)
	}
	if chunk.Index <= g.appliedIndex {
		g.acknowledgeObsoleteSnapshot(chunk)
		return errcode.New(errcode.Conflict, "snapshot index %d is not above applied index %d", chunk.Index, g.appliedIndex)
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
		g.finishSnapshot(chunk)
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
	return r.group.loadStoredConfiguration()
}

// finishSnapshot moves the replica to the position of a snapshot that its store has installed.
func (g *Group) finishSnapshot(chunk receivedChunk) {
	if !g.lock() {
		return
	}
	defer g.unlock()
	g.logger.Info("installed a snapshot", "peer", chunk.from.name, "index", chunk.Index)
	if chunk.Index <= g.commitIndex {
		g.appliedIndex = chunk.Index
	} else {
		g.adoptStorePosition(chunk.Index, chunk.LogTerm)
		// A leader of an earlier term may lack the snapshot's entries, and must not hear of them.
		g.raiseTerm(chunk.Term)
		g.restartRaft()
		g.writeRecords(nil)
	}
	g.rejections = append(g.rejections, rejection{g.takeCallbacks(g.log.getPosition(chunk.Index)), g.newNotLeaderError()})
	g.releaseReads()
	g.startLeaderTerm(chunk.LogTerm)
	g.lastLeaderID = chunk.from.id
	g.acknowledgeCommitIndex()
}

// acknowledgeObsoleteSnapshot reports the commit index to a leader that has missed an earlier report.
// That leader sends no appends, only snapshots, and may be unable to commit without this replica.
func (g *Group) acknowledgeObsoleteSnapshot(chunk receivedChunk) {
	if !g.lock() {
		return
	}
	defer g.unlock()
	if chunk.Term == g.term {
		g.lastLeaderID = chunk.from.id
		g.acknowledgeCommitIndex()
	}
}
