package namespace

// A shard's leader erases the oldest records of a volume's trash: at the end of their retention, above the limits of its
// policy, and when disks lack space. Each erasure before the end of a retention is preceded by an audit entry.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
)

const (
	trashPassInterval = 2 * time.Second
	// A trash above a limit shrinks to 1/limitMarginDivisor below it, so that a busy volume causes few audit entries.
	limitMarginDivisor = 16
)

type volumeTrash struct {
	volume uint64
	*wire.TrashSummary
}

// listVolumeTrashes returns the volumes of a shard that have trash records.
func (s *service) listVolumeTrashes(shard uint32) (trashes []volumeTrash, err error) {
	for start := []byte{prefixTrashSummary}; start != nil && err == nil; {
		err = s.node.Group(shard).ReadLocal(func(r kv.Reader) error {
			var next []byte
			keyCount := 0
			r.Scan(start, []byte{prefixTrashSummary + 1}, func(key, value []byte) bool {
				if keyCount++; keyCount > cleanupBatchSize {
					next = key
				} else if summary := wire.DecodeStored[wire.TrashSummary](value); summary.RecordCount > 0 {
					trashes = append(trashes, volumeTrash{binary.BigEndian.Uint64(key[1:]), summary})
				}
				return next == nil
			})
			start = next
			return nil
		})
	}
	return trashes, err
}

func (s *service) runTrashCleaner(ctx context.Context, shard uint32) {
	for range periodic.Ticks(ctx, trashPassInterval) {
		if err := s.cleanTrash(ctx, shard); err != nil && ctx.Err() == nil {
			s.Logger.Debug("trash cleanup failed", "shard", shard, "error", err)
		}
	}
}

func (s *service) cleanTrash(ctx context.Context, shard uint32) error {
	// An outdated service time only lengthens a retention.
	now, timeErr := readCleanupTime(s.node.Group(format.ClusterGroup).ReadLocal)
	trashes, err := s.listVolumeTrashes(shard)
	if err = cmp.Or(timeErr, err); err != nil || len(trashes) == 0 {
		return err
	}
	for _, trash := range trashes {
		if trash.hasExpired(trash.FirstServiceTimeNs, now) || trash.exceedsLimits() {
			err = errors.Join(err, s.enforcePolicy(ctx, trash.volume, now))
		}
	}
	if s.lacksMetadataSpace() {
		largest := slices.MaxFunc(trashes, func(a, b volumeTrash) int { return cmp.Compare(a.RecordCount, b.RecordCount) })
		_, evictionErr := s.evictRecords(ctx, largest.volume, allRecords, wire.MaxPurgedRecords, 0, "the metadata servers lack space")
		err = errors.Join(err, evictionErr)
	}
	return err
}

func (s *service) lacksMetadataSpace() bool {
	for shard := uint32(1); shard <= s.Router.GetShardCount(); shard++ {
		if s.node.Group(shard).CheckSpace() != nil {
			return true
		}
	}
	return false
}

// hasExpired allows for the lag of the replicated service time at the removal.
func (t volumeTrash) hasExpired(removalServiceTimeNs int64, now cleanupTime) bool {
	retention := t.Policy.GetRetention()
	return retention == 0 || now.serviceTime-time.Duration(removalServiceTimeNs) > retention+cluster.ServiceTimeResolution
}

func (t volumeTrash) exceedsLimits() bool {
	return t.RecordCount > t.Policy.MaxRecordCount || t.BlockCount > t.Policy.MaxBlockCount
}

func computeExcess(count, limit uint64) uint64 {
	if count <= limit {
		return 0
	}
	return count - limit + limit/limitMarginDivisor
}

