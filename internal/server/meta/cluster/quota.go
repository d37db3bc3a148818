package cluster

import (
	"context"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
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
	tx.Set(encodeIDKey(prefixQuota, quota.Volume), binary.BigEndian.AppendUint64(nil, quota.LimitBlocks))
	return nil
}

func (s *service) handleSetQuota(ctx context.Context, peer rpc.Peer, quota *wire.Quota) (*wire.Empty, error) {
	if err := s.proposeCommand(ctx, &wire.ClusterCommand{SetQuota: quota}).err; err != nil {
		return nil, err
	}
	s.config.Logger.Info("quota set", "caller", peer.Name, "volume_id", quota.Volume, "limit_blocks", quota.LimitBlocks)
	return &wire.Empty{}, nil
}
