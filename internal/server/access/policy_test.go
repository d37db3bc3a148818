package access_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

const volumeName = simcluster.VolumeName

// level orders the callers of the table. Each may do what the lower ones may.
type level int

const (
	revoked  level = iota // a certificate without any role
	outsider              // an administrator of another volume
	reader
	writer
	volumeAdministrator
	clusterAdministrator
)

// caller is a client that sends raw requests.
type caller struct {
	identity *keyring.Identity
	*testing.T
	mutationCount uint64
	cluster       *simcluster.Cluster
	pool          *rpc.Pool
	meta          *metaclient.Client
	session       uint64
}

func newCaller(t *testing.T, cluster *simcluster.Cluster, config client.Config) *caller {
	c := &caller{identity: config.Identity, T: t, cluster: cluster, pool: rpc.NewPool(config.Network)}
	t.Cleanup(c.pool.Close)
	c.meta = metaclient.New(c.pool, config.MetaAddresses)
	_, err := c.meta.GetCluster(t.Context())
	require.NoError(t, err)
	session, err := metaclient.Call(t.Context(), c.meta, format.ClusterGroup, wire.OpenSession, &wire.SessionRequest{})
	require.NoError(t, err)
	c.session = session.Id
	return c
}

// probe is one request of the table.
type probe struct {
	methodName string
	lowest     level
	// usesSession is set if the request names a session, which must be the caller's.
	usesSession bool
	send        func(c *caller, session uint64) error
	// isRelease is set for an UpdateLocks without locks and a ReserveQuota without blocks, which a deleted volume admits.
	isRelease bool
}

func (p probe) markRelease() probe {
	p.isRelease = true
	return p
}

func newProbe[Request, Response any](method *rpc.Method[Request, Response], lowest level, request *Request) probe {
	p := newSessionProbe(method, lowest, func(*wire.OperationID) *Request { return request })
	p.usesSession = false
	return p
}

func newSessionProbe[Request, Response any](method *rpc.Method[Request, Response], lowest level, build func(*wire.OperationID) *Request) probe {
	return probe{methodName: method.Name(), lowest: lowest, usesSession: true, send: func(c *caller, session uint64) (err error) {
		ctx, cancel := context.WithTimeout(c.Context(), 10*time.Second)
		defer cancel()
		request := build(&wire.OperationID{Session: session, Sequence: 1})
		if method.ServerRole() == rpc.RoleStorage {
			_, err = method.Call(ctx, c.pool, c.cluster.Storage[0].GetAddress(), request)
		} else {
			_, err = metaclient.Call(ctx, c.meta, format.ClusterGroup, method, request)
		}
		return err
	}}
}

func newLockReleaseProbe(lowest level, volume uint64, freeze bool) probe {
	return newSessionProbe(wire.UpdateLocks, lowest, func(id *wire.OperationID) *wire.UpdateLocksRequest {
		return &wire.UpdateLocksRequest{Volume: volume, Operation: id, Freeze: freeze}
	}).markRelease()
}

// signStatement returns an expired offer, or an enrolment without a recipient.
func signStatement(kind chain.Kind, name string) []byte {
	publicKey, key, _ := ed25519.GenerateKey(nil)
	signed, _ := chain.Sign(kind, &wire.Approval{Version: format.Version, MemberName: name, Role: wire.Role_READER, DeviceKey: publicKey, Signer: publicKey}, key)
	return signed
}

