package wire

import (
	"time"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// The methods of a volume's shard.
var (
	GetInode        = rpc.NewMethod[GetInodeRequest, InodeView](60, "GetInode", rpc.RoleMeta, rpc.RoleClient)
	ResolveNames    = rpc.NewMethod[ResolveNamesRequest, ResolveNamesResponse](61, "ResolveNames", rpc.RoleMeta, rpc.RoleClient)
	ListDirectory   = rpc.NewMethod[ListDirectoryRequest, ListDirectoryResponse](62, "ListDirectory", rpc.RoleMeta, rpc.RoleClient)
	ChangeNamespace = rpc.NewMethod[ChangeNamespaceRequest, InodeView](63, "ChangeNamespace", rpc.RoleMeta, rpc.RoleClient)
	UpdateHolds     = rpc.NewMethod[UpdateHoldsRequest, UpdateHoldsResponse](64, "UpdateHolds", rpc.RoleMeta, rpc.RoleClient)
	ListNameEpochs  = rpc.NewMethod[ListNameEpochsRequest, ListNameEpochsResponse](68, "ListNameEpochs", rpc.RoleMeta, rpc.RoleClient)
	ReserveInode    = rpc.NewMethod[ReserveInodeRequest, Empty](69, "ReserveInode", rpc.RoleMeta, rpc.RoleClient)
)

// Limits of the namespace requests.
const (
	// NameHashSize is the size of EntryKey.NameHash.
	NameHashSize = 32
	// MaxResolveSteps is the largest length of ResolveNamesRequest.Steps.
	MaxResolveSteps = 256
	// MaxEntriesPerPage is the number of entries in a page of a listing. With the largest sealed names and
	// attributes, a page has 4.5 MiB.
	MaxEntriesPerPage = 512
	// MaxRetiredHashes is the largest number of retired hashes in all steps of a ResolveNamesRequest.
	MaxRetiredHashes = 4096
	// MaxHoldsPerRequest is the largest length of UpdateHoldsRequest.Holds.
	MaxHoldsPerRequest = 1024
)

// HoldRetention is how long the holds of a session with UpdateHoldsRequest.Retain outlast it.
const HoldRetention = 24 * time.Hour
