package cluster

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/access"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	enforcementPollInterval = 20 * time.Millisecond
	// nearbySessionCount is the size of the range of session IDs that one answer describes. It spares a
	// storage server that starts one read for each client of the cluster.
	nearbySessionCount = 64
	// leaseMargin allows for clocks that run at different rates.
	leaseMargin = access.LeaseTimeout / 10
)

// appendAccessChange adds an entry to the access log, which like the keyrings is never trimmed.
func appendAccessChange(tx kv.Writer, change *wire.AccessChange) {
	change.Version = accessVersion.add(tx, 1)
	tx.Set(encodeIDKey(prefixAccessChange, change.Version), wire.MustMarshal(change))
}

// CountPrerequisites implements consensus.PrerequisiteCounter. Shards depend on the access log, above all on its key epochs.
func (StateMachine) CountPrerequisites(reader kv.Reader) uint64 { return accessVersion.get(reader) }

// ListAccessChanges returns up to limit of the access log's entries that follow afterVersion.
func ListAccessChanges(reader kv.Reader, afterVersion uint64, limit int) (changes []*wire.AccessChange) {
	if afterVersion >= accessVersion.get(reader) {
		return nil
	}
	size := 0
	reader.Scan(encodeIDKey(prefixAccessChange, afterVersion+1), []byte{prefixAccessChange + 1}, func(_, value []byte) bool {
		changes, size = append(changes, wire.DecodeStored[wire.AccessChange](value)), size+len(value)
		return len(changes) < limit && size < maxPageSize
	})
	return changes
}

// NewAccessSource returns the access.Source that reads from this server's replica of the cluster group.
func NewAccessSource(group *consensus.Group) access.Source {
	return func(ctx context.Context, query *wire.ReadAccessRequest) (answer *wire.ReadAccessResponse, err error) {
		err = group.Read(ctx, func(reader kv.Reader) error {
			answer = readAccess(reader, query)
			return nil
		})
		return answer, err
	}
}

func readAccess(reader kv.Reader, query *wire.ReadAccessRequest) *wire.ReadAccessResponse {
	const maxChanges = 4096
	answer := &wire.ReadAccessResponse{Version: accessVersion.get(reader), Changes: ListAccessChanges(reader, query.AfterVersion, maxChanges)}
	answer.SiteRole = GetSite(reader).Role
	deviceKey := decodePrincipal(query.Principal)
	volume := findVolume(reader, query.Volume)
	answer.HasLostNames = volume.GetHasLostNames()
	if volume != nil && len(deviceKey) > 0 {
		answer.AssignedRole = getRole(reader, deviceKey, volume.Name)
	}
	if volume != nil && getPurgeTime(reader, volume.Name) == 0 {
		answer.KeyEpoch, answer.IsKeyRenewable = getLowestKeyEpoch(reader, volume), isKeyRenewable(reader, volume)
		if len(deviceKey) > 0 {
			answer.Role = getEffectiveRole(reader, deviceKey, volume.Name)
		}
	} else {
		answer.VolumeDeleted = reader.Get(encodeIDKey(prefixVolumeName, query.Volume)) != nil
		if volume != nil && len(deviceKey) > 0 {
			answer.RoleInDeletedVolume = getEffectiveRole(reader, deviceKey, volume.Name)
		}
	}
	if len(deviceKey) > 0 && query.Volume == 0 && !isDisabled(reader, deviceKey) {
		answer.Enrolled = getPersonName(reader, deviceKey) != ""
		scanPrefix(reader, encodeRoleKey(deviceKey, ""), nil, func(_, _ []byte) bool {
			answer.Enrolled = true
			return false
		})
	}
	if query.Session != 0 && query.Session <= highestSessionID.get(reader) {
		answer.SessionOwner = new(string(reader.Get(encodeIDKey(prefixSession, query.Session))))
		answer.NearbySessionOwners = map[uint64]string{}
		first := query.Session - query.Session%nearbySessionCount
		reader.Scan(encodeIDKey(prefixSession, first), encodeIDKey(prefixSession, first+nearbySessionCount), func(key, owner []byte) bool {
			answer.NearbySessionOwners[binary.BigEndian.Uint64(key[1:])] = string(owner)
			return true
		})
	}
	return answer
}

