package placement_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const groupBytes = 1 << 30

// spaceModel simulates servers that copy their groups until they are full, and drop those that have moved away.
type spaceModel struct {
	*wire.PlacementMap
	capacityBytes int64
	storedBytes   map[[2]uint32]int64 // by server and group
}

func newSpaceModel(t *testing.T, serverCount int, fillPercent int64) *spaceModel {
	const groupCount = 120
	m := &spaceModel{PlacementMap: createMap(t, serverCount, serverCount, groupCount), storedBytes: map[[2]uint32]int64{}}
	m.capacityBytes = groupCount * placement.ReplicaCount / int64(serverCount) * groupBytes * 100 / fillPercent
	m.copyGroups()
	return m
}

func (m *spaceModel) listUsages() []*wire.StorageUsage {
	usages := make([]*wire.StorageUsage, len(m.Servers))
	for index := range usages {
		usages[index] = &wire.StorageUsage{CapacityBytes: uint64(m.capacityBytes), AvailableBytes: new(uint64(m.capacityBytes))}
	}
	for key, byteCount := range m.storedBytes {
		usages[key[0]].StoredBytes += uint64(byteCount)
		*usages[key[0]].AvailableBytes -= uint64(byteCount)
	}
	return usages
}

// copyGroups copies the groups of a server in parallel, so that a full server has only partial copies.
func (m *spaceModel) copyGroups() {
	for key := range m.storedBytes {
		if !m.Servers[key[0]].Down && !slices.Contains(placement.ListHolders(m.Groups[key[1]]), key[0]) {
			delete(m.storedBytes, key)
		}
	}
	usages := m.listUsages()
	for range 16 {
		for index, group := range m.Groups {
			for _, server := range group.Servers {
				if key := [2]uint32{server, uint32(index)}; !m.Servers[server].Down {
					byteCount := min(groupBytes/16, groupBytes-m.storedBytes[key], int64(*usages[server].AvailableBytes))
					m.storedBytes[key] += byteCount
					*usages[server].AvailableBytes -= uint64(byteCount)
				}
			}
		}
	}
}

func (m *spaceModel) getProgress(server, group uint32) placement.Progress {
	if m.storedBytes[[2]uint32{server, group}] < groupBytes {
		return placement.Blocked
	}
	return placement.Complete
}

// settle advances the map until it stops changing. Unless knowsUsage is set, it plans as a leader without heartbeats' usage.
func (m *spaceModel) settle(t *testing.T, knowsUsage bool) {
	for round, changed := 0, true; changed; round++ {
		require.Less(t, round, 1000, "placement does not settle")
		m.copyGroups()
		var usages []*wire.StorageUsage
		if knowsUsage {
			usages = m.listUsages()
		}
		m.Epoch++
		changed, _ = placement.AdvanceWithinSpace(m.PlacementMap, m.getProgress, usages, 64)
	}
}

func (m *spaceModel) countDomainViolations() int {
	groupCount, _ := placement.CountDomainViolations(m.PlacementMap)
	return groupCount
}

func (m *spaceModel) requireWritable(t *testing.T) {
	require.Zero(t, countMoves(m.PlacementMap))
	require.False(t, slices.ContainsFunc(m.listUsages(), placement.IsFull))
}

func TestMovesNeverFillServers(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := newSpaceModel(t, 4+random.IntN(3), 70+random.Int64N(28))
		for range 6 {
			server := m.Servers[random.IntN(len(m.Servers))]
			isEvicted := random.IntN(2) == 0
			server.Down, server.Evicted, server.Draining = isEvicted, isEvicted, !isEvicted
			m.settle(t, true)
			m.requireWritable(t)
			server.Down, server.Evicted, server.Draining = false, false, false
			m.settle(t, true)
			m.requireWritable(t)
		}
	}
}

func TestBlockedMovesAreRedirected(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		t.Run(fmt.Sprint("replaced=", isReplaced), func(t *testing.T) {
			m := newSpaceModel(t, 4, 92)
			m.Servers[0].Down, m.Servers[0].Evicted = true, true
			m.settle(t, false)
			require.NotZero(t, countMoves(m.PlacementMap))
			if isReplaced {
				addServer(m.PlacementMap, 4)
			} else {
				m.Servers[0].Down, m.Servers[0].Evicted = false, false
			}
			m.settle(t, true)
			m.requireWritable(t)
		})
	}
}

// newWaitingDrain drains server 0, whose failure domain lacks the space for all of its groups.
func newWaitingDrain(t *testing.T) *spaceModel {
	m := &spaceModel{PlacementMap: createMap(t, 6, 3, 120), capacityBytes: 92 * groupBytes, storedBytes: map[[2]uint32]int64{}}
	addServer(m.PlacementMap, 2)
	addServer(m.PlacementMap, 2)
	m.settle(t, true)
	m.Servers[0].Draining = true
	m.settle(t, true)
	return m
}

func TestDrainWaitsForSpaceInItsFailureDomain(t *testing.T) {
	m := newWaitingDrain(t)
	for _, group := range m.Groups {
		require.Equal(t, 3, countDomains(m.PlacementMap, group.Servers))
	}
	remainingCount := countLoads(m.PlacementMap)[0]
	require.NotZero(t, remainingCount)
	require.Zero(t, m.countDomainViolations())

	m.Servers[0].Down, m.Servers[0].Evicted = true, true // A repair prefers a third copy in any domain to none.
	m.settle(t, true)
	require.Equal(t, remainingCount, m.countDomainViolations())
	addServer(m.PlacementMap, 0)
	m.settle(t, true)
	require.Zero(t, m.countDomainViolations())
}

func TestDrainKeepsWaitingDuringRestart(t *testing.T) {
	m := newWaitingDrain(t)
	remainingCount := countLoads(m.PlacementMap)[0]
	m.Servers[0].Down = true
	m.settle(t, true)
	require.Zero(t, m.countDomainViolations())
	require.Equal(t, remainingCount, countLoads(m.PlacementMap)[0])

	m.Servers[1].Down = true // A group with one running server does not wait.
	m.settle(t, true)
	require.Less(t, countLoads(m.PlacementMap)[0], remainingCount)
}
