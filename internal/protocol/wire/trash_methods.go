package wire

import (
	"time"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// The methods on a volume's trash, which its shard serves. A link with a trash ID restores a record.
var (
	ListTrash      = rpc.NewMethod[ListTrashRequest, ListTrashResponse](72, "ListTrash", rpc.RoleMeta, rpc.RoleClient)
	PurgeTrash     = rpc.NewMethod[PurgeTrashRequest, PurgeTrashResponse](73, "PurgeTrash", rpc.RoleMeta, rpc.RoleClient).AsIdempotentMutation()
	SetTrashPolicy = rpc.NewMethod[SetTrashPolicyRequest, Empty](74, "SetTrashPolicy", rpc.RoleMeta, rpc.RoleClient).AsIdempotentMutation()
)

// The trash methods between metadata servers. A namespace shard, a file's shard and the cluster group serve one each.
var (
	EvictTrash       = rpc.NewMethod[EvictTrashRequest, EvictTrashResponse](75, "EvictTrash", rpc.RoleMeta, rpc.RoleMeta)
	UntrashContents  = rpc.NewMethod[TrashMark, Empty](76, "UntrashContents", rpc.RoleMeta, rpc.RoleMeta)
	RecordTrashAudit = rpc.NewMethod[AuditEntry, Empty](77, "RecordTrashAudit", rpc.RoleMeta, rpc.RoleMeta)
)

// MaxPurgedRecords is the number of records that one PurgeTrashRequest erases.
const MaxPurgedRecords = 8192

// MaxTrashVersions is the number of versions of one file that the trash keeps. Each is a pin, of which a file has a limited number.
const MaxTrashVersions = 1024

// GetRetention returns RetentionSeconds as a duration.
func (p *TrashPolicy) GetRetention() time.Duration {
	return time.Duration(p.GetRetentionSeconds()) * time.Second
}

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ListTrashRequest) EstimateResponseMemory() int64 { return pageMemory }
