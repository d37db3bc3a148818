package kv

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Reader reads one state of a Store. It is valid only during the View or Update that supplied it.
// The slices that it returns are immutable and may be kept. An I/O error unwinds the caller and is
// returned by View or Update, so it is never mistaken for an absent key.
type Reader interface {
	// Get returns the value of key, or nil if key is absent.
	Get(key []byte) []byte
	// Scan visits the keys in [lower, upper) in ascending order until visit returns false. A nil
	// upper is unbounded. Scan bypasses the cache, and steps over recently deleted keys one by one.
	Scan(lower, upper []byte, visit func(key, value []byte) bool)
}

// DetachedScan must be called exactly once, before the DB is closed.
type DetachedScan func(visit func(key, value []byte) bool) error

// Writer is a Reader that sees its own writes. It must not be written during a Scan.
type Writer interface {
	Reader
	// Set copies key and takes ownership of value. An empty or nil value reads as non-nil.
	Set(key, value []byte)
	// Delete removes key if it is present.
	Delete(key []byte)
}

// Store is the state of one Raft group. It is safe for concurrent use.
type Store struct {
	db    *DB
	group uint32

	mutex   sync.RWMutex
	active  *buffer
	applied position

	// layerMutex is taken after mutex when the following fields change, so either permits reading them.
	layerMutex sync.RWMutex
	frozen     *buffer // empty unless a write-back is running
	cacheOwner uint64  // replaced by a restore, which invalidates the cached values
	// writeBackCount is the number of write-backs that have finished.
	writeBackCount uint64

	// appliedMutex is held too when applied changes, so either mutex permits reading it.
	appliedMutex sync.Mutex
	// attempt is the state of the running TryUpdate.
	attempt memoryWriter

	// closeMutex keeps Pebble open for a Prefetch. It is taken before mutex.
	closeMutex sync.RWMutex
	missCount  atomic.Uint64

	written position // the applied position in Pebble; guarded by DB.writeLock
}

func loadStore(db *DB, group uint32) *Store {
	store := &Store{db: db, group: group, active: newBuffer(0), frozen: newBuffer(0), cacheOwner: db.lastID.Add(1)}
	if db.Err() != nil {
		return store
	}
	record, err := store.readPebble(sectionApplied, nil)
	if record != nil {
		store.applied, err = decodePosition(record)
	}
	if err != nil {
		db.fail(fmt.Errorf("load group %d: %w", group, err))
	}
	store.written = store.applied
	return store
}

// Applied returns the position of the last Update or restore, or zeros for a new Store. It waits for neither.
func (s *Store) Applied() (index, term uint64) {
	s.appliedMutex.Lock()
	defer s.appliedMutex.Unlock()
	return s.applied.index, s.applied.term
}

// setApplied requires mutex.
func (s *Store) setApplied(applied position) {
	s.appliedMutex.Lock()
	defer s.appliedMutex.Unlock()
	s.applied = applied
}

// View calls read with the current state. Updates wait until read returns.
func (s *Store) View(read func(Reader) error) (err error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if err := s.db.Err(); err != nil {
		return err
	}
	defer s.recoverReadFailure(&err, false)
	return read(reader{s})
}

