package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods that report what a shard references, with IDs 50 to 59. Clients call them to audit storage.
var (
	ReadChanges      = rpc.NewMethod[ReadChangesRequest, ReadChangesResponse](50, "ReadChanges", rpc.RoleMeta, rpc.RoleStorage, rpc.RoleClient)
	ListGroup        = rpc.NewMethod[ListGroupRequest, ListGroupResponse](51, "ListGroup", rpc.RoleMeta, rpc.RoleStorage, rpc.RoleClient)
	ResolveFragments = rpc.NewMethod[ResolveFragmentsRequest, ResolveFragmentsResponse](52, "ResolveFragments", rpc.RoleMeta, rpc.RoleStorage, rpc.RoleClient)
	GetGroupDigest   = rpc.NewMethod[GetGroupDigestRequest, GetGroupDigestResponse](53, "GetGroupDigest", rpc.RoleMeta, rpc.RoleStorage)
	WatchFeeds       = rpc.NewMethod[WatchFeedsRequest, WatchFeedsResponse](54, "WatchFeeds", rpc.RoleMeta, rpc.RoleStorage).AsLongPoll()
)
