package kv

import (
	"sync"
	"sync/atomic"
)

// prefetchConcurrency is the number of reads that one Prefetch keeps in flight.
const prefetchConcurrency = 8

// GetMissCount returns the number of calls to Get that have read from Pebble.
func (s *Store) GetMissCount() uint64 { return s.missCount.Load() }

// Prefetch calls read for each index below count, in concurrent Views, so that a following Update
// finds the same keys in the cache. That Update returns any I/O error.
func (s *Store) Prefetch(count int, read func(reader Reader, index int)) {
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	for range min(count, prefetchConcurrency) {
		workers.Go(func() {
			_ = s.View(func(reader Reader) error {
				for index := int(startedCount.Add(1)) - 1; index < count; index = int(startedCount.Add(1)) - 1 {
					read(reader, index)
				}
				return nil
			})
		})
	}
	workers.Wait()
}
