package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods on people and groups, with IDs 170 to 179.
var (
	FindMemberDevices     = rpc.NewMethod[FindMemberDevicesRequest, FindMemberDevicesResponse](170, "FindMemberDevices", rpc.RoleMeta, rpc.RoleClient)
	DisableDevices        = rpc.NewMethod[DisableDevicesRequest, Empty](171, "DisableDevices", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	InvitePerson          = rpc.NewMethod[Invitation, CertificateChain](172, "InvitePerson", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	ListPersonInvitations = rpc.NewMethod[InvitationQuery, ListInvitationsResponse](173, "ListPersonInvitations", rpc.RoleMeta, rpc.RoleClient)
	EnrolDevice           = rpc.NewMethod[EnrolDeviceRequest, Empty](174, "EnrolDevice", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	GetPerson             = rpc.NewMethod[GetPersonRequest, Person](175, "GetPerson", rpc.RoleMeta, rpc.RoleClient)
	ListMissingGrants     = rpc.NewMethod[ListMissingGrantsRequest, ListMissingGrantsResponse](176, "ListMissingGrants", rpc.RoleMeta, rpc.RoleClient)
	AddGrants             = rpc.NewMethod[AddGrantsRequest, Empty](177, "AddGrants", rpc.RoleMeta, rpc.RoleClient).AsIdempotentMutation()
	SetCreatorGrant       = rpc.NewMethod[SetCreatorGrantRequest, Empty](178, "SetCreatorGrant", rpc.RoleMeta, rpc.RoleClient).AsMutation()
)
