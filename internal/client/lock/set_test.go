package lock

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestLockSetMatchesByteModel places its bytes at both ends of the offset range.
func TestLockSetMatchesByteModel(t *testing.T) {
	const byteCount = 12
	random := rand.New(rand.NewPCG(1, 2))
	for _, origin := range []int64{0, MaxOffset - byteCount + 1} {
		var locks lockSet
		var model [2][byteCount]Mode
		for range 5000 {
			first, last := random.IntN(byteCount), random.IntN(byteCount)
			first, last = min(first, last), max(first, last)
			change := Lock{Mode: Mode(random.IntN(3)), First: origin + int64(first), Last: origin + int64(last), Owner: random.Uint64N(2)}
			changed := model[change.Owner][first : last+1]
			require.Equal(t, slices.Min(changed) >= change.Mode, locks.covers(change))
			for index := range changed {
				changed[index] = change.Mode
			}
			locks = locks.apply(change)

			var expected lockSet
			for owner, modes := range model {
				for index, mode := range modes {
					if offset := origin + int64(index); mode != Unlocked && index > 0 && modes[index-1] == mode {
						expected[len(expected)-1].Last = offset
					} else if mode != Unlocked {
						expected = append(expected, Lock{Mode: mode, First: offset, Last: offset, Owner: uint64(owner)})
					}
				}
			}
			require.ElementsMatch(t, expected, locks)
		}
	}
}

func TestUnlockWithHandleKeepsTheLocksOfOtherHandles(t *testing.T) {
	later := Lock{Mode: Exclusive, First: 3, Last: 5, Owner: 1, Handle: 2}
	locks := lockSet{}.apply(Lock{Mode: Exclusive, Last: 9, Owner: 1, Handle: 1}).apply(later)
	require.Equal(t, lockSet{later}, locks.apply(Lock{Last: MaxOffset, Owner: 1, Handle: 1}))
	require.Empty(t, locks.apply(Lock{Last: MaxOffset, Owner: 1}))
}

func FuzzDecodeLocks(f *testing.F) {
	record, err := encodeLocks(lockSet{{Mode: Shared, First: 1, Last: 2}, {Mode: Exclusive, IsFlock: true, Last: MaxOffset}})
	require.NoError(f, err)
	f.Add(record)
	f.Add(record[:20])
	f.Fuzz(func(t *testing.T, record []byte) {
		locks, err := decodeLocks(record)
		if err != nil || len(locks) > maxLockCount {
			return
		}
		encoded, err := encodeLocks(locks)
		require.NoError(t, err)
		decoded, err := decodeLocks(encoded)
		require.NoError(t, err)
		require.Equal(t, locks, decoded)
	})
}
