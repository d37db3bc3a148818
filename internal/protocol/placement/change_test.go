package placement_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func newAssignedMap(serverCount, groupCount int) *wire.PlacementMap {
	placementMap := &wire.PlacementMap{Epoch: 1, ClusterId: 2, MetaFeatureLevel: 3, FeatureLevel: 4, AddedShardCount: 5}
	for index := range serverCount {
		placementMap.Servers = append(placementMap.Servers, &wire.StorageServer{Name: fmt.Sprint(index), FailureDomain: fmt.Sprint(index)})
	}
	for range groupCount {
		placementMap.Groups = append(placementMap.Groups, &wire.PlacementGroup{})
	}
	placement.Assign(placementMap)
	return placementMap
}

func TestCloneCopiesEveryField(t *testing.T) {
	original := newAssignedMap(4, 8)
	original.Groups[0].PreviousServers = []uint32{3}
	for _, message := range []proto.Message{original, original.Groups[0]} {
		fields := message.ProtoReflect().Descriptor().Fields()
		for index := range fields.Len() {
			require.True(t, message.ProtoReflect().Has(fields.Get(index)), "the test does not set %s", fields.Get(index).FullName())
		}
	}
	require.True(t, proto.Equal(original, placement.Clone(original)))
}

func TestChangesReproduceEveryLaterMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	history := []*wire.PlacementMap{newAssignedMap(6, 32)}
	var changes []*wire.PlacementChange
	for range 60 {
		previous := history[len(history)-1]
		next := placement.Clone(previous)
		next.Epoch++
		switch server := next.Servers[random.IntN(len(next.Servers))]; random.IntN(4) {
		case 0:
			next.Servers = append(next.Servers, &wire.StorageServer{Name: fmt.Sprint(len(next.Servers))})
		case 1:
			server.Down, server.Evicted = !server.Down, !server.Down
		default:
			placement.Advance(next, func(_, _ uint32) placement.Progress { return placement.Complete }, 4)
		}
		history, changes = append(history, next), append(changes, placement.ComputeChange(previous, next))
	}
	for first, base := range history {
		original := proto.CloneOf(base)
		for last := first; last < len(history); last++ {
			actual, err := placement.ApplyChanges(base, changes[first:last]...)
			require.NoError(t, err)
			require.True(t, proto.Equal(history[last], actual), "from map %d to %d", first, last)
		}
		require.True(t, proto.Equal(original, base), "map %d was modified", first)
	}
	_, err := placement.ApplyChanges(history[0], changes[1])
	require.ErrorIs(t, err, errcode.Conflict)
}

func FuzzApplyChanges(f *testing.F) {
	base := newAssignedMap(4, 8)
	next := newAssignedMap(5, 8)
	next.Epoch++
	f.Add(wire.MustMarshal(placement.ComputeChange(base, next)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var change wire.PlacementChange
		if change.UnmarshalVTUnsafe(encoded) != nil {
			return
		}
		if changed, err := placement.ApplyChanges(base, &change); err == nil {
			require.NoError(t, placement.Validate(changed))
			require.Len(t, changed.Groups, len(base.Groups))
		}
	})
}
