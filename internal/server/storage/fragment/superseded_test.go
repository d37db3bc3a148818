package fragment

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Each seed supersedes, deletes and puts again at random, and then compares the store after a power loss with a model.
func TestCheckpointOmitsOnlySupersededFragments(t *testing.T) {
	omittedCount := 0
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0))
			s, superseded := openStore(t, memory), map[int]Bitmap{}
			m := readModel(t, s)
			for range 150 {
				id, first := random.IntN(modelFragmentCount), random.IntN(3)
				r := newRange(id, first, 1+random.IntN(3-first))
				switch choice := random.IntN(20); {
				case choice < 8:
					superseded[id] = superseded[id].And(m[id].live)
					mustPut(t, s, r)
					mustApply(t, s, Confirm, r)
					m[id] = modelFragment{live: m[id].live.Or(r.Blocks())}
				case choice < 16:
					_, err := s.Apply([]Change{{Kind: Supersede, Key: r.Key(), Blocks: r.Blocks()}})
					require.NoError(t, err)
					superseded[id] = superseded[id].Or(r.Blocks())
				case choice < 19:
					mustApply(t, s, Delete, r)
					m.remove(id, r.Blocks())
				case random.IntN(2) == 0:
					require.NoError(t, s.Compact(t.Context()))
				}
			}
			require.NoError(t, s.persistChanges(isAlwaysNeeded, true))
			synctest.Wait()
			crashed := openStore(t, memory.CrashClone(vfs.CrashCloneCfg{}))
			survivors := readModel(t, crashed)
			for id := range modelFragmentCount {
				if survivors[id] != m[id] {
					require.Zero(t, survivors[id])
					require.Zero(t, m[id].live.AndNot(superseded[id]), "fragment %d lost blocks", id)
					omittedCount++
				}
			}
			survivors.verify(t, crashed)
			require.NoError(t, crashed.Compact(t.Context()))
			require.Zero(t, crashed.GetStats().GarbageBytes)

			// No deletion follows, so the omission ends.
			if seed%2 == 0 {
				m.verify(t, s)
			}
			time.Sleep(maxOmissionTime + reclaimInterval)
			synctest.Wait()
			crashed = openStore(t, memory.CrashClone(vfs.CrashCloneCfg{}))
			m.verify(t, crashed)
			require.NoError(t, crashed.Compact(t.Context()))
			m.verify(t, crashed)
			require.Zero(t, crashed.GetStats().GarbageBytes)
		})
	}
	require.Greater(t, omittedCount, 10)
}

func TestSlotTakesTwoCacheLines(t *testing.T) {
	require.LessOrEqual(t, unsafe.Sizeof(slot{}), uintptr(128))
}
