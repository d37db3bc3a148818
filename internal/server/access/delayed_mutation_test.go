package access_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// recordedRequest is a mutation's request as it was on the wire.
type recordedRequest struct {
	caller  rpc.Peer
	method  declaredMethod
	payload []byte
}

// mutationRecorder collects the mutations that the metadata servers receive.
type mutationRecorder struct {
	methods  map[uint16]declaredMethod
	mutex    sync.Mutex
	requests []recordedRequest
}

func newMutationRecorder(t *testing.T) *mutationRecorder {
	paths, err := filepath.Glob("../../protocol/wire/*_methods.go")
	require.NoError(t, err)
	var source []byte
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		source = append(source, text...)
	}
	r := &mutationRecorder{methods: map[uint16]declaredMethod{}}
	for _, method := range listMethods(t, rpc.RoleClient) {
		if regexp.MustCompile(`"` + method.name + `".*AsMutation`).Match(source) {
			r.methods[method.id] = method
		}
	}
	require.Len(t, r.methods, bytes.Count(source, []byte(".AsMutation()")))
	return r
}

func (r *mutationRecorder) takeRequests() (requests []recordedRequest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	requests, r.requests = r.requests, nil
	return requests
}

type recordingNetwork struct {
	rpc.Network
	recorder *mutationRecorder
}

type recordingListener struct {
	rpc.Listener
	recorder *mutationRecorder
}

type recordingConn struct {
	rpc.Conn
	recorder *mutationRecorder
	caller   rpc.Peer
	stream   []byte
	// frameStart is the offset in stream of the next frame.
	frameStart int
}

func (n recordingNetwork) Listen(address string) (rpc.Listener, error) {
	listener, err := n.Network.Listen(address)
	return recordingListener{listener, n.recorder}, err
}

func (l recordingListener) Accept() (rpc.Conn, error) {
	conn, err := l.Listener.Accept()
	return &recordingConn{Conn: conn, recorder: l.recorder, frameStart: rpc.PreambleSize}, err
}

func (c *recordingConn) Handshake(ctx context.Context) (_ rpc.Peer, err error) {
	c.caller, err = c.Conn.Handshake(ctx)
	return c.caller, err
}

func (c *recordingConn) Read(destination []byte) (int, error) {
	const methodIDOffset, headerSize = 5, 19
	size, err := c.Conn.Read(destination)
	if c.caller.Role != rpc.RoleClient {
		return size, err
	}
	c.stream = append(c.stream, destination[:size]...)
	if frame := c.stream[min(c.frameStart, len(c.stream)):]; rpc.GetFrameSize(frame) > 0 { // A read ends with a frame at the latest.
		if method, ok := c.recorder.methods[binary.BigEndian.Uint16(frame[methodIDOffset:])]; ok {
			c.recorder.mutex.Lock()
			c.recorder.requests = append(c.recorder.requests, recordedRequest{c.caller, method, frame[headerSize:]})
			c.recorder.mutex.Unlock()
		}
		c.stream, c.frameStart = nil, 0
	}
	return size, err
}

func callClusterGroup[Request, Response any](c *caller, method *rpc.Method[Request, Response], request *Request) *Response {
	c.Helper()
	response, err := metaclient.Call(c.Context(), c.meta, format.ClusterGroup, method, request)
	require.NoError(c, err, method.Name())
	return response
}

// describeCluster returns all that the mutations can change.
func describeCluster(c *caller) (lines []string) {
	addLine := func(values ...any) { lines = append(lines, fmt.Sprintln(values...)) }
	addLine("audit entries", len(callClusterGroup(c, wire.ReadAudit, &wire.ReadAuditRequest{}).Entries))
	info := callClusterGroup(c, wire.GetCluster, &wire.GetClusterRequest{SupportsAddedShards: true})
	addLine(info.MetaAddresses, info.Groups)
	for _, node := range callClusterGroup(c, wire.GetStatus, &wire.Empty{}).Nodes {
		addLine(node.Name, "draining", node.Draining)
	}
	addLine(callClusterGroup(c, wire.ListVolumes, &wire.ListVolumesRequest{Deleted: true}))
	for _, volume := range callClusterGroup(c, wire.ListVolumes, &wire.ListVolumesRequest{}).Volumes {
		addLine(volume.Name, callClusterGroup(c, wire.GetQuota, &wire.Quota{Volume: volume.Id}))
		addLine(callClusterGroup(c, wire.ListSnapshots, &wire.ListSnapshotsRequest{Volume: volume.Id}))
		addLine(callClusterGroup(c, wire.ListInvitations, &wire.InvitationQuery{Volume: volume.Id}))
	}
	return lines
}

func resendRequest(c *caller, request recordedRequest) {
	pool := rpc.NewPool(c.cluster.Net.NewHost(fmt.Sprint("delayed-", request.caller), request.caller))
	defer pool.Close()
	ctx, cancel := context.WithTimeout(c.Context(), 30*time.Second)
	defer cancel()
	raw, method := new(wire.Empty), rpc.NewMethod[wire.Empty, wire.Empty](request.method.id, request.method.name, rpc.RoleMeta)
	raw.ProtoReflect().SetUnknown(request.payload)
	if _, err := metaclient.Call(ctx, metaclient.New(pool, c.meta.GetAddresses()), format.ClusterGroup, method, raw); err != nil {
		assert.NotContains(c, []errcode.Code{errcode.Internal, errcode.Unavailable}, errcode.GetCode(err), "%s: %v", request.method.name, err)
	}
}

