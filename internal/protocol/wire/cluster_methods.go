package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods of the cluster group, with IDs 1 to 19. CreateVolume is idempotent for the same volume ID.
var (
	GetCluster   = rpc.NewMethod[GetClusterRequest, ClusterInfo](1, "GetCluster", rpc.RoleMeta, rpc.RoleClient, rpc.RoleStorage, rpc.RoleMeta).AsMaintenance()
	OpenSession  = rpc.NewMethod[SessionRequest, Session](2, "OpenSession", rpc.RoleMeta, rpc.RoleClient).RequireClusterID()
	RenewSession = rpc.NewMethod[SessionRequest, Session](3, "RenewSession", rpc.RoleMeta, rpc.RoleClient).RequireClusterID().AsMaintenance()
	CloseSession = rpc.NewMethod[SessionRequest, Empty](4, "CloseSession", rpc.RoleMeta, rpc.RoleClient)
	CreateVolume = rpc.NewMethod[Volume, Empty](5, "CreateVolume", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	GetVolume    = rpc.NewMethod[GetVolumeRequest, Volume](6, "GetVolume", rpc.RoleMeta, rpc.RoleClient).RequireClusterID()

	// RenewSessions needs feature level 3.
	RenewSessions = rpc.NewMethod[RenewSessionsRequest, RenewSessionsResponse](19, "RenewSessions", rpc.RoleMeta, rpc.RoleMeta)
)
