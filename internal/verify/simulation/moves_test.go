package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

const (
	maxMetaCount  = 7
	maxShardCount = 5
)

// TestSeedsWithShardMoves adds and drains metadata servers, and moves and adds shards, during the faults.
func TestSeedsWithShardMoves(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSeeds(t, func(s *simulation) {
		s.replicaCount = choose(s.newRandom("replicas"), []int{3, 3, 5})
		if s.seed%2 == 0 {
			s.snapshots = &snapshotWorkload{}
		} else if s.seed%4 == 1 {
			s.leases = &leaseWorkload{}
		}
	})
}

func (i *injector) addMeta() {
	if len(i.cluster.Meta) < maxMetaCount && i.random.IntN(3) == 0 {
		node := i.cluster.AddMeta()
		node.SetSyncDelay(i.syncDelay)
		i.logEvent("add %s", node.Name)
		i.background.Go(func() {
			ctx, cancel := context.WithTimeout(i.t.Context(), faultDuration+recoveryTimeout)
			defer cancel()
			_, err := metaclient.Call(ctx, i.meta, format.ClusterGroup, wire.AddMetaServer, &wire.MetaMember{Name: node.Name, Address: node.GetAddress()})
			assert.NoError(i.t, err)
		})
	}
}

// requestMoves ignores errors: many requests are invalid, and the metadata service may be down.
func (s *simulation) requestMoves() {
	ctx, cancel := context.WithTimeout(s.t.Context(), faultDuration)
	defer cancel()
	random := s.newRandom("moves")
	for range periodic.Ticks(ctx, 200*time.Millisecond) {
		_, _ = s.requestMove(ctx, random)
	}
}

func (s *simulation) requestMove(ctx context.Context, random *rand.Rand) (*wire.Empty, error) {
	chooseName := func() string { return fmt.Sprint("meta", 1+random.IntN(len(s.cluster.GetMetaAddresses()))) }
	switch random.IntN(8) {
	case 0, 1:
		return metaclient.Call(ctx, s.meta, format.ClusterGroup, wire.DrainServer, &wire.DrainServerRequest{Name: chooseName(), Cancel: random.IntN(3) > 0})
	case 2:
		request := &wire.ResizeMetadataRequest{ShardCount: random.Uint32N(maxShardCount + 1), ReplicaCount: choose(random, []uint32{0, 0, uint32(s.replicaCount), 5})}
		return metaclient.Call(ctx, s.meta, format.ClusterGroup, wire.ResizeMetadata, request)
	default:
		request := &wire.MoveShardRequest{Shard: random.Uint32N(maxShardCount), Source: chooseName(), Target: chooseName()}
		return metaclient.Call(ctx, s.meta, format.ClusterGroup, wire.MoveShard, request)
	}
}
