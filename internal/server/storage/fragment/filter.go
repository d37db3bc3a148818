package fragment

import (
	"context"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync/atomic"
)

const (
	// filterBitsPerKey gives about 1% of false positives in a full filter.
	filterBitsPerKey = 12
	filterProbeCount = 4
	// filterPageSize is the number of keys that a rebuild reads with one iterator.
	filterPageSize = 1 << 16
)

// keyHash is the hash of a Key under the store's random seed.
type keyHash uint64

func (s *Store) hashKey(key Key) keyHash { return keyHash(maphash.Comparable(s.hashSeed, key)) }

// keyFilter is a Bloom filter of the keys of all fragments, with all bits of a key in one word.
// Nearly every put has a new key, for which it saves the lookups in the cache and in Pebble.
// Deleted keys stay in it, so it is rebuilt when it is full.
type keyFilter struct {
	words []atomic.Uint64
	// remainingCount is the number of keys that can be added until the filter is full.
	remainingCount atomic.Int64
}

func newKeyFilter(keyCount, maxBytes int64) *keyFilter {
	f := &keyFilter{words: make([]atomic.Uint64, min(keyCount*filterBitsPerKey/8, maxBytes)/8+1)}
	f.remainingCount.Store(keyCount)
	return f
}

func (f *keyFilter) locateBits(hash keyHash) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(uint64(hash), uint64(len(f.words)))
	for probe := range filterProbeCount {
		mask |= 1 << (hash >> (6 * probe) % 64)
	}
	return &f.words[index], mask
}

// addKey does nothing to a nil filter.
func (f *keyFilter) addKey(hash keyHash) {
	if f != nil {
		word, mask := f.locateBits(hash)
		word.Or(mask)
		f.remainingCount.Add(-1)
	}
}

// excludesKey reports whether the key was never added. A nil filter excludes nothing.
func (f *keyFilter) excludesKey(hash keyHash) bool {
	if f == nil {
		return false
	}
	word, mask := f.locateBits(hash)
	return word.Load()&mask != mask
}

// addToFilters records a key that has become present. The caller holds the mutex.
func (s *Store) addToFilters(hash keyHash) {
	s.filter.addKey(hash)
	s.nextFilter.addKey(hash)
	if s.filter != nil && s.nextFilter == nil && s.filter.remainingCount.Load() < 0 {
		s.filterNeeded.notify()
	}
}

func (s *Store) runFilterBuilder(ctx context.Context) error {
	for {
		if err := s.rebuildFilter(ctx); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.filterNeeded:
		}
	}
}

// rebuildFilter replaces the filter. The scan finds the keys that were present when the rebuild began,
// and addToFilters adds the later ones.
func (s *Store) rebuildFilter(ctx context.Context) error {
	next := newKeyFilter(s.GetStats().FragmentCount*3/2+8*int64(s.cache.maxGenerationSize), s.options.CacheBytes/8)
	s.mutex.Lock()
	s.nextFilter = next
	s.mutex.Unlock()
	if err := s.publishChanges(isAlwaysNeeded); err != nil {
		return err
	}

	for after, count := []byte(nil), filterPageSize; count == filterPageSize; {
		count = 0
		err := s.scanIndex([]byte{fragmentTable}, after, func(key, _ []byte) (bool, error) {
			next.addKey(s.hashKey(decodeKey(key[1:])))
			if count++; count < filterPageSize {
				return true, nil
			}
			after = slices.Clone(key)
			return false, ctx.Err()
		})
		if err != nil {
			return err
		}
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.filter, s.nextFilter = next, nil
	return nil
}
