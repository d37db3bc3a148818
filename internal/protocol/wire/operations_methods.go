package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods for the routine administration of a whole cluster, with IDs 250 to 254. They need feature level 3.
var (
	ExportPeople         = rpc.NewMethod[PageRequest, PeoplePage](250, "ExportPeople", rpc.RoleMeta, rpc.RoleClient)
	RestorePeople        = rpc.NewMethod[PeoplePage, RestorePeopleResponse](251, "RestorePeople", rpc.RoleMeta, rpc.RoleClient).AsIdempotentMutation()
	ListConnectedDevices = rpc.NewMethod[PageRequest, ListConnectedDevicesResponse](252, "ListConnectedDevices", rpc.RoleMeta, rpc.RoleClient)
	RecordBackup         = rpc.NewMethod[CompletedBackup, Empty](253, "RecordBackup", rpc.RoleMeta, rpc.RoleClient)
	SetDefaultSchedule   = rpc.NewMethod[SnapshotSchedule, Empty](254, "SetDefaultSchedule", rpc.RoleMeta, rpc.RoleClient).AsMutation()
)
