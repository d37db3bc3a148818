package cluster

// The trash must not make a put fail. The leader evicts from it while storage servers have less than a margin of space,
// and tells them whether trash remains. A server that runs out meanwhile delays its puts instead of refusing them.

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

const (
	trashPollInterval = time.Second
	// The margin of a storage server is 1/trashMarginDivisor of its capacity, and at most maxTrashMarginBytes.
	trashMarginDivisor  = 16
	maxTrashMarginBytes = 2 << 30
	// trashEvictionPause lets the heartbeats report the garbage of one eviction before the next is computed.
	trashEvictionPause = 2 * time.Second
	// trashReleaseDelay is how long puts are still delayed after the trash has become empty.
	trashReleaseDelay = 5 * time.Second
	// trashCallTimeout bounds how long a shard without a quorum delays the eviction from the others.
	trashCallTimeout = 3 * time.Second
	// mirrorRoundTimeout is how long puts wait for the round after which more can be evicted. They then fail with NoSpace before their own timeout.
	mirrorRoundTimeout = timing.CallTimeout / 2
)

func (s *service) handleRecordTrashAudit(ctx context.Context, caller rpc.Peer, entry *wire.AuditEntry) (*wire.Empty, error) {
	if err := s.config.Router.CheckCaller(caller); err != nil {
		return nil, err
	}
	return &wire.Empty{}, s.proposeCommand(ctx, rpc.NoMutation, &wire.ClusterCommand{RecordTrashAudit: entry, Caller: entry.Caller}).err
}

func (w *auditWriter) recordTrash(entry *wire.AuditEntry) {
	w.appendEntry(&wire.AuditEntry{Action: entry.Action, Volume: entry.Volume, VolumeName: string(w.Get(encodeIDKey(prefixVolumeName, entry.Volume))), Detail: entry.Detail})
}

// runTrashEviction maintains s.isTrashEmpty, and evicts, until the term ends.
func (s *service) runTrashEviction(ctx context.Context) {
	defer s.isTrashEmpty.Store(false)
	var lastTrashTime, roundDeadline time.Time
	var lastAwaitedCount uint64
	for now := range periodic.ImmediateTicks(ctx, trashPollInterval) {
		var missingCount uint64
		if current := s.leader.Load(); current != nil {
			heartbeats, _ := current.copyHeartbeats()
			missingCount = countMissingBlocks(s.placementMap.Load(), heartbeats)
		}
		blockCount, hasMirror := s.config.CountTrashBlocks(ctx), s.hasMirroredVolume()
		// The trash that hidden snapshots have is counted only in a shortage, and assumed until then.
		if blockCount > 0 || hasMirror && (missingCount == 0 || now.Before(roundDeadline)) {
			lastTrashTime = now
		}
		s.isTrashEmpty.Store(now.Sub(lastTrashTime) > trashReleaseDelay)
		if missingCount == 0 || blockCount == 0 && !hasMirror {
			lastAwaitedCount = 0
			continue
		}
		hasOffer, awaitedCount := s.evictTrash(ctx, missingCount)
		if awaitedCount > 0 && awaitedCount != lastAwaitedCount {
			roundDeadline = now.Add(mirrorRoundTimeout)
		}
		if lastAwaitedCount = awaitedCount; hasOffer || blockCount > 0 {
			lastTrashTime = time.Now()
			_ = periodic.Sleep(ctx, trashEvictionPause) // The loop ends with ctx.
		}
	}
}

func (s *service) hasMirroredVolume() (isFound bool) {
	_ = s.group.ReadLocal(func(reader kv.Reader) error { // A failure ends the term.
		scanPrefix(reader, []byte{prefixMirroredVolume}, nil, func(_, _ []byte) bool {
			isFound = true
			return false
		})
		return nil
	})
	return isFound
}

// countMissingBlocks returns the number of blocks whose deletion restores the margin of every storage server. It is 0
// while every placement group has a quorum of running servers with their margin, so that one disk that another program
// has filled does not empty the trash.
func countMissingBlocks(placementMap *wire.PlacementMap, heartbeats map[string]heartbeat) (blockCount uint64) {
	servers := placementMap.GetServers()
	missingBytes, groupCounts := make([]uint64, len(servers)), make([]uint64, len(servers))
	for index, server := range servers {
		if last := heartbeats[server.Name]; last.usage != nil && !server.Down {
			margin := min(last.usage.CapacityBytes/trashMarginDivisor, maxTrashMarginBytes)
			if missingBytes[index] = margin; !last.awaitsTrashEviction {
				missingBytes[index] -= min(margin, last.usage.GetAvailableBytes()+last.usage.GarbageBytes)
			}
		}
	}
	isAtRisk := make([]bool, len(servers))
	for _, group := range placementMap.GetGroups() {
		var impaired []uint32
		for _, server := range group.Servers {
			if groupCounts[server]++; missingBytes[server] > 0 || servers[server].Down {
				impaired = append(impaired, server)
			}
		}
		for _, server := range impaired {
			isAtRisk[server] = isAtRisk[server] || len(impaired) > placement.ReplicaCount/2
		}
	}
	for index, byteCount := range missingBytes {
		if isAtRisk[index] && byteCount > 0 { // A server has its groups' share of the deleted blocks.
			blockCount = max(blockCount, (byteCount/format.SealedBlockSize+1)*uint64(len(placementMap.Groups))/groupCounts[index])
		}
	}
	return blockCount
}

// evictTrash frees blockCount blocks, each time from the volume that then has the most. It reports whether a shard had such
// blocks. If they were too few, it returns the sum of wire.EvictTrashResponse.AwaitedBlockCount.
func (s *service) evictTrash(ctx context.Context, blockCount uint64) (hasOffer bool, awaitedCount uint64) {
	callShard := func(index int, blockCount uint64) (*wire.EvictTrashResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, s.config.Router.ExtendTimeout(trashCallTimeout))
		defer cancel()
		return routing.Call(ctx, s.config.Router, uint32(index+1), wire.EvictTrash, &wire.EvictTrashRequest{Shard: uint32(index + 1), BlockCount: blockCount})
	}
	for blockCount > 0 {
		offers := make([]*wire.EvictTrashResponse, s.config.Router.GetShardCount())
		var calls sync.WaitGroup
		for index := range offers {
			calls.Go(func() { offers[index], _ = callShard(index, 0) }) // A shard that fails has nothing to offer.
		}
		calls.Wait()
		largest := slices.MaxFunc(offers, func(a, b *wire.EvictTrashResponse) int {
			return cmp.Compare(a.GetLargestBlockCount(), b.GetLargestBlockCount())
		})
		if largest.GetLargestBlockCount() == 0 {
			for _, offer := range offers {
				awaitedCount += offer.GetAwaitedBlockCount()
			}
			break
		}
		hasOffer = true
		response, err := callShard(slices.Index(offers, largest), blockCount)
		if err != nil {
			s.config.Logger.Warn("eviction from the trash failed", "error", err)
			break
		}
		blockCount -= min(blockCount, response.FreedBlockCount)
	}
	return hasOffer, awaitedCount
}
