package consensus

// A recovery is the survey of a group in which at least half of the voters are lost or empty. It needs ForceRejoin.
//
// The remaining voters may lack committed entries that a replica without a vote, or a former holder, has. So every
// server must report, and each rejoining holder copies the best log before it votes.
//
// The lost voters may have used terms that no survivor knows. So a recovery skips to a new range of terms. The
// number of that range tells the state machine that entries may have been lost, and exposes a replica that returns
// with some of them.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	// recoveryTermShift is the position of the recovery number in a term.
	recoveryTermShift = 32
	// copyTimeout bounds one CopyLog call, which may transfer a snapshot.
	copyTimeout = 10 * time.Minute
)

// Recoverer is an optional interface of a StateMachine.
type Recoverer interface {
	// Recover runs before the first entry of a recovery applies, and so before any linearizable read. Committed
	// entries may be lost, although other nodes have acted on them. It must be deterministic.
	Recover(tx kv.Writer, entry Entry)
}

// GetRecoveryNumber returns 0 until the group's first recovery, and a higher number after each.
func (e Entry) GetRecoveryNumber() uint32 { return getRecoveryNumber(e.Term) }

func getRecoveryNumber(term uint64) uint32 { return uint32(term >> recoveryTermShift) }

// getRecoveryTerm returns the first term of the recovery that continues a log whose last entry has lastTerm.
func getRecoveryTerm(lastTerm uint64) uint64 {
	return uint64(getRecoveryNumber(lastTerm)+1) << recoveryTermShift
}

// logRecovery extends a log without a leader, with entries that it copies from peers.
type logRecovery struct{ group *Group }

// longerLogError says that a recovery must first copy the log of source, which ends at last.
type longerLogError struct {
	source *peer
	last   position
}

func (e *longerLogError) Error() string {
	return fmt.Sprintf("metadata server %s has a longer log, which ends at index %d of term %d", e.source.name, e.last.index, e.last.term)
}

// prepare takes the next step of a recovery, and returns nil once the replica may vote. isObsolete says that
// the best log among the holders names a voter that is none.
func (r *logRecovery) prepare(s survey, isObsolete bool) error {
	g := r.group
	if !s.isOfAllPeers || s.view != g.node.getView() {
		return fmt.Errorf("the recovery of group %d waits for another survey", g.index)
	}
	if err := r.checkRecoverable(s); err != nil {
		return err
	}
	hasLog := g.log.getLastIndex() > 0
	if g.index == 0 && !hasLog {
		return errors.New("no metadata server that this one knows has a log of group 0: start one that has, or restore the backups")
	}
	if !hasLog && !g.node.IsShardLost(g.index) {
		return newLostShardsError([]uint32{g.index})
	}
	if g.index == 0 {
		if err := r.forkTopology(s); err != nil {
			return err
		}
	}
	if !hasLog {
		g.logger.Warn("no server has a log of the group, so it restarts empty")
	}
	if isObsolete {
		r.appendVoters(s.view.Groups[g.index].Servers)
		return fmt.Errorf("the recovery of group %d has replaced its voters", g.index)
	}
	return nil
}

// appendVoters appends a configuration without a leader. Its term is the first of a recovery, which no leader has, and
// each holder that gets here with the same log and assignment writes the same entry.
func (r *logRecovery) appendVoters(voters []string) {
	g := r.group
	last := g.log.getLastPosition()
	batch := &wire.CommandBatch{Configuration: &wire.GroupConfiguration{Voters: slices.Sorted(slices.Values(voters))}}
	r.putEntry(position{term: getRecoveryTerm(last.term), index: last.index + 1}, wire.MustMarshal(batch))
	g.restartRaft()
	g.logger.Warn("replaced the voters of a log that predates a move", "voters", voters)
}

// putEntry bypasses Raft, so the caller then calls restartRaft.
func (r *logRecovery) putEntry(at position, data []byte) {
	g := r.group
	g.raiseTerm(at.term)
	g.log.put(newEntry(at, data))
	g.writer.writeRecord(g.log.getSlot(at.index).entry)
}

// checkRecoverable returns nil if this replica's log reaches that of every other server.
func (r *logRecovery) checkRecoverable(s survey) error {
	g := r.group
	best := &longerLogError{last: g.log.getLastPosition()}
	for _, name := range listNames(s.view.members) {
		response := s.responses[name]
		switch {
		case s.failures[name] != nil:
			return fmt.Errorf("%w; it may have the newest commits of group %d: start it, or add it to --lost", s.failures[name], g.index)
		case response == nil:
		case !best.last.reaches(getLastPosition(response.Groups[g.index])):
			best = &longerLogError{source: s.view.peers[name], last: getLastPosition(response.Groups[g.index])}
		}
	}
	if best.source != nil {
		return best
	}
	return nil
}

// applySurvey is finishSurvey for an unlocked group. It copies the log that a recovery needs.
func (r *rejoiner) applySurvey(s survey) error {
	g := r.group
	if !g.lock() {
		return nil
	}
	err := r.finishSurvey(s)
	g.unlock()
	if longer, isBehind := errors.AsType[*longerLogError](err); isBehind {
		if copyErr := g.recovery.copyLog(longer.source, longer.last); copyErr != nil {
			return fmt.Errorf("group %d: %w; copy it: %w", g.index, err, copyErr)
		}
	}
	return err
}

