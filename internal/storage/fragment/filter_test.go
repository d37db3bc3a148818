package fragment

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func useTinyCache(options *Options) { options.CacheBytes = 32 << 10 }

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
			if !s.filter.Load().excludesKey(s.hashKey(newRange(fragmentCount+id, 0, 1).Key())) {
				falsePositiveCount++
			}
		}
		require.Less(t, falsePositiveCount, 60, "the filter has not grown with the index")
	})
}

func TestFilterRebuildKeepsKeysCommittedAfterItsScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, vfs.NewMem(), useTinyCache)
		synctest.Wait()
		mustPut(t, s, newRange(1, 0, 1))

		// The lock is granted in order: the rebuild starts, the checkpoint commits, the rebuild ends.
		var tasks sync.WaitGroup
		s.checkpointLock.acquire()
		tasks.Go(func() { assert.NoError(t, s.rebuildFilter(t.Context())) })
		synctest.Wait()
		tasks.Go(func() {
			s.checkpointLock.acquire()
			defer s.checkpointLock.release()
			synctest.Wait()
			assert.NoError(t, s.commitGeneration(isAlwaysNeeded))
		})
		synctest.Wait()
		s.checkpointLock.release()
		tasks.Wait()
		require.False(t, s.filter.Load().excludesKey(s.hashKey(newRange(1, 0, 1).Key())))
	})
}
