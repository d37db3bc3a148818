package segmentlog

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// handle is a reference-counted open segment file.
type handle struct {
	segment        Segment // as of the time the file was opened
	file           vfs.File
	referenceCount atomic.Int32
}

func newHandle(segment Segment, file vfs.File) *handle {
	h := &handle{segment: segment, file: file}
	h.referenceCount.Store(1)
	return h
}

// release drops a reference. It accepts a nil handle.
func (h *handle) release() error {
	if h == nil || h.referenceCount.Add(-1) > 0 {
		return nil
	}
	return h.file.Close()
}

// acquireOpenHandle is like acquireHandle, but returns a nil handle if the file is not open.
func (l *Log) acquireOpenHandle(number uint64) (Segment, *handle, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index, err := l.findSegment(number)
	if err != nil {
		return Segment{}, nil, err
	}
	segment, h := l.segments[index], l.active
	if segment.sealed {
		h, _ = l.handles.Get(number)
	}
	if h != nil {
		h.referenceCount.Add(1)
	}
	return segment, h, nil
}

// acquireHandle returns the current description of a segment and a reference to its open file.
func (l *Log) acquireHandle(number uint64) (Segment, *handle, error) {
	segment, h, err := l.acquireOpenHandle(number)
	if h != nil || err != nil {
		return segment, h, err
	}
	file, err := l.options.FS.Open(l.getPath(segment))
	if err != nil {
		return Segment{}, nil, err
	}
	h = newHandle(segment, file)
	if err := l.cacheHandle(h).release(); err != nil {
		return Segment{}, nil, errors.Join(err, h.release())
	}
	return segment, h, nil
}

// cacheHandle caches h unless its segment was removed or cached meanwhile. It returns the handle
// that it evicted, if any.
func (l *Log) cacheHandle(h *handle) (evicted *handle) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, err := l.findSegment(h.segment.Number); err != nil || l.handles.Contains(h.segment.Number) {
		return nil
	}
	if l.handles.Len() == maxOpenFiles {
		_, evicted, _ = l.handles.RemoveOldest()
	}
	h.referenceCount.Add(1)
	l.handles.Add(h.segment.Number, h)
	return evicted
}

func (l *Log) closeFiles() error {
	l.mutex.Lock()
	handles := append(l.handles.Values(), l.active)
	l.handles.Purge()
	l.active = nil
	l.mutex.Unlock()
	err := l.directory.Close()
	for _, h := range handles {
		err = errors.Join(err, h.release())
	}
	return err
}
