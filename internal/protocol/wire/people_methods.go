package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods on people and groups, with IDs 170 to 179.
var (
	FindMemberDevices = rpc.NewMethod[FindMemberDevicesRequest, FindMemberDevicesResponse](170, "FindMemberDevices", rpc.RoleMeta, rpc.RoleClient)
	DisableDevices    = rpc.NewMethod[DisableDevicesRequest, Empty](171, "DisableDevices", rpc.RoleMeta, rpc.RoleClient).AsMutation()
)