// Each step makes changes, and undoes those that can be undone. Then each of its requests arrives once more.
func TestDelayedCopyOfMutationChangesNothing(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	recorder := newMutationRecorder(t)
	configure := func(config *meta.Config) { config.Network = recordingNetwork{config.Network, recorder} }
	simcluster.Run(t, simcluster.Options{MetaCount: 3, StorageCount: 4, ConfigureMeta: configure}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator, c := t.Context(), cluster.Dial("administrator", nil), newCaller(t, cluster, cluster.NewClientConfig("operator"))
		var resentNames []string
		resendRequests := func() {
			t.Helper()
			time.Sleep(time.Minute) // Moves end.
			expected := describeCluster(c)
			for _, request := range recorder.takeRequests() {
				resendRequest(c, request)
				actual := describeCluster(c)
				assert.Equal(t, expected, actual, "after a copy of %s", request.method.name)
				expected, resentNames = actual, append(resentNames, request.method.name)
			}
			recorder.takeRequests()
		}
		createVolume := func(name string) uint64 {
			require.NoError(t, administrator.CreateVolume(ctx, name))
			return callClusterGroup(c, wire.GetVolume, &wire.GetVolumeRequest{Name: name}).Id
		}
		deleteVolume := func(name string, id uint64, isPurged bool) {
			callClusterGroup(c, wire.DeleteVolume, &wire.DeleteVolumeRequest{Volume: id})
			if deleted := callClusterGroup(c, wire.ListVolumes, &wire.ListVolumesRequest{Deleted: true}).Volumes; len(deleted) > 0 {
				require.Equal(t, name, deleted[0].Name)
				callClusterGroup(c, wire.EndDeletion, &wire.EndDeletionRequest{Volume: id, PurgeTime: deleted[0].PurgeTime, Purge: isPurged, DeviceProof: administrator.SignDeviceProof(id)})
			}
		}

		id := createVolume("volume")
		for _, count := range []uint32{1, 2} {
			callClusterGroup(c, wire.SetQuota, &wire.Quota{Volume: id, LimitBlocks: uint64(count) << 20})
			callClusterGroup(c, wire.SetSnapshotSchedule, &wire.SnapshotSchedule{Volume: id, IntervalSeconds: 86400, KeepCount: count})
		}
		for _, count := range []uint32{1, 0} {
			callClusterGroup(c, wire.SetDefaultSchedule, &wire.SnapshotSchedule{IntervalSeconds: 86400, KeepCount: count})
		}
		resendRequests()

		createSnapshot := func(name string) *wire.SnapshotReference {
			info := callClusterGroup(c, wire.CreateSnapshot, &wire.CreateSnapshotRequest{Volume: id, Name: name, Token: 1})
			return &wire.SnapshotReference{Volume: id, Name: name, Id: info.Id}
		}
		callClusterGroup(c, wire.DeleteSnapshot, createSnapshot("deleted"))
		held := createSnapshot("held")
		hold := callClusterGroup(c, wire.PlaceHold, &wire.PlaceHoldRequest{Snapshot: held, Reason: "case"}).Hold
		secondConfig := cluster.NewClientConfig("second")
		secondConfig.Network = cluster.Net.NewHost("second-administrator", rpc.Peer{Role: rpc.RoleClient, Name: "second"})
		cluster.AddPersonDevice(administrator, "second", "second-laptop")
		proven := &wire.SnapshotReference{Volume: id, Name: held.Name, Id: held.Id, DeviceProof: administrator.SignDeviceProof(id)}
		callClusterGroup(c, wire.ReleaseHold, &wire.ReleaseHoldRequest{Snapshot: proven, HoldId: hold.Id})
		hold = callClusterGroup(newCaller(t, cluster, secondConfig), wire.ReleaseHold, &wire.ReleaseHoldRequest{Snapshot: held, HoldId: hold.Id}).Hold
		require.Nil(t, hold)
		callClusterGroup(c, wire.RevokeAdministrator, &wire.RevokeAdministratorRequest{Name: "second"})
		resendRequests()

		cluster.AddMember(administrator, "volume", "leaver", wire.Role_WRITER)
		_, disableErr := administrator.Disable(ctx, "leaver", member.DisableOptions{})
		require.NoError(t, disableErr)
		cluster.AddMember(administrator, "volume", "leaver", wire.Role_WRITER)
		cluster.AddPersonDevice(administrator, "alice", "laptop")
		require.NoError(t, administrator.CreateGroup(ctx, "partners"))
		for _, isAllowed := range []bool{true, false} {
			require.NoError(t, administrator.SetCreationAllowed(ctx, "partners", isAllowed))
		}
		resendRequests()

		deleteVolume("volume", id, false)
		deleteVolume("purged", createVolume("purged"), true)
		resendRequests()

		cluster.AddMember(administrator, "volume", "member", wire.Role_WRITER)
		_, err := administrator.Invite(ctx, "volume", "member", wire.Role_READER, time.Hour)
		require.NoError(t, err)
		require.NoError(t, administrator.Revoke(ctx, "volume", "member", ""))
		_, err = administrator.Invite(ctx, "volume", "member", wire.Role_READER, time.Hour)
		require.NoError(t, err)
		resendRequests()

		exporter := simcluster.Start(t, simcluster.Options{MetaCount: 1, StorageCount: 3}).Dial("exporter", nil)
		require.NoError(t, exporter.CreateVolume(ctx, "restored"))
		var stream bytes.Buffer
		_, err = backup.Write(ctx, exporter, backup.Source{VolumeName: "restored"}, &stream)
		require.NoError(t, err)
		_, err = backup.Restore(ctx, administrator, &stream)
		require.NoError(t, err)
		resendRequests()

		added, storage := cluster.AddMeta(), cluster.Storage[3]
		callClusterGroup(c, wire.AddMetaServer, &wire.MetaMember{Name: added.Name, Address: added.GetAddress()})
		callClusterGroup(c, wire.ResizeMetadata, &wire.ResizeMetadataRequest{ShardCount: 3})
		resendRequests()
		info := callClusterGroup(c, wire.GetCluster, &wire.GetClusterRequest{SupportsAddedShards: true})
		source := info.MetaNames[info.Groups[1].Servers[0]]
		target := info.MetaNames[slices.IndexFunc([]uint32{0, 1, 2, 3}, func(index uint32) bool { return !slices.Contains(info.Groups[1].Servers, index) })]
		callClusterGroup(c, wire.MoveShard, &wire.MoveShardRequest{Shard: 1, Source: source, Target: target})
		time.Sleep(time.Minute)
		callClusterGroup(c, wire.MoveShard, &wire.MoveShardRequest{Shard: 1, Source: target, Target: source})
		resendRequests()

		// The first cancellation of the second round changes nothing.
		for _, cancellations := range [][]bool{{false, true}, {true, false}} {
			for _, isCancelled := range cancellations {
				callClusterGroup(c, wire.DrainServer, &wire.DrainServerRequest{Name: added.Name, Cancel: isCancelled})
				callClusterGroup(c, wire.DrainServer, &wire.DrainServerRequest{Name: storage.Name, Cancel: isCancelled})
			}
			resendRequests()
		}

		added.Stop()
		storage.Stop()
		for _, address := range []string{"first:1", "second:1"} {
			callClusterGroup(c, wire.ReplaceMember, &wire.MetaMember{Name: added.Name, Address: address})
		}
		resendRequests()
		callClusterGroup(c, wire.RemoveServer, &wire.RemoveServerRequest{Name: added.Name})
		callClusterGroup(c, wire.RemoveServer, &wire.RemoveServerRequest{Name: storage.Name})
		resendRequests()

		for _, method := range recorder.methods {
			assert.Contains(t, resentNames, method.name, "the test must call every mutation")
		}
	})
}

