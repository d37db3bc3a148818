package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// BeginMutation returns the ID for one call of a mutation. Any replica of the cluster group serves it, and changes nothing.
var BeginMutation = rpc.NewMethod[Empty, BeginMutationResponse](120, "BeginMutation", rpc.RoleMeta, rpc.RoleClient)
