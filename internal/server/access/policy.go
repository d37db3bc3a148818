package access

import (
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Scope is the class of clients that a request is open to.
type Scope uint8

// The scopes. A cluster administrator is in all but ScopeNone.
const (
	ScopeNone     Scope = iota // no client
	ScopeRescue                // cluster administrators, even while the cluster group has no quorum
	ScopeCluster               // cluster administrators
	ScopeVolume                // devices with Requirement.Role in Requirement.Volume
	ScopeEnrolled              // devices of a person, or with a role in some volume
	ScopeAny                   // every certified client; the handler or Requirement.Session restricts it
)

// Requirement is what a client must have to make one request. The zero value admits no client.
type Requirement struct {
	Scope  Scope
	Role   wire.Role
	Volume uint64
	// AllowsDeletedVolume admits the request while Volume is deleted, for members until it is purged.
	AllowsDeletedVolume bool
	// FollowsVolumeCheck spares a cluster administrator the check that Volume is not deleted, because an earlier request has made it.
	FollowsVolumeCheck bool
	// AllowsOperator leaves the proof of a provenRequest to its handler, if that needs one.
	AllowsOperator bool
	// Session, unless it is 0, must belong to the caller.
	Session uint64
	// AllowsEndedSession admits a Session that has ended, whose owner is forgotten.
	AllowsEndedSession bool
	// KeyEpoch is the lowest epoch of the request's ciphertext if HasCiphertext is set. It must be
	// current, so that nothing that a revoked member can decrypt reaches a disk.
	KeyEpoch      uint32
	HasCiphertext bool
	// NewestKeyEpoch is the highest epoch of the request's ciphertext. A gate that does not know it reads its source, so
	// that a metadata server has applied the start of an epoch before it proposes data under it.
	NewestKeyEpoch uint32
	// AllowsExposedKey lets a reader, which cannot renew a key, seal the request under an exposed one.
	AllowsExposedKey bool
	// IsRelease admits a cluster administrator whose device has lost its role, in a session that has not recorded that device.
	IsRelease bool
	// IsPut admits a cluster administrator to a standby.
	IsPut bool
	// IsForBackup admits a cluster administrator to a fenced cluster.
	IsForBackup bool
	// UsesNames refuses the request if the shard of Volume has lost its names.
	UsesNames bool
}

// provenRequest is a request with a proof of the sender's device (see chain.SignDeviceProof). In ScopeVolume, that device
// needs the role even if the sender is a cluster administrator.
type provenRequest interface{ GetDeviceProof() []byte }

// RequireRole returns the requirement of role in volume.
func RequireRole(role wire.Role, volume uint64) Requirement {
	return Requirement{Scope: ScopeVolume, Role: role, Volume: volume}
}

// WithSession adds the requirement that session belongs to the caller.
func (r Requirement) WithSession(session uint64) Requirement {
	r.Session = session
	return r
}

// requireNames sets UsesNames.
func (r Requirement) requireNames() Requirement {
	r.UsesNames = true
	return r
}

// requireExport returns the requirement of a read by which a backup would copy volume as empty if its names were lost.
func requireExport(volume uint64) Requirement {
	return Requirement{Scope: ScopeCluster, Volume: volume, AllowsDeletedVolume: true, UsesNames: true}
}

// markRelease sets IsRelease.
func (r Requirement) markRelease() Requirement {
	r.IsRelease = true
	return r
}

// getPrincipalRole returns the member that needs a role, and that role, or "" for none. A cluster administrator needs
// one only for its device's work on files, in a request that names the device.
func (r Requirement) getPrincipalRole(caller rpc.Peer) (principal string, role wire.Role) {
	switch {
	case caller.IsMember && r.Scope != ScopeAny:
		return caller.Name, r.Role
	case caller.IsMember || r.Scope != ScopeVolume || r.Volume == 0 || r.IsRelease || r.Role == wire.Role_ADMIN && !r.HasCiphertext:
		return "", wire.Role_NONE
	}
	return caller.DeviceName, min(r.Role, wire.Role_WRITER)
}

// WithKeyEpoch adds the requirement that epoch is not retired.
func (r Requirement) WithKeyEpoch(epoch uint32) Requirement {
	if !r.HasCiphertext || epoch < r.KeyEpoch {
		r.KeyEpoch, r.HasCiphertext = epoch, true
	}
	r.NewestKeyEpoch = max(r.NewestKeyEpoch, epoch)
	return r
}

// WithSealed is WithKeyEpoch for the epoch in the header of a sealed value, which may be empty.
func (r Requirement) WithSealed(sealed []byte) Requirement {
	if len(sealed) < format.SealOverhead {
		return r
	}
	return r.WithKeyEpoch(binary.BigEndian.Uint32(sealed))
}

type rule struct {
	methodName     string
	getRequirement func(rpc.Message) Requirement
}

func newRule[Request, Response any](method *rpc.Method[Request, Response], get func(*Request) Requirement) rule {
	return rule{method.Name(), func(request rpc.Message) Requirement { return get(any(request).(*Request)) }}
}

func newScopeRule[Request, Response any](method *rpc.Method[Request, Response], scope Scope) rule {
	return newRule(method, func(*Request) Requirement { return Requirement{Scope: scope} })
}

// newRoleRule requires role in the volume that the request names.
func newRoleRule[Request, Response any, Pointer interface {
	*Request
	GetVolume() uint64
}](method *rpc.Method[Request, Response], role wire.Role) rule {
	return newRule(method, func(request *Request) Requirement { return RequireRole(role, Pointer(request).GetVolume()) })
}

// newRevocationRule is newRoleRule for a step of a revocation, which must reach a volume that can be undeleted.
func newRevocationRule[Request, Response any, Pointer interface {
	*Request
	GetVolume() uint64
}](method *rpc.Method[Request, Response]) rule {
	return newRule(method, func(request *Request) Requirement {
		return Requirement{Scope: ScopeVolume, Role: wire.Role_ADMIN, Volume: Pointer(request).GetVolume(), AllowsDeletedVolume: true}
	})
}

// getEpochRequirement returns the requirement of a step that starts a key epoch.
func getEpochRequirement(volume uint64, isRenewal bool) Requirement {
	if isRenewal {
		return RequireRole(wire.Role_WRITER, volume)
	}
	return Requirement{Scope: ScopeVolume, Role: wire.Role_ADMIN, Volume: volume, AllowsDeletedVolume: true}
}

// listRules is the policy. A method without a rule is denied to every client.
func listRules() []rule {
	const reader, writer, admin = wire.Role_READER, wire.Role_WRITER, wire.Role_ADMIN
	return []rule{
		newScopeRule(wire.GetConsensusStatus, ScopeRescue),
		newScopeRule(wire.ForceRejoin, ScopeRescue),
		newScopeRule(wire.Resume, ScopeRescue),
		newScopeRule(wire.GetMetaStats, ScopeRescue),
		newScopeRule(wire.GetStorageStats, ScopeRescue),
		newScopeRule(wire.SyncStorageCredentials, ScopeRescue),
		// Members only read the revocations.
		newRule(wire.SyncMetaCredentials, func(r *wire.ServerCredentials) Requirement {
			if r.SizeVT() == 0 {
				return Requirement{Scope: ScopeEnrolled}
			}
			return Requirement{Scope: ScopeRescue}
		}),

		newScopeRule(wire.ReplaceMember, ScopeCluster),
		newScopeRule(wire.GetStatus, ScopeCluster),
		newScopeRule(wire.AddMetaServer, ScopeCluster),
		newScopeRule(wire.ResizeMetadata, ScopeCluster),
		newScopeRule(wire.MoveShard, ScopeCluster),
		newScopeRule(wire.DrainServer, ScopeCluster),
		newScopeRule(wire.RemoveServer, ScopeCluster),
		newScopeRule(wire.SetQuota, ScopeCluster),
		newScopeRule(wire.ReadAudit, ScopeCluster),
		newRule(wire.ExportDirectory, func(r *wire.ExportDirectoryRequest) Requirement { return requireExport(r.Volume) }),
		newScopeRule(wire.RestoreVolume, ScopeCluster),
		newScopeRule(wire.RestoreEntries, ScopeCluster),
		newScopeRule(wire.ClearRestore, ScopeCluster),
		newRule(wire.RestoreWindow, func(r *wire.RestoreWindowRequest) Requirement {
			return Requirement{Scope: ScopeCluster}.WithSession(r.Operation.GetSession())
		}),
		newScopeRule(wire.GetSite, ScopeEnrolled),
		newScopeRule(wire.GetSiteEpoch, ScopeAny),
		newScopeRule(wire.ReadCatalog, ScopeCluster),
		newScopeRule(wire.ListMirroredVolumes, ScopeCluster),
		newScopeRule(wire.ListChangedVolumes, ScopeCluster),
		newScopeRule(wire.ExportRecords, ScopeCluster),
		newRule(wire.ChangeSite, func(r *wire.SiteCommand) Requirement {
			return Requirement{Scope: ScopeCluster, Session: r.Session, AllowsEndedSession: true}
		}),
		newRule(wire.ImportRecords, func(r *wire.ImportRecordsRequest) Requirement {
			return Requirement{Scope: ScopeCluster}.WithSession(r.Target.GetSession())
		}),
		newRule(wire.ImportWindow, func(r *wire.ImportWindowRequest) Requirement {
			return Requirement{Scope: ScopeCluster}.WithSession(r.Operation.GetSession())
		}),
		newScopeRule(wire.RevokeAdministrator, ScopeCluster),
		newScopeRule(wire.SetCreatorGrant, ScopeCluster),
		newScopeRule(wire.ExportPeople, ScopeCluster),
		newScopeRule(wire.RestorePeople, ScopeCluster),
		newScopeRule(wire.ListConnectedDevices, ScopeCluster),
		newScopeRule(wire.RecordBackup, ScopeCluster),
		newScopeRule(wire.SetDefaultSchedule, ScopeCluster),
		newScopeRule(wire.ReadChanges, ScopeCluster),
		newScopeRule(wire.ListGroup, ScopeCluster),
		newScopeRule(wire.ResolveFragments, ScopeCluster),

		// The handlers restrict these to the caller's own sessions, volumes, key and invitation.
		newScopeRule(wire.GetCluster, ScopeEnrolled),
		newScopeRule(wire.GetCapacity, ScopeEnrolled),
		newScopeRule(wire.GetServiceTime, ScopeEnrolled),
		newScopeRule(wire.RenewMemberCertificate, ScopeEnrolled),
		newScopeRule(wire.OpenSession, ScopeEnrolled),
		newScopeRule(wire.RenewSession, ScopeEnrolled),
		newScopeRule(wire.GetVolume, ScopeEnrolled),
		newScopeRule(wire.ListVolumes, ScopeEnrolled),
		newScopeRule(wire.FindDevices, ScopeEnrolled),
		// The handlers restrict these to the caller's own person and groups.
		newScopeRule(wire.CreateVolume, ScopeEnrolled),
		newScopeRule(wire.FindMemberDevices, ScopeEnrolled),
		newScopeRule(wire.DisableDevices, ScopeEnrolled),
		newScopeRule(wire.InvitePerson, ScopeEnrolled),
		newScopeRule(wire.ListPersonInvitations, ScopeEnrolled),
		newScopeRule(wire.EnrolDevice, ScopeEnrolled),
		newScopeRule(wire.GetPerson, ScopeEnrolled),
		newScopeRule(wire.ListMissingGrants, ScopeEnrolled),
		newScopeRule(wire.FindAccessGaps, ScopeEnrolled),
		newScopeRule(wire.CloseSession, ScopeAny),
		newScopeRule(wire.GetReceiptKey, ScopeAny),
		newScopeRule(wire.BeginMutation, ScopeAny),
		newScopeRule(wire.RedeemInvitation, ScopeAny),
		// A device that was just revoked can still learn the outcome of its last operation.
		newRule(wire.Abort, func(r *wire.AbortRequest) Requirement {
			// The outcome of an ended session goes only to a caller that knows the operation's nonce.
			return Requirement{Scope: ScopeAny, AllowsEndedSession: true}.WithSession(r.Operation.GetSession())
		}),

		newRule(wire.Lookup, func(r *wire.LookupRequest) Requirement {
			return requireReader(r.Volume, r.Snapshot, r.IsMirror).WithSession(r.Pin.GetSession())
		}),
		newRule(wire.SkipHole, func(r *wire.SkipHoleRequest) Requirement { return requireReader(r.Volume, 0, r.IsMirror).allowBackup() }),
		newRoleRule(wire.AcquireReadLeases, reader),
		newRoleRule(wire.RenewReadLeases, reader),
		newRule(wire.GetQuota, func(r *wire.Quota) Requirement { return RequireRole(reader, r.Volume).allowBackup() }),
		newRule(wire.ListSnapshots, func(r *wire.ListSnapshotsRequest) Requirement { return RequireRole(reader, r.Volume).allowBackup() }),
		newRule(wire.ListChangedKeys, func(r *wire.ListChangedKeysRequest) Requirement {
			return requireReader(r.Volume, r.Snapshot, r.IsMirror || format.IsHiddenSnapshot(r.BaseSnapshot))
		}),
		newRoleRule(wire.ReadLocks, reader),
		newRule(wire.UpdateLocks, func(r *wire.UpdateLocksRequest) Requirement {
			role := reader
			if r.Freeze {
				role = writer
			}
			requirement := RequireRole(role, r.Volume).WithSession(r.Operation.GetSession()).WithSealed(r.SealedLocks)
			if requirement.AllowsExposedKey = true; len(r.SealedLocks) == 0 {
				requirement.IsRelease, requirement.AllowsDeletedVolume = true, true // The record would return with an undeletion.
			}
			return requirement
		}),
		newSnapshotRule(wire.GetInode),
		newSnapshotRule(wire.ResolveNames),
		newSnapshotRule(wire.ListNameEpochs),
		newSnapshotRule(wire.ListDirectory),
		newRule(wire.ListInodes, func(r *wire.ListInodesRequest) Requirement {
			requirement := requireReader(r.Volume, r.Snapshot, false)
			requirement.FollowsVolumeCheck = true
			return requirement
		}),
		newRule(wire.Get, getReadRequirement),
		newRule(wire.ReportDamage, func(r *wire.ReportDamageRequest) Requirement {
			return RequireRole(reader, r.Range.GetVolume())
		}),
		newRule(wire.Pin, func(r *wire.PinRequest) Requirement {
			role := reader
			if len(r.TrashVersion) > 0 {
				role = writer
			}
			return RequireRole(role, r.Volume).WithSession(r.Operation.GetSession())
		}),
		newRule(wire.Unpin, func(r *wire.UnpinRequest) Requirement {
			return RequireRole(reader, r.Volume).WithSession(r.Pin.GetSession()).markRelease()
		}),
		newRule(wire.UpdateHolds, func(r *wire.UpdateHoldsRequest) Requirement {
			return RequireRole(reader, r.Volume).WithSession(r.Session).markRelease()
		}),

		newRoleRule(wire.UpdateLease, writer),
		newRoleRule(wire.AwaitBatch, writer),
		newRule(wire.ReserveInode, func(r *wire.ReserveInodeRequest) Requirement {
			return RequireRole(writer, r.Volume).WithSession(r.Session)
		}),
		newRule(wire.ReserveQuota, func(r *wire.ReserveQuotaRequest) Requirement {
			if r.BlockCount == 0 {
				requirement := RequireRole(reader, r.Volume).WithSession(r.Operation.GetSession()).markRelease()
				requirement.AllowsDeletedVolume = true // The record would return with an undeletion.
				return requirement
			}
			return RequireRole(writer, r.Volume).WithSession(r.Operation.GetSession())
		}),
		newRule(wire.Put, getPutRequirement),
		newRule(wire.Commit, getCommitRequirement),
		newRule(wire.Submit, func(r *wire.SubmitRequest) Requirement {
			return RequireRole(writer, r.Volume).WithSession(r.Queued.GetOperation().GetSession()).WithSealed(r.Queued.GetSealedOperation())
		}),
		newRule(wire.ChangeNamespace, func(r *wire.ChangeNamespaceRequest) Requirement {
			role := getWriterRole(r.GetSetAttributes().GetAllowTrashed() || r.GetResealName().GetTrashId() != 0)
			return RequireRole(role, r.Volume).WithSession(r.Operation.GetSession()).WithKeyEpoch(r.KeyEpoch).requireNames()
		}),

		newRule(wire.ListTrash, func(r *wire.ListTrashRequest) Requirement { return RequireRole(reader, r.Volume).requireNames() }),
		newRoleRule(wire.PurgeTrash, admin),
		newRoleRule(wire.SetTrashPolicy, admin),
		newRoleRule(wire.ReadFileAudit, admin),
		newRule(wire.ListAuditedNames, func(r *wire.ListAuditedNamesRequest) Requirement {
			requirement := RequireRole(getWriterRole(!r.OmitNames), r.Volume)
			requirement.AllowsOperator = r.OmitNames // No device has a role while the members await their confirmation.
			return requirement
		}),
		newRule(wire.ResealAuditedNames, func(r *wire.ResealAuditedNamesRequest) Requirement {
			requirement := RequireRole(admin, r.Volume)
			for _, name := range r.Names {
				requirement = requirement.WithSealed(name.GetResealedName())
			}
			return requirement
		}),

		newRoleRule(wire.CreateInvitation, admin),
		newRevocationRule(wire.ListInvitations),
		newRevocationRule(wire.CancelInvitations),
		newRule(wire.AddMembers, func(r *wire.AddMembersRequest) Requirement {
			if r.IsOwnPerson {
				return Requirement{Scope: ScopeVolume, Role: reader, Volume: r.Volume, AllowsDeletedVolume: true}
			}
			return getEpochRequirement(r.Volume, false)
		}),
		newRule(wire.AddGrants, func(r *wire.AddGrantsRequest) Requirement {
			return Requirement{Scope: ScopeVolume, Role: reader, Volume: r.Volume, AllowsDeletedVolume: true}
		}),
		newRule(wire.ListMembers, func(r *wire.ListMembersRequest) Requirement {
			if r.IsGroup && !r.IsRenewal && !r.IncludeGrants {
				return Requirement{Scope: ScopeEnrolled} // The handler checks that it is a group.
			}
			return getEpochRequirement(r.Volume, r.IsRenewal).allowBackup()
		}),
		newRule(wire.StageGrants, func(r *wire.StageGrantsRequest) Requirement { return getEpochRequirement(r.Volume, r.IsRenewal) }),
		newRule(wire.StartEpoch, func(r *wire.StartEpochRequest) Requirement {
			return getEpochRequirement(r.Volume, len(r.RenewerProof) > 0)
		}),
		newRule(wire.CreateSnapshot, func(r *wire.CreateSnapshotRequest) Requirement {
			if r.Session != 0 {
				return Requirement{Scope: ScopeCluster}.WithSession(r.Session)
			}
			return RequireRole(admin, r.Volume)
		}),
		newRule(wire.DeleteSnapshot, func(r *wire.SnapshotReference) Requirement {
			return Requirement{Scope: ScopeVolume, Role: admin, Volume: r.Volume, AllowsOperator: true}
		}),
		newRule(wire.SetSnapshotSchedule, func(r *wire.SnapshotSchedule) Requirement {
			return Requirement{Scope: ScopeVolume, Role: admin, Volume: r.Volume, AllowsOperator: true}
		}),
		newRule(wire.PlaceHold, func(r *wire.PlaceHoldRequest) Requirement { return RequireRole(admin, r.Snapshot.GetVolume()) }),
		newRule(wire.ReleaseHold, func(r *wire.ReleaseHoldRequest) Requirement { return RequireRole(admin, r.Snapshot.GetVolume()) }),
		// A resent request finds the volume deleted, so the handler checks the role.
		newScopeRule(wire.DeleteVolume, ScopeAny),
		newScopeRule(wire.EndDeletion, ScopeAny),
	}
}

// getReadRequirement returns the requirement of a get. One that spans volumes is for cluster
// administrators only.
func getReadRequirement(request *wire.GetRequest) Requirement {
	requirement := Requirement{Scope: ScopeCluster}
	for index, blocks := range request.Ranges {
		if request.IsMirror || index > 0 && blocks.GetVolume() != requirement.Volume {
			return Requirement{Scope: ScopeCluster}
		}
		requirement = RequireRole(wire.Role_READER, blocks.GetVolume())
	}
	requirement.FollowsVolumeCheck = true
	return requirement
}

// getPutRequirement returns the requirement of a put. The fragment of an ended session is garbage, and
// its client finds that out at the commit.
func getPutRequirement(request *wire.PutRequest) Requirement {
	requirement := RequireRole(wire.Role_WRITER, request.Range.GetVolume()).WithSession(request.Operation.GetSession())
	requirement.AllowsEndedSession, requirement.IsPut = true, true
	return requirement.WithSealed(request.SealedBlocks)
}

// getCommitRequirement returns the requirement of a commit. The sessions of its combined operations
// belong to other writers; the file's queue checks that they were granted to this one.
func getCommitRequirement(request *wire.CommitRequest) Requirement {
	requirement := RequireRole(getWriterRole(request.AllowTrashed), request.Volume).WithSession(request.Operation.GetSession())
	requirement.NewestKeyEpoch = Requirement{}.WithSealed(request.Edge.GetSealedLength()).NewestKeyEpoch
	for _, extent := range request.Extents {
		requirement = requirement.WithKeyEpoch(extent.GetKeyEpoch())
	}
	return requirement
}

// getWriterRole keeps a writer from resealing the trash and the file audit, because no server can tell a reseal from an erasure.
func getWriterRole(changesHistory bool) wire.Role {
	if changesHistory {
		return wire.Role_ADMIN
	}
	return wire.Role_WRITER
}
