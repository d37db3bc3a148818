package fragment

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync/atomic"
)

const (
	// filterBitsPerKey gives about 1% of false positives in a full filter.
	filterBitsPerKey = 12
	filterProbeCount = 4
	// The filters may take 1/filterDivisor of the live data, which is 400 MB of 26 TB, or else an eighth of the cache.
	filterDivisor = 1 << 16
	// minFilterCount is the least number of groups among which the filters' fixed headroom is divided.
	minFilterCount = 64
	// filterPageSize is the number of keys that a rebuild reads with one iterator.
	filterPageSize = 1 << 16
)

// keyFilter is a Bloom filter of those keys of one placement group that may not be cached, with all bits of a key in
// one word. Nearly every put has a new key, for which it saves the lookup in Pebble. Deleted keys stay in it, so it is
// rebuilt when it is full.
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
		if word.Or(mask)&mask != mask {
			f.remainingCount.Add(-1)
		}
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

// groupFilters holds the filter of a group. Groups are rebuilt one at a time, so a rebuild needs little memory.
type groupFilters struct {
	// current is nil from Open until the first rebuild has ended. next is set during a rebuild.
	current, next *keyFilter
}

func (f *groupFilters) needsRebuild() bool {
	return f.next == nil && (f.current == nil || f.current.remainingCount.Load() < 0)
}

// excludesKey reports whether the filters prove that a key which is not cached is absent. The caller holds the mutex.
func (s *Store) excludesKey(group uint32, hash keyHash) bool {
	filters := s.filters[group]
	return filters == nil || filters.current.excludesKey(hash)
}

// addToFilters records a present key that leaves the cache. The caller holds the mutex.
func (s *Store) addToFilters(key Key) {
	filters, hash := s.filters[key.Group], s.hashKey(key)
	if filters == nil {
		filters = &groupFilters{current: newKeyFilter(s.getFilterSize(key.Group))}
		s.filters[key.Group] = filters
	}
	filters.current.addKey(hash)
	filters.next.addKey(hash)
	if filters.needsRebuild() {
		s.filterNeeded.notify()
	}
}

// getFilterSize returns the capacity of a group's next filter, and its share of the memory. The caller holds the mutex.
func (s *Store) getFilterSize(group uint32) (keyCount, maxBytes int64) {
	total, headroom := s.counters.sumGroups(), 8*int64(s.cache.maxChangeCount)
	keyCount = s.counters.getGroup(group).FragmentCount*3/2 + headroom/int64(max(len(s.filters), minFilterCount))
	share := float64(keyCount) / float64(total.FragmentCount*3/2+headroom)
	return keyCount, int64(share * float64(max(s.options.CacheBytes/8, total.LiveBytes/filterDivisor)))
}

func (s *Store) runFilterBuilder(ctx context.Context) error {
	for {
		for _, group := range s.listStaleFilters() {
			if err := cmp.Or(s.rebuildFilter(ctx, group), ctx.Err()); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.filterNeeded:
		}
	}
}

func (s *Store) listStaleFilters() (groups []uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for group, filters := range s.filters {
		if filters.needsRebuild() {
			groups = append(groups, group)
		}
	}
	return groups
}

// rebuildFilter replaces a group's filter. The scan finds the keys that had left the cache when the rebuild began,
// and addToFilters adds the later ones.
func (s *Store) rebuildFilter(ctx context.Context, group uint32) error {
	s.mutex.Lock()
	filters := s.filters[group]
	keyCount, maxBytes := s.getFilterSize(group)
	s.mutex.Unlock()
	if filters == nil {
		return nil
	}
	next := newKeyFilter(keyCount, maxBytes)
	s.mutex.Lock()
	filters.next = next
	s.mutex.Unlock()

	for after, count := []byte(nil), filterPageSize; count == filterPageSize; {
		count = 0
		err := s.scanIndex(encodeGroupPrefix(group), after, func(key, _ []byte) (bool, error) {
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
	filters.current, filters.next = next, nil
	return nil
}
