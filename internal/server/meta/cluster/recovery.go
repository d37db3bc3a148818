package cluster

// After a recovery (see package consensus), a group may lack commits on which other groups, storage servers and
// clients have acted. The cluster group then adds an entry to the access log, on which gates empty their caches and
// shards start a repair.

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

// Recover implements consensus.Recoverer.
func (StateMachine) Recover(tx kv.Writer, entry consensus.Entry) {
	base := format.GetRecoveryBase(entry.GetRecoveryNumber())
	for _, c := range []counter{sessionsVersion, highestSessionID, accessVersion} {
		c.raise(tx, base)
	}
	for _, c := range []counter{auditSequence, snapshotSequence} {
		c.raise(tx, format.GetSiteBase(format.GetSiteEpoch(c.get(tx)))+base)
	}
	// No node can follow by differences across the gap in the versions.
	for _, key := range slices.Concat(listKeys(tx, []byte{prefixPlacementChange}), listKeys(tx, []byte{prefixSessionEnd})) {
		tx.Delete(key)
	}
	if firstLoggedSessionsVersion.get(tx) > 0 {
		applyStartSessionLog(tx)
	}
	// A revocation may be among the lost commits.
	for _, key := range listKeys(tx, []byte{prefixVolume}) {
		suspendAfterRecovery(tx, wire.DecodeStored[wire.Volume](tx.Get(key)))
	}
	startRepair(tx)

	placementMap := GetPlacement(tx)
	if placementMap.Epoch == 0 {
		return
	}
	placementMap.Epoch = placementEpoch.raise(tx, base)
	// Older servers cannot follow an access log with a gap.
	placementMap.MetaFeatureLevel = max(placementMap.MetaFeatureLevel, format.FeatureLevel2)
	placementMap.FeatureLevel = max(placementMap.FeatureLevel, format.FeatureLevel2)
	for _, server := range placementMap.Servers {
		server.NeedsInventory = true
	}
	for _, group := range placementMap.Groups {
		group.Epoch = placementMap.Epoch // Shards then refuse what was put under a lost map.
	}
	tx.Set([]byte{prefixPlacement}, wire.MustMarshal(placementMap))
}

// raise makes the counter at least minimum, and returns its value.
func (c counter) raise(tx kv.Writer, minimum uint64) uint64 {
	return c.add(tx, int(minimum-min(minimum, c.get(tx))))
}

// startRepair also ends all sessions, whose locks, pins and leases may be lost.
func startRepair(tx kv.Writer) {
	applyEndSessions(tx, listSessionsAfter(tx, 0))
	change := &wire.AccessChange{Recovery: true}
	appendAccessChange(tx, change)
	tx.Set([]byte{prefixRepairVersion}, binary.BigEndian.AppendUint64(nil, change.Version))
}

