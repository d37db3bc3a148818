package fragment

import (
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

func getFilter(s *Store) *keyFilter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.filter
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
			if !getFilter(s).excludesKey(s.hashKey(newRange(fragmentCount+id, 0, 1).Key())) {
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
		flushed, cached, concurrent := newRange(1, 0, 1), newRange(2, 0, 1), newRange(3, 0, 1)
		mustPut(t, s, flushed)
		require.NoError(t, s.Checkpoint())
		synctest.Wait()
		mustPut(t, s, cached)

		resume, result := make(chan struct{}), make(chan error, 1)
		pause.Store(&resume)
		go func() { result <- s.rebuildFilter(t.Context()) }()
		synctest.Wait()
		mustPut(t, s, concurrent)
		require.Empty(t, result, "the scan has not been paused")
		close(resume)
		require.NoError(t, <-result)
		requireReadable(t, s, flushed, cached, concurrent)
	})
}
