package topology

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func newNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("meta-%02d", index))
	}
	return names
}

// newReports describes servers that have finished every move, except the named ones, which are down.
func newReports(topology *wire.Topology, downNames ...string) Reports {
	reports := Reports{}
	for _, member := range topology.Members {
		if !slices.Contains(downNames, member.Name) {
			reports[member.Name] = &wire.ConsensusStatus{CaughtUp: true, FailureDomain: member.FailureDomain}
			for _, assignment := range topology.Groups {
				reports[member.Name].Groups = append(reports[member.Name].Groups, &wire.RaftGroupStatus{CaughtUp: true, SettledVersion: assignment.Version})
			}
		}
	}
	return reports
}

// finishMoves calls Advance until nothing moves, and returns the number of replicas that were copied.
func finishMoves(t *testing.T, topology *wire.Topology, downNames ...string) (copyCount int) {
	for range 1000 {
		previous, incomingCounts := proto.CloneOf(topology), map[string]int{}
		Advance(topology, newReports(topology, downNames...))
		if require.NoError(t, Validate(topology)); proto.Equal(previous, topology) {
			return copyCount
		}
		for group, assignment := range topology.Groups {
			for _, name := range Exclude(assignment.Servers, previous.Groups[group].Servers...) {
				incomingCounts[name]++
				copyCount++
				require.LessOrEqual(t, incomingCounts[name], maxIncomingGroups)
				require.NotContains(t, downNames, name)
			}
		}
		topology.Version += 10
	}
	require.Fail(t, "the moves do not end")
	return 0
}

func requireEvenCounts(t *testing.T, topology *wire.Topology) {
	var counts []int
	for _, member := range topology.Members {
		if held := ListHeldGroups(topology, member.Name); member.Draining {
			require.Empty(t, held)
		} else {
			counts = append(counts, len(held))
		}
	}
	require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 1, counts)
	for _, assignment := range topology.Groups {
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(assignment.Servers))), GetGroupSize(topology))
	}
	require.True(t, IsBalanced(topology))
}

func TestInitialTopologyNeverChanges(t *testing.T) {
	var groups []string
	for _, assignment := range New([]string{"a", "b", "c", "d"}, 6, 5).Groups {
		groups = append(groups, strings.Join(assignment.Servers, ""))
	}
	require.Equal(t, []string{"abc", "bcd", "cda", "dab", "acb", "bdc"}, groups)
}

func TestGrowthCopiesOnlyTheNewServersShare(t *testing.T) {
	names := newNames(15)
	topology := New(names[:5], 30, 0)
	for _, name := range names[5:] {
		topology.Members = append(topology.Members, &wire.MetaMember{Name: name})
	}
	require.False(t, IsBalanced(topology))
	require.Equal(t, 100, finishMoves(t, topology))
	requireEvenCounts(t, topology)
}

func TestRandomChangesConverge(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(50) {
		random, names := rand.New(rand.NewPCG(seed, 0)), newNames(40)
		topology := New(names[:5+random.IntN(10)], 2+random.IntN(30), 5)
		for range 20 {
			var downNames []string
			switch active := ListActiveServers(topology); random.IntN(4) {
			case 0:
				topology.Members = append(topology.Members, &wire.MetaMember{Name: names[len(topology.Members)]})
			case 1:
				if len(active) > 5 {
					downNames = []string{active[random.IntN(len(active))]}
					FindMember(topology, downNames[0]).Draining = true
				}
			case 2:
				topology.ReplicaCount = 8 - topology.ReplicaCount
			default:
				require.NoError(t, AddShards(topology, newReports(topology), uint32(len(topology.Groups)+random.IntN(5))))
			}
			finishMoves(t, topology, downNames...)
			requireEvenCounts(t, topology)
		}
	}
}

func TestGroupsSpreadOverFailureDomains(t *testing.T) {
	topology := New(newNames(15), 30, 5)
	for index, member := range topology.Members {
		member.FailureDomain = fmt.Sprint("rack-", index/3)
	}
	finishMoves(t, topology)
	requireEvenCounts(t, topology)
	for _, assignment := range topology.Groups {
		isUsed := map[string]bool{}
		for _, name := range assignment.Servers {
			isUsed[FindMember(topology, name).FailureDomain] = true
		}
		require.Len(t, isUsed, 5)
	}
}

func TestMoveEndsOnlyAtItsOwnVersion(t *testing.T) {
	names := newNames(6)
	topology := New(names, 6, 3)
	moved := topology.Groups[1]
	StartMove(topology, moved, names[2:5])
	staleReports := newReports(topology)
	StartMove(topology, moved, names[3:])
	Advance(topology, staleReports)
	require.ElementsMatch(t, names[1:], ListHolders(moved))
}

func TestBalancingKeepsOperatorsMove(t *testing.T) {
	names := newNames(6)
	topology := New(names, 12, 3)
	expected := Replace(topology.Groups[1].Servers, names[1], names[5])
	StartMove(topology, topology.Groups[1], expected)
	finishMoves(t, topology)
	requireEvenCounts(t, topology)
	require.Equal(t, expected, topology.Groups[1].Servers)
}

func TestLeadersFollowLoadButNotNoise(t *testing.T) {
	topology, random := New(newNames(15), 30, 5), rand.New(rand.NewPCG(1, 0))
	balanceLeaders := func() {
		rates := map[int]float64{}
		for group := range topology.Groups {
			if rates[group] = 950 + 100*random.Float64(); group%15 == 1 {
				rates[group] *= 10
			}
		}
		BalanceLeaders(topology, newReports(topology), rates)
	}
	require.Equal(t, topology.Groups[1].Servers[0], topology.Groups[16].Servers[0])
	balanceLeaders()
	require.NotEqual(t, topology.Groups[1].Servers[0], topology.Groups[16].Servers[0])
	balanced := proto.CloneOf(topology)
	for range 100 {
		balanceLeaders()
	}
	require.True(t, proto.Equal(balanced, topology))
}

func TestBurstMovesNoLeader(t *testing.T) {
	for _, scenario := range []struct {
		// rates has the requests per second of groups 1 and 6 in consecutive intervals.
		rates       []uint64
		expectsMove bool
	}{
		{[]uint64{20_000, 0, 20_000, 0}, false},
		{[]uint64{0, 20_000, 20_000}, true},
	} {
		topology := New(newNames(5), 10, 5)
		initial, meter, now := proto.CloneOf(topology), &LoadMeter{}, time.Now()
		var requestCount uint64
		for _, rate := range append([]uint64{0}, scenario.rates...) {
			requestCount, now = requestCount+rate*uint64(loadInterval/time.Second), now.Add(loadInterval)
			reports := newReports(topology)
			groups := reports[initial.Groups[1].Servers[0]].Groups
			groups[1].RequestCount, groups[6].RequestCount = requestCount, requestCount
			if rates := meter.RecordReports(reports, now); rates != nil {
				BalanceLeaders(topology, reports, rates)
			}
		}
		require.Equal(t, scenario.expectsMove, !proto.Equal(initial, topology), "rates %v", scenario.rates)
	}
}
