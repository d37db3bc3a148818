package wire

import "github.com/blindfs/blindfs/internal/protocol/rpc"

// Methods between metadata servers.
var (
	StepRaft        = rpc.NewMethod[RaftBatch, Empty](90, "StepRaft", rpc.RoleMeta, rpc.RoleMeta)
	InstallSnapshot = rpc.NewMethod[SnapshotChunk, SnapshotChunkResponse](91, "InstallSnapshot", rpc.RoleMeta, rpc.RoleMeta)
	Survey          = rpc.NewMethod[SurveyRequest, SurveyResponse](92, "Survey", rpc.RoleMeta, rpc.RoleMeta)
	AddLearner      = rpc.NewMethod[AddLearnerRequest, AddLearnerResponse](93, "AddLearner", rpc.RoleMeta, rpc.RoleMeta)
	GetMetaIdentity = rpc.NewMethod[Empty, MetaIdentityReport](89, "GetMetaIdentity", rpc.RoleMeta, rpc.RoleMeta).AllowOtherClusters()
)

// Methods for operators. ReplaceMember goes to the leader of group 0; the others concern the server that is called.
var (
	GetConsensusStatus = rpc.NewMethod[Empty, ConsensusStatus](100, "GetConsensusStatus", rpc.RoleMeta, rpc.RoleMeta, rpc.RoleClient)
	ReplaceMember      = rpc.NewMethod[MetaMember, Empty](101, "ReplaceMember", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	ForceRejoin        = rpc.NewMethod[ForceRejoinRequest, ForceRejoinResponse](102, "ForceRejoin", rpc.RoleMeta, rpc.RoleClient)
)

// Methods that change the topology. The leader of group 0 serves them.
var (
	AddMetaServer  = rpc.NewMethod[MetaMember, Empty](103, "AddMetaServer", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	ResizeMetadata = rpc.NewMethod[ResizeMetadataRequest, Empty](105, "ResizeMetadata", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	MoveShard      = rpc.NewMethod[MoveShardRequest, Empty](104, "MoveShard", rpc.RoleMeta, rpc.RoleClient).AsMutation()
)
