package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods of storage servers, with IDs 40 to 49. Storage servers read from each other for repair,
// and metadata servers relay for clients.
var (
	Put           = rpc.NewMethod[PutRequest, PutResponse](40, "Put", rpc.RoleStorage, rpc.RoleClient, rpc.RoleMeta, rpc.RoleStorage)
	Get           = rpc.NewMethod[GetRequest, GetResponse](41, "Get", rpc.RoleStorage, rpc.RoleClient, rpc.RoleMeta, rpc.RoleStorage)
	ReportDamage  = rpc.NewMethod[ReportDamageRequest, Empty](42, "ReportDamage", rpc.RoleStorage, rpc.RoleClient, rpc.RoleStorage)
	GetReceiptKey = rpc.NewMethod[ReceiptKeyRequest, ReceiptKey](43, "GetReceiptKey", rpc.RoleStorage, rpc.RoleClient, rpc.RoleMeta)
	// OfferBlocks succeeds once the server has a verified, durable copy of each referenced block of the range.
	// It fetches from the caller what the holders of the group lack.
	OfferBlocks = rpc.NewMethod[FragmentRange, Empty](44, "OfferBlocks", rpc.RoleStorage, rpc.RoleStorage)
)