// listProbes returns requests that are incomplete wherever they would otherwise change something, so an
// authorized caller gets some error other than PermissionDenied.
func listProbes(volume uint64) []probe {
	type operation = *wire.OperationID
	blocks, empty := &wire.FragmentRange{Volume: volume}, &wire.Empty{}
	return []probe{
		newProbe(wire.GetConsensusStatus, clusterAdministrator, empty),
		newProbe(wire.ForceRejoin, clusterAdministrator, &wire.ForceRejoinRequest{LostMembers: []string{"unknown"}}),
		newProbe(wire.Resume, clusterAdministrator, &wire.ResumeRequest{CheckOnly: true}),
		newProbe(wire.ReplaceMember, clusterAdministrator, &wire.MetaMember{}),
		newProbe(wire.GetStatus, clusterAdministrator, empty),
		newProbe(wire.GetMetaStats, clusterAdministrator, empty),
		newProbe(wire.GetStorageStats, clusterAdministrator, empty),
		newProbe(wire.SyncStorageCredentials, clusterAdministrator, &wire.ServerCredentials{}),
		newProbe(wire.SyncMetaCredentials, clusterAdministrator, &wire.ServerCredentials{Certificate: []byte{0}}),
		newProbe(wire.RemoveServer, clusterAdministrator, &wire.RemoveServerRequest{}),
		newProbe(wire.AddMetaServer, clusterAdministrator, &wire.MetaMember{}),
		newProbe(wire.ResizeMetadata, clusterAdministrator, &wire.ResizeMetadataRequest{}),
		newProbe(wire.MoveShard, clusterAdministrator, &wire.MoveShardRequest{}),
		newProbe(wire.DrainServer, clusterAdministrator, &wire.DrainServerRequest{}),
		newProbe(wire.CreateVolume, clusterAdministrator, &wire.Volume{}),
		newProbe(wire.SetQuota, clusterAdministrator, &wire.Quota{Volume: volume}),
		newProbe(wire.RevokeAdministrator, clusterAdministrator, &wire.RevokeAdministratorRequest{}),
		newProbe(wire.FindMemberDevices, clusterAdministrator, &wire.FindMemberDevicesRequest{MemberName: "unknown"}),
		newProbe(wire.DisableDevices, clusterAdministrator, &wire.DisableDevicesRequest{MemberName: "unknown"}),
		newProbe(wire.ListPersonInvitations, clusterAdministrator, &wire.InvitationQuery{MemberName: "unknown"}),
		newProbe(wire.InvitePerson, clusterAdministrator, &wire.Invitation{Offer: signStatement(chain.KindOffer, "unknown")}),
		newProbe(wire.EnrolDevice, clusterAdministrator, &wire.EnrolDeviceRequest{Device: &wire.Member{Approval: signStatement(chain.KindEnrolment, "unknown")}}),
		newProbe(wire.ExportPeople, clusterAdministrator, &wire.PageRequest{}),
		newProbe(wire.RestorePeople, clusterAdministrator, &wire.PeoplePage{}),
		newProbe(wire.ListConnectedDevices, clusterAdministrator, &wire.PageRequest{}),
		newProbe(wire.RecordBackup, clusterAdministrator, &wire.CompletedBackup{}),
		newProbe(wire.SetDefaultSchedule, clusterAdministrator, &wire.SnapshotSchedule{}),
		newProbe(wire.SetCreatorGrant, clusterAdministrator, &wire.SetCreatorGrantRequest{}),
		newProbe(wire.ListVolumes, clusterAdministrator, &wire.ListVolumesRequest{DeviceKey: make([]byte, ed25519.PublicKeySize)}),
		newProbe(wire.ReadAudit, clusterAdministrator, &wire.ReadAuditRequest{}),
		newProbe(wire.ExportDirectory, clusterAdministrator, &wire.ExportDirectoryRequest{}),
		newProbe(wire.ClearRestore, clusterAdministrator, &wire.ClearRestoreRequest{}),
		newProbe(wire.RestoreEntries, clusterAdministrator, &wire.RestoreEntriesRequest{}),
		newProbe(wire.RestoreVolume, clusterAdministrator, &wire.RestoreRequest{}),
		newProbe(wire.RestoreWindow, clusterAdministrator, &wire.RestoreWindowRequest{}),
		newProbe(wire.ChangeSite, clusterAdministrator, &wire.SiteCommand{}),
		newProbe(wire.ReadCatalog, clusterAdministrator, &wire.ReadCatalogRequest{}),
		newProbe(wire.ListMirroredVolumes, clusterAdministrator, &wire.ListMirroredVolumesRequest{}),
		newProbe(wire.ListChangedVolumes, clusterAdministrator, &wire.ListChangedVolumesRequest{}),
		newProbe(wire.ExportRecords, clusterAdministrator, &wire.ExportRecordsRequest{}),
		newProbe(wire.ImportRecords, clusterAdministrator, &wire.ImportRecordsRequest{}),
		newProbe(wire.ImportWindow, clusterAdministrator, &wire.ImportWindowRequest{}),
		newProbe(wire.GetSite, outsider, &wire.GetSiteRequest{}),
		newProbe(wire.ReadChanges, clusterAdministrator, &wire.ReadChangesRequest{}),
		newProbe(wire.ListGroup, clusterAdministrator, &wire.ListGroupRequest{}),
		newProbe(wire.ResolveFragments, clusterAdministrator, &wire.ResolveFragmentsRequest{}),
		newProbe(wire.Get, clusterAdministrator, &wire.GetRequest{Ranges: []*wire.FragmentRange{blocks, {Volume: volume + 1}, blocks}}),

		newProbe(wire.CreateInvitation, volumeAdministrator, &wire.Invitation{Volume: volume}),
		newProbe(wire.ListInvitations, volumeAdministrator, &wire.InvitationQuery{Volume: volume}),
		newProbe(wire.CancelInvitations, volumeAdministrator, &wire.InvitationQuery{Volume: volume}),
		newProbe(wire.AddMembers, volumeAdministrator, &wire.AddMembersRequest{Volume: volume}),
		newProbe(wire.ListMembers, volumeAdministrator, &wire.ListMembersRequest{Volume: volume}),
		newProbe(wire.StageGrants, volumeAdministrator, &wire.StageGrantsRequest{Volume: volume}),
		newProbe(wire.CreateSnapshot, volumeAdministrator, &wire.CreateSnapshotRequest{Volume: volume}),
		newProbe(wire.DeleteSnapshot, volumeAdministrator, &wire.SnapshotReference{Volume: volume}),
		newDeviceProbe(wire.PurgeTrash, volume, func(proof []byte) *wire.PurgeTrashRequest {
			return &wire.PurgeTrashRequest{Volume: volume, DeviceProof: proof}
		}),
		newDeviceProbe(wire.SetTrashPolicy, volume, func(proof []byte) *wire.SetTrashPolicyRequest {
			return &wire.SetTrashPolicyRequest{Volume: volume, DeviceProof: proof}
		}),
		newDeviceProbe(wire.ReadFileAudit, volume, func(proof []byte) *wire.ReadFileAuditRequest {
			return &wire.ReadFileAuditRequest{Volume: volume, DeviceProof: proof}
		}),
		newDeviceProbe(wire.ListAuditedNames, volume, func(proof []byte) *wire.ListAuditedNamesRequest {
			return &wire.ListAuditedNamesRequest{Volume: volume, DeviceProof: proof}
		}),
		newDeviceProbe(wire.ResealAuditedNames, volume, func(proof []byte) *wire.ResealAuditedNamesRequest {
			return &wire.ResealAuditedNamesRequest{Volume: volume, DeviceProof: proof}
		}),
		newProbe(wire.SetSnapshotSchedule, volumeAdministrator, &wire.SnapshotSchedule{Volume: volume}),
		newProbe(wire.PlaceHold, volumeAdministrator, &wire.PlaceHoldRequest{Snapshot: &wire.SnapshotReference{Volume: volume}}),
		newProbe(wire.ReleaseHold, volumeAdministrator, &wire.ReleaseHoldRequest{Snapshot: &wire.SnapshotReference{Volume: volume}}),
		newProbe(wire.EndDeletion, volumeAdministrator, &wire.EndDeletionRequest{Volume: volume}),
		newProbe(wire.StartEpoch, volumeAdministrator, &wire.StartEpochRequest{Volume: volume}),

		newProbe(wire.AwaitBatch, writer, &wire.AwaitBatchRequest{Volume: volume}),
		newProbe(wire.UpdateLease, writer, &wire.LeaseRequest{Volume: volume}),
		newSessionProbe(wire.Put, writer, func(id operation) *wire.PutRequest { return &wire.PutRequest{Range: blocks, Operation: id} }),
		newSessionProbe(wire.Commit, writer, func(id operation) *wire.CommitRequest { return &wire.CommitRequest{Volume: volume, Operation: id} }),
		newSessionProbe(wire.Submit, writer, func(id operation) *wire.SubmitRequest {
			return &wire.SubmitRequest{Volume: volume, Queued: &wire.QueuedOperation{Operation: id}}
		}),
		newSessionProbe(wire.ChangeNamespace, writer, func(id operation) *wire.ChangeNamespaceRequest {
			return &wire.ChangeNamespaceRequest{Volume: volume, Operation: id}
		}),

		newProbe(wire.GetVolume, reader, &wire.GetVolumeRequest{Name: volumeName}),
		newProbe(wire.ListChangedKeys, reader, &wire.ListChangedKeysRequest{Volume: volume}),
		newProbe(wire.ListSnapshots, reader, &wire.ListSnapshotsRequest{Volume: volume}),
		newProbe(wire.ListTrash, reader, &wire.ListTrashRequest{Volume: volume}),
		newProbe(wire.AddGrants, reader, &wire.AddGrantsRequest{Volume: volume}),
		newProbe(wire.GetQuota, reader, &wire.Quota{Volume: volume}),
		newProbe(wire.Lookup, reader, &wire.LookupRequest{Volume: volume}),
		newProbe(wire.SkipHole, reader, &wire.SkipHoleRequest{Volume: volume}),
		newProbe(wire.AcquireReadLeases, reader, &wire.AcquireReadLeasesRequest{Holder: &wire.LeaseHolder{Volume: volume}}),
		newProbe(wire.RenewReadLeases, reader, &wire.RenewReadLeasesRequest{Holder: &wire.LeaseHolder{Volume: volume}}),
		newProbe(wire.ReadLocks, reader, &wire.ReadLocksRequest{Volume: volume}),
		newProbe(wire.GetInode, reader, &wire.GetInodeRequest{Volume: volume}),
		newProbe(wire.ListNameEpochs, reader, &wire.ListNameEpochsRequest{Volume: volume}),
		newProbe(wire.ResolveNames, reader, &wire.ResolveNamesRequest{Volume: volume}),
		newProbe(wire.ListDirectory, reader, &wire.ListDirectoryRequest{Volume: volume}),
		newProbe(wire.ListInodes, reader, &wire.ListInodesRequest{Volume: volume}),
		newProbe(wire.Get, reader, &wire.GetRequest{Ranges: []*wire.FragmentRange{blocks}}),
		newProbe(wire.ReportDamage, reader, &wire.ReportDamageRequest{Range: blocks}),
		newSessionProbe(wire.Lookup, reader, func(id operation) *wire.LookupRequest {
			return &wire.LookupRequest{Volume: volume, Pin: &wire.PinID{Session: id.Session}}
		}),
		newSessionProbe(wire.Pin, reader, func(id operation) *wire.PinRequest { return &wire.PinRequest{Volume: volume, Operation: id} }),
		newSessionProbe(wire.Unpin, reader, func(id operation) *wire.UnpinRequest {
			return &wire.UnpinRequest{Volume: volume, Pin: &wire.PinID{Session: id.Session}}
		}),
		newSessionProbe(wire.ReserveQuota, writer, func(id operation) *wire.ReserveQuotaRequest {
			return &wire.ReserveQuotaRequest{Volume: volume, Operation: id, BlockCount: 1}
		}),
		newSessionProbe(wire.ReserveQuota, reader, func(id operation) *wire.ReserveQuotaRequest {
			return &wire.ReserveQuotaRequest{Volume: volume, Operation: id}
		}).markRelease(),
		newLockReleaseProbe(reader, volume, false),
		newLockReleaseProbe(writer, volume, true),
		newSessionProbe(wire.UpdateLocks, reader, func(id operation) *wire.UpdateLocksRequest {
			return &wire.UpdateLocksRequest{Volume: volume, Operation: id, SealedLocks: []byte{1}}
		}),
		newSessionProbe(wire.UpdateLocks, writer, func(id operation) *wire.UpdateLocksRequest {
			return &wire.UpdateLocksRequest{Volume: volume, Operation: id, SealedLocks: []byte{1}, Freeze: true}
		}),
		newSessionProbe(wire.ReserveInode, writer, func(id operation) *wire.ReserveInodeRequest {
			return &wire.ReserveInodeRequest{Volume: volume, Session: id.Session}
		}),
		newSessionProbe(wire.UpdateHolds, reader, func(id operation) *wire.UpdateHoldsRequest {
			return &wire.UpdateHoldsRequest{Volume: volume, Session: id.Session, Holds: []*wire.UpdateHoldsRequest_Hold{{}}}
		}),

		newProbe(wire.GetCluster, outsider, &wire.GetClusterRequest{}),
		newProbe(wire.SyncMetaCredentials, outsider, &wire.ServerCredentials{}),
		newProbe(wire.RenewMemberCertificate, outsider, empty),
		newProbe(wire.GetCapacity, outsider, empty),
		newProbe(wire.GetServiceTime, outsider, empty),
		newProbe(wire.FindDevices, outsider, &wire.FindDevicesRequest{DeviceKeys: [][]byte{{}}}),
		newProbe(wire.GetPerson, outsider, &wire.GetPersonRequest{}),
		newProbe(wire.ListMissingGrants, outsider, &wire.ListMissingGrantsRequest{}),
		newProbe(wire.FindAccessGaps, outsider, &wire.FindAccessGapsRequest{}),
		newProbe(wire.OpenSession, outsider, &wire.SessionRequest{}),
		newProbe(wire.ListVolumes, outsider, &wire.ListVolumesRequest{}),
		newSessionProbe(wire.RenewSession, outsider, func(id operation) *wire.SessionRequest { return &wire.SessionRequest{Id: id.Session} }),

		newProbe(wire.BeginMutation, revoked, empty),
		newProbe(wire.GetSiteEpoch, revoked, &wire.GetSiteRequest{}),
		newProbe(wire.GetReceiptKey, revoked, &wire.ReceiptKeyRequest{}),
		newProbe(wire.RedeemInvitation, revoked, &wire.RedeemInvitationRequest{}),
		newSessionProbe(wire.Abort, revoked, func(id operation) *wire.AbortRequest { return &wire.AbortRequest{Operation: id} }),
		// These two succeed, so they come last.
		newSessionProbe(wire.CloseSession, revoked, func(id operation) *wire.SessionRequest { return &wire.SessionRequest{Id: id.Session} }),
		newProbe(wire.DeleteVolume, volumeAdministrator, &wire.DeleteVolumeRequest{Volume: volume}),
	}
}

