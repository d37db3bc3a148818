package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods between metadata servers that serve a forced rejoin.
var (
	CopyLog = rpc.NewMethod[CopyLogRequest, CopyLogResponse](230, "CopyLog", rpc.RoleMeta, rpc.RoleMeta)
)
