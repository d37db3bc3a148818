package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods for backups. The volume's shard serves the first two, the file's shard the third, and the
// cluster group the fourth. All are idempotent.
var (
	ExportDirectory = rpc.NewMethod[ExportDirectoryRequest, ExportDirectoryResponse](184, "ExportDirectory", rpc.RoleMeta, rpc.RoleClient)
	RestoreEntries  = rpc.NewMethod[RestoreEntriesRequest, Empty](185, "RestoreEntries", rpc.RoleMeta, rpc.RoleClient)
	RestoreWindow   = rpc.NewMethod[RestoreWindowRequest, Empty](186, "RestoreWindow", rpc.RoleMeta, rpc.RoleClient)
	RestoreVolume   = rpc.NewMethod[RestoreRequest, RestoreResponse](187, "RestoreVolume", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	ClearRestore    = rpc.NewMethod[ClearRestoreRequest, ClearRestoreResponse](189, "ClearRestore", rpc.RoleMeta, rpc.RoleClient)
)

// MaxExportedEntries is the largest number of entries in an ExportDirectoryResponse or a RestoreEntriesRequest.
const MaxExportedEntries = 512