func TestEveryMethodEnforcesRoleAndSession(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("first", nil)
		require.NoError(t, administrator.CreateVolume(t.Context(), "other"))
		addCaller := func(volume, name string, role wire.Role) *caller {
			_, config := cluster.AddMember(administrator, volume, name, role)
			return newCaller(t, cluster, config)
		}
		callers := []*caller{
			revoked:              addCaller(volumeName, "revoked", wire.Role_ADMIN),
			outsider:             addCaller("other", "outsider", wire.Role_ADMIN),
			reader:               addCaller(volumeName, "reader", wire.Role_READER),
			writer:               addCaller(volumeName, "writer", wire.Role_WRITER),
			volumeAdministrator:  addCaller(volumeName, "owner", wire.Role_ADMIN),
			clusterAdministrator: newCaller(t, cluster, cluster.NewClientConfig("operator")),
		}
		victim := addCaller(volumeName, "victim", wire.Role_WRITER)
		volume, err := administrator.FetchVolume(t.Context(), volumeName)
		require.NoError(t, err)
		probes := listProbes(volume.Id)
		for _, p := range probes[:len(probes)-2] {
			_ = p.send(callers[revoked], callers[revoked].session) // This fills the servers' caches.
		}
		require.NoError(t, administrator.Revoke(t.Context(), volumeName, "revoked", ""))
		time.Sleep(time.Second) // The revoked client notices that its connections are closed.

		for _, p := range probes {
			for index, c := range callers {
				err := p.send(c, c.session)
				assert.Equal(t, level(index) < p.lowest, errors.Is(err, errcode.PermissionDenied), "%s at level %d: %v", p.methodName, index, err)
				assert.NotErrorIs(t, err, errcode.Unavailable, p.methodName)
				if p.usesSession {
					assert.ErrorIs(t, p.send(c, victim.session), errcode.PermissionDenied, "%s at level %d, in another's session", p.methodName, index)
				}
			}
		}
	})
}

