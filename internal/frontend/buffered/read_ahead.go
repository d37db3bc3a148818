package buffered

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	chunkBlocks = format.FragmentBlocks
	chunkSize   = chunkBlocks * format.BlockSize
	// minSequentialChunks is how much is read in sequence before read-ahead starts. The distance that it
	// reads ahead then grows with the sequence, up to maxChunksAhead.
	minSequentialChunks = 2
	maxChunksAhead      = 32
	// maxPrefetchedChunks bounds the chunks of all files.
	maxPrefetchedChunks = 64
	// chunkLifetime is how long the chunks of a file outlive its last read.
	chunkLifetime = 5 * time.Second
)

var chunkPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// chunk is an aligned part of a file. data and plaintextGeneration are set once fetched is closed.
type chunk struct {
	data *[chunkSize]byte
	// plaintextGeneration is that of data, or 0 if the fetch failed.
	plaintextGeneration uint64
	fetched             chan struct{}
	discard             context.CancelFunc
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
	// chunks are consecutive, from chunk index firstChunk.
	chunks     []*chunk
	firstChunk uint64
	// lastCheck is the state that the last read found by a linearizable lookup.
	lastCheck content.Info
	expiry    *time.Timer
}

func (r *readAhead) readAt(ctx context.Context, destination []byte, offset int64) (int, content.Info, error) {
	if offset >= 0 && offset < format.MaxFileSize && len(destination) > 0 && r.isBusy.CompareAndSwap(false, true) {
		byteCount, isServed := r.readChunks(ctx, destination, offset)
		info := r.lastCheck
		r.endRead()
		if isServed {
			return byteCount, info, nil
		}
	}
	return r.volume.ReadWithInfo(ctx, r.id, destination, offset)
}

// readChunks fills destination from the chunks if it can. The direct read that follows otherwise reports any error.
func (r *readAhead) readChunks(ctx context.Context, destination []byte, offset int64) (byteCount int, isServed bool) {
	first, last := uint64(offset)/format.BlockSize, (uint64(offset)+uint64(len(destination))-1)/format.BlockSize
	if first != r.lastBlock && first != r.lastBlock+1 {
		r.restart(first)
	}
	r.lastBlock = last
	sequentialChunks := (first - r.startBlock) / chunkBlocks
	if sequentialChunks < minSequentialChunks {
		return 0, false
	}
	var err error
	if r.lastCheck, err = r.volume.StatContent(ctx, r.id); err == nil {
		r.prefetch(first/chunkBlocks, last/chunkBlocks+min(sequentialChunks, maxChunksAhead))
		isServed = r.waitForChunks(ctx, last)
	}
	if !isServed {
		r.restart(first)
		return 0, false
	}
	destination = destination[:min(max(r.lastCheck.Size-offset, 0), int64(len(destination)))]
	for index, skipped := 0, offset%chunkSize; byteCount < len(destination); index, skipped = index+1, 0 {
		byteCount += copy(destination[byteCount:], r.chunks[index].data[skipped:])
	}
	return byteCount, true
}

// prefetch moves the chunks to the indices first to last, as far as the file and the memory reach.
func (r *readAhead) prefetch(first, last uint64) {
	if r.discardChunks(first); len(r.chunks) == 0 {
		r.firstChunk = first
	}
	last = min(last, (r.lastCheck.BlockCount-1)/chunkBlocks)
	for r.firstChunk+uint64(len(r.chunks)) <= last && r.volume.prefetchedChunks.TryAcquire(1) {
		r.chunks = append(r.chunks, r.startFetch(r.firstChunk+uint64(len(r.chunks))))
	}
	if r.expiry == nil {
		r.expiry = time.AfterFunc(chunkLifetime, r.expire)
	}
}

func (r *readAhead) startFetch(index uint64) *chunk {
	// Only discard may end this context, because the data returns to the pool then.
	ctx, discard := context.WithCancel(context.Background())
	c := &chunk{data: chunkPool.Get().(*[chunkSize]byte), fetched: make(chan struct{}), discard: discard}
	go func() {
		if _, info, err := r.volume.ReadWithInfo(ctx, r.id, c.data[:], int64(index*chunkSize)); err == nil {
			c.plaintextGeneration = info.GetPlaintextGeneration()
		}
		close(c.fetched)
		<-ctx.Done()
		chunkPool.Put(c.data)
		r.volume.prefetchedChunks.Release(1)
	}()
	return c
}

// waitForChunks reports whether the chunks hold the generation of lastCheck, up to lastBlock.
func (r *readAhead) waitForChunks(ctx context.Context, lastBlock uint64) bool {
	lastChunk := min(lastBlock, r.lastCheck.BlockCount-1) / chunkBlocks
	if lastChunk < r.firstChunk || lastChunk >= r.firstChunk+uint64(len(r.chunks)) {
		return false
	}
	for _, c := range r.chunks[:lastChunk-r.firstChunk+1] {
		select {
		case <-c.fetched:
		case <-ctx.Done():
			return false
		}
		if c.plaintextGeneration != r.lastCheck.GetPlaintextGeneration() {
			return false
		}
	}
	return true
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
