package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods on quotas. The cluster group serves them. Only Quota.volume is set in a GetQuota request.
var (
	SetQuota = rpc.NewMethod[Quota, Empty](182, "SetQuota", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	GetQuota = rpc.NewMethod[Quota, Quota](183, "GetQuota", rpc.RoleMeta, rpc.RoleClient)
)