func TestMutationIDIsBoundToItsRequest(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		require.NoError(t, cluster.Dial("administrator", nil).CreateVolume(t.Context(), "volume"))
		c := newCaller(t, cluster, cluster.NewClientConfig("operator"))
		volume := callClusterGroup(c, wire.GetVolume, &wire.GetVolumeRequest{Name: "volume"}).Id
		id := callClusterGroup(c, wire.BeginMutation, &wire.Empty{}).MutationId
		require.Len(t, id, rpc.MutationIDSize)
		setQuota := rpc.NewMethod[wire.Quota, wire.Empty](182, "SetQuota", rpc.RoleMeta).WithMutationID(id)
		for _, limit := range []uint64{1, 2, 1} {
			callClusterGroup(c, setQuota, &wire.Quota{Volume: volume, LimitBlocks: limit})
		}
		require.EqualValues(t, 2, callClusterGroup(c, wire.GetQuota, &wire.Quota{Volume: volume}).LimitBlocks)
	})
}

func TestCopyOfAppliedTopologyChangeSucceeds(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		require.NoError(t, cluster.Dial("administrator", nil).CreateVolume(t.Context(), "volume"))
		c, added := newCaller(t, cluster, cluster.NewClientConfig("operator")), cluster.AddMeta()
		id := callClusterGroup(c, wire.BeginMutation, &wire.Empty{}).MutationId
		addServer := rpc.NewMethod[wire.MetaMember, wire.Empty](103, "AddMetaServer", rpc.RoleMeta).WithMutationID(id)
		member := &wire.MetaMember{Name: added.Name, Address: added.GetAddress()}
		callClusterGroup(c, addServer, member)
		callClusterGroup(c, wire.DrainServer, &wire.DrainServerRequest{Name: added.Name})
		callClusterGroup(c, addServer, member)
		_, err := metaclient.Call(t.Context(), c.meta, format.ClusterGroup, wire.AddMetaServer, member)
		require.ErrorIs(t, err, errcode.Exists, "a request with a new ID")
	})
}