// declaredMethod is the declaration of a method.
type declaredMethod struct {
	id           uint16
	name         string
	serverRole   rpc.Role
	requestType  protoreflect.MessageType
	responseType protoreflect.MessageType
	isMutation   bool

	isIdempotentMutation bool
}

// listMethods returns the methods that callerRole may call. It reads the source of package wire, so that
// no new method is overlooked.
func listMethods(t testing.TB, callerRole rpc.Role) (methods []declaredMethod) {
	paths, err := filepath.Glob("../../protocol/wire/*.go")
	require.NoError(t, err)
	declaration := regexp.MustCompile(`rpc\.NewMethod\[(\w+), (\w+)\]\((\d+), "(\w+)", rpc\.Role(\w+),.*Role(?i)` + callerRole.String() + ".*")
	packageName := new(wire.Empty).ProtoReflect().Descriptor().FullName().Parent()
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range declaration.FindAllStringSubmatch(string(source), -1) {
			requestType, typeErr := protoregistry.GlobalTypes.FindMessageByName(packageName.Append(protoreflect.Name(match[1])))
			responseType, responseErr := protoregistry.GlobalTypes.FindMessageByName(packageName.Append(protoreflect.Name(match[2])))
			id, idErr := strconv.ParseUint(match[3], 10, 16)
			serverRole, roleErr := rpc.ParseRole(strings.ToLower(match[5]))
			require.NoError(t, errors.Join(typeErr, responseErr, idErr, roleErr))
			methods = append(methods, declaredMethod{uint16(id), match[4], serverRole, requestType, responseType, strings.Contains(match[0], ".AsMutation()"), strings.Contains(match[0], ".AsIdempotentMutation()")})
		}
	}
	return methods
}

