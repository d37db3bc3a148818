package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// SkipHole is served by the file's shard.
var SkipHole = rpc.NewMethod[SkipHoleRequest, SkipHoleResponse](142, "SkipHole", rpc.RoleMeta, rpc.RoleClient)
