package consensus

import (
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// MaxCommandBytes is the size of the largest command. It leaves room for headers in one RPC message.
const MaxCommandBytes = 7 << 20

const (
	maxQueuedCommands = 16384
	maxQueuedBytes    = 16 << 20
	// An entry is full at either of these limits. They bound how long one Update delays reads.
	maxEntryCommands = 256
	maxEntryBytes    = 256 << 10
	// Commands wait in the queue, and so share an entry, while this many entries are uncommitted.
	// A full entry waits only for the higher limit. See journal/raft-pipeline.md.
	maxUncommittedEntries     = 2
	maxUncommittedFullEntries = 16
)

type callback = func(result any, err error)

// proposalState holds the commands that a leader has accepted and not yet answered.
type proposalState struct {
	queuedCommands  [][]byte
	queuedCallbacks []callback
	queuedBytes     int
	// proposedEntries is in log order.
	proposedEntries []proposedEntry
	// rejections are delivered when the group is unlocked.
	rejections []rejection
	// isTransferring pauses proposals until the next tick, because Raft refuses them during a leadership transfer.
	isTransferring bool
}

type proposedEntry struct {
	position
	callbacks []callback
}

type rejection struct {
	callbacks []callback
	err       error
}

func (r rejection) deliver() {
	for _, done := range r.callbacks {
		done(nil, r.err)
	}
}

// Propose replicates command and returns the result of applying it. The caller must not modify
// command afterwards. After Overloaded or TooLarge the command never applies; after NotLeader,
// Unavailable or the end of ctx it still may.
func (g *Group) Propose(ctx context.Context, command []byte) (any, error) {
	return g.ProposeMutation(ctx, rpc.NoMutation, command)
}

// ProposeMutation is Propose, and records the proposal in origin.
func (g *Group) ProposeMutation(ctx context.Context, origin *rpc.Mutation, command []byte) (any, error) {
	if err := g.AwaitLeader(ctx); err != nil {
		return nil, err
	}
	return awaitResult(ctx, origin, func(done callback) { g.ProposeIf(command, ctx.Err, done) })
}

// ProposeAsync is Propose with a callback. Commands apply in the order of the calls. done is called
// exactly once with no lock held, possibly before ProposeAsync returns, and must not block.
func (g *Group) ProposeAsync(command []byte, done func(result any, err error)) {
	g.ProposeIf(command, func() error { return nil }, done)
}

// ProposeIf is ProposeAsync, but fails with the error of check, which must not block. No command is proposed between the
// two, so command cannot follow one that was proposed after check began to fail.
func (g *Group) ProposeIf(command []byte, check func() error, done func(result any, err error)) {
	if len(command) > MaxCommandBytes {
		done(nil, errcode.New(errcode.TooLarge, "the command has %d bytes, the limit is %d", len(command), MaxCommandBytes))
		return
	}
	if !g.lock() {
		done(nil, g.node.newStoppedError())
		return
	}
	err := check()
	if err == nil {
		err = g.enqueueCommand(command, done)
	}
	g.unlock()
	if err != nil {
		done(nil, err)
	}
}

func (g *Group) enqueueCommand(command []byte, done callback) error {
	if err := g.CheckLeader(); err != nil {
		return err
	}
	if len(g.queuedCommands) >= maxQueuedCommands || g.queuedBytes+len(command) > maxQueuedBytes {
		return errcode.New(errcode.Overloaded, "group %d has %d commands of %d bytes queued", g.index, len(g.queuedCommands), g.queuedBytes)
	}
	g.queuedCommands = append(g.queuedCommands, command)
	g.queuedCallbacks = append(g.queuedCallbacks, done)
	g.queuedBytes += len(command)
	g.requestCount++
	return nil
}

// proposeNextEntry packs queued commands into an entry, if one is due, and reports whether it did.
func (g *Group) proposeNextEntry() bool {
	if len(g.queuedCommands) == 0 || g.isTransferring {
		return false
	}
	limit := uint64(maxUncommittedEntries)
	if len(g.queuedCommands) >= maxEntryCommands || g.queuedBytes >= maxEntryBytes {
		limit = maxUncommittedFullEntries
	}
	if g.log.getLastIndex()-g.commitIndex >= limit || g.isWriteQueueFull() || g.isApplyQueueFull() {
		return false
	}
	count, byteCount := 0, 0
	for count < min(len(g.queuedCommands), maxEntryCommands) && byteCount < maxEntryBytes {
		byteCount += len(g.queuedCommands[count])
		count++
	}
	batch := &wire.CommandBatch{Commands: g.queuedCommands[:count]}
	if g.index != 0 {
		batch.Prerequisite = g.node.prerequisites.required.Load()
	}
	if !g.proposeEntry(batch, slices.Clone(g.queuedCallbacks[:count])) {
		return false
	}
	g.queuedCommands = slices.Delete(g.queuedCommands, 0, count)
	g.queuedCallbacks = slices.Delete(g.queuedCallbacks, 0, count)
	g.queuedBytes -= byteCount
	return true
}

// proposeEntry appends batch to the log of a leader whose output has been drained.
func (g *Group) proposeEntry(batch *wire.CommandBatch, callbacks []callback) bool {
	batch.UnixNanoseconds = g.node.config.WallClock().UnixNano()
	if err := g.raft.Propose(wire.MustMarshal(batch)); err != nil {
		g.isTransferring = true
		return false
	}
	g.proposedEntries = append(g.proposedEntries, proposedEntry{position{term: g.term, index: g.log.getLastIndex() + 1}, callbacks})
	return true
}

// commitControlEntry commits an entry without commands, ahead of the queue, and returns its index.
func (g *Group) commitControlEntry(ctx context.Context, origin *rpc.Mutation, batch *wire.CommandBatch) (uint64, error) {
	result, err := awaitResult(ctx, origin, func(done callback) {
		if !g.lock() {
			done(nil, g.node.newStoppedError())
			return
		}
		defer g.unlock()
		if !g.isLeader() || g.isWriteQueueFull() || !g.proposeEntry(batch, []callback{done}) {
			done(nil, g.newNotLeaderError())
		}
	})
	if refusal, ok := result.(error); ok {
		return 0, refusal
	}
	index, _ := result.(uint64)
	return index, err
}

// rejectProposals fails the queued commands, and the proposed ones above index.
func (g *Group) rejectProposals(index uint64, err error) {
	g.proposedEntries = slices.DeleteFunc(g.proposedEntries, func(entry proposedEntry) bool {
		if entry.index > index {
			g.rejections = append(g.rejections, rejection{entry.callbacks, err})
		}
		return entry.index > index
	})
	g.rejections = append(g.rejections, rejection{g.queuedCallbacks, err})
	g.queuedCommands, g.queuedCallbacks, g.queuedBytes = nil, nil, 0
}

// takeCallbacks returns the callbacks of the entry that was just applied, if it was proposed here.
// It rejects earlier proposals, which another leader replaced or a snapshot skipped.
func (g *Group) takeCallbacks(applied position) (callbacks []callback) {
	for len(g.proposedEntries) > 0 && g.proposedEntries[0].index <= applied.index {
		if entry := g.proposedEntries[0]; entry.position == applied {
			callbacks = entry.callbacks
		} else {
			g.rejections = append(g.rejections, rejection{entry.callbacks, g.newNotLeaderError()})
		}
		g.proposedEntries[0] = proposedEntry{}
		g.proposedEntries = g.proposedEntries[1:]
	}
	return callbacks
}

func awaitResult(ctx context.Context, origin *rpc.Mutation, start func(done callback)) (any, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	type outcome struct {
		result any
		err    error
	}
	outcomes := make(chan outcome, 1)
	start(func(result any, err error) { outcomes <- outcome{result, err} })
	select {
	case o := <-outcomes:
		if !errors.Is(o.err, errcode.Overloaded) {
			origin.RecordProposal()
		}
		return o.result, o.err
	case <-ctx.Done():
		origin.RecordProposal()
		return nil, ctx.Err()
	}
}
