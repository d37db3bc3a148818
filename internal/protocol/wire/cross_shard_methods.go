package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods by which a metadata server reaches the shards on other servers.
var (
	QueryShard        = rpc.NewMethod[ShardQuery, ShardQueryResponse](94, "QueryShard", rpc.RoleMeta, rpc.RoleMeta).AllowMetaForwarding()
	ReadFileStates    = rpc.NewMethod[FileStates, FileStates](95, "ReadFileStates", rpc.RoleMeta, rpc.RoleMeta).AllowMetaForwarding()
	DeliverTombstones = rpc.NewMethod[TombstoneDelivery, TombstoneDeliveryResponse](96, "DeliverTombstones", rpc.RoleMeta, rpc.RoleMeta).AllowMetaForwarding()
	AnnounceMode      = rpc.NewMethod[ModeAnnouncement, Empty](99, "AnnounceMode", rpc.RoleMeta, rpc.RoleMeta)
	FenceCommits      = rpc.NewMethod[CommitFence, Empty](290, "FenceCommits", rpc.RoleMeta, rpc.RoleMeta).AllowMetaForwarding()
)
