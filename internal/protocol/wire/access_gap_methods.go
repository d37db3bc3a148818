package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// FindAccessGaps has the last ID of the methods on people and groups.
var FindAccessGaps = rpc.NewMethod[FindAccessGapsRequest, FindAccessGapsResponse](179, "FindAccessGaps", rpc.RoleMeta, rpc.RoleClient)
