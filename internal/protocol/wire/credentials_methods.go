package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods on certificates, with IDs 200 to 209. Any server answers them, leader or not.
var (
	SyncMetaCredentials    = rpc.NewMethod[ServerCredentials, ServerCredentials](200, "SyncMetaCredentials", rpc.RoleMeta, rpc.RoleClient, rpc.RoleMeta, rpc.RoleStorage).AsMaintenance()
	SyncStorageCredentials = rpc.NewMethod[ServerCredentials, ServerCredentials](201, "SyncStorageCredentials", rpc.RoleStorage, rpc.RoleClient, rpc.RoleMeta)
	RenewMemberCertificate = rpc.NewMethod[Empty, CertificateChain](202, "RenewMemberCertificate", rpc.RoleMeta, rpc.RoleClient)
)