// GetRepairVersion returns the version of the newest entry of the access log that stands for a recovery, or 0.
func GetRepairVersion(reader kv.Reader) uint64 {
	if value := reader.Get([]byte{prefixRepairVersion}); value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// IsRecoveryRecorded reports whether a repair has started for recovery.
func IsRecoveryRecorded(reader kv.Reader, recovery *wire.ShardRecovery) bool {
	recorded := loadShardRecovery(reader, recovery.Shard)
	return recorded.GetRecoveryNumber() >= recovery.RecoveryNumber && recorded.GetEmptyRecoveryNumber() >= recovery.EmptyRecoveryNumber
}

func loadShardRecovery(reader kv.Reader, shard uint32) *wire.ShardRecovery {
	return wire.DecodeStored[wire.ShardRecovery](reader.Get(encodeIDKey(prefixShardRecovery, uint64(shard))))
}

// markLostVolumes marks every volume whose names were in a shard that has restarted empty. No server can tell which were unused.
func markLostVolumes(tx kv.Writer, recovery *wire.ShardRecovery) {
	for _, key := range listKeys(tx, []byte{prefixVolume}) {
		volume := wire.DecodeStored[wire.Volume](tx.Get(key))
		if !chain.IsGroupName(volume.Name) && format.GetVolumeShard(format.VolumeID(volume.Id), recovery.InitialShardCount) == recovery.Shard {
			volume.HasLostNames = true
			storeVolume(tx, volume)
		}
	}
}

func applyShardRecovery(tx kv.Writer, recovery *wire.ShardRecovery) {
	if !IsRecoveryRecorded(tx, recovery) {
		recorded := loadShardRecovery(tx, recovery.Shard)
		if recovery.EmptyRecoveryNumber > recorded.GetEmptyRecoveryNumber() {
			markLostVolumes(tx, recovery)
		}
		recovery = &wire.ShardRecovery{
			Shard: recovery.Shard, RecoveryNumber: max(recovery.RecoveryNumber, recorded.GetRecoveryNumber()),
			EmptyRecoveryNumber: max(recovery.EmptyRecoveryNumber, recorded.GetEmptyRecoveryNumber()),
		}
		tx.Set(encodeIDKey(prefixShardRecovery, uint64(recovery.Shard)), wire.MustMarshal(recovery))
		highestSessionID.raise(tx, format.GetRecoveryBase(recovery.RecoveryNumber)) // Clients detect a recovery by their session IDs.
		startRepair(tx)
	}
}

func (s *service) handleReportShardRecovery(ctx context.Context, caller rpc.Peer, recovery *wire.ShardRecovery) (*wire.Empty, error) {
	if err := s.config.Router.CheckCaller(caller); err != nil {
		return nil, err
	}
	if recovery.EmptyRecoveryNumber > 0 {
		if err := s.features.RequireLevel(ctx, format.FeatureLevel4); err != nil {
			return nil, err
		}
		// The mark is permanent, so the shard's own log must confirm it.
		if isLost, err := s.hasUnreportedLoss(ctx, recovery.Shard); err != nil {
			return nil, err
		} else if !isLost {
			return nil, errcode.New(errcode.Conflict, "shard %d has no unreported loss", recovery.Shard)
		}
		recovery.InitialShardCount = s.config.ShardCount
	}
	err := s.proposeCommand(ctx, rpc.NoMutation, &wire.ClusterCommand{ShardRecovery: recovery}).err
	if err == nil && recovery.EmptyRecoveryNumber > 0 { // The shard serves names again after the reply.
		_, err = s.refreshGates(ctx)
	}
	return &wire.Empty{}, err
}

// checkLossReported precedes the creation of a volume in shard. It fails while markLostVolumes would include that volume.
func (s *service) checkLossReported(ctx context.Context, shard uint32) error {
	if !s.node.IsShardLost(shard) {
		return nil
	}
	if isLost, err := s.hasUnreportedLoss(ctx, shard); err != nil || isLost {
		return errcode.New(errcode.Unavailable, "shard %d was declared lost, and has not finished its recovery", shard)
	}
	return nil
}

func (s *service) hasUnreportedLoss(ctx context.Context, shard uint32) (bool, error) {
	response, err := routing.Call(ctx, s.config.Router, shard, wire.QueryShard, &wire.ShardQuery{Shard: shard})
	return response.GetHasUnreportedLoss(), err
}

// VolumeFacts is what a shard's repair compares its own records of a volume with.
type VolumeFacts struct {
	AccessVersion uint64
	// KeyEpoch is 0 unless the volume is published.
	KeyEpoch uint32
	// SnapshotIDs has the volume's published and retained snapshots, and the pending ones of all volumes.
	SnapshotIDs []uint64
}

// GetVolumeFacts describes a volume, which need not exist.
func GetVolumeFacts(reader kv.Reader, volume uint64) VolumeFacts {
	facts := VolumeFacts{AccessVersion: accessVersion.get(reader), KeyEpoch: findVolume(reader, volume).GetKeyEpoch()}
	for _, info := range append(listSnapshots(reader, volume), listRetained(loadMirrored(reader, volume))...) {
		facts.SnapshotIDs = append(facts.SnapshotIDs, info.Id)
	}
	for _, key := range listKeys(reader, []byte{prefixPendingSnapshot}) {
		facts.SnapshotIDs = append(facts.SnapshotIDs, binary.BigEndian.Uint64(key[1:]))
	}
	return facts
}

// checkInventoryAdopted withholds the map from a storage server that may have groups by a lost map. It would erase them.
func checkInventoryAdopted(placementMap *wire.PlacementMap, request *wire.HeartbeatRequest) error {
	index, isRegistered := placement.FindServer(placementMap, request.Name)
	if isRegistered && placementMap.Servers[index].NeedsInventory || !isRegistered && len(request.Inventory) > 0 {
		return errcode.New(errcode.Unavailable, "placement map %d does not list the groups of storage server %q yet", placementMap.Epoch, request.Name)
	}
	return nil
}

// adoptInventories makes each server that needs it a previous server of the groups that it has reported. The move
// then copies whatever the groups' servers lack.
func adoptInventories(placementMap *wire.PlacementMap, heartbeats map[string]heartbeat) (changed bool) {
	for index, server := range placementMap.Servers {
		record, isFound := heartbeats[server.Name]
		if !isFound || !server.NeedsInventory || !placement.IsAssigned(placementMap) {
			continue
		}
		for _, groupIndex := range record.inventory {
			if int(groupIndex) >= len(placementMap.Groups) {
				continue
			}
			if group := placementMap.Groups[groupIndex]; !slices.Contains(placement.ListHolders(group), uint32(index)) {
				group.PreviousServers, group.Epoch = append(group.PreviousServers, uint32(index)), placementMap.Epoch
			}
		}
		server.NeedsInventory, changed = false, true
	}
	return changed
}
