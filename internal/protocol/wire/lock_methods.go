package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods on the locks of a file, with IDs 140 to 149. The file's shard serves them.
var (
	UpdateLocks = rpc.NewMethod[UpdateLocksRequest, UpdateLocksResponse](140, "UpdateLocks", rpc.RoleMeta, rpc.RoleClient)
	ReadLocks   = rpc.NewMethod[ReadLocksRequest, LockTable](141, "ReadLocks", rpc.RoleMeta, rpc.RoleClient)
)

// GetServiceTime is served by the leader of the cluster group.
var GetServiceTime = rpc.NewMethod[Empty, ServiceTime](149, "GetServiceTime", rpc.RoleMeta, rpc.RoleClient)

// MaxLockRecordBytes limits LockRecord.sealed_locks.
const MaxLockRecordBytes = 256 << 10
