package consensus

import (
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/mutation"
)

// applier applies a group's committed entries and installs its snapshots.
type applier struct {
	group        *Group
	stateMachine StateMachine
	committed    signal // wakes run
	chunks       chan receivedChunk
	// prefetch belongs to run.
	prefetch prefetchState
}

// run is the only writer of the group's store and of appliedIndex.
func (a *applier) run() {
	g := a.group
	receiver := snapshotReceiver{group: g}
	defer receiver.abort()
	for {
		select {
		case <-a.committed:
			for entry := a.getNextCommittedEntry(); entry != nil; entry = a.getNextCommittedEntry() {
				a.prefetchFrom(entry.GetIndex())
				if err := a.applyEntry(entry); err != nil {
					g.node.fail(fmt.Errorf("apply entry %d of group %d: %w", entry.GetIndex(), g.index, err))
					return
				}
			}
			receiver.abortIfObsolete()
		case <-g.replica.topologyChanged:
			if err := g.replica.followTopology(); err != nil {
				g.node.fail(fmt.Errorf("delete the replica of group %d: %w", g.index, err))
				return
			}
			if !g.replica.isHeld.Load() {
				receiver.abort()
			}
		case chunk := <-a.chunks:
			chunk.reply(receiver.addChunk(chunk))
		case <-g.node.ctx.Done():
			return
		}
	}
}

func (a *applier) getNextCommittedEntry() *raftpb.Entry {
	g := a.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isStopped || g.appliedIndex == g.commitIndex {
		return nil
	}
	return g.log.getSlot(g.appliedIndex + 1).entry
}

// ListUnappliedCommands returns the commands of the log that have not applied. Some may never be committed. The caller
// must not modify them.
func (g *Group) ListUnappliedCommands() (commands [][]byte) {
	g.mutex.Lock()
	entries, _ := g.log.Entries(g.appliedIndex+1, g.log.getLastIndex()+1, math.MaxUint64) // The range is always in the log.
	g.mutex.Unlock()
	for _, entry := range entries {
		var batch wire.CommandBatch
		if batch.UnmarshalVTUnsafe(entry.Data) == nil {
			commands = append(commands, batch.Commands...)
		}
	}
	return commands
}

func (a *applier) isQueueFull() bool {
	g := a.group
	return g.log.measureBytes(g.appliedIndex, g.commitIndex) >= maxBacklogBytes
}

func (a *applier) applyEntry(entry *raftpb.Entry) error {
	g := a.group
	at := position{term: entry.GetTerm(), index: entry.GetIndex()}
	var batch wire.CommandBatch
	if err := batch.UnmarshalVTUnsafe(entry.Data); err != nil {
		return errcode.New(errcode.Corrupt, "decode the command batch: %v", err)
	}
	results := make([]any, len(batch.Commands))
	a.prefetch.commandCount += len(batch.Commands)
	var controlResult any = at.index
	_, previousTerm := g.store.Applied()
	err := g.store.Update(at.index, at.term, func(tx kv.Writer) {
		applied := Entry{Index: at.index, Term: at.term, Time: time.Unix(0, batch.UnixNanoseconds)}
		if recoverer, ok := a.stateMachine.(Recoverer); ok && applied.GetRecoveryNumber() > getRecoveryNumber(previousTerm) {
			recoverer.Recover(tx, applied)
		}
		if len(batch.Commands) > 0 {
			a.applyCommands(tx, applied, batch.Commands, results)
		}
		switch recorded, err := mutation.FindResult(tx, batch.MutationId); {
		case err != nil:
			controlResult = err
		case recorded != nil: // Another copy of the request has applied.
		case batch.Replacement != nil:
			storeReplacement(tx, at.index, batch.Replacement)
			mutation.Record(tx, batch.MutationId, nil)
		case batch.Configuration != nil:
			tx.Set([]byte(configurationKey), wire.MustMarshal(batch.Configuration))
		case batch.Topology != nil && !storeTopology(tx, at.index, batch.Topology):
			controlResult = uint64(0)
		case batch.Topology != nil:
			mutation.Record(tx, batch.MutationId, nil)
		}
	})
	if err == nil && (batch.Replacement != nil || batch.Configuration != nil || batch.Topology != nil) {
		err = g.configurator.loadStoredConfiguration()
	}
	if err != nil {
		return err
	}
	if g.index == 0 {
		g.node.prerequisites.applied.Store(at.getSequence())
	}
	if len(batch.Commands) == 0 {
		results = append(results, controlResult) // for commitControlEntry
	}

	if !g.lock() {
		return nil
	}
	g.appliedIndex = at.index
	callbacks := g.proposer.takeCallbacks(at)
	g.reads.releaseReads()
	g.leaderTerm.start(at.term)
	g.unlock()
	for index, done := range callbacks {
		done(results[index], nil)
	}
	return nil
}
