package consensus

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/mutation"
)

const (
	// maxInlineApplyBytes is the backlog of a group, about 50 commits, up to which the executor applies entries itself.
	maxInlineApplyBytes = 8 << 10
	// maxInlineCommandsPerTick is the load of all groups, 25,000 commands a second, up to which it does so. That takes a
	// quarter of its time. Above it, the groups' goroutines apply in parallel (journal/metadata-rounds.md).
	maxInlineCommandsPerTick = int64(25_000 * tickInterval / time.Second)
)

// applyLoad tells whether a node's executor has time to apply entries. It is safe for concurrent use.
type applyLoad struct {
	// commandCount counts the commands that have applied since the last tick.
	commandCount atomic.Int64
	// lastCommandCount is its value at the last tick.
	lastCommandCount atomic.Int64
}

func (l *applyLoad) recordTick() { l.lastCommandCount.Store(l.commandCount.Swap(0)) }

func (l *applyLoad) exceeds(commandsPerTick int64) bool {
	return l.lastCommandCount.Load() > commandsPerTick
}

// InlineApplier is an optional interface of a StateMachine. Apply may then be abandoned at any call of its kv.Writer, and repeated.
type InlineApplier interface {
	// CanApplyInline reports whether Apply takes time for command only in its calls of the kv.Writer.
	CanApplyInline(command []byte) bool
}

// applier applies a group's committed entries and installs its snapshots. The executor applies what it can from memory
// at once, unless the load is high, and the group's goroutine does everything else.
type applier struct {
	group        *Group
	stateMachine StateMachine
	// inlineApplier is stateMachine, or nil.
	inlineApplier InlineApplier
	inlineHook    *executor.Hook
	committed     signal // wakes run
	chunks        chan receivedChunk
	delay         applyDelay

	// writerMutex is held by the writer of the group's store and of appliedIndex, and guards the following fields. It is
	// taken before the group's mutex, and the executor never waits for it.
	writerMutex sync.Mutex
	prefetch    prefetchState
	receiver    snapshotReceiver
}

func (a *applier) initialize(g *Group) {
	a.group, a.receiver.group, a.stateMachine = g, g, g.node.config.NewStateMachine(g.index)
	a.inlineApplier, _ = a.stateMachine.(InlineApplier)
	a.inlineHook, a.committed, a.chunks = g.node.executor.NewHook(a.applyInline), newSignal(), make(chan receivedChunk, maxPendingChunks)
}

// scheduleApply follows a rise of the commit index.
func (a *applier) scheduleApply() {
	a.delay.recordCommit(a.group.commitIndex)
	if g := a.group; a.inlineApplier != nil && !g.node.applyLoad.exceeds(maxInlineCommandsPerTick) && g.log.measureBytes(g.appliedIndex, g.commitIndex) <= maxInlineApplyBytes {
		a.inlineHook.Schedule()
	} else {
		a.committed.notify()
	}
}

// applyInline runs on the executor.
func (a *applier) applyInline() {
	err := kv.ErrWouldBlock
	if a.writerMutex.TryLock() {
		if a.prefetch.isIdle() && a.receiver.restorer == nil {
			err = a.applyCommittedEntries(true)
		}
		a.writerMutex.Unlock()
	}
	if errors.Is(err, kv.ErrWouldBlock) {
		a.committed.notify()
	} else if err != nil {
		a.group.node.fail(err)
	}
}

func (a *applier) run() {
	g := a.group
	runLocked := func(step func() error) error {
		a.writerMutex.Lock()
		defer a.writerMutex.Unlock()
		return step()
	}
	var err error
	for isRunning := true; isRunning && err == nil; {
		select {
		case <-a.committed:
			err = runLocked(func() error { return a.applyCommittedEntries(false) })
		case <-g.replica.topologyChanged:
			err = runLocked(a.followTopology)
		case chunk := <-a.chunks:
			chunk.reply(runLocked(func() error { return a.receiver.addChunk(chunk) }))
		case <-g.node.ctx.Done():
			isRunning = false
		}
	}
	if err != nil {
		g.node.fail(err)
	}
	a.writerMutex.Lock() // It stays locked, so that the executor applies nothing to a store that is closing.
	a.receiver.abort()
}

func (a *applier) followTopology() error {
	g := a.group
	if err := g.replica.followTopology(); err != nil {
		return fmt.Errorf("delete the replica of group %d: %w", g.index, err)
	}
	if !g.replica.isHeld.Load() {
		a.receiver.abort()
	}
	return nil
}

// applyCommittedEntries fails with kv.ErrWouldBlock at the first entry that is left to the group's goroutine, if isInline is set.
func (a *applier) applyCommittedEntries(isInline bool) error {
	byteCount := 0
	for entry, isAwaited := a.getNextCommittedEntry(); entry != nil; entry, isAwaited = a.getNextCommittedEntry() {
		if !isInline {
			a.prefetchFrom(entry.GetIndex())
		} else if byteCount += len(entry.Data); byteCount > maxInlineApplyBytes {
			return kv.ErrWouldBlock
		}
		if err := a.applyEntry(entry, isInline, isAwaited); errors.Is(err, kv.ErrWouldBlock) {
			return err
		} else if err != nil {
			return fmt.Errorf("apply entry %d of group %d: %w", entry.GetIndex(), a.group.index, err)
		}
	}
	a.receiver.abortIfObsolete()
	return nil
}

// canApplyInline excludes the entries without commands, which this package interprets.
func (a *applier) canApplyInline(batch *wire.CommandBatch) bool {
	return len(batch.Commands) > 0 && !slices.ContainsFunc(batch.Commands, func(command []byte) bool { return !a.inlineApplier.CanApplyInline(command) })
}

// getNextCommittedEntry also reports whether this server may have proposed the entry.
func (a *applier) getNextCommittedEntry() (entry *raftpb.Entry, isAwaited bool) {
	g := a.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isStopped || g.appliedIndex == g.commitIndex {
		return nil, false
	}
	return g.log.getSlot(g.appliedIndex + 1).entry, len(g.proposer.proposedEntries) > 0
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

func (a *applier) applyEntry(entry *raftpb.Entry, isInline, isAwaited bool) error {
	g := a.group
	at := position{term: entry.GetTerm(), index: entry.GetIndex()}
	var batch wire.CommandBatch
	if err := batch.UnmarshalVTUnsafe(entry.Data); err != nil {
		return errcode.New(errcode.Corrupt, "decode the command batch: %v", err)
	}
	update := g.store.Update
	if isInline {
		if !a.canApplyInline(&batch) {
			return kv.ErrWouldBlock
		}
		update = g.store.TryUpdate
	}
	results := make([]any, len(batch.Commands))
	var controlResult any = at.index
	_, previousTerm := g.store.Applied()
	err := update(at.index, at.term, func(tx kv.Writer) {
		applied := Entry{Index: at.index, Term: at.term, Time: time.Unix(0, batch.UnixNanoseconds), DiscardsResults: !isAwaited}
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
	a.prefetch.commandCount += len(batch.Commands)
	g.node.applyLoad.commandCount.Add(int64(len(batch.Commands)))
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
	a.delay.recordApplied(at.index)
	callbacks := g.proposer.takeCallbacks(at)
	g.reads.releaseReads()
	g.leaderTerm.start(at.term)
	g.unlock()
	for index, done := range callbacks {
		done(results[index], nil)
	}
	return nil
}
