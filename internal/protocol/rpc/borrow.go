package rpc

// Buffer is memory from the pools that connections use. The zero value holds none.
type Buffer struct{ pooled *buffer }

// AcquireBuffer returns a Buffer with a capacity of at least size, which is at most MaxMessageSize.
func AcquireBuffer(size int) Buffer { return Buffer{getBuffer(size)} }

// GetBytes returns an empty slice, whose spare capacity holds arbitrary bytes.
func (b Buffer) GetBytes() []byte { return b.pooled.data }

// Release invalidates the bytes. It is optional, and does nothing on the zero value.
func (b *Buffer) Release() {
	if b.pooled != nil {
		b.pooled.release()
		b.pooled = nil
	}
}
