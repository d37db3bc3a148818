package kv

import (
	"errors"
	"slices"
)

// maxAttemptOperations bounds the Gets, Sets and Deletes of a TryUpdate, and so its duration.
const maxAttemptOperations = 2048

// ErrWouldBlock is the result of a TryView or TryUpdate that would have to wait for a lock or the disk.
var ErrWouldBlock = errors.New("the store cannot answer from memory at once")

// wouldBlock is the panic value that unwinds the callback of a TryView or TryUpdate.
type wouldBlock struct{}

// TryView is View, but fails with ErrWouldBlock if the Store is locked, or if read scans or gets a key that is not in
// memory. That Scan or Get does not return.
func (s *Store) TryView(read func(Reader) error) (err error) {
	if !s.mutex.TryRLock() {
		return ErrWouldBlock
	}
	defer s.mutex.RUnlock()
	if err := s.db.Err(); err != nil {
		return err
	}
	defer s.recoverReadFailure(&err, false)
	return read(memoryReader{s})
}

// TryUpdate is Update, but fails like TryView, and also if the write buffers are full or write makes too many calls.
// After ErrWouldBlock the Store is unchanged.
func (s *Store) TryUpdate(appliedIndex, appliedTerm uint64, write func(Writer)) error {
	if s.db.dirtyBytes.Load() > s.db.maxDirtyBytes || !s.mutex.TryLock() {
		return ErrWouldBlock
	}
	defer s.mutex.Unlock()
	w := &s.attempt
	w.store, w.operationCount = s, 0
	err := s.runUpdate(position{appliedIndex, appliedTerm}, w, write)
	if errors.Is(err, ErrWouldBlock) {
		for _, undo := range slices.Backward(w.undoLog) {
			s.active.undoPut(undo)
		}
	}
	clear(w.undoLog)
	w.undoLog = w.undoLog[:0]
	return err
}

// memoryReader is the Reader of a TryView.
type memoryReader struct{ store *Store }

func (r memoryReader) Get(key []byte) []byte {
	value, isInMemory := r.store.getFromMemory(key)
	if !isInMemory {
		panic(wouldBlock{})
	}
	return value
}

func (memoryReader) Scan(lower, upper []byte, _ func(key, value []byte) bool) {
	if !isEmptyRange(lower, upper) {
		panic(wouldBlock{})
	}
}

// memoryWriter is the Writer of a TryUpdate.
type memoryWriter struct {
	memoryReader
	operationCount int
	undoLog        []undoRecord
}

func (w *memoryWriter) countOperation() {
	if w.operationCount++; w.operationCount > maxAttemptOperations {
		panic(wouldBlock{})
	}
}

func (w *memoryWriter) Get(key []byte) []byte {
	w.countOperation()
	return w.memoryReader.Get(key)
}

func (w *memoryWriter) Set(key, value []byte) { w.put(key, normalizeValue(value)) }

func (w *memoryWriter) Delete(key []byte) { w.put(key, nil) }

func (w *memoryWriter) put(key, value []byte) {
	w.countOperation()
	w.undoLog = append(w.undoLog, w.store.active.put(key, value))
}