func TestTableCoversEveryClientMethod(t *testing.T) {
	declared, probed := map[string]bool{}, map[string]bool{}
	for _, method := range listMethods(t, rpc.RoleClient) {
		declared[method.name] = true
	}
	for _, p := range listProbes(1) {
		probed[p.methodName] = true
	}
	require.Equal(t, slices.Sorted(maps.Keys(declared)), slices.Sorted(maps.Keys(probed)), "each client method needs a rule in policy.go and a row in listProbes")
}

func TestCommitCannotFinishOperationsThatWereNotGranted(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("first", nil)
		member, config := cluster.AddMember(administrator, volumeName, "writer", wire.Role_WRITER)
		file := createFile(t, openVolume(t, member), "log", []byte("data"))
		volume, err := member.FetchVolume(t.Context(), volumeName)
		require.NoError(t, err)
		c, shard := newCaller(t, cluster, config), format.GetFileShard(file, 2)
		victim := newCaller(t, cluster, cluster.NewClientConfig("victim"))
		own, foreign := &wire.OperationID{Session: c.session, Sequence: 1}, &wire.OperationID{Session: victim.session, Sequence: 1}
		submitted, err := metaclient.Call(t.Context(), c.meta, shard, wire.Submit, &wire.SubmitRequest{Volume: volume.Id, File: file[:], Queued: &wire.QueuedOperation{Operation: own}})
		require.NoError(t, err)
		for _, lease := range []uint64{0, submitted.Grant.Lease} {
			reply, err := metaclient.Call(t.Context(), c.meta, shard, wire.Commit, &wire.CommitRequest{
				Volume: volume.Id, File: file[:], Operation: own, Lease: lease, Combined: []*wire.CombinedOperation{{Operation: foreign}},
			})
			require.NoError(t, err)
			require.Equal(t, wire.CommitResponse_REDIRECTED, reply.Status)
		}
		aborted, err := metaclient.Call(t.Context(), victim.meta, shard, wire.Abort, &wire.AbortRequest{Shard: shard, Operation: foreign})
		require.NoError(t, err)
		require.False(t, aborted.Applied)
	})
}

// newDeviceProbe is newProbe for a request that carries the proof of a volume administrator's device.
func newDeviceProbe[Request, Response any](method *rpc.Method[Request, Response], volume uint64, build func(proof []byte) *Request) probe {
	p := newProbe(method, volumeAdministrator, build(nil))
	p.send = func(c *caller, session uint64) error {
		return newProbe(method, volumeAdministrator, build(chain.SignDeviceProof(volume, c.identity.SigningKey()))).send(c, session)
	}
	return p
}
