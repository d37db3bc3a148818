package wire

import (
	"time"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// The methods on a volume's file audit, which its shard serves.
var (
	RecordFileAudit = rpc.NewMethod[RecordFileAuditRequest, Empty](260, "RecordFileAudit", rpc.RoleMeta, rpc.RoleMeta, rpc.RoleStorage)
	ReadFileAudit   = rpc.NewMethod[ReadFileAuditRequest, ReadFileAuditResponse](261, "ReadFileAudit", rpc.RoleMeta, rpc.RoleClient)
)

const (
	// MaxFileAuditRecords limits one request or page.
	MaxFileAuditRecords = 512
	// FileAuditDelay is for how long a server collects accesses before it sends them to their shard.
	FileAuditDelay = 250 * time.Millisecond
)

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ReadFileAuditRequest) EstimateResponseMemory() int64 { return pageMemory }
