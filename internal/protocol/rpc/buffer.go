package rpc

import "sync"

// minBufferSize is the capacity of the smallest buffer class; each further class doubles it. It is
// 1/16 above a power of two, so that a power-of-two count of sealed blocks fits with its headers.
const minBufferSize = 17 << 10

// bufferPools has a class for every size up to headerSize+MaxMessageSize.
var bufferPools [10]sync.Pool

// buffer is a pooled buffer. Connections hold buffers only for unsent data and for a borrowed request.
type buffer struct {
	data  []byte
	class int
}

// getBuffer returns an empty buffer with at least the given capacity.
func getBuffer(capacity int) *buffer {
	class := 0
	for minBufferSize<<class < capacity {
		class++
	}
	if b, ok := bufferPools[class].Get().(*buffer); ok {
		return b
	}
	return &buffer{data: make([]byte, 0, minBufferSize<<class), class: class}
}

func (b *buffer) getFreeSize() int { return cap(b.data) - len(b.data) }

func (b *buffer) release() {
	b.data = b.data[:0]
	bufferPools[b.class].Put(b)
}
