package buffered

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/format"
)

const (
	chunkBlocks = format.FragmentBlocks
	chunkSize   = chunkBlocks * format.BlockSize
	// minSequentialChunks is how much is read in sequence before read-ahead starts. The distance that it
	// reads ahead then grows with the sequence, up to maxChunksAhead.
	minSequentialChunks = 2
	maxChunksAhead      = 16
	// maxPrefetchedChunks bounds the chunks of all files.
	maxPrefetchedChunks = 64
	// chunkLifetime is how long the chunks of a file outlive its last read.
	chunkLifetime = 5 * time.Second
)

var chunkPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// chunk is an aligned part of a file. data and err are set once fetched is closed.
type chunk struct {
	data    *[chunkSize]byte
	err     error
	fetched chan struct{}
	discard context.CancelFunc
}

// readAhead prefetches for the sequential reads of one File. Its decisions depend on block indices alone,
// since servers can observe them.
type readAhead struct {
	volume *Volume
	id     format.FileID
	// isBusy gives one call at a time the other fields. Concurrent reads bypass the read-ahead.
	isBusy atomic.Bool

	// startBlock and lastBlock delimit the current sequence of reads.
	startBlock, lastBlock uint64
	// chunks are consecutive, from chunk index firstChunk. All were requested after info was read.
	chunks     []*chunk
	firstChunk uint64
	info       client.ContentInfo
	expiry     *time.Timer
}

func (r *readAhead) readAt(ctx context.Context, window []byte, offset int64) (int, error) {
	if offset >= 0 && offset < format.MaxFileSize && len(window) > 0 && r.isBusy.CompareAndSwap(false, true) {
		byteCount, isServed := r.readChunks(ctx, window, offset)
		r.endRead()
		if isServed {
			return byteCount, nil
		}
	}
	return r.volume.ReadAt(ctx, r.id, window, offset)
}

// readChunks fills window from the chunks if it can. The direct read that follows otherwise reports any error.
func (r *readAhead) readChunks(ctx context.Context, window []byte, offset int64) (byteCount int, isServed bool) {
	first, last := uint64(offset)/format.BlockSize, (uint64(offset)+uint64(len(window))-1)/format.BlockSize
	if first != r.lastBlock && first != r.lastBlock+1 {
		r.restart(first)
	}
	r.lastBlock = last
	sequentialChunks := (first - r.startBlock) / chunkBlocks
	if sequentialChunks < minSequentialChunks {
		return 0, false
	}
	if !r.prefetch(ctx, first/chunkBlocks, last/chunkBlocks+min(sequentialChunks, maxChunksAhead)) || !r.validate(ctx, last) {
		r.restart(first)
		return 0, false
	}
	window = window[:min(max(r.info.Size-offset, 0), int64(len(window)))]
	for index, skipped := 0, offset%chunkSize; byteCount < len(window); index, skipped = index+1, 0 {
		byteCount += copy(window[byteCount:], r.chunks[index].data[skipped:])
	}
	return byteCount, true
}

// prefetch moves the chunks to the indices first to last, as far as the file and the memory reach. It
// reports whether there is any.
func (r *readAhead) prefetch(ctx context.Context, first, last uint64) bool {
	r.discardChunks(first)
	if len(r.chunks) == 0 {
		var err error
		if r.info, err = r.volume.StatContent(ctx, r.id); err != nil {
			return false
		}
		r.firstChunk = first
	}
	last = min(last, (r.info.BlockCount-1)/chunkBlocks)
	for r.firstChunk+uint64(len(r.chunks)) <= last && r.volume.prefetchedChunks.TryAcquire(1) {
		r.chunks = append(r.chunks, r.startFetch(r.firstChunk+uint64(len(r.chunks))))
	}
	if r.expiry == nil {
		r.expiry = time.AfterFunc(chunkLifetime, r.expire)
	}
	return len(r.chunks) > 0
}

func (r *readAhead) startFetch(index uint64) *chunk {
	// Only discard may end this context, because the data returns to the pool then.
	ctx, discard := context.WithCancel(context.Background())
	c := &chunk{data: chunkPool.Get().(*[chunkSize]byte), fetched: make(chan struct{}), discard: discard}
	go func() {
		_, c.err = r.volume.ReadAt(ctx, r.id, c.data[:], int64(index*chunkSize))
		close(c.fetched)
		<-ctx.Done()
		chunkPool.Put(c.data)
		r.volume.prefetchedChunks.Release(1)
	}()
	return c
}

// validate reports whether the chunks hold the current contents up to lastBlock. They do if the file has
// the same generation after their fetch as before it.
func (r *readAhead) validate(ctx context.Context, lastBlock uint64) bool {
	chunkCount := min(lastBlock, r.info.BlockCount-1)/chunkBlocks - r.firstChunk + 1
	if chunkCount > uint64(len(r.chunks)) {
		return false
	}
	for _, c := range r.chunks[:chunkCount] {
		select {
		case <-c.fetched:
		case <-ctx.Done():
			return false
		}
		if c.err != nil {
			return false
		}
	}
	current, err := r.volume.StatContent(ctx, r.id)
	return err == nil && current.Generation == r.info.Generation
}

// discardChunks discards the chunks below the index end.
func (r *readAhead) discardChunks(end uint64) {
	for ; len(r.chunks) > 0 && r.firstChunk < end; r.firstChunk++ {
		r.chunks[0].discard()
		r.chunks[0], r.chunks = nil, r.chunks[1:]
	}
}

// restart begins a new sequence at block.
func (r *readAhead) restart(block uint64) {
	r.discardChunks(r.firstChunk + uint64(len(r.chunks)))
	r.startBlock, r.lastBlock = block, block
}

// endRead clears isBusy and restarts the expiry timer.
func (r *readAhead) endRead() {
	if len(r.chunks) > 0 {
		r.expiry.Reset(chunkLifetime)
	}
	r.isBusy.Store(false)
}

// expire discards the chunks. It does nothing during a read, which restarts the timer.
func (r *readAhead) expire() {
	if r.isBusy.CompareAndSwap(false, true) {
		r.restart(r.lastBlock)
		r.isBusy.Store(false)
	}
}
