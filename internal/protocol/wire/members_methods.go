package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods on members and keys, with IDs 150 to 169.
var (
	CreateInvitation    = rpc.NewMethod[Invitation, CertificateChain](150, "CreateInvitation", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	RedeemInvitation    = rpc.NewMethod[RedeemInvitationRequest, CertificateChain](151, "RedeemInvitation", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	ListInvitations     = rpc.NewMethod[InvitationQuery, ListInvitationsResponse](152, "ListInvitations", rpc.RoleMeta, rpc.RoleClient)
	CancelInvitations   = rpc.NewMethod[InvitationQuery, Empty](153, "CancelInvitations", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	AddMembers          = rpc.NewMethod[AddMembersRequest, Empty](154, "AddMembers", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	ListMembers         = rpc.NewMethod[ListMembersRequest, ListMembersResponse](155, "ListMembers", rpc.RoleMeta, rpc.RoleClient)
	StageGrants         = rpc.NewMethod[StageGrantsRequest, Empty](156, "StageGrants", rpc.RoleMeta, rpc.RoleClient)
	StartEpoch          = rpc.NewMethod[StartEpochRequest, Empty](157, "StartEpoch", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	DeleteVolume        = rpc.NewMethod[DeleteVolumeRequest, Empty](158, "DeleteVolume", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	RevokeAdministrator = rpc.NewMethod[RevokeAdministratorRequest, RevokeAdministratorResponse](159, "RevokeAdministrator", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	FindDevices         = rpc.NewMethod[FindDevicesRequest, FindDevicesResponse](165, "FindDevices", rpc.RoleMeta, rpc.RoleClient)
	GetCapacity         = rpc.NewMethod[Empty, StorageUsage](164, "GetCapacity", rpc.RoleMeta, rpc.RoleClient)
	ListInodes          = rpc.NewMethod[ListInodesRequest, ListInodesResponse](160, "ListInodes", rpc.RoleMeta, rpc.RoleClient)
)

// Methods between servers. A server answers a refresh once it enforces the whole access log.
var (
	ReadAccess           = rpc.NewMethod[ReadAccessRequest, ReadAccessResponse](161, "ReadAccess", rpc.RoleMeta, rpc.RoleStorage)
	RefreshMetaAccess    = rpc.NewMethod[Empty, Empty](162, "RefreshMetaAccess", rpc.RoleMeta, rpc.RoleMeta)
	RecordAdministrator  = rpc.NewMethod[RecordAdministratorRequest, Empty](166, "RecordAdministrator", rpc.RoleMeta, rpc.RoleMeta).AllowMetaForwarding()
	FindSessionRecords   = rpc.NewMethod[SessionRecordQuery, SessionRecordQuery](167, "FindSessionRecords", rpc.RoleMeta, rpc.RoleMeta).AllowMetaForwarding()
	RefreshStorageAccess = rpc.NewMethod[Empty, Empty](163, "RefreshStorageAccess", rpc.RoleStorage, rpc.RoleMeta)
)

// MaxMembersPerRequest is the largest length of AddMembersRequest.Members and StageGrantsRequest.Grants.
const MaxMembersPerRequest = 256
