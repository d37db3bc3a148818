package rpc

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A late response must not be taken for that of the call that has reused its slot.
func TestCallTableFindsOnlyCallsInFlight(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var table callTable
	var step int64
	expected, endedIDs := map[uint64]int64{}, []uint64{0, 1 << 63}
	for _, targetCount := range []int{1, 0, 3, 1, 2 * maxIdleSlotCount, 5, 0, 2, 0, 1} {
		for ; len(expected) < targetCount; step++ {
			expected[table.addCall(&pendingCall{step: step})] = step
		}
		callIDs := slices.Sorted(maps.Keys(expected))
		for _, index := range random.Perm(len(callIDs))[targetCount:] {
			table.removeCall(callIDs[index])
			delete(expected, callIDs[index])
			endedIDs = append(endedIDs, callIDs[index])
		}
		actual := map[uint64]int64{}
		for callID := range table.listCalls() {
			actual[callID] = table.findCall(callID).step
		}
		require.Equal(t, expected, actual)
		require.Equal(t, targetCount, table.count)
		for _, callID := range endedIDs {
			require.Nil(t, table.findCall(callID))
		}
	}
	require.Len(t, table.slots, 2)
}
