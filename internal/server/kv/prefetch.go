package kv

import "sync/atomic"

const (
	// prefetchWorkerCount is the number of reads that StartPrefetch keeps in flight for all Stores together.
	prefetchWorkerCount = 64
	maxQueuedPrefetches = 1024
)

// GetMissCount returns the number of calls to Get that have read from Pebble, except for those of Prefetch.
func (s *Store) GetMissCount() uint64 { return s.missCount.Load() }

// Prefetch loads what read reads into the caches, for a following View or Update, which also returns any I/O
// error. It runs beside an Update, and delays none while it waits for the disk. In exchange, each call to the Reader
// can see another state, and can miss recent writes.
func (s *Store) Prefetch(read func(Reader)) { s.runPrefetch(read) }

// StartPrefetch runs Prefetch for each index below count, which is positive, concurrently and in the background.
// It blocks while the queue is full.
func (s *Store) StartPrefetch(count int, read func(reader Reader, index int)) (wait func()) {
	var finishedCount atomic.Int64
	done := make(chan struct{})
	for index := range count {
		prefetch := func() {
			s.missCount.Add(s.runPrefetch(func(reader Reader) { read(reader, index) }))
			if finishedCount.Add(1) == int64(count) {
				close(done)
			}
		}
		select {
		case s.db.prefetchQueue <- prefetch:
		case <-s.db.alive.Done():
		}
	}
	return func() {
		select {
		case <-done:
		case <-s.db.alive.Done():
		}
	}
}

func (db *DB) runPrefetchWorker() {
	for {
		select {
		case prefetch := <-db.prefetchQueue:
			prefetch()
		case <-db.alive.Done():
			return
		}
	}
}

type prefetchReader struct {
	store     *Store
	missCount uint64
}

func (s *Store) runPrefetch(read func(Reader)) (missCount uint64) {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.db.Err() != nil {
		return 0
	}
	defer s.recoverReadFailure(new(error), false)
	r := &prefetchReader{store: s}
	read(r)
	return r.missCount
}

func (r *prefetchReader) Get(key []byte) []byte {
	s, hash := r.store, hashKey(key)
	if s.mutex.TryRLock() {
		value, isBuffered := s.active.get(hash, key)
		if s.mutex.RUnlock(); isBuffered {
			return value
		}
	}
	s.layerMutex.RLock()
	value, isInMemory := s.getFromLowerLayers(hash, key)
	cacheOwner, writeBackCount := s.cacheOwner, s.writeBackCount
	s.layerMutex.RUnlock()
	if isInMemory {
		return value
	}
	r.missCount++
	value = s.getFromPebble(key)

	s.layerMutex.RLock()
	defer s.layerMutex.RUnlock()
	// A write-back that has finished since, or that is copying key, may have cached a newer value.
	if _, isFrozen := s.frozen.get(hash, key); !isFrozen && s.writeBackCount == writeBackCount {
		s.db.cache.put(cacheOwner, key, value)
	}
	return value
}

func (r *prefetchReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	if !isEmptyRange(lower, upper) {
		reader{r.store}.scanPebble(lower, upper, visit)
	}
}
