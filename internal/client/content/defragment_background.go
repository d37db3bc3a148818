package content

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	defaultDefragmentDelay = time.Minute
	// maxQueuedPages covers 4 GiB of file data. A full queue drops its oldest page.
	maxQueuedPages = 16384
	// mergeBlocksPerSecond limits a client to 4 MiB/s of reads, and as much of writes.
	mergeBlocksPerSecond = 1024
	// mergePauseFactor is the least ratio of the pause after a merge to its duration, so merges slow
	// down on a slow link and in an overloaded cluster.
	mergePauseFactor = 9
	maxMergeAttempts = 3
)

// pageKey identifies a page of a block map.
type pageKey struct {
	store      *Store
	file       format.FileID
	firstBlock uint64
	blockCount uint32
}

// fragmentedPage is a page that a commit of this client left with too many extents.
type fragmentedPage struct {
	pageKey
	// generation is that of the commit. A client that writes the page later takes over the merge.
	generation   uint64
	dueTime      time.Time
	failureCount int
}

// mergeQueue holds fragmented pages in the order of their due times. The zero value is empty.
type mergeQueue struct {
	mutex sync.Mutex
	// pages is nil unless a task is draining it.
	pages *simplelru.LRU[pageKey, fragmentedPage]
}

// push adds page or replaces an older entry for it, and reports whether the queue needs a task.
func (q *mergeQueue) push(page fragmentedPage) (needsTask bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if needsTask = q.pages == nil; needsTask {
		q.pages, _ = simplelru.NewLRU[pageKey, fragmentedPage](maxQueuedPages, nil) // It fails only for a size below 1.
	}
	if queued, found := q.pages.Peek(page.pageKey); !found || queued.generation < page.generation {
		q.pages.Add(page.pageKey, page)
	}
	return needsTask
}

// popDue removes the first page if it is due, and otherwise returns the time until it is. If the queue
// is empty, the task must end.
func (q *mergeQueue) popDue() (page fragmentedPage, delay time.Duration, isEmpty bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	_, page, found := q.pages.GetOldest()
	if !found {
		q.pages = nil
	} else if delay = time.Until(page.dueTime); delay <= 0 {
		q.pages.RemoveOldest()
	}
	return page, delay, !found
}

// scheduleMerge queues the pages that the response to a commit reports as fragmented.
func (f *file) scheduleMerge(committed *wire.CommitResponse) {
	for _, blocks := range committed.FragmentedPages {
		key := pageKey{store: f.store, file: f.ID, firstBlock: blocks.FirstBlock, blockCount: min(blocks.BlockCount, format.FragmentBlocks)}
		f.engine.queuePage(fragmentedPage{pageKey: key, generation: committed.State.GetGeneration()})
	}
}

func (e *Engine) queuePage(page fragmentedPage) {
	page.dueTime = time.Now().Add(e.defragmentDelay)
	if e.defragmentDelay > 0 && e.merges.push(page) {
		e.client.StartTask(e.mergeQueuedPages)
	}
}

// mergeQueuedPages merges one page at a time, until the queue is empty or ctx ends.
func (e *Engine) mergeQueuedPages(ctx context.Context) {
	for ctx.Err() == nil {
		page, delay, isEmpty := e.merges.popDue()
		if isEmpty {
			return
		}
		if delay <= 0 {
			start := time.Now()
			blockCount, err := page.merge(ctx)
			delay = max(mergePauseFactor*min(time.Since(start), session.DefaultTimeout), time.Duration(blockCount)*time.Second/mergeBlocksPerSecond)
			if err != nil && ctx.Err() == nil && !errors.Is(err, errcode.FileDeleted) {
				e.retryPage(page, err)
			}
		}
		_ = periodic.Sleep(ctx, delay)
	}
}

func (e *Engine) retryPage(page fragmentedPage, cause error) {
	if page.failureCount++; page.failureCount < maxMergeAttempts {
		e.queuePage(page)
	} else {
		e.client.Config().Logger.Warn("defragmentation failed", "file", page.file, "first_block", page.firstBlock, "error", cause)
	}
}

// merge rewrites the fragmented runs of the page, unless it has been written since p.generation. So of
// all the clients that wrote a page, only the last one merges it. It returns the blocks that it tried.
func (p fragmentedPage) merge(ctx context.Context) (blockCount int64, err error) {
	f := p.store.getFile(p.file)
	// Unlike lookUp, this asks the relay for no blocks.
	reply, err := session.Call(ctx, f.Volume.Client, f.Shard, wire.Lookup, &wire.LookupRequest{
		Volume: uint64(f.Volume.ID), File: p.file[:], Ranges: []*wire.BlockRange{{FirstBlock: p.firstBlock, BlockCount: p.blockCount}},
	})
	if err != nil || reply.NewestExtentGeneration > p.generation {
		return 0, err
	}
	current, err := f.openMap(ctx, reply)
	if err != nil {
		return 0, err
	}
	extents := slices.Concat(findFragmentedRuns(current)...)
	if len(extents) == 0 {
		return 0, nil
	}
	return countBlocks(extents), f.resealBlocks(ctx, current.state, extents, false)
}
