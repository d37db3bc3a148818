package consensus

// The other groups hold data that is useless without certain entries of group 0, such as ciphertext without its key. Each
// of their entries and snapshots names the newest such prerequisite that its author had applied, and a server stores it
// only after applying that too. So whichever servers survive with the data, a recovery of group 0 keeps the prerequisite.
//
// A server that the leader of group 0 does not reach copies the committed entries from the sender, so no group stalls.

import (
	"context"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// prerequisiteDelay is how long the leader of group 0 has to deliver a missing prerequisite.
const prerequisiteDelay = 2 * timing.Tick

var prerequisiteField = new(wire.CommandBatch).ProtoReflect().Descriptor().Fields().ByName("prerequisite").Number()

// PrerequisiteCounter is an optional interface of the StateMachine of group 0.
type PrerequisiteCounter interface {
	// CountPrerequisites returns a number that each entry changes which is a prerequisite of the other groups.
	CountPrerequisites(reader kv.Reader) uint64
}

// prerequisiteState identifies entries of group 0 by getSequence.
type prerequisiteState struct {
	// applied is the newest entry that this server has applied, and required is at least the newest prerequisite among those.
	applied, required atomic.Uint64
	// missing wakes runPrerequisiteCopies.
	missing chan missingPrerequisite
}

type missingPrerequisite struct {
	source   *peer
	sequence uint64
}

// getSequence returns a number that increases along the log, and after a recovery exceeds that of every lost entry.
func (p position) getSequence() uint64 {
	return format.GetRecoveryBase(getRecoveryNumber(p.term)) + p.index
}

// adoptPrerequisites follows the loading of a state, which does not tell where its prerequisites are.
func (g *Group) adoptPrerequisites(applied position) {
	if g.index == 0 {
		g.node.prerequisites.required.Store(applied.getSequence())
		g.node.prerequisites.applied.Store(applied.getSequence())
	}
}

// applyCommands records a prerequisite before any read can see its effect.
func (a *applier) applyCommands(tx kv.Writer, entry Entry, commands [][]byte, results []any) {
	counter, hasPrerequisites := a.stateMachine.(PrerequisiteCounter)
	var previousCount uint64
	if hasPrerequisites = hasPrerequisites && a.group.index == 0; hasPrerequisites {
		previousCount = counter.CountPrerequisites(tx)
	}
	a.stateMachine.Apply(tx, entry, commands, results)
	if hasPrerequisites && counter.CountPrerequisites(tx) != previousCount {
		a.group.node.prerequisites.required.Store(position{term: entry.Term, index: entry.Index}.getSequence())
	}
}

// findPrerequisite returns the newest prerequisite of entries, without decoding their commands.
func findPrerequisite(entries []*wire.RaftEntry) (sequence uint64) {
	for _, entry := range entries {
		for data := entry.Data; len(data) > 0; {
			number, _, size := protowire.ConsumeField(data)
			if size < 0 {
				break // applyEntry reports it.
			}
			if number == prerequisiteField {
				value, _ := protowire.ConsumeVarint(data[protowire.SizeTag(number):])
				sequence = max(sequence, value)
			}
			data = data[size:]
		}
	}
	return sequence
}

// checkPrerequisite fails unless this server has applied the entry with sequence. It then schedules a copy from source.
func (n *Node) checkPrerequisite(source *peer, sequence uint64) error {
	applied := n.prerequisites.applied.Load()
	if sequence <= applied {
		return nil
	}
	select {
	case n.prerequisites.missing <- missingPrerequisite{source, sequence}:
	default:
	}
	return errcode.New(errcode.Unavailable, "metadata server %s has applied entry %d of group 0, expected at least %d", n.self.name, applied, sequence)
}

func (n *Node) runPrerequisiteCopies() {
	for {
		var missing missingPrerequisite
		select {
		case missing = <-n.prerequisites.missing:
		case <-n.ctx.Done():
			return
		}
		applied := n.prerequisites.applied.Load()
		if periodic.Sleep(n.ctx, prerequisiteDelay) != nil {
			return
		}
		if applied >= missing.sequence || applied != n.prerequisites.applied.Load() {
			continue // A replica that makes progress needs no copy. The next append asks again.
		}
		if err := n.Group(0).recovery.copyCommittedEntries(missing); err != nil {
			n.logger.Debug("copy of a prerequisite failed", "peer", missing.source.name, "error", err)
		}
	}
}

// mayCopyPrerequisite excludes an empty disk, which only a leader fills, and an entry that a recovery may have discarded.
func (r *logRecovery) mayCopyPrerequisite(missing missingPrerequisite) bool {
	g := r.group
	return !g.isLeader() && g.log.getLastIndex() > 0 && position{term: g.term, index: g.commitIndex}.getSequence() < missing.sequence
}

// copyCommittedEntries copies one page of entries, or a snapshot.
func (r *logRecovery) copyCommittedEntries(missing missingPrerequisite) error {
	g := r.group
	request := &wire.CopyLogRequest{Sender: g.node.sender, Group: g.index}
	if !g.checkLocked(func() bool {
		// A snapshot would abort one that the leader is sending.
		request.AfterIndex, request.OmitSnapshot = g.commitIndex, g.health.hasLeaderContact()
		return r.mayCopyPrerequisite(missing)
	}) {
		return nil
	}
	ctx, cancel := context.WithTimeout(g.node.ctx, copyTimeout)
	defer cancel()
	page, err := wire.CopyLog.Call(ctx, g.node.config.Pool, missing.source.getAddress(), request)
	if err != nil || !g.lock() {
		return err
	}
	defer g.unlock()
	if r.mayCopyPrerequisite(missing) && g.log.contains(position{term: page.PreviousTerm, index: request.AfterIndex}) {
		r.storeCommittedEntries(request.AfterIndex, page)
	}
	return nil
}

// storeCommittedEntries bypasses Raft as a snapshot does: committed entries are valid whoever leads.
func (r *logRecovery) storeCommittedEntries(afterIndex uint64, page *wire.CopyLogResponse) {
	g := r.group
	lastIndex := min(page.CommitIndex, afterIndex+uint64(len(page.Entries)))
	if lastIndex <= g.commitIndex {
		return
	}
	g.raiseTerm(page.Term) // A leader of an earlier term may lack the entries, and must not hear of them.
	r.putMissingEntries(afterIndex, page.Entries[:lastIndex-afterIndex])
	g.commitIndex = lastIndex
	g.restartRaft()
	g.writer.writeRecords(nil)
	g.applier.committed.notify()
}