// enforcePolicy erases at most the records that exist at its start, so that a busy volume delays the others only briefly.
func (s *service) enforcePolicy(ctx context.Context, volume uint64, now cleanupTime) error {
	for lastID := uint64(0); ; {
		summary, err := s.readSummaryAsLeader(ctx, volume)
		if lastID = cmp.Or(lastID, summary.GetLastId()); err != nil || summary.RecordCount == 0 || summary.FirstId > lastID {
			return err
		}
		switch trash := (volumeTrash{volume, summary}); {
		case trash.hasExpired(trash.FirstServiceTimeNs, now):
			var ids []uint64
			if ids, err = s.selectOldestRecords(volume, allRecords, func(record *wire.TrashRecord, _ uint64) bool { return trash.hasExpired(record.ServiceTimeNs, now) }); err == nil {
				err = s.eraseRecords(ctx, volume, ids)
			}
		case trash.exceedsLimits():
			_, err = s.evictRecords(ctx, volume, allRecords, computeExcess(trash.RecordCount, trash.Policy.MaxRecordCount), computeExcess(trash.BlockCount, trash.Policy.MaxBlockCount),
				"the trash exceeds its limit")
		default:
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// evictRecords erases the oldest records until it has reached both recordCount and blockCount, or wire.MaxPurgedRecords.
func (s *service) evictRecords(ctx context.Context, volume uint64, scope recordScope, recordCount, blockCount uint64, reason string) (freedBlockCount uint64, err error) {
	var selectedCount uint64
	ids, err := s.selectOldestRecords(volume, scope, func(_ *wire.TrashRecord, recordBlockCount uint64) bool {
		if selectedCount >= recordCount && freedBlockCount >= blockCount {
			return false
		}
		selectedCount, freedBlockCount = selectedCount+1, freedBlockCount+recordBlockCount
		return true
	})
	if err != nil || len(ids) == 0 {
		return 0, err
	}
	entry := &wire.AuditEntry{Action: wire.AuditEntry_EVICT_TRASH, Volume: volume, Detail: fmt.Sprintf("%d entries with %d blocks, because %s", len(ids), freedBlockCount, reason)}
	if err := s.recordAudit(ctx, entry); err != nil {
		return 0, err
	}
	return freedBlockCount, s.eraseRecords(ctx, volume, ids)
}

func (s *service) evictTrash(ctx context.Context, caller rpc.Peer, request *wire.EvictTrashRequest) (*wire.EvictTrashResponse, error) {
	if err := cmp.Or(s.Router.CheckCaller(caller), s.Router.CheckShard(ctx, request.Shard)); err != nil {
		return nil, err
	}
	if err := s.node.Group(request.Shard).AwaitLeader(ctx); err != nil {
		return nil, err
	}
	trashes, err := s.listVolumeTrashes(request.Shard)
	if err != nil || len(trashes) == 0 {
		return &wire.EvictTrashResponse{}, err
	}
	response, largest := &wire.EvictTrashResponse{}, evictionOffer{}
	for _, trash := range trashes {
		offer, err := s.computeEvictionOffer(trash)
		if err != nil {
			return nil, err
		}
		if response.AwaitedBlockCount += offer.awaitedBlockCount; offer.blockCount > largest.blockCount {
			largest = offer
		}
	}
	if response.LargestBlockCount = largest.blockCount; largest.blockCount == 0 || request.BlockCount == 0 {
		return response, nil
	}
	response.FreedBlockCount, err = s.evictRecords(ctx, largest.volume, largest.scope, 0, min(request.BlockCount, largest.blockCount), "the storage servers lack space")
	if response.FreedBlockCount > 0 {
		_ = (&cleaner{service: s, shard: request.Shard}).deliverAllTombstones(ctx) // Puts may be waiting. The next pass repeats a failed delivery.
	}
	return response, err
}

// evictionOffer has an upper bound of the blocks that the records of a scope free, which is 0 if they free none. It then
// counts those that a hidden snapshot retains as awaited.
type evictionOffer struct {
	volume, blockCount, awaitedBlockCount uint64
	scope                                 recordScope
}

func (s *service) computeEvictionOffer(trash volumeTrash) (evictionOffer, error) {
	offer := evictionOffer{volume: trash.volume, blockCount: trash.ReclaimableBlockCount, scope: reclaimableRecords}
	if offer.blockCount == trash.BlockCount || !s.features.HasLevel(format.FeatureLevel4) {
		return offer, nil
	}
	var blockCount uint64
	if err := s.readLocalTrash(trash.volume, func(t treeReader) { blockCount = t.countTrashBlocks(mirroredRecords) }); err != nil || blockCount <= offer.blockCount {
		return offer, err
	}
	offer = evictionOffer{volume: trash.volume, awaitedBlockCount: blockCount, scope: mirroredRecords}
	_, err := s.selectOldestRecords(trash.volume, mirroredRecords, func(*wire.TrashRecord, uint64) bool {
		offer.blockCount, offer.awaitedBlockCount = blockCount, 0
		return false
	})
	return offer, err
}