// Update atomically applies the writes of write and records the applied position. It blocks while
// the write buffers are full.
func (s *Store) Update(appliedIndex, appliedTerm uint64, write func(Writer)) error {
	if err := s.db.waitForBufferSpace(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.runUpdate(position{appliedIndex, appliedTerm}, writer{reader{s}}, write)
}

// runUpdate requires mutex.
func (s *Store) runUpdate(applied position, tx Writer, write func(Writer)) (err error) {
	if err := s.db.Err(); err != nil {
		return err
	}
	defer s.recoverReadFailure(&err, true)
	previousSize := s.active.size
	write(tx)
	s.setApplied(applied)
	s.db.addDirtyBytes(s.active.size - previousSize)
	return nil
}

// readFailure is the panic value that unwinds the callback of a View or Update.
type readFailure struct{ err error }

func (s *Store) recoverReadFailure(err *error, isUpdate bool) {
	switch value := recover().(type) {
	case nil:
	case wouldBlock:
		*err = ErrWouldBlock
	case readFailure:
		*err = s.failRead(value.err)
	default:
		if isUpdate {
			s.db.fail(fmt.Errorf("panic in group %d: %v", s.group, value)) // A partial Update is never written.
		}
		panic(value)
	}
}

// failRead fails the DB with the error of a read, and returns the DB's error.
func (s *Store) failRead(err error) error {
	s.db.fail(fmt.Errorf("read group %d: %w", s.group, err))
	return s.db.Err()
}

func (s *Store) readPebble(section byte, key []byte) ([]byte, error) {
	value, closer, err := s.db.pebble.Get(appendKey(make([]byte, 0, prefixSize+len(key)), s.group, section, key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

// getFromMemory requires mutex.
func (s *Store) getFromMemory(key []byte) (value []byte, ok bool) {
	hash := hashKey(key)
	if value, ok = s.active.get(hash, key); ok {
		return value, true
	}
	return s.getFromLowerLayers(hash, key)
}

// getFromLowerLayers reads the frozen buffer and the cache. It requires mutex or layerMutex.
func (s *Store) getFromLowerLayers(hash uint64, key []byte) (value []byte, ok bool) {
	if value, ok = s.frozen.get(hash, key); ok {
		return value, true
	}
	return s.db.cache.get(s.cacheOwner, hash, key)
}

func (s *Store) getFromPebble(key []byte) []byte {
	value, err := s.readPebble(sectionData, key)
	if err != nil {
		panic(readFailure{err})
	}
	return value
}

type reader struct{ store *Store }

func (r reader) Get(key []byte) []byte {
	s := r.store
	value, isInMemory := s.getFromMemory(key)
	if !isInMemory {
		s.missCount.Add(1)
		// The key is in neither buffer and the lock is held, so no write-back can race with this fill.
		value = s.getFromPebble(key)
		s.db.cache.put(s.cacheOwner, key, value)
	}
	return value
}

func isEmptyRange(lower, upper []byte) bool { return upper != nil && bytes.Compare(lower, upper) >= 0 }

func (r reader) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	if s := r.store; !isEmptyRange(lower, upper) {
		r.scanPebble(lower, upper, visit, s.active.newCursor(lower, upper), s.frozen.newCursor(lower, upper))
	}
}

// scanPebble scans the records of Pebble, shadowed by those of buffers.
func (r reader) scanPebble(lower, upper []byte, visit func(key, value []byte) bool, buffers ...cursor) {
	iterator := r.newIterator(lower, upper)
	defer iterator.Close()
	if err := mergeCursors(visit, append(buffers, newPebbleCursor(iterator))...); err != nil {
		panic(readFailure{err})
	}
}

// DetachScan prepares a Scan that can run after the View that supplied view has ended, and so delays no
// Update. The scan reads the state of that View.
func DetachScan(view Reader, lower, upper []byte) DetachedScan {
	if isEmptyRange(lower, upper) {
		return func(func(key, value []byte) bool) error { return nil }
	}
	r := view.(reader)
	s, iterator := r.store, r.newIterator(lower, upper)
	active, frozen := s.active.copyRange(lower, upper), s.frozen.copyRange(lower, upper)
	return func(visit func(key, value []byte) bool) error {
		defer iterator.Close()
		if err := mergeCursors(visit, active, frozen, newPebbleCursor(iterator)); err != nil {
			return s.failRead(err)
		}
		return nil
	}
}

func (r reader) newIterator(lower, upper []byte) *pebble.Iterator {
	var options pebble.IterOptions
	options.LowerBound, options.UpperBound = getBounds(r.store.group, lower, upper)
	iterator, err := r.store.db.pebble.NewIter(&options)
	if err != nil {
		panic(readFailure{err})
	}
	return iterator
}

type writer struct{ reader }

func (w writer) Set(key, value []byte) { w.store.active.put(key, normalizeValue(value)) }

func (w writer) Delete(key []byte) { w.store.active.put(key, nil) }

// normalizeValue returns what Get returns after a Set of value.
func normalizeValue(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return slices.Clip(value) // An append to the result of Get must copy it.
}
