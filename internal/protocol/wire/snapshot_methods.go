package wire

import (
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// UndeletePeriod is the time from the deletion of a volume to its purge.
const UndeletePeriod = 7 * 24 * time.Hour

// Methods on the snapshots of a volume. The cluster group serves all but StepSnapshot and ListChangedKeys.
var (
	CreateSnapshot      = rpc.NewMethod[CreateSnapshotRequest, SnapshotInfo](210, "CreateSnapshot", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	ListSnapshots       = rpc.NewMethod[ListSnapshotsRequest, ListSnapshotsResponse](211, "ListSnapshots", rpc.RoleMeta, rpc.RoleClient)
	DeleteSnapshot      = rpc.NewMethod[SnapshotReference, Empty](212, "DeleteSnapshot", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	PlaceHold           = rpc.NewMethod[PlaceHoldRequest, SnapshotInfo](213, "PlaceHold", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	ReleaseHold         = rpc.NewMethod[ReleaseHoldRequest, SnapshotInfo](214, "ReleaseHold", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	SetSnapshotSchedule = rpc.NewMethod[SnapshotSchedule, Empty](215, "SetSnapshotSchedule", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	StepSnapshot        = rpc.NewMethod[SnapshotStep, SnapshotStepResponse](216, "StepSnapshot", rpc.RoleMeta, rpc.RoleMeta).AllowMetaForwarding()
	EndDeletion         = rpc.NewMethod[EndDeletionRequest, Empty](217, "EndDeletion", rpc.RoleMeta, rpc.RoleClient).AsMutation()
	ListChangedKeys     = rpc.NewMethod[ListChangedKeysRequest, ListChangedKeysResponse](218, "ListChangedKeys", rpc.RoleMeta, rpc.RoleClient)
)

// Encode returns the bytes by which keys are ordered.
func (k *ChangedKey) Encode() []byte { return slices.Concat(k.GetFile(), k.GetNameHash()) }