func (s *service) handleReadAccess(ctx context.Context, peer rpc.Peer, query *wire.ReadAccessRequest) (answer *wire.ReadAccessResponse, err error) {
	err = s.group.Read(ctx, func(reader kv.Reader) error {
		answer, err = s.grantAccessLease(reader, peer, query)
		return err
	})
	return answer, err
}

// grantAccessLease grants a lease with its answer, and so refuses a retired storage server.
func (s *service) grantAccessLease(reader kv.Reader, peer rpc.Peer, query *wire.ReadAccessRequest) (*wire.ReadAccessResponse, error) {
	if placementMap := s.loadPlacement(reader); placementMap != nil {
		if index, found := placement.FindServer(placementMap, peer.Name); found && isRetired(placementMap, index) {
			return nil, errcode.New(errcode.Unavailable, "storage server %q is marked down and holds no group", peer.Name)
		}
	}
	return readAccess(reader, query), nil
}

// proposeAndEnforce applies a command that adds to the access log. It returns once every shard has
// applied the entry, and every server's gate has either done so or lost its lease.
func (s *service) proposeAndEnforce(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, command *wire.MemberCommand) (*wire.Empty, error) {
	if err := s.proposeAccessChange(ctx, origin, peer, command); err != nil {
		return nil, err
	}
	return &wire.Empty{}, s.enforceAccessLog(ctx)
}

// proposeAccessChange applies and logs a command that adds to the access log.
func (s *service) proposeAccessChange(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, command *wire.MemberCommand) error {
	var before, version uint64
	readVersion := func(target *uint64) error {
		return s.group.ReadLocal(func(reader kv.Reader) error {
			*target = accessVersion.get(reader)
			return nil
		})
	}
	if err := readVersion(&before); err != nil {
		return err
	}
	if err := s.proposeMemberCommand(ctx, origin, peer, command); err != nil {
		return err
	}
	if err := readVersion(&version); err != nil {
		return err
	}
	if version > before {
		s.config.Logger.Info("access changed", "caller", peer.Name, "access_version", version, "deleted_volume_id", command.DeleteVolume.GetVolume(),
			"rotated_volume_id", command.StartEpoch.GetVolume(), "removed_device_count", len(command.StartEpoch.GetRemovedDevices()),
			"revoked_administrator", command.RevokeAdministrator.GetName())
	}
	return nil
}

// enforceAccessLog returns once the entries that this server has applied are in force everywhere.
func (s *service) enforceAccessLog(ctx context.Context) error {
	if _, err := s.refreshGates(ctx); err != nil {
		return err
	}
	return s.awaitShardFences(ctx)
}

// awaitShardFences returns once every shard has applied the entries that this server has.
func (s *service) awaitShardFences(ctx context.Context) error {
	var version uint64
	err := s.group.ReadLocal(func(reader kv.Reader) error {
		version = accessVersion.get(reader)
		return nil
	})
	if err != nil {
		return err
	}
	for s.config.IsAccessApplied != nil && !s.config.IsAccessApplied(ctx, version) && ctx.Err() == nil {
		time.Sleep(enforcementPollInterval)
	}
	return ctx.Err()
}

// refreshGates returns when every server has refreshed its gate, or when all earlier leases have ended. It
// names the servers that have not answered.
func (s *service) refreshGates(ctx context.Context) (unconfirmed []string, err error) {
	placementMap, err := s.readPlacement(ctx)
	if err != nil {
		return nil, err
	}
	leaseContext, cancel := context.WithTimeout(ctx, access.LeaseTimeout+leaseMargin)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	refresh := func(method *rpc.Method[wire.Empty, wire.Empty], name, address string) {
		calls.Go(func() {
			for leaseContext.Err() == nil {
				if _, err := method.Call(leaseContext, s.config.Pool, address, &wire.Empty{}); err == nil {
					return
				}
				time.Sleep(enforcementPollInterval)
			}
			mutex.Lock()
			defer mutex.Unlock()
			unconfirmed = append(unconfirmed, name)
		})
	}
	for _, member := range s.node.GetMembers() {
		refresh(wire.RefreshMetaAccess, member.Name, member.Address)
	}
	for index, server := range placementMap.Servers {
		// A server without an address is gone, and another listens there.
		if server.Address != "" && mayHoldLease(placementMap, uint32(index)) {
			refresh(wire.RefreshStorageAccess, server.Name, server.Address)
		}
	}
	calls.Wait()
	slices.Sort(unconfirmed)
	return unconfirmed, ctx.Err()
}
