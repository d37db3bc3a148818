package wire

import (
	"time"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// The methods on a volume's file audit, which its shard serves.
var (
	RecordFileAudit = rpc.NewMethod[RecordFileAuditRequest, Empty](260, "RecordFileAudit", rpc.RoleMeta, rpc.RoleMeta, rpc.RoleStorage)
	ReadFileAudit   = rpc.NewMethod[ReadFileAuditRequest, ReadFileAuditResponse](261, "ReadFileAudit", rpc.RoleMeta, rpc.RoleClient)

	// These two need feature level 4.
	ListAuditedNames   = rpc.NewMethod[ListAuditedNamesRequest, ListAuditedNamesResponse](262, "ListAuditedNames", rpc.RoleMeta, rpc.RoleClient)
	ResealAuditedNames = rpc.NewMethod[ResealAuditedNamesRequest, Empty](263, "ResealAuditedNames", rpc.RoleMeta, rpc.RoleClient).AsIdempotentMutation()
)

const (
	// MaxFileAuditRecords limits one request or page.
	MaxFileAuditRecords = 512
	// MaxSealedNameSize limits the sealed name of an entry, which the file audit copies.
	MaxSealedNameSize = 512
	// FileAuditDelay is for how long a server collects accesses before it sends them to their shard.
	FileAuditDelay = 250 * time.Millisecond
)

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ReadFileAuditRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ListAuditedNamesRequest) EstimateResponseMemory() int64 { return pageMemory }
