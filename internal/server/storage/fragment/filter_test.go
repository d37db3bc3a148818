package fragment

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func useTinyCache(options *Options) { options.CacheBytes = 32 << 10 }

func isExcluded(s *Store, key Key) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.excludesKey(key.Group, s.hashKey(key))
}

// evictEntries commits the cache and empties it.
func evictEntries(t *testing.T, s *Store) {
	require.NoError(t, s.publishChanges(isAlwaysNeeded))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.cache.slotCount > 0 {
		require.True(t, s.cache.evictSlot())
	}
}

// The counters are those of a server with 26 TB in 150 million fragments. One group's filter is then filled.
func TestFiltersOfLargeServerAreAccurateAndBounded(t *testing.T) {
	const groupCount, fragmentsPerGroup, probeCount = 75, 2_000_000, 100_000
	s := &Store{options: Options{CacheBytes: DefaultCacheBytes}, counters: newCounters()}
	setFragmentCount := func(count int64) {
		for group := range uint32(groupCount) {
			s.counters.getGroup(group).GroupStats = GroupStats{LiveBytes: int64(26e12) / groupCount, FragmentCount: count}
		}
	}
	setFragmentCount(fragmentsPerGroup)
	filter, random := newKeyFilter(s.getFilterSize(0)), rand.NewPCG(1, 0)
	for filter.remainingCount.Load() > 0 {
		filter.addKey(keyHash(random.Uint64()))
	}
	falsePositiveCount := 0
	for range probeCount {
		if !filter.excludesKey(keyHash(random.Uint64())) {
			falsePositiveCount++
		}
	}
	t.Logf("%d MB in all, %d false positives in %d", groupCount*8*len(filter.words)/1e6, falsePositiveCount, probeCount)
	require.Less(t, falsePositiveCount, probeCount/50)

	setFragmentCount(40 * fragmentsPerGroup)
	require.Less(t, groupCount*8*len(newKeyFilter(s.getFilterSize(0)).words), 400_000_000)
}

func TestFilterKeepsStoredKeysAcrossRebuilds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fragmentCount = 600
		s := openStore(t, vfs.NewMem(), useTinyCache)
		var puts sync.WaitGroup
		for id := range fragmentCount {
			puts.Go(func() { assert.NoError(t, putBlocks(s, newRange(id, 0, 1), false)) })
			if id%20 == 0 {
				puts.Wait()
			}
		}
		puts.Wait()
		synctest.Wait()
		for id := range fragmentCount {
			requireReadable(t, s, newRange(id, 0, 1))
		}

		var falsePositiveCount int
		for id := range 1000 {
			if !isExcluded(s, newRange(fragmentCount+id, 0, 1).Key()) {
				falsePositiveCount++
			}
		}
		require.Less(t, falsePositiveCount, 60, "the filter has not grown with the index")
	})
}

func TestFilterRebuildKeepsKeysThatAreNotInPebble(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pause atomic.Pointer[chan struct{}]
		s := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
				if resume := pause.Load(); resume != nil {
					<-*resume
				}
			}
			return nil
		})))
		flushed, cached, concurrent := newRange(1, 0, 1), newRange(4, 0, 1), newRange(7, 0, 1) // of one group
		mustPut(t, s, flushed)
		require.NoError(t, s.Checkpoint())
		evictEntries(t, s)
		synctest.Wait()
		mustPut(t, s, cached)

		resume, result := make(chan struct{}), make(chan error, 1)
		pause.Store(&resume)
		go func() { result <- s.rebuildFilter(t.Context(), flushed.Group) }()
		synctest.Wait()
		mustPut(t, s, concurrent)
		evictEntries(t, s)
		require.Empty(t, result, "the scan has not been paused")
		close(resume)
		require.NoError(t, <-result)
		requireReadable(t, s, flushed, cached, concurrent)
	})
}
