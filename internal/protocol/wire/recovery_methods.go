package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods between metadata servers that serve a forced rejoin.
var (
	CopyLog                   = rpc.NewMethod[CopyLogRequest, CopyLogResponse](230, "CopyLog", rpc.RoleMeta, rpc.RoleMeta)
	ReportShardRecovery       = rpc.NewMethod[ShardRecovery, Empty](231, "ReportShardRecovery", rpc.RoleMeta, rpc.RoleMeta).AllowMetaForwarding()
	ListRevokedAdministrators = rpc.NewMethod[Empty, RevokedAdministrators](232, "ListRevokedAdministrators", rpc.RoleMeta, rpc.RoleMeta)
)

// RaiseRecoveryNumber needs no quorum of the metadata servers.
var RaiseRecoveryNumber = rpc.NewMethod[RecoveryNumber, RecoveryNumber](239, "RaiseRecoveryNumber", rpc.RoleStorage, rpc.RoleMeta)

// Methods for a restart with a majority. None needs a quorum of the metadata servers.
var (
	ClaimAtMeta    = rpc.NewMethod[IncarnationClaim, WitnessRecord](233, "ClaimAtMeta", rpc.RoleMeta, rpc.RoleMeta)
	ClaimAtStorage = rpc.NewMethod[IncarnationClaim, WitnessRecord](234, "ClaimAtStorage", rpc.RoleStorage, rpc.RoleMeta)
	Resume         = rpc.NewMethod[ResumeRequest, Empty](235, "Resume", rpc.RoleMeta, rpc.RoleClient)
)

// LostNamesMessage describes a volume with HasLostNames.
const LostNamesMessage = "its names were in a shard that 'force-rejoin --lost-shards' restarted empty; delete it, and copy its files from a backup into a new volume"
