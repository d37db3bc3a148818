package mount

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// bufferPool holds the buffers of requests. They are outside the Go heap, so that only the pages that a request has used are
// resident. They are never unmapped, because go-fuse and abandoned calls keep references to them.
type bufferPool struct {
	size int

	mutex sync.Mutex
	free  [][]byte
}

func (p *bufferPool) getBuffer() ([]byte, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.free) - 1; last >= 0 {
		buffer := p.free[last]
		p.free = p.free[:last]
		return buffer, nil
	}
	buffer, err := unix.Mmap(-1, 0, p.size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	return buffer, os.NewSyscallError("mmap", err)
}

func (p *bufferPool) putBuffer(buffer []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free = append(p.free, buffer)
}

// releasePages returns the memory of the free buffers to the kernel.
func (p *bufferPool) releasePages() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, buffer := range p.free {
		_ = unix.Madvise(buffer, unix.MADV_DONTNEED) // It fails only for locked memory.
	}
}
