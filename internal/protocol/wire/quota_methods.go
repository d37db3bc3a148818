package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods on quotas. The cluster group serves them. Only Quota.volume is set in a GetQuota request.
var (
	SetQuota = rpc.NewMethod[Quota, Empty](182, "SetQuota", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	GetQuota = rpc.NewMethod[Quota, Quota](183, "GetQuota", rpc.RoleMeta, rpc.RoleClient)
)

// ReserveQuota is served by the shard that it names.
var ReserveQuota = rpc.NewMethod[ReserveQuotaRequest, Empty](295, "ReserveQuota", rpc.RoleMeta, rpc.RoleClient)

// Methods by which metadata servers divide a quota. The cluster group serves the first. A shard answers the second
// with the volume's usage.
var (
	RaiseQuotaShare = rpc.NewMethod[QuotaShareRequest, QuotaShares](97, "RaiseQuotaShare", rpc.RoleMeta, rpc.RoleMeta).AllowMetaForwarding()
	FenceQuotaShare = rpc.NewMethod[QuotaFence, ShardQueryResponse](98, "FenceQuotaShare", rpc.RoleMeta, rpc.RoleMeta).AllowMetaForwarding()
)

// GetShare returns 0 for a shard that has no share yet.
func (s *QuotaShares) GetShare(shard uint32) uint64 {
	if int(shard) > len(s.GetBlocks()) {
		return 0
	}
	return s.Blocks[shard-1]
}
