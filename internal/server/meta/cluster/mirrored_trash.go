package cluster

// Beside a mirror, the hidden snapshots have every trashed file. Its eviction frees space only after the mirror's next round,
// which never comes while the standby is down. So these files are evicted last, and their blocks count as freed meanwhile.

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	// mirrorRoundTimeout is how long puts wait for the round that follows an eviction. They then fail with NoSpace before their own timeout.
	mirrorRoundTimeout = timing.CallTimeout / 2
	// unknownEvictionLifetime bounds how long an eviction without a response is pending. If it had no effect, no round may follow.
	unknownEvictionLifetime = 10 * time.Minute
)

// mirroredTrash belongs to one term, so each new leader can evict one more margin.
type mirroredTrash struct {
	service *service
	pending []*pendingEviction
}

// pendingEviction is an eviction whose blocks the heartbeats do not report as garbage yet.
type pendingEviction struct {
	volume, newestSnapshot, blockCount uint64
	// isReleased is set once no snapshot retains the blocks. updateTime is the time of that, or else of the eviction.
	isReleased, isOutcomeUnknown bool
	updateTime                   time.Time
}

// refreshState forgets the evictions that have taken effect, and reports whether a mirror retains any snapshot.
func (m *mirroredTrash) refreshState(now time.Time) (hasMirror bool) {
	_ = m.service.group.ReadLocal(func(reader kv.Reader) error { // After a failure, nothing is forgotten or evicted.
		scanPrefix(reader, []byte{prefixMirroredVolume}, nil, func(_, _ []byte) bool {
			hasMirror = true
			return false
		})
		m.pending = slices.DeleteFunc(m.pending, func(eviction *pendingEviction) bool {
			if !eviction.isReleased && !eviction.hasRetainingSnapshot(reader) {
				eviction.isReleased, eviction.updateTime = true, now
			}
			age := now.Sub(eviction.updateTime)
			return eviction.isReleased && age > trashReleaseDelay || eviction.isOutcomeUnknown && age > unknownEvictionLifetime
		})
		return nil
	})
	return hasMirror
}

// hasRetainingSnapshot includes the snapshots that the shards are still cutting or dropping.
func (e *pendingEviction) hasRetainingSnapshot(reader kv.Reader) bool {
	return slices.ContainsFunc(listRetained(loadMirrored(reader, e.volume)), func(info *wire.SnapshotInfo) bool { return info.Id <= e.newestSnapshot }) ||
		slices.ContainsFunc(listKeys(reader, []byte{prefixPendingSnapshot}), func(key []byte) bool {
			id := binary.BigEndian.Uint64(key[1:])
			return id <= e.newestSnapshot && findPendingSnapshot(reader, id).GetVolume() == e.volume
		})
}

// expectsRelease reports whether puts should wait for the blocks of a pending eviction.
func (m *mirroredTrash) expectsRelease(now time.Time) bool {
	return slices.ContainsFunc(m.pending, func(eviction *pendingEviction) bool { return now.Sub(eviction.updateTime) < mirrorRoundTimeout })
}

// evictBlocks evicts the part of missingCount that no pending eviction covers.
func (m *mirroredTrash) evictBlocks(ctx context.Context, missingCount uint64) (hasEvicted bool) {
	pendingCount := len(m.pending)
	for _, eviction := range m.pending {
		missingCount -= min(missingCount, eviction.blockCount)
	}
	m.service.evictTrash(ctx, missingCount, m)
	return len(m.pending) > pendingCount
}

func (m *mirroredTrash) recordEviction(response *wire.EvictTrashResponse, blockCount uint64, isOutcomeUnknown bool) {
	if blockCount > 0 {
		m.pending = append(m.pending, &pendingEviction{
			volume: response.Volume, newestSnapshot: response.NewestSnapshot, blockCount: blockCount, isOutcomeUnknown: isOutcomeUnknown, updateTime: time.Now(),
		})
	}
}
