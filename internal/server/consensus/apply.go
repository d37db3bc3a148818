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

// runApply is the only writer of the group's store and of appliedIndex.
func (g *Group) runApply() {
	receiver := snapshotReceiver{group: g}
	defer receiver.abort()
	for {
		select {
		case <-g.committed:
			for entry := g.getNextCommittedEntry(); entry != nil; entry = g.getNextCommittedEntry() {
				g.prefetchFrom(entry.GetIndex())
				if err := g.applyEntry(entry); err != nil {
					g.node.fail(fmt.Errorf("apply entry %d of group %d: %w", entry.GetIndex(), g.index, err))
					return
				}
			}
			receiver.abortIfObsolete()
		case <-g.topologyChanged:
			if err := g.followTopology(); err != nil {
				g.node.fail(fmt.Errorf("delete the replica of group %d: %w", g.index, err))
				return
			}
			if !g.isHeld.Load() {
				receiver.abort()
			}
		case chunk := <-g.chunks:
			chunk.reply(receiver.addChunk(chunk))
		case <-g.node.ctx.Done():
			return
		}
	}
}

func (g *Group) getNextCommittedEntry() *raftpb.Entry {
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

func (g *Group) isApplyQueueFull() bool {
	return g.log.measureBytes(g.appliedIndex, g.commitIndex) >= maxBacklogBytes
}

func (g *Group) applyEntry(entry *raftpb.Entry) error {
	at := position{term: entry.GetTerm(), index: entry.GetIndex()}
	var batch wire.CommandBatch
	if err := batch.UnmarshalVTUnsafe(entry.Data); err != nil {
		return errcode.New(errcode.Corrupt, "decode the command batch: %v", err)
	}
	results := make([]any, len(batch.Commands))
	g.prefetch.commandCount += len(batch.Commands)
	var controlResult any = at.index
	_, previousTerm := g.store.Applied()
	err := g.store.Update(at.index, at.term, func(tx kv.Writer) {
		applied := Entry{Index: at.index, Term: at.term, Time: time.Unix(0, batch.UnixNanoseconds)}
		if recoverer, ok := g.stateMachine.(Recoverer); ok && applied.GetRecoveryNumber() > getRecoveryNumber(previousTerm) {
			recoverer.Recover(tx, applied)
		}
		if len(batch.Commands) > 0 {
			g.applyCommands(tx, applied, batch.Commands, results)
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
		err = g.loadStoredConfiguration()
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
	callbacks := g.takeCallbacks(at)
	g.releaseReads()
	g.startLeaderTerm(at.term)
	g.unlock()
	for index, done := range callbacks {
		done(results[index], nil)
	}
	return nil
}
