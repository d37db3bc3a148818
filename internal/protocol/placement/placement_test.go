package placement_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func addServer(placementMap *wire.PlacementMap, domain int) {
	name := fmt.Sprintf("server-%d", len(placementMap.Servers))
	placementMap.Servers = append(placementMap.Servers, &wire.StorageServer{Name: name, FailureDomain: fmt.Sprint(domain)})
}

func createMap(t *testing.T, serverCount, domainCount, groupCount int) *wire.PlacementMap {
	placementMap := &wire.PlacementMap{Epoch: 1}
	for index := range serverCount {
		addServer(placementMap, index%domainCount)
	}
	for range groupCount {
		placementMap.Groups = append(placementMap.Groups, &wire.PlacementGroup{})
	}
	require.True(t, placement.Assign(placementMap))
	return placementMap
}

func reportAll(progress placement.Progress) placement.ProgressFunc {
	return func(_, _ uint32) placement.Progress { return progress }
}

func advanceMap(placementMap *wire.PlacementMap, getProgress placement.ProgressFunc, maxMoves int) bool {
	placementMap.Epoch++
	return placement.Advance(placementMap, getProgress, maxMoves)
}

// settleMap completes moves until none starts, and returns their number.
func settleMap(t *testing.T, placementMap *wire.PlacementMap) (moveCount int) {
	for round := 0; advanceMap(placementMap, reportAll(placement.Complete), 64); round++ {
		require.Less(t, round, 1000, "placement does not settle")
		for _, group := range placementMap.Groups {
			if group.Epoch == placementMap.Epoch {
				moveCount++
			}
		}
	}
	return moveCount
}

func countLoads(placementMap *wire.PlacementMap) []int {
	loads := make([]int, len(placementMap.Servers))
	for _, group := range placementMap.Groups {
		for _, server := range group.Servers {
			loads[server]++
		}
	}
	return loads
}

func countDomains(placementMap *wire.PlacementMap, servers []uint32) int {
	domains := map[string]bool{}
	for _, server := range servers {
		domains[placementMap.Servers[server].FailureDomain] = true
	}
	return len(domains)
}

func countMoves(placementMap *wire.PlacementMap) (moveCount int) {
	for _, group := range placementMap.Groups {
		if placement.IsMoving(group) {
			moveCount++
		}
	}
	return moveCount
}

func TestAssignNeedsThreeServers(t *testing.T) {
	placementMap := &wire.PlacementMap{Groups: []*wire.PlacementGroup{{}}}
	for domain := range 3 {
		addServer(placementMap, domain)
	}
	placementMap.Servers[0].Down = true
	require.False(t, placement.Assign(placementMap))
	require.False(t, placement.IsAssigned(placementMap))
}

func TestLayoutsAreBalancedAndMoveLittle(t *testing.T) {
	for _, layout := range []struct{ serverCount, domainCount, groupCount int }{
		{6, 6, 256}, {6, 2, 256}, {9, 3, 256}, {80, 80, 2048}, {80, 10, 2048}, {200, 1, 1024}, {200, 200, 256},
	} {
		t.Run(fmt.Sprintf("%+v", layout), func(t *testing.T) {
			placementMap := createMap(t, layout.serverCount, layout.domainCount, layout.groupCount)
			loads := countLoads(placementMap)
			require.LessOrEqual(t, slices.Max(loads)-slices.Min(loads), 1)
			peers := map[uint32]bool{}
			for _, group := range placementMap.Groups {
				require.Equal(t, min(3, layout.domainCount), countDomains(placementMap, group.Servers))
				for _, server := range group.Servers {
					peers[server] = peers[server] || slices.Contains(group.Servers, 0)
				}
			}
			peerCount := -1
			for _, isPeer := range peers {
				if isPeer {
					peerCount++
				}
			}
			require.GreaterOrEqual(t, peerCount, min(loads[0], layout.serverCount/2), "server 0 shares its groups with too few peers")
			require.Zero(t, settleMap(t, placementMap))

			addServer(placementMap, layout.serverCount%layout.domainCount)
			additionMoves := settleMap(t, placementMap)
			newLoad := countLoads(placementMap)[layout.serverCount]
			require.LessOrEqual(t, additionMoves, newLoad+newLoad/10)

			lostLoad := countLoads(placementMap)[0]
			placementMap.Servers[0].Down, placementMap.Servers[0].Evicted = true, true
			lossMoves := settleMap(t, placementMap)
			require.Zero(t, countLoads(placementMap)[0])
			require.LessOrEqual(t, lossMoves, lostLoad+lostLoad/10+1)
			t.Logf("loads %d-%d, %d peers; addition: %d moves for %d groups; loss: %d moves for %d groups",
				slices.Min(loads), slices.Max(loads), peerCount, additionMoves, newLoad, lossMoves, lostLoad)
		})
	}
}

func TestNothingMovesWithoutSpareServerOrBeforeEviction(t *testing.T) {
	placementMap := createMap(t, 3, 3, 16)
	placementMap.Servers[0].Down, placementMap.Servers[0].Evicted = true, true
	require.Zero(t, settleMap(t, placementMap))

	placementMap = createMap(t, 6, 6, 16)
	placementMap.Servers[0].Down = true
	require.Zero(t, settleMap(t, placementMap))
}

func TestMovesAreBoundedAndWaitForEveryServer(t *testing.T) {
	placementMap := createMap(t, 6, 6, 64)
	placementMap.Servers[0].Draining = true
	for range 3 {
		advanceMap(placementMap, reportAll(placement.Copying), 4)
		require.Equal(t, 4, countMoves(placementMap))
	}
	// Blocked moves stay open, and do not keep others from starting.
	advanceMap(placementMap, reportAll(placement.Blocked), 4)
	require.Equal(t, 8, countMoves(placementMap))
}

