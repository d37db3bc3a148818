package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	// prefetchDistance is the number of commands by which reads run ahead of Apply.
	prefetchDistance = 256
	// Prefetching is on while the last sample of prefetchSampleCommands commands had a cache miss for
	// every maxCommandsPerMiss. It would only add CPU time to cached commands (journal/cold-maps.md).
	prefetchSampleCommands = 64
	maxCommandsPerMiss     = 8
)

// Prefetcher is an optional interface of a StateMachine.
type Prefetcher interface {
	// Prefetch reads the keys that command will probably read, as kv.Store.Prefetch describes. It is called
	// concurrently, with any bytes.
	Prefetch(reader kv.Reader, command []byte)
}

// prefetchState keeps Apply, which reads one key at a time and excludes all reads, from waiting for the disk.
type prefetchState struct {
	isEnabled bool
	// missCount is the store's count at the start of the sample, and commandCount the commands applied since.
	missCount    uint64
	commandCount int

	// startedEntries are not yet applied, and have startedCommandCount commands.
	startedEntries      []prefetchedEntry
	startedCommandCount int
	lastIndex           uint64
}

func (s *prefetchState) isIdle() bool { return !s.isEnabled && len(s.startedEntries) == 0 }

type prefetchedEntry struct {
	index        uint64
	commandCount int
	wait         func()
}

// Prefetch is kv.Store.Prefetch. Before a Read or ReadLocal of keys that may not be cached, it keeps commands
// from waiting for the disk.
func (g *Group) Prefetch(read func(kv.Reader)) { g.store.Prefetch(read) }

// prefetchFrom starts the reads of the committed entries from index on, and waits for those of index.
func (a *applier) prefetchFrom(index uint64) {
	state := &a.prefetch
	if state.commandCount >= prefetchSampleCommands {
		missCount := a.group.store.GetMissCount()
		state.isEnabled = int(missCount-state.missCount)*maxCommandsPerMiss >= state.commandCount
		state.missCount, state.commandCount = missCount, 0
	}
	if prefetcher, ok := a.stateMachine.(Prefetcher); ok && state.isEnabled {
		a.startPrefetches(prefetcher, max(index, state.lastIndex+1))
	}
	for len(state.startedEntries) > 0 && state.startedEntries[0].index <= index {
		state.startedEntries[0].wait()
		state.startedCommandCount -= state.startedEntries[0].commandCount
		state.startedEntries = state.startedEntries[1:]
	}
}

func (a *applier) startPrefetches(prefetcher Prefetcher, index uint64) {
	for state := &a.prefetch; state.startedCommandCount <= prefetchDistance; index++ {
		var batch wire.CommandBatch
		entry := a.getCommittedEntry(index)
		if entry == nil || batch.UnmarshalVTUnsafe(entry.Data) != nil || len(batch.Commands) == 0 {
			return
		}
		wait := a.group.store.StartPrefetch(len(batch.Commands), func(reader kv.Reader, i int) { prefetcher.Prefetch(reader, batch.Commands[i]) })
		state.startedEntries = append(state.startedEntries, prefetchedEntry{index, len(batch.Commands), wait})
		state.startedCommandCount += len(batch.Commands)
		state.lastIndex = index
	}
}

// getCommittedEntry returns the entry at index, which is not yet applied, or nil unless it is committed.
func (a *applier) getCommittedEntry(index uint64) *raftpb.Entry {
	g := a.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isStopped || index > g.commitIndex {
		return nil
	}
	return g.log.getSlot(index).entry
}
