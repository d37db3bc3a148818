package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// ReadAudit reads the audit log.
var ReadAudit = rpc.NewMethod[ReadAuditRequest, ReadAuditResponse](188, "ReadAudit", rpc.RoleMeta, rpc.RoleClient)
