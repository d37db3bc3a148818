package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods that resolve intents, with IDs 220 to 229.
var (
	ResolveIntents = rpc.NewMethod[ResolveIntentsRequest, Empty](220, "ResolveIntents", rpc.RoleMeta, rpc.RoleClient)
	DecideIntent   = rpc.NewMethod[DecideIntentRequest, Verdict](221, "DecideIntent", rpc.RoleMeta, rpc.RoleMeta)
	ProbeFragment  = rpc.NewMethod[ProbeFragmentRequest, ProbeFragmentResponse](222, "ProbeFragment", rpc.RoleStorage, rpc.RoleMeta)
)