func TestDrainDoesNotDelayRepair(t *testing.T) {
	placementMap := createMap(t, 9, 9, 64)
	placementMap.Servers[0].Draining = true
	advanceMap(placementMap, reportAll(placement.Copying), 4)
	load := countLoads(placementMap)[1]
	placementMap.Servers[1].Down, placementMap.Servers[1].Evicted = true, true
	for range 3 {
		advanceMap(placementMap, reportAll(placement.Copying), 4)
		require.Equal(t, load-4, countLoads(placementMap)[1])
	}
}

func TestDrainKeepsDomainsWhileServerRestarts(t *testing.T) {
	placementMap := createMap(t, 6, 3, 16)
	placementMap.Servers[0].Draining, placementMap.Servers[3].Down = true, true // Both are in domain 0.
	require.Zero(t, settleMap(t, placementMap))
	placementMap.Servers[3].Evicted = true
	settleMap(t, placementMap)
	require.Zero(t, countLoads(placementMap)[0])
}

// No rack has more than a third of the servers, so all can have the same load.
func TestUnequalDomainsAreBalanced(t *testing.T) {
	for seed := range uint64(2) {
		random, placementMap := rand.New(rand.NewPCG(seed, 0)), createMap(t, 3, 3, 2048)
		for len(placementMap.Servers) < 80 {
			addServer(placementMap, min(random.IntN(10), random.IntN(10)))
		}
		settleMap(t, placementMap)
		loads := countLoads(placementMap)
		require.LessOrEqual(t, slices.Max(loads)-slices.Min(loads), 1, "seed %d", seed)
		for _, group := range placementMap.Groups {
			require.Equal(t, 3, countDomains(placementMap, group.Servers))
		}
	}
}

func TestDeadTargetIsReplacedAndStaysReadable(t *testing.T) {
	placementMap := createMap(t, 5, 5, 1)
	group := placementMap.Groups[0]
	source := group.Servers[0]
	placementMap.Servers[source].Draining = true
	advanceMap(placementMap, reportAll(placement.Copying), 4)
	target := group.Servers[0]

	placementMap.Servers[target].Down = true
	require.False(t, advanceMap(placementMap, reportAll(placement.Complete), 4), "the move ended without its target")
	placementMap.Servers[target].Evicted = true
	require.True(t, advanceMap(placementMap, reportAll(placement.Complete), 4))
	require.NotContains(t, group.Servers, target)
	require.ElementsMatch(t, []uint32{source, target}, group.PreviousServers)
}

func checkStep(t *testing.T, before, after *wire.PlacementMap, getProgress placement.ProgressFunc, maxMoves int) {
	startCount := 0
	for index, group := range after.Groups {
		previous := before.Groups[index]
		holders := placement.ListHolders(group)
		require.Len(t, group.Servers, placement.ReplicaCount)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(holders))), len(holders), "group %d names a server twice", index)
		added := slices.DeleteFunc(slices.Clone(group.Servers), func(server uint32) bool { return slices.Contains(previous.Servers, server) })
		require.LessOrEqual(t, len(added), 1, "group %d", index)
		if len(added) == 1 {
			require.Equal(t, after.Epoch, group.Epoch)
			require.False(t, after.Servers[added[0]].Down || after.Servers[added[0]].Draining)
			if !placement.IsMoving(previous) {
				startCount++
			}
		} else {
			require.Equal(t, previous.Epoch, group.Epoch)
		}
		if slices.ContainsFunc(placement.ListHolders(previous), func(server uint32) bool { return !slices.Contains(holders, server) }) {
			for _, server := range previous.Servers {
				require.Contains(t, holders, server)
				require.False(t, after.Servers[server].Down, "the move of group %d ended while a server was down", index)
				require.Equal(t, placement.Complete, getProgress(server, uint32(index)))
			}
		}
	}
	require.LessOrEqual(t, startCount, maxMoves)
}

func TestRandomFaultsKeepInvariantsAndSettle(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		domainCount, maxMoves := 1+random.IntN(8), 1+random.IntN(8)
		placementMap := createMap(t, 3+random.IntN(8), domainCount, 1+random.IntN(32))
		for step := range uint64(50) {
			switch server := placementMap.Servers[random.IntN(len(placementMap.Servers))]; random.IntN(8) {
			case 0:
				addServer(placementMap, random.IntN(domainCount))
			case 1:
				server.Down, server.Evicted = true, server.Down
			case 2:
				server.Down, server.Evicted = true, true
			case 3, 4:
				server.Down, server.Evicted = false, false
			case 5:
				server.Draining = !server.Draining
			}
			getProgress := func(server, group uint32) placement.Progress {
				return min(placement.Progress(rand.NewPCG(seed<<32|step, uint64(server)<<32|uint64(group)).Uint64()%8), placement.Complete)
			}
			before := proto.CloneOf(placementMap)
			advanceMap(placementMap, getProgress, maxMoves)
			checkStep(t, before, placementMap, getProgress, maxMoves)
		}

		var servers []uint32
		for index, server := range placementMap.Servers {
			server.Down, server.Evicted, server.Draining = false, false, server.Draining && index >= 3
			if !server.Draining {
				servers = append(servers, uint32(index))
			}
		}
		settleMap(t, placementMap)
		for _, group := range placementMap.Groups {
			require.Subset(t, servers, placement.ListHolders(group), "seed %d", seed)
			require.False(t, placement.IsMoving(group), "seed %d", seed)
			require.Equal(t, min(3, countDomains(placementMap, servers)), countDomains(placementMap, group.Servers), "seed %d", seed)
		}
	}
}
