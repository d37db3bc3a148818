package fragment

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	modelFragmentCount = 60
	modelBlockCount    = 12
)

type modelFragment struct{ live, unconfirmed, damaged Bitmap }

// model is the expected state of a store, by test fragment ID.
type model map[int]modelFragment

func (m model) put(id int, blocks Bitmap) {
	f := m[id]
	m[id] = modelFragment{live: f.live.Or(blocks), unconfirmed: f.unconfirmed.Or(blocks), damaged: f.damaged.AndNot(blocks)}
}

func (m model) remove(id int, blocks Bitmap) {
	f := m[id]
	m[id] = modelFragment{live: f.live.AndNot(blocks), unconfirmed: f.unconfirmed.AndNot(blocks), damaged: f.damaged.AndNot(blocks)}
}

func readModel(t *testing.T, s *Store) model {
	m := model{}
	for id := range modelFragmentCount {
		info, err := s.GetInfo(newRange(id, 0, 1).Key())
		require.NoError(t, err)
		m[id] = modelFragment{info.Live, info.Unconfirmed, info.Damaged}
	}
	return m
}

// listAll pages through a listing.
func listAll(t *testing.T, list func(after *Key, limit int) ([]Info, error)) (keys []Key) {
	for after := (*Key)(nil); ; after = &keys[len(keys)-1] {
		page, err := list(after, 7)
		require.NoError(t, err)
		for _, info := range page {
			keys = append(keys, info.Key)
		}
		if len(page) < 7 {
			return keys
		}
	}
}

// verify compares the entries, data, listings and counters of s with the model.
func (m model) verify(t *testing.T, s *Store) {
	require.Equal(t, m, readModel(t, s))
	var present, unconfirmed, damaged []Key
	digests := map[uint32]format.Digest{}
	var liveBytes int64
	for id, f := range m {
		key := newRange(id, 0, 1).Key()
		requireReadable(t, s, slices.Collect(key.Ranges(f.live))...)
		digests[key.Group] += key.GetDigest(f.live.AndNot(f.unconfirmed))
		liveBytes += int64(f.live.Count()) * format.SealedBlockSize
		for list, blocks := range map[*[]Key]Bitmap{&present: f.live.Or(f.damaged), &unconfirmed: f.unconfirmed, &damaged: f.damaged} {
			if !blocks.IsEmpty() {
				*list = append(*list, key)
				slices.SortFunc(*list, func(a, b Key) int { return bytes.Compare(appendKey(nil, a), appendKey(nil, b)) })
			}
		}
	}
	for group, expected := range digests {
		digest, err := s.GetDigest(group)
		require.NoError(t, err)
		require.Equal(t, expected, digest, "group %d", group)
	}
	require.Equal(t, damaged, listAll(t, s.ListDamaged))
	require.Equal(t, unconfirmed, listAll(t, func(after *Key, limit int) ([]Info, error) {
		return s.ListUnconfirmed(after, time.Now().Add(time.Second), limit)
	}))
	groups := slices.Sorted(maps.Keys(s.GetGroupStats()))
	var listed []Key
	for _, group := range groups {
		listed = append(listed, listAll(t, func(after *Key, limit int) ([]Info, error) { return s.ListGroup(group, after, limit) })...)
	}
	require.Equal(t, present, listed)
	stats := s.GetStats()
	require.Equal(t, []int64{liveBytes, int64(len(present)), int64(len(unconfirmed)), int64(len(damaged))},
		[]int64{stats.LiveBytes, stats.FragmentCount, stats.UnconfirmedCount, stats.DamagedCount})
}

// runRandomStep applies one random call to s and m.
func (m model) runRandomStep(t *testing.T, s *Store, random *rand.Rand) {
	id, first := random.IntN(modelFragmentCount), random.IntN(modelBlockCount)
	r := newRange(id, first, 1+random.IntN(modelBlockCount-first))
	f, blocks := m[id], r.Blocks()
	switch choice := random.IntN(100); {
	case choice < 35:
		// Concurrent duplicates both reach the log.
		results := make(chan error, 2)
		putCount := 1 + random.IntN(4)/3
		for range putCount {
			s.Put(r, testOperation, generateBlocks(r), false, func(err error) { results <- err })
		}
		for range putCount {
			require.NoError(t, <-results)
		}
		m.put(id, blocks)
	case choice < 50:
		missing, err := s.Apply([]Change{{Kind: Confirm, Key: r.Key(), Blocks: blocks}})
		require.NoError(t, err)
		if expected := blocks.AndNot(f.live); expected.IsEmpty() {
			require.Empty(t, missing)
		} else {
			require.Equal(t, []Change{{Kind: Confirm, Key: r.Key(), Blocks: expected}}, missing)
		}
		f.unconfirmed = f.unconfirmed.AndNot(blocks)
		m[id] = f
	case choice < 75:
		mustApply(t, s, []ChangeKind{Delete, Erase}[choice%2], r)
		m.remove(id, blocks)
	case choice < 78:
		require.NoError(t, s.MarkDamaged(r))
		m[id] = modelFragment{f.live.AndNot(blocks), f.unconfirmed.AndNot(blocks), f.damaged.Or(f.live.And(blocks))}
	case choice < 80:
		mustApply(t, s, Erase, slices.Collect(r.Key().Ranges(f.damaged.And(blocks)))...)
		m.remove(id, f.damaged.And(blocks))
	case choice < 94:
		var expected error
		if !blocks.And(f.damaged).IsEmpty() {
			expected = errcode.Corrupt
		} else if !blocks.AndNot(f.live).IsEmpty() {
			expected = errcode.DataMissing
		}
		require.ErrorIs(t, readBlocks(s, r), expected)
	case choice < 96:
		require.NoError(t, s.Compact(t.Context()))
	case choice < 99:
		time.Sleep(reclaimInterval)
	default:
		m.verify(t, s)
	}
}