// copyLog returns nil once the log reaches last, which is the end of the log of source.
func (r *logRecovery) copyLog(source *peer, last position) error {
	g := r.group
	g.logger.Warn("copying the longest log", "peer", source.name, "term", last.term, "index", last.index)
	request := &wire.CopyLogRequest{Sender: g.node.sender, Group: g.index}
	for {
		var isDone bool
		g.mutex.Lock()
		request.AfterIndex, isDone = max(request.AfterIndex, g.commitIndex), g.log.getLastPosition().reaches(last)
		g.mutex.Unlock()
		if isDone {
			return nil
		}
		ctx, cancel := context.WithTimeout(g.node.ctx, copyTimeout)
		response, err := wire.CopyLog.Call(ctx, g.node.config.Pool, source.getAddress(), request)
		if cancel(); err == nil {
			err = g.node.checkPrerequisite(source, findPrerequisite(response.Entries))
		}
		if err == nil {
			err = r.storeCopiedEntries(position{term: response.PreviousTerm, index: request.AfterIndex}, response.Entries, last)
		}
		if err != nil {
			return err
		}
		request.AfterIndex += uint64(len(response.Entries))
	}
}

// storeCopiedEntries acts like an append from the leader of last.term, without an acknowledgement.
func (r *logRecovery) storeCopiedEntries(previous position, entries []*wire.RaftEntry, last position) error {
	g := r.group
	if !g.lock() {
		return g.node.newStoppedError()
	}
	defer g.unlock()
	if len(entries) == 0 || g.log.getLastPosition().reaches(last) {
		return nil
	}
	if g.rejoiner.isVoter || !g.replica.isHeld.Load() || !g.log.contains(previous) {
		return errcode.New(errcode.Conflict, "this replica lacks its entry at index %d of term %d", previous.index, previous.term)
	}
	r.putMissingEntries(previous.index, entries)
	g.restartRaft()
	return nil
}

// putMissingEntries is putEntry for those of the entries after afterIndex that the log lacks.
func (r *logRecovery) putMissingEntries(afterIndex uint64, entries []*wire.RaftEntry) {
	for offset, entry := range entries {
		at := position{term: entry.Term, index: afterIndex + 1 + uint64(offset)}
		if at.index > r.group.commitIndex && !r.group.log.contains(at) {
			r.putEntry(at, slices.Clone(entry.Data))
		}
	}
}

func (n *Node) handleCopyLog(ctx context.Context, caller rpc.Peer, request *wire.CopyLogRequest) (*wire.CopyLogResponse, error) {
	from, err := n.identifySender(caller, request.Sender)
	if err != nil {
		return nil, err
	}
	g, err := n.findGroup(request.Group)
	if err != nil {
		return nil, err
	}
	response, term, err := g.recovery.readLogPage(request.AfterIndex)
	if errors.Is(err, errSnapshotNeeded) && !request.OmitSnapshot {
		return &wire.CopyLogResponse{}, g.catchUp.sendSnapshot(from, term, ctx.Err)
	}
	return response, err
}

// readLogPage also returns the current term.
func (r *logRecovery) readLogPage(afterIndex uint64) (page *wire.CopyLogResponse, term uint64, err error) {
	g := r.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if afterIndex < g.log.getBaseIndex() {
		return nil, g.term, errSnapshotNeeded
	}
	if afterIndex >= g.log.getLastIndex() {
		return nil, g.term, errcode.New(errcode.Conflict, "after_index is %d, but the log of group %d ends at %d", afterIndex, g.index, g.log.getLastIndex())
	}
	page = &wire.CopyLogResponse{PreviousTerm: g.log.getPosition(afterIndex).term, Term: g.term, CommitIndex: g.commitIndex}
	entries, err := g.log.Entries(afterIndex+1, g.log.getLastIndex()+1, maxAppendBytes)
	for _, entry := range entries {
		page.Entries = append(page.Entries, encodeEntry(entry))
	}
	return page, g.term, err
}

// refuseDivergedLog stops the node and returns true if the append m shows that a recovery has discarded an entry
// that this replica has committed. Raft would acknowledge the leader's entry at that index without a comparison.
func (r *logRecovery) refuseDivergedLog(m *wire.RaftMessage) bool {
	g := r.group
	committed := g.log.getPosition(g.commitIndex)
	if m.Term < g.term || getRecoveryNumber(m.Term) <= getRecoveryNumber(committed.term) {
		return false
	}
	conflicts := func(index, term uint64) bool {
		return index <= committed.index && term > committed.term || index >= committed.index && term < committed.term
	}
	if !conflicts(m.Index, m.LogTerm) && !slices.ContainsFunc(m.Entries, func(e *wire.RaftEntry) bool { return conflicts(e.Index, e.Term) }) {
		return false
	}
	g.node.fail(g.node.newDiscardedCommitsError(g.index, fmt.Sprintf("up to index %d", committed.index)))
	return true
}
