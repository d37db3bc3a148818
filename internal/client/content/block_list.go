package content

import (
	"slices"
	"sort"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// block is one decrypted version of a block. A block of a draft has no writeID.
type block struct {
	index     uint64
	writeID   format.WriteID
	plaintext []byte
}

// blockList is ascending by index.
type blockList []block

// countBelow returns the number of blocks whose index is below index.
func (l blockList) countBelow(index uint64) int {
	return sort.Search(len(l), func(position int) bool { return l[position].index >= index })
}

// findBlock returns the zero value for a missing block.
func (l blockList) findBlock(index uint64) (_ block, isFound bool) {
	if position := l.countBelow(index); position < len(l) && l[position].index == index {
		return l[position], true
	}
	return block{}, false
}

// getPlaintext returns nil for a missing block.
func (l blockList) getPlaintext(index uint64) []byte {
	found, _ := l.findBlock(index)
	return found.plaintext
}

// getRange returns the blocks first to end-1, without copying them.
func (l blockList) getRange(first, end uint64) blockList {
	return l[l.countBelow(first):l.countBelow(end)]
}

// replaceRange replaces the blocks first to end-1, and returns the new ones, whose plaintext the caller sets.
func (l *blockList) replaceRange(first, end uint64) blockList {
	low, high, count := l.countBelow(first), l.countBelow(end), int(end-first)
	oldLength, addedCount := len(*l), count-(high-low)
	*l = slices.Grow(*l, addedCount)[:oldLength+addedCount]
	copy((*l)[low+count:], (*l)[high:oldLength])
	replaced := (*l)[low : low+count]
	for position := range replaced {
		replaced[position] = block{index: first + uint64(position)}
	}
	return replaced
}

func (l *blockList) setPlaintext(index uint64, plaintext []byte) {
	l.replaceRange(index, index+1)[0].plaintext = plaintext
}

// maxPooledBuffers covers the base and the draft of a small mutation. Further buffers are left to the garbage collector.
const maxPooledBuffers = 12

var plaintextPool = sync.Pool{New: func() any { return new([format.BlockSize]byte) }}

// blockBuffers owns the plaintext of one call. Nothing that outlives the call refers to it, because the cache has its
// own copies. The zero value is ready, and not safe for concurrent use.
type blockBuffers struct {
	count   int
	buffers [maxPooledBuffers]*[format.BlockSize]byte
	// sealedCopy holds the last result of acquireCopyBuffer.
	sealedCopy rpc.Buffer
}

// acquireCopyBuffer returns size arbitrary bytes, and invalidates its previous result.
func (b *blockBuffers) acquireCopyBuffer(size int) []byte {
	b.sealedCopy.Release()
	b.sealedCopy = rpc.AcquireBuffer(size)
	return b.sealedCopy.GetBytes()[:size]
}

// acquireBuffer returns a buffer that holds any earlier plaintext, so the caller must overwrite all of it.
func (b *blockBuffers) acquireBuffer() []byte {
	if b.count == len(b.buffers) {
		return newPlaintext()
	}
	buffer := plaintextPool.Get().(*[format.BlockSize]byte)
	b.buffers[b.count] = buffer
	b.count++
	return buffer[:]
}

// copyPadded returns a block that has prefix, followed by zeros.
func (b *blockBuffers) copyPadded(prefix []byte) []byte {
	buffer := b.acquireBuffer()
	clear(buffer[copy(buffer, prefix):])
	return buffer
}

// release invalidates all buffers.
func (b *blockBuffers) release() {
	for _, buffer := range b.buffers[:b.count] {
		plaintextPool.Put(buffer)
	}
	b.sealedCopy.Release()
	*b = blockBuffers{}
}
