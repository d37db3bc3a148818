package dav

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// The read-ahead doubles with each sequential read.
const (
	minReadAheadBytes = 64 << 10
	maxReadAheadBytes = 16 << 20
)

func (e *exchange) serveGet() error {
	file, err := e.volume.Open(e.ctx, e.path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.IsDir() {
		return e.serveIndex()
	}
	snapshot, err := file.Pin()
	if err != nil {
		return err
	}
	defer snapshot.Close()

	// A client may overwrite its own copy once the body starts, so known damage must fail the request before that.
	tag := formatTag(getAttributes(info).ID, snapshot.Generation())
	if e.damagedTags.Contains(tag) && e.request.Method == http.MethodGet && e.request.Header.Get("Range") == "" {
		if _, err := e.computeChecksums(snapshot, tag); err != nil {
			return err
		}
	}

	// A time in seconds does not identify a generation.
	e.request.Header.Del("If-Modified-Since")
	if condition := e.request.Header.Get("If-Range"); condition != "" && !strings.HasPrefix(condition, `"`) {
		e.request.Header.Del("Range")
	}
	e.response.Header().Set("ETag", tag)
	e.response.Header().Set("Content-Type", getContentType(e.path))
	tryAcquireSlot, releaseSlot := newOptionalSlot(e.readAheadSlots)
	defer releaseSlot()
	source := &download{snapshot: snapshot, mayGrow: tryAcquireSlot}
	e.hasStartedBody = true
	http.ServeContent(e.response, e.request, "", info.ModTime(), io.NewSectionReader(source, 0, snapshot.Size()))
	if failure := source.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// newOptionalSlot returns a function that reports whether the caller has one of slots, and takes one if it can.
// It takes none after release. Both are safe for concurrent use.
func newOptionalSlot(slots *semaphore.Weighted) (tryAcquire func() bool, release func()) {
	var mutex sync.Mutex
	var isHeld, isReleased bool
	tryAcquire = func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		isHeld = !isReleased && (isHeld || slots.TryAcquire(1))
		return isHeld
	}
	return tryAcquire, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if isReleased = true; isHeld {
			slots.Release(1)
		}
	}
}

// download adds read-ahead to a snapshot, for one reader.
type download struct {
	snapshot *vfs.Snapshot
	// mayGrow, unless nil, reports whether buffer may exceed minReadAheadBytes.
	mayGrow func() bool
	// buffer holds the bytes from bufferOffset on.
	buffer       []byte
	bufferOffset int64
	// failure is atomic because a response with several ranges is read on its own goroutine.
	failure atomic.Pointer[error]
}

// ReadAt fills destination, which must end within the snapshot.
func (d *download) ReadAt(destination []byte, offset int64) (int, error) {
	if bufferEnd := d.bufferOffset + int64(len(d.buffer)); offset < d.bufferOffset || offset+int64(len(destination)) > bufferEnd {
		size := max(minReadAheadBytes, len(destination))
		if offset >= d.bufferOffset && offset <= bufferEnd && (d.mayGrow == nil || d.mayGrow()) {
			size = max(size, min(2*len(d.buffer), maxReadAheadBytes))
		}
		// A further read for the edge block alone would show servers that it is not empty.
		if (offset+int64(size))/format.BlockSize == d.snapshot.Size()/format.BlockSize {
			size += format.BlockSize
		}
		if cap(d.buffer) < size {
			d.buffer = make([]byte, size)
		}
		byteCount, err := d.snapshot.ReadAt(d.buffer[:size], offset)
		if err != nil && !errors.Is(err, io.EOF) {
			d.buffer = nil
			d.failure.Store(&err)
			return 0, err
		}
		d.buffer, d.bufferOffset = d.buffer[:byteCount], offset
	}
	return copy(destination, d.buffer[offset-d.bufferOffset:]), nil
}
