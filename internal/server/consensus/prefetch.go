package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	// maxPrefetchEntries and maxPrefetchCommands bound a window, whose first entry waits for all its reads.
	maxPrefetchEntries  = 32
	maxPrefetchCommands = 64
	// minPrefetchCommands is the size from which a window outweighs the cost of its goroutines.
	minPrefetchCommands = 8
)

// Prefetcher is an optional interface of a StateMachine.
type Prefetcher interface {
	// Prefetch reads the keys that command will probably read. It is called concurrently, with any bytes.
	Prefetch(reader kv.Reader, command []byte)
}

// prefetchWindow is a run of committed entries. Apply reads its cache misses one at a time, so while they
// affect most commands, the keys of a window are read in parallel first (journal/scale.md).
type prefetchWindow struct {
	lastIndex uint64
	// missCount is the store's count at the start of the window.
	missCount uint64
	// commandCount is the number of commands that have been applied since.
	commandCount int
}

// prefetchFrom starts a window at index, which is about to be applied, unless the current one covers it.
func (g *Group) prefetchFrom(index uint64) {
	window := &g.prefetchWindow
	prefetcher, ok := g.stateMachine.(Prefetcher)
	if !ok || index <= window.lastIndex {
		return
	}
	previous := *window
	*window = prefetchWindow{lastIndex: index, missCount: g.store.GetMissCount()}
	if int(window.missCount-previous.missCount) <= previous.commandCount/2 {
		return
	}
	var commands [][]byte
	for _, entry := range g.listCommittedEntries(maxPrefetchEntries) {
		var batch wire.CommandBatch
		if len(commands) >= maxPrefetchCommands || batch.UnmarshalVTUnsafe(entry.Data) != nil {
			break
		}
		commands, window.lastIndex = append(commands, batch.Commands...), entry.GetIndex()
	}
	if len(commands) >= minPrefetchCommands {
		g.store.Prefetch(len(commands), func(reader kv.Reader, i int) { prefetcher.Prefetch(reader, commands[i]) })
	}
}

// listCommittedEntries returns the first committed entries that are not yet applied.
func (g *Group) listCommittedEntries(maxCount uint64) (entries []*raftpb.Entry) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index := g.appliedIndex + 1; !g.isStopped && index <= min(g.commitIndex, g.appliedIndex+maxCount); index++ {
		entries = append(entries, g.log.getSlot(index).entry)
	}
	return entries
}
