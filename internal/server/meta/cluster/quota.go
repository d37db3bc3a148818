package cluster

import (
	"context"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// GetQuota returns a volume's limit in blocks, or 0 if it has none.
func GetQuota(reader kv.Reader, volume uint64) uint64 {
	if value := reader.Get(encodeIDKey(prefixQuota, volume)); value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func applySetQuota(tx kv.Writer, quota *wire.Quota) error {
	if len(tx.Get(encodeIDKey(prefixVolumeName, quota.Volume))) == 0 {
		return errcode.New(errcode.NotFound, "volume %016x", quota.Volume)
	}
	if version := GetQuotaShares(tx, quota.Volume).Version; version > 0 && quota.LimitBlocks != GetQuota(tx, quota.Volume) {
		storeQuotaShares(tx, &wire.QuotaShares{Volume: quota.Volume, Version: version + 1})
	}
	tx.Set(encodeIDKey(prefixQuota, quota.Volume), binary.BigEndian.AppendUint64(nil, quota.LimitBlocks))
	return nil
}

// GetQuotaShares returns a copy of the division of a volume's quota. It is empty, at version 0, before the first.
func GetQuotaShares(reader kv.Reader, volume uint64) *wire.QuotaShares {
	shares := &wire.QuotaShares{Volume: volume}
	wire.MustUnmarshal(shares, reader.Get(encodeIDKey(prefixQuotaShares, volume)))
	return shares
}

func storeQuotaShares(tx kv.Writer, shares *wire.QuotaShares) {
	tx.Set(encodeIDKey(prefixQuotaShares, shares.Volume), wire.MustMarshal(shares))
}

// ProposeQuotaShares fails with Conflict unless the volume has the expected version and limit.
func ProposeQuotaShares(ctx context.Context, group *consensus.Group, change *wire.QuotaSharesChange) error {
	return proposeToGroup(ctx, rpc.NoMutation, group, &wire.ClusterCommand{ChangeQuotaShares: change}).err
}

func applyQuotaShares(tx kv.Writer, change *wire.QuotaSharesChange) error {
	volume := change.Shares.GetVolume()
	limit, version := GetQuota(tx, volume), GetQuotaShares(tx, volume).Version
	if limit == 0 || limit != change.ExpectedLimitBlocks || version != change.ExpectedVersion {
		return errcode.New(errcode.Conflict, "the quota of volume %016x has limit %d and version %d, expected %d and %d", volume, limit, version, change.ExpectedLimitBlocks, change.ExpectedVersion)
	}
	storeQuotaShares(tx, change.Shares)
	return nil
}

func (s *service) handleSetQuota(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, quota *wire.Quota) (*wire.Empty, error) {
	if err := s.proposeCommand(ctx, origin, &wire.ClusterCommand{SetQuota: quota}).err; err != nil {
		return nil, err
	}
	s.config.Logger.Info("quota set", "caller", peer.Name, "volume_id", quota.Volume, "limit_blocks", quota.LimitBlocks)
	return &wire.Empty{}, nil
}
