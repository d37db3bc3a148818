package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods on the contents of a file, with IDs 20 to 39. The file's shard serves them.
var (
	Lookup      = rpc.NewMethod[LookupRequest, LookupResponse](20, "Lookup", rpc.RoleMeta, rpc.RoleClient)
	Commit      = rpc.NewMethod[CommitRequest, CommitResponse](21, "Commit", rpc.RoleMeta, rpc.RoleClient)
	Pin         = rpc.NewMethod[PinRequest, FileState](22, "Pin", rpc.RoleMeta, rpc.RoleClient)
	Unpin       = rpc.NewMethod[UnpinRequest, Empty](23, "Unpin", rpc.RoleMeta, rpc.RoleClient)
	Abort       = rpc.NewMethod[AbortRequest, AbortResponse](24, "Abort", rpc.RoleMeta, rpc.RoleClient)
	Submit      = rpc.NewMethod[SubmitRequest, SubmitResponse](25, "Submit", rpc.RoleMeta, rpc.RoleClient)
	UpdateLease = rpc.NewMethod[LeaseRequest, LeaseResponse](26, "UpdateLease", rpc.RoleMeta, rpc.RoleClient)
	AwaitBatch  = rpc.NewMethod[AwaitBatchRequest, AwaitBatchResponse](27, "AwaitBatch", rpc.RoleMeta, rpc.RoleClient)
)
