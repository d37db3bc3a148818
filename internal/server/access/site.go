package access

import (
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// CheckPrimary returns the refusal of a request that only a primary serves.
func CheckPrimary(role wire.Site_Role) error {
	switch role {
	case wire.Site_PRIMARY:
		return nil
	case wire.Site_FENCED:
		return errcode.New(errcode.PermissionDenied, "this cluster is fenced, because its standby takes over; put that cluster's servers in meta_addresses")
	}
	return errcode.New(errcode.PermissionDenied, "this cluster is a standby; use its primary, or run 'blindfs mirror promote'")
}

// recordSiteRole requires the gate's mutex.
func (g *Gate) recordSiteRole(role wire.Site_Role) {
	switch {
	case role != wire.Site_PRIMARY:
		g.promotionTime.Store(nil)
	case wire.Site_Role(g.siteRole.Load()) != wire.Site_PRIMARY:
		g.promotionTime.Store(new(time.Now()))
	case g.promotionTime.Load() == nil:
		g.promotionTime.Store(new(time.Time))
	}
	g.siteRole.Store(int32(role))
}

// IsPrimarySince reports whether the gate has admitted requests only as a primary's from startTime on. It is false for
// the zero time, and before the first answer.
func (g *Gate) IsPrimarySince(startTime time.Time) bool {
	promotionTime := g.promotionTime.Load()
	return promotionTime != nil && promotionTime.Before(startTime)
}

// checkSiteRole admits no member to a cluster that is not a primary. An administrator can back up a fenced one, and use a
// standby only as the mirror does, because its live files are between two instants.
func checkSiteRole(role wire.Site_Role, caller rpc.Peer, r Requirement) error {
	isOpen := r.Scope != ScopeVolume || r.FollowsVolumeCheck || role == wire.Site_FENCED && r.IsForBackup
	if r.Scope == ScopeAny || isOpen && !caller.IsMember {
		return nil
	}
	return CheckPrimary(role)
}

// requireReader returns the requirement of a read of a volume, or of its snapshot with the given ID.
func requireReader(volume, snapshot uint64, isMirror bool) Requirement {
	if isMirror || format.IsHiddenSnapshot(snapshot) {
		return Requirement{Scope: ScopeCluster}
	}
	return Requirement{Scope: ScopeVolume, Role: wire.Role_READER, Volume: volume, IsForBackup: snapshot != 0}
}

// allowBackup marks a request that shows no live file.
func (r Requirement) allowBackup() Requirement {
	r.IsForBackup = true
	return r
}

// newSnapshotRule is newRoleRule for a read of names that can name a snapshot.
func newSnapshotRule[Request, Response any, Pointer interface {
	*Request
	GetVolume() uint64
	GetSnapshot() uint64
}](method *rpc.Method[Request, Response]) rule {
	return newRule(method, func(request *Request) Requirement {
		return requireReader(Pointer(request).GetVolume(), Pointer(request).GetSnapshot(), false).requireNames()
	})
}
