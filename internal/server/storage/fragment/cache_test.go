package fragment

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

func generateEntry(random *rand.Rand) (e entry) {
	if random.IntN(3) == 0 {
		return entry{}
	}
	for index := range 1 + random.IntN(5)/4 {
		stored := NewBitmap(128*index+random.IntN(60), 3+random.IntN(66))
		live := stored.AndNot(NewBitmap(stored.findFirst()+random.IntN(3), random.IntN(2)))
		e.locations = append(e.locations, location{segmentlog.Position{Segment: random.Uint64(), Offset: random.Uint32()}, stored, live})
	}
	if random.IntN(2) == 0 {
		e.unconfirmed, e.operation, e.putTime = e.getLocated(), testOperation, random.Int64()
	}
	e.damaged = NewBitmap(255, random.IntN(8)/7)
	return e
}

// The hashes collide often. committed stands for Pebble, and commits overlap with changes and evictions.
func TestCacheAndCommittedEntriesMatchModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	expected, committed, evictionCount := map[Key]entry{}, map[Key]entry{}, 0
	var c cache
	c.initialize(new(sync.Mutex), 0, func(key Key) {
		evictionCount++
		require.Equal(t, expected[key], committed[key])
	})
	var snapshot map[Key]entry
	var copies []slotCopy
	var cursor uint
	for range 50_000 {
		key := Key{Window: random.Uint64N(200)}
		hash := keyHash(key.Window % 50 * 0x9e3779b9)
		switch choice := random.IntN(20); {
		case snapshot == nil && (choice == 0 || c.isFull()):
			c.beginCommit(time.Time{})
			snapshot, copies, cursor = maps.Clone(expected), nil, 0
		case snapshot != nil && (choice < 3 || c.isFull()):
			page := c.copyCommitted(nil, &cursor)
			if copies = append(copies, page...); len(page) > 0 {
				continue
			}
			for _, copied := range copies {
				previous := committed[copied.key]
				require.Equal(t, previous.getFlags(), copied.committedFlags)
				if committed[copied.key] = copied.unpackEntry(nil); copied.large != nil {
					committed[copied.key] = *copied.large
				} else if copied.flags == 0 {
					delete(committed, copied.key)
				}
			}
			require.True(t, reflect.DeepEqual(snapshot, committed))
			c.finishCommit()
			snapshot = nil
		default:
			index := c.findSlot(hash, &key)
			if index == noSlot {
				index = c.addEntry(hash, &key, new(committed[key]))
			}
			require.Equal(t, expected[key], c.getEntry(index, nil))
			if expected[key] = generateEntry(random); len(expected[key].locations) == 0 {
				delete(expected, key)
			}
			c.setEntry(index, new(expected[key]))
			require.LessOrEqual(t, c.slotCount, c.maxSlotCount)
		}
	}
	require.Greater(t, evictionCount, 1000)
}

func TestCheckpointsDoNotEmptyCache(t *testing.T) {
	s := openStore(t, vfs.NewMem())
	for id := range 6 {
		mustPut(t, s, newRange(id, 0, 1))
		require.NoError(t, s.Checkpoint())
	}
	key := newRange(0, 0, 1).Key()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	require.NotEqual(t, noSlot, s.cache.findSlot(s.hashKey(key), &key))
}

func TestShortLivedFragmentLeavesNoTraceInIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, r := openStore(t, vfs.NewMem()), newRange(1, 0, 2)
		mustPut(t, s, r)
		time.Sleep(time.Second)
		orphans, err := s.ListUnconfirmed(nil, time.Now(), 10)
		require.NoError(t, err)
		require.Len(t, orphans, 1)
		mustApply(t, s, Confirm, r)
		mustApply(t, s, Delete, r)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		require.Zero(t, s.cache.commitCount)
		require.Zero(t, s.cache.slotCount)
	})
}

func TestTryPutDeclinesInsteadOfReadingIndex(t *testing.T) {
	memory, r := vfs.NewMem(), newRange(1, 0, 1)
	s := openStore(t, memory)
	mustPut(t, s, r)
	require.NoError(t, s.Close())
	s, result := openStore(t, memory), make(chan error, 1)
	tryPut := func() bool {
		return s.TryPut(r, testOperation, generateBlocks(r), false, func(err error) { result <- err })
	}
	require.False(t, tryPut())
	require.Empty(t, result)
	requireReadable(t, s, r)
	require.True(t, tryPut())
	require.NoError(t, <-result)
}