// TestModelWithCrashes runs random calls and crashes before a random file operation, in whichever
// goroutine, keeping a random subset of the unsynced pages.
func TestModelWithCrashes(t *testing.T) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { runModelWithCrashes(t, rand.New(rand.NewPCG(seed, 1))) })
		})
	}
}

func runModelWithCrashes(t *testing.T, random *rand.Rand) {
	disk := vfs.NewCrashableMem()
	var beforeCrash, afterCrash model // the states around the step in which the crash happened
	for range 6 {
		var crashed atomic.Pointer[vfs.MemFS]
		var countdown atomic.Int64
		countdown.Store(1 + random.Int64N(500))
		config := vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: rand.New(rand.NewPCG(random.Uint64(), 2))}
		var operationLock sync.Mutex // keeps other goroutines from going on between the clone and its publication
		s := openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			operationLock.Lock()
			defer operationLock.Unlock()
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && countdown.Add(-1) == 0 {
				crashed.Store(disk.CrashClone(config))
			}
			return nil
		})), func(options *Options) { options.CacheBytes = 64 << 10 })

		m := readModel(t, s)
		for id, f := range beforeCrash {
			require.Empty(t, f.live.And(afterCrash[id].live).AndNot(m[id].live), "fragment %d lost blocks", id)
		}
		m.verify(t, s)
		if crashed.Load() == nil {
			for crashed.Load() == nil {
				beforeCrash = maps.Clone(m)
				m.runRandomStep(t, s, random)
			}
			afterCrash = m
		}
		m.verify(t, s)
		require.NoError(t, s.Close())
		reopened := openStore(t, disk)
		m.verify(t, reopened)
		require.NoError(t, reopened.Close())
		disk = crashed.Load()
	}
}

// TestConcurrentUse races puts, reads and deletions with compaction, recycling and cache rotation.
func TestConcurrentUse(t *testing.T) {
	s := openStore(t, vfs.NewMem(), func(options *Options) { options.CacheBytes = 128 << 10 })
	var workers, compaction sync.WaitGroup
	var isDone atomic.Bool
	compaction.Go(func() {
		for !isDone.Load() {
			if _, err := s.runReclaimRound(t.Context(), false); err != nil {
				t.Error(err)
			}
		}
	})
	const workerCount, putCount, liveCount = 4, 400, 10
	for worker := range workerCount {
		workers.Go(func() {
			for id := worker * putCount; id < (worker+1)*putCount; id++ {
				err := putBlocks(s, newRange(id, 0, 4), false)
				if oldID := id - liveCount; oldID >= worker*putCount && err == nil {
					key := newRange(oldID, 0, 1).Key()
					_, err = s.Apply([]Change{{Kind: Erase, Key: key, Blocks: NewBitmap(0, 2)}})
					err = cmp.Or(err, readBlocks(s, newRange(oldID, 2, 2)))
					_, deleteErr := s.Apply([]Change{{Kind: Delete, Key: key, Blocks: NewBitmap(2, 2)}})
					err = cmp.Or(err, deleteErr)
				}
				if err != nil {
					t.Errorf("fragment %d: %v", id, err)
					return
				}
			}
		})
	}
	workers.Wait()
	isDone.Store(true)
	compaction.Wait()
	require.NoError(t, cmp.Or(s.Compact(t.Context()), s.Scrub(t.Context())))
	stats := s.GetStats()
	require.EqualValues(t, workerCount*liveCount*4*format.SealedBlockSize, stats.LiveBytes)
	require.Zero(t, stats.DamagedCount)
	require.Zero(t, stats.GarbageBytes)
}
