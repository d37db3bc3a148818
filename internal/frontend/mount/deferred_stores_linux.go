package mount

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// The kernel drops a dirty page only after the reply to its writeback. An eviction cannot wait for that commit, so the mount
// then replies first. Each later request on the file waits for such a deferred commit, and fsync and close report its failure.

// writeback is one request with dirty pages, whose commit runs in the background.
type writeback struct {
	file       *node
	pages      *mappedPages
	firstBlock uint64
	data       []byte
	// shrinks are those that were pending at the request.
	shrinks []sizeReply
	// wasLeased is set if no other client can have changed the file before the request.
	wasLeased bool
	// isDeferred is guarded by storeTable.mutex.
	isDeferred bool
	// finished is closed once err is set.
	finished chan struct{}
	err      error
}

func (w *writeback) getEndBlock() uint64 {
	return w.firstBlock + uint64(len(w.data)+format.BlockSize-1)/format.BlockSize
}

// storeFailure is the failure of a deferred writeback.
type storeFailure struct {
	time logicalTime
	err  error
}

// storeTable holds the deferred writebacks.
type storeTable struct {
	// lifetime is the context of commits, which outlasts the unmount.
	lifetime    context.Context
	endLifetime context.CancelFunc
	commitSlots *semaphore.Weighted
	// deferredCount spares other requests the mutex.
	deferredCount atomic.Int64

	mutex sync.Mutex
	// files has the last deferred writeback of each block, which finishes after the earlier ones.
	files map[format.FileID]map[uint64]*writeback
}

func newStoreTable() *storeTable {
	t := &storeTable{commitSlots: semaphore.NewWeighted(maxBackgroundRequests), files: map[format.FileID]map[uint64]*writeback{}}
	t.lifetime, t.endLifetime = context.WithCancel(context.Background())
	return t
}

// startCommit runs commit after the deferred writebacks of the same blocks.
func (t *storeTable) startCommit(w *writeback, commit func(context.Context) error) {
	var earlier []*writeback
	t.mutex.Lock()
	for index := w.firstBlock; index < w.getEndBlock(); index++ {
		if previous := t.files[w.file.id][index]; previous != nil {
			earlier = append(earlier, previous)
		}
	}
	t.mutex.Unlock()
	go func() {
		err := waitForWritebacks(t.lifetime, earlier)
		if err == nil {
			err = t.commitSlots.Acquire(t.lifetime, 1)
		}
		if err == nil {
			err = commit(t.lifetime)
			t.commitSlots.Release(1)
		}
		t.finishCommit(w, err)
	}()
}

// deferCommit precedes an early reply. It reports false if the commit has finished.
func (t *storeTable) deferCommit(w *writeback) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	select {
	case <-w.finished:
		return false
	default:
	}
	if t.files[w.file.id] == nil {
		t.files[w.file.id] = map[uint64]*writeback{}
	}
	for index := w.firstBlock; index < w.getEndBlock(); index++ {
		t.files[w.file.id][index] = w
	}
	w.isDeferred = true
	t.deferredCount.Add(1)
	return true
}

func (t *storeTable) finishCommit(w *writeback, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer close(w.finished)
	if w.err = err; !w.isDeferred {
		return
	}
	if err != nil {
		w.pages.failure.Store(&storeFailure{advanceClock(), err})
	}
	blocks := t.files[w.file.id]
	for index := w.firstBlock; index < w.getEndBlock(); index++ {
		if blocks[index] == w {
			delete(blocks, index)
		}
	}
	if len(blocks) == 0 {
		delete(t.files, w.file.id)
	}
	t.deferredCount.Add(-1)
}

// waitForFile waits for the writebacks of a file that are deferred by now.
func (t *storeTable) waitForFile(ctx context.Context, id format.FileID) error {
	if t.deferredCount.Load() == 0 {
		return nil
	}
	t.mutex.Lock()
	deferred := slices.Collect(maps.Values(t.files[id]))
	t.mutex.Unlock()
	return waitForWritebacks(ctx, deferred)
}

// waitForAll is waitForFile for every file.
func (t *storeTable) waitForAll(ctx context.Context) error {
	var deferred []*writeback
	t.mutex.Lock()
	for _, blocks := range t.files {
		deferred = slices.AppendSeq(deferred, maps.Values(blocks))
	}
	t.mutex.Unlock()
	return waitForWritebacks(ctx, deferred)
}

// waitBeforeRequest orders a request after the stores that the kernel takes for committed. A rename or link can publish any file.
func (t *storeTable) waitBeforeRequest(ctx context.Context, opcode uint32, target *node) error {
	const opcodeRename, opcodeLink, opcodeRename2 = 12, 13, 45
	if opcode == opcodeRename || opcode == opcodeLink || opcode == opcodeRename2 {
		return t.waitForAll(ctx)
	}
	return t.waitForFile(ctx, target.id)
}

func waitForWritebacks(ctx context.Context, writebacks []*writeback) error {
	for _, w := range writebacks {
		select {
		case <-w.finished:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// checkDeferredStores returns the last failure of a deferred writeback, if the handle can have been its mapping's and no
// fsync has reported it. A close does not count as a report, since it can be a child's, which ignores the result.
func (c *pageCache) checkDeferredStores(h *openHandle, isSync bool) error {
	if !h.isReadWrite {
		return nil
	}
	pages := c.mappings.findPages(h.fileID)
	failure := pages.failure.Load()
	if isSync && h.mayStore.Load() && pages.isPoisoned.Load() { // Another thread's fsync can have taken the kernel's only report.
		return errPoisoned
	}
	if failure == nil || failure.time < h.openTime || h.reportedFailure.Load() == failure {
		return nil
	}
	if isSync {
		h.reportedFailure.Store(failure)
	}
	return failure.err
}
