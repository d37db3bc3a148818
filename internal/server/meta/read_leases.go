package meta

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/namespace"
	"github.com/blindfs/blindfs/internal/server/meta/readlease"
)

func (s *shard) newLeaseKeeper() *readlease.Keeper {
	return readlease.NewKeeper(readlease.Config{
		Group:       s.group,
		ReadVersion: readObjectVersion,
		ProposeAcquisition: func(ctx context.Context, request *wire.AcquireReadLeasesRequest) (*wire.AcquireReadLeasesResponse, error) {
			return proposeCommand[wire.AcquireReadLeasesResponse](ctx, s, kindAcquireReadLeases, request)
		},
		ProposeRevocation: func(ctx context.Context, command *wire.RevokeReadLeasesCommand) error {
			_, err := proposeCommand[wire.Empty](ctx, s, kindRevokeReadLeases, command)
			return err
		},
	})
}

// readObjectVersion implements readlease.VersionReader.
func readObjectVersion(reader kv.Reader, volume format.VolumeID, object readlease.Object) (version readlease.Version, isLeasable bool) {
	if object.IsContents {
		state := content.GetState(reader, content.FileKey{Volume: volume, File: object.File})
		return readlease.Version{Number: state.GetGeneration(), StoredBlockCount: state.GetStoredBlockCount(), ChangeTimeNs: state.GetCommitTimeNs()}, state != nil
	}
	inode := namespace.FindInode(reader, volume, object.File)
	return readlease.Version{Number: inode.GetChangeIndex(), ChangeTimeNs: inode.GetChangeTimeNs()}, inode.GetLinkCount() > 0
}

func (s *Server) handleAcquireReadLeases(ctx context.Context, _ rpc.Peer, request *wire.AcquireReadLeasesRequest) (*wire.AcquireReadLeasesResponse, error) {
	target, err := s.parseShard(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	if target.group.CheckSpace() != nil {
		request.Requested = slices.DeleteFunc(request.Requested, func(lease *wire.ReadLease) bool { return !lease.GetIsRequired() })
	}
	return target.leases.Acquire(ctx, request)
}

func (s *Server) handleRenewReadLeases(ctx context.Context, _ rpc.Peer, request *wire.RenewReadLeasesRequest) (*wire.RenewReadLeasesResponse, error) {
	target, err := s.parseShard(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	response, err := target.leases.Renew(ctx, request)
	if err != nil {
		return nil, err
	}
	// The purge of a deleted volume's tree checks no lease, and a cluster administrator passes every access check.
	isDeleted, err := readLocal(target.group, func(reader kv.Reader) bool {
		return content.IsVolumeDeleted(reader, format.VolumeID(request.Holder.Volume))
	})
	response.IsRefused = response.IsRefused || isDeleted
	return response, err
}

// proposeFences proposes changes of the access log while no lease in their volumes is usable. So a revoked
// member, or a client of a deleted volume, gets no answer from its cache once the change has returned.
func (l *shardLeader) proposeFences(ctx context.Context, changes []*wire.AccessChange) error {
	var volumes []format.VolumeID
	for _, change := range changes {
		// An exposure can have 100,000 entries, and each step would wait for leases. The gates refuse their renewal.
		if change.ExposedKeyEpoch == 0 {
			volumes = append(volumes, format.VolumeID(change.Volume))
		}
	}
	if _, err := l.server.gate.HandleRefresh(ctx, rpc.Peer{}, nil); err != nil {
		return err
	}
	if err := l.lowerStandbyFences(ctx, changes); err != nil {
		return err
	}
	return l.leases.SuspendVolumes(ctx, volumes, func() error {
		return l.proposeStep(ctx, kindFollowAccess, &wire.FollowAccessCommand{Changes: changes})
	})
}

// recallBeforeSubmit recalls the read leases of a file before an operation enters its empty queue. A holder commits its
// stores into mappings before it releases a lease, and the queue would order that commit after the operation.
func (s *shard) recallBeforeSubmit(ctx context.Context, request *wire.SubmitRequest) error {
	if !s.needsRecallBeforeSubmit(request) {
		return nil
	}
	object := readlease.Object{File: format.FileID(request.File), IsContents: true}
	return s.leases.RecallOtherHolders(ctx, format.VolumeID(request.Volume), object, request.LeaseHolderId)
}

// needsRecallBeforeSubmit does not block, so it is also true if the store cannot tell at once. The request's volume and file are valid.
func (s *shard) needsRecallBeforeSubmit(request *wire.SubmitRequest) bool {
	key := content.FileKey{Volume: format.VolumeID(request.Volume), File: format.FileID(request.File)}
	return request.LeaseHolderId != 0 && s.queues.IsQueueEmpty(key) && s.group.TryReadLocal(func(reader kv.Reader) error {
		return readlease.Check(reader, key.Volume, nil, readlease.Object{File: key.File, IsContents: true})
	}) != nil
}
