package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/placement"
)

// countRepairRounds evicts a tenth of the servers, and returns the number of rounds until no group names
// one of them. Each server copies one group per round.
func countRepairRounds(t *testing.T, serverCount int) (roundCount int) {
	placementMap := createMap(t, serverCount, serverCount, 8*serverCount)
	evictedCount := uint32(serverCount / 10)
	for _, server := range placementMap.Servers[:evictedCount] {
		server.Down, server.Evicted = true, true
	}
	idleRounds, completionRounds := map[uint32]int{}, map[uint32]int{} // by server, and by group
	getProgress := func(_, group uint32) placement.Progress {
		if roundCount < completionRounds[group] {
			return placement.Copying
		}
		return placement.Complete
	}
	for ; ; roundCount++ {
		require.Less(t, roundCount, 1000, "repair does not end")
		before, isRepaired := proto.CloneOf(placementMap), true
		advanceMap(placementMap, getProgress, placement.GetDefaultMaxMoves(placementMap))
		for index, group := range placementMap.Groups {
			for position, server := range placement.ListHolders(group) {
				isRepaired = isRepaired && server >= evictedCount
				if position < placement.ReplicaCount && server != before.Groups[index].Servers[position] {
					idleRounds[server] = max(idleRounds[server], roundCount) + 1
					completionRounds[uint32(index)] = max(completionRounds[uint32(index)], idleRounds[server])
				}
			}
		}
		if isRepaired {
			return roundCount
		}
	}
}

func TestRepairRateGrowsWithServerCount(t *testing.T) {
	smallRoundCount, largeRoundCount := countRepairRounds(t, 100), countRepairRounds(t, 1000)
	t.Logf("%d rounds for 10 of 100 servers, %d for 100 of 1,000", smallRoundCount, largeRoundCount)
	require.LessOrEqual(t, largeRoundCount, 2*smallRoundCount)
}
