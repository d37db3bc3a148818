package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods for cluster administration. The leader of the cluster group serves the first four.
var (
	Heartbeat        = rpc.NewMethod[HeartbeatRequest, HeartbeatResponse](110, "Heartbeat", rpc.RoleMeta, rpc.RoleStorage)
	GetStatus        = rpc.NewMethod[Empty, ClusterStatus](111, "GetStatus", rpc.RoleMeta, rpc.RoleClient, rpc.RoleMeta)
	DrainServer      = rpc.NewMethod[DrainServerRequest, Empty](112, "DrainServer", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	RemoveServer     = rpc.NewMethod[RemoveServerRequest, Empty](119, "RemoveServer", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	GetStorageStatus = rpc.NewMethod[Empty, StorageStatus](113, "GetStorageStatus", rpc.RoleStorage, rpc.RoleMeta)
	ListVolumes      = rpc.NewMethod[ListVolumesRequest, ListVolumesResponse](114, "ListVolumes", rpc.RoleMeta, rpc.RoleClient)
)
