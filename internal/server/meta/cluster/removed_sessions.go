package cluster

// A removed device cannot release its locks, pins and holds, and it can renew its sessions for as long as it belongs
// to another volume. So the sessions with such records end. Its other sessions go on, without their reservations of quota.
//
// From feature level 2 on, an epoch that removes devices stays pending until those sessions have ended, so a later
// leader finishes what the request's handler did not. Both may run at once.

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/access"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	// recordQueryTimeout bounds the wait for the shards. After it, all sessions of a removed device end.
	recordQueryTimeout = access.LeaseTimeout
	// removalTimeout covers a refresh of the gates, that wait and the commands.
	removalTimeout = 2*access.LeaseTimeout + recordQueryTimeout
)

// listRemovalJobs returns a job for each of the next pending removals.
func (s *service) listRemovalJobs(reader kv.Reader) (jobs []snapshotJob) {
	scanPrefix(reader, []byte{prefixPendingRemoval}, nil, func(_, value []byte) bool {
		change := wire.DecodeStored[wire.AccessChange](value)
		jobs = append(jobs, func(ctx context.Context) error { return s.finishRemoval(ctx, change.Volume, change.KeyEpoch) })
		return len(jobs) < maxSnapshotJobs
	})
	return jobs
}

// finishRemoval puts epoch in force at the gates, and ends the sessions of the devices that it removed.
func (s *service) finishRemoval(ctx context.Context, volume uint64, epoch uint32) error {
	ctx, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	if _, err := s.refreshGates(ctx); err != nil {
		return err
	}
	if err := s.endRemovedSessions(ctx, volume, epoch); err != nil {
		return err
	}
	var pending *wire.AccessChange
	err := s.group.ReadLocal(func(reader kv.Reader) error {
		pending = findPendingRemoval(reader, volume, epoch)
		return nil
	})
	if err != nil || pending == nil { // Only feature level 2 has the record and the command.
		return err
	}
	return s.proposeMemberCommand(ctx, rpc.NoMutation, rpc.Peer{}, &wire.MemberCommand{FinishRemoval: &wire.AccessChange{Volume: volume, KeyEpoch: epoch}})
}

func encodePendingRemovalKey(volume uint64, epoch uint32) []byte {
	return binary.BigEndian.AppendUint32(encodeIDKey(prefixPendingRemoval, volume), epoch)
}

func findPendingRemoval(reader kv.Reader, volume uint64, epoch uint32) *wire.AccessChange {
	return wire.DecodeStored[wire.AccessChange](reader.Get(encodePendingRemovalKey(volume, epoch)))
}

// endRemovedSessions ends those sessions of the devices that left volume with epoch that have records in a volume that
// they have lost. The gates must refuse those devices already.
func (s *service) endRemovedSessions(ctx context.Context, volume uint64, epoch uint32) error {
	var ids []uint64
	searchedVolume := volume
	err := s.group.Read(ctx, func(reader kv.Reader) error {
		if ids = listRemovedSessions(reader, volume, epoch); len(findVolume(reader, volume).GetGroupKey()) > 0 {
			searchedVolume = 0 // A group's devices can have records in any of its volumes.
		}
		return nil
	})
	if err != nil || len(ids) == 0 {
		return err
	}
	queryContext, cancel := context.WithTimeout(ctx, recordQueryTimeout)
	defer cancel()
	canSearch := s.config.FindSessionRecords != nil && (searchedVolume != 0 || s.features.RequireLevel(queryContext, format.FeatureLevel4) == nil)
	// A fence follows, in each shard's log, the requests that its gate admitted earlier.
	if canSearch && s.awaitShardFences(queryContext) == nil {
		if volumesBySession, err := s.config.FindSessionRecords(queryContext, searchedVolume, ids); err == nil {
			_ = s.group.ReadLocal(func(reader kv.Reader) error { // A failure stops the node.
				ids = slices.DeleteFunc(ids, func(id uint64) bool { return !HasLostVolume(reader, id, volumesBySession[id]) })
				return nil
			})
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return s.endSessions(ctx, ids)
}

// HasLostVolume reports whether the owner of a session lacks a role in one of volumes that is not purged.
func HasLostVolume(reader kv.Reader, sessionID uint64, volumes []uint64) bool {
	deviceKey := decodePrincipal(getSessionPrincipal(reader, sessionID))
	return slices.ContainsFunc(volumes, func(id uint64) bool {
		volume := findVolume(reader, id)
		return volume != nil && getRole(reader, deviceKey, volume.Name) == wire.Role_NONE
	})
}

func listRemovedSessions(reader kv.Reader, volume uint64, epoch uint32) []uint64 {
	isRemoved, name := map[string]bool{}, findVolume(reader, volume).GetName()
	for _, principal := range findEpochChange(reader, volume, epoch).GetPrincipals() {
		if getRole(reader, decodePrincipal(principal), name) == wire.Role_NONE {
			isRemoved[principal] = true
		}
	}
	return listOwnedSessions(reader, isRemoved)
}

// listOwnedSessions returns the sessions of a set of certificate names, and those that cluster administrators have on their devices.
func listOwnedSessions(reader kv.Reader, isOwner map[string]bool) (ids []uint64) {
	if len(isOwner) == 0 {
		return nil
	}
	for _, prefix := range []byte{prefixSession, prefixSessionDevice} {
		scanPrefix(reader, []byte{prefix}, nil, func(id, owner []byte) bool {
			if isOwner[string(owner)] {
				ids = append(ids, binary.BigEndian.Uint64(id))
			}
			return true
		})
	}
	return ids
}

// findEpochChange returns the entry of the access log that started epoch, or nil.
func findEpochChange(reader kv.Reader, volume uint64, epoch uint32) *wire.AccessChange {
	// A recovery leaves a gap in the log, at which the search ends.
	if pending := findPendingRemoval(reader, volume, epoch); pending != nil {
		return pending
	}
	for version := accessVersion.get(reader); ; version-- {
		change := wire.DecodeStored[wire.AccessChange](reader.Get(encodeIDKey(prefixAccessChange, version)))
		if change == nil || change.Volume == volume && change.KeyEpoch == epoch {
			return change
		}
	}
}
