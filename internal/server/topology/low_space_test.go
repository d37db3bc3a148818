package topology

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestAddedServerTakesGroupsFromServerThatIsLowOnSpace(t *testing.T) {
	names := newNames(5)
	topology := &wire.Topology{ReplicaCount: 3}
	for _, name := range names {
		topology.Members = append(topology.Members, &wire.MetaMember{Name: name})
	}
	for range 9 {
		topology.Groups = append(topology.Groups, &wire.Assignment{Servers: slices.Clone(names[:3])})
	}
	reports := newReports(topology)
	reports[names[1]].LowOnSpace, reports[names[4]].LowOnSpace = true, true
	Advance(topology, reports)
	p := newPlanner(topology, reports)
	require.Equal(t, map[string]int{names[0]: 9, names[1]: 9 - maxIncomingGroups, names[2]: 9, names[3]: maxIncomingGroups}, p.groupCounts)
}
