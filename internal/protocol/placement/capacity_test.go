package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/placement"
)

func TestGroupsFollowCapacities(t *testing.T) {
	const groupCount = 1024
	for name, testCase := range map[string]struct{ terabytes, expectedShares []uint64 }{
		"unequal":                  {[]uint64{10, 10, 10, 20, 20, 20, 40, 40, 30}, []uint64{10, 10, 10, 20, 20, 20, 40, 40, 30}},
		"one copy of every group":  {[]uint64{100, 10, 10, 10, 10}, []uint64{2, 1, 1, 1, 1}},
		"unknown counts as a mean": {[]uint64{10, 30, 0, 10, 30}, []uint64{10, 30, 20, 10, 30}},
	} {
		t.Run(name, func(t *testing.T) {
			placementMap := newAssignedMap(len(testCase.terabytes), groupCount)
			var shareSum uint64
			for index, server := range placementMap.Servers {
				server.CapacityBytes, shareSum = testCase.terabytes[index]<<40, shareSum+testCase.expectedShares[index]
			}
			for changed := true; changed; {
				placementMap.Epoch++
				require.Less(t, placementMap.Epoch, uint64(1000), "balancing does not end")
				changed = placement.Advance(placementMap, func(_, _ uint32) placement.Progress { return placement.Complete }, 64)
			}
			loads := make([]int, len(placementMap.Servers))
			for _, group := range placementMap.Groups {
				for _, server := range group.Servers {
					loads[server]++
				}
			}
			for index, share := range testCase.expectedShares {
				require.InDelta(t, placement.ReplicaCount*groupCount*share/shareSum, loads[index], 2, "loads are %v", loads)
			}
		})
	}
}
