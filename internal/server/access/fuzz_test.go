package access_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// FuzzClientRequests sends to every method that a client may call. The sender is a cluster administrator,
// so the gate shields no handler.
func FuzzClientRequests(f *testing.F) {
	longtest.SkipUnlessEnabled(f)
	fuzzRequests(f, rpc.Peer{Role: rpc.RoleClient, Name: "administrator"}, 3)
}

// FuzzStorageRequests sends as a registered storage server.
func FuzzStorageRequests(f *testing.F) {
	longtest.SkipUnlessEnabled(f)
	fuzzRequests(f, rpc.Peer{Role: rpc.RoleStorage, Name: "storage1"}, 1)
}

// FuzzMetaRequests sends as a metadata server that is no member. Raft trusts the messages of members.
func FuzzMetaRequests(f *testing.F) {
	longtest.SkipUnlessEnabled(f)
	fuzzRequests(f, rpc.Peer{Role: rpc.RoleMeta, Name: "replaced"}, 1)
}

// FuzzMemberRequests sends as a member of the metadata cluster, which alone may query shards, but no Raft messages.
func FuzzMemberRequests(f *testing.F) {
	longtest.SkipUnlessEnabled(f)
	fuzzRequests(f, rpc.Peer{Role: rpc.RoleMeta, Name: "meta1"}, 1, "StepRaft", "InstallSnapshot", "Survey", "AddLearner")
}

// destructiveMethods delete or disable what the recorded requests name, after which most of those fail validation.
var destructiveMethods = []string{
	"DeleteVolume", "EndDeletion", "DeleteSnapshot", "CloseSession", "CancelInvitations", "StartEpoch", "RevokeAdministrator", "DisableDevices", "SetQuota",
	"DrainServer", "RemoveServer", "ReplaceMember", "ForceRejoin", "Resume", "AddMetaServer", "ResizeMetadata", "ChangeSite",
}

func excludeMethods(methods []declaredMethod, names []string) []declaredMethod {
	return slices.DeleteFunc(slices.Clone(methods), func(method declaredMethod) bool { return slices.Contains(names, method.name) })
}

// fuzzRequests sends arbitrary bytes, and mutations of the requests of a real workload, to every method
// that sender may call. No server may panic or stop, the replicas must stay equal and replay their logs,
// and another volume must stay intact.
func fuzzRequests(f *testing.F, sender rpc.Peer, seedCount uint64, excludedMethods ...string) {
	for seed := range seedCount {
		f.Add(seed, []byte("\x08\x01\x12\x02\x08\x01")[:2*seed], true)
	}
	f.Add(seedCount, []byte{}, false)
	methods := excludeMethods(listMethods(f, sender.Role), excludedMethods)
	f.Fuzz(func(t *testing.T, seed uint64, arbitrary []byte, isDestructive bool) {
		methods := methods
		if !isDestructive {
			methods = excludeMethods(methods, destructiveMethods)
		}
		synctest.Test(t, func(t *testing.T) {
			m := &mutator{random: rand.New(rand.NewPCG(seed, 0)), role: sender.Role}
			cluster := simcluster.Start(t, simcluster.Options{MetaCount: 3, StorageCount: 3, Observe: m.recordRequest})
			data := newRandomBytes(3 * format.BlockSize)
			file := createFile(t, cluster.OpenVolume("owner"), "intact", data)
			time.Sleep(time.Second) // A late request of the setup would put the control volume into the corpus.
			m.setRecording(true)
			runWorkload(t, cluster)
			m.setRecording(false)

			administrator := newCaller(t, cluster, cluster.NewClientConfig("sessions"))
			c := &caller{T: t, cluster: cluster, pool: rpc.NewPool(cluster.Net.NewHost("fuzzer", sender))}
			defer c.pool.Close()
			c.pool.SetClusterID(administrator.meta.GetCachedCluster().Placement.ClusterId)
			for _, method := range methods {
				c.sendRaw(method, arbitrary)
			}
			openSession := func() {
				session, err := metaclient.Call(t.Context(), administrator.meta, format.ClusterGroup, wire.OpenSession, &wire.SessionRequest{})
				require.NoError(t, err)
				m.session = session.Id
			}
			for _, method := range methods {
				openSession()
				for _, request := range m.listIncompleteRequests(method.requestType) {
					c.sendRaw(method, request)
				}
			}
			for range 30 {
				openSession()
				for _, method := range methods {
					c.sendRaw(method, m.generateRequest(method.requestType, arbitrary))
				}
			}

			time.Sleep(30 * time.Second) // Sessions expire, and background tasks clean up after them.
			for _, node := range cluster.GetNodes() {
				require.Empty(t, node.Failed(), node.Name)
			}
			cluster.RequireEqualReplicas(administrator.pool, 0, 30*time.Second)
			cluster.CrashAll()
			for _, node := range cluster.GetNodes() {
				node.Start()
			}
			undoFence(t, cluster.Dial("promoter", nil), sender.Role == rpc.RoleClient && isDestructive)
			volume := cluster.OpenVolume("reader")
			actual, err := readFile(t, volume, file)
			require.NoError(t, err)
			require.Equal(t, data, actual)
			createFile(t, volume, "new", data)
		})
	})
}

// undoFence returns a cluster to service that an administrator's ChangeSite has fenced. No other sender or method may change the site.
func undoFence(t *testing.T, administrator *client.Client, mayHaveChangedSite bool) {
	site, err := mirror.GetSite(t.Context(), administrator)
	require.NoError(t, err)
	if !mayHaveChangedSite {
		require.Equal(t, wire.Site_PRIMARY, site.Role)
		require.Zero(t, site.Epoch)
		require.Zero(t, site.PeerId)
	}
	if site.Role == wire.Site_FENCED {
		require.NoError(t, mirror.PromoteFenced(t.Context(), administrator))
	}
	if site.Role == wire.Site_FENCED || site.Epoch > 0 {
		require.NoError(t, backup.ConfirmMembers(t.Context(), administrator, simcluster.VolumeName, func([]*wire.Approval) error { return nil }))
	}
}

// sendRaw sends encoded as it is, in the unknown fields of a wire.Empty. A panic in a handler gives Internal.
func (c *caller) sendRaw(method declaredMethod, encoded []byte) {
	ctx, cancel := context.WithTimeout(c.Context(), 100*time.Millisecond)
	defer cancel()
	request, nodes := new(wire.Empty), c.cluster.Meta
	request.ProtoReflect().SetUnknown(encoded)
	if method.serverRole == rpc.RoleStorage {
		nodes = c.cluster.Storage[len(encoded)%len(c.cluster.Storage):]
	}
	rawMethod := rpc.NewMethod[wire.Empty, wire.Empty](method.id, method.name, method.serverRole)
	if method.isMutation { // The highest initial count keeps the ID from expiring.
		c.mutationCount++
		rawMethod = rawMethod.WithMutationID(binary.BigEndian.AppendUint64(bytes.Repeat([]byte{0xff}, 8), c.mutationCount))
	}
	for _, node := range nodes {
		_, err := rawMethod.Call(ctx, c.pool, node.GetAddress(), request)
		if err != nil {
			assert.NotEqual(c, errcode.Internal, errcode.GetCode(err), "%s with request %x: %v", method.name, encoded[:min(len(encoded), 512)], err)
		}
		if errcode.GetCode(err) != errcode.NotLeader {
			return
		}
	}
}

// runWorkload makes valid requests of most kinds on a new volume, and leaves a restore unfinished.
func runWorkload(t *testing.T, cluster *simcluster.Cluster) {
	ctx, administrator := t.Context(), cluster.Dial("workload", nil)
	require.NoError(t, administrator.CreateVolume(ctx, "scratch"))
	cluster.AddMember(administrator, "scratch", "member", wire.Role_WRITER)
	require.NoError(t, administrator.RotateKey(ctx, "scratch"))
	cluster.AddMember(administrator, "scratch", "leaver", wire.Role_READER)
	require.NoError(t, administrator.Revoke(ctx, "scratch", "leaver", ""))
	_, err := metaclient.Call(ctx, administrator.Meta(), format.ClusterGroup, wire.FindDevices, &wire.FindDevicesRequest{DeviceKeys: [][]byte{make([]byte, 32)}})
	require.NoError(t, err)
	volume, err := administrator.OpenVolume(ctx, "scratch")
	require.NoError(t, err)
	mustSucceed := func(_ any, err error) { require.NoError(t, err) }

	mustSucceed(volume.CreateSnapshot(ctx, "base"))

	// This commit bypasses the relay, whose puts would refuse some of its mutations before Apply.
	large := newRandomBytes((format.MaxRelayBlocks + 1) * format.BlockSize)
	require.NoError(t, volume.WriteAt(ctx, createFile(t, volume, "overwritten", large), large, 0))
	file := createFile(t, volume, "file", large)
	directory, err := volume.Create(ctx, format.RootID, "directory", namespace.NewInode{Mode: fs.ModeDir})
	require.NoError(t, err)
	mustSucceed(volume.Create(ctx, directory.ID, "child", namespace.NewInode{Mode: fs.ModeDir}))
	mustSucceed(volume.Link(ctx, file, directory.ID, "link", false))
	require.NoError(t, volume.Rename(ctx, directory.ID, "child", format.RootID, "moved", 0))
	require.NoError(t, volume.Unlink(ctx, directory.ID, "link"))
	require.NoError(t, volume.SetExtendedAttribute(ctx, file, "name", []byte("value"), 0))
	mustSucceed(volume.Resolve(ctx, []string{"directory"}))
	mustSucceed(volume.Stat(ctx, file))
	_, _, err = volume.ReadDirectory(ctx, format.RootID, nil)
	require.NoError(t, err)
	snapshot, err := volume.Pin(ctx, file)
	require.NoError(t, err)
	require.NoError(t, volume.WriteAt(ctx, file, []byte("data"), 1<<30))
	require.NoError(t, volume.ZeroRange(ctx, file, 0, 3*format.BlockSize, false))
	require.NoError(t, volume.Truncate(ctx, file, 9*format.BlockSize))
	mustSucceed(snapshot.ReadAt(ctx, large, 0))
	var appends sync.WaitGroup
	for range 3 {
		appends.Go(func() {
			_, err := volume.Append(ctx, file, []byte("line"))
			assert.NoError(t, err)
		})
	}
	appends.Wait()
	defer volume.Open(file).Close()
	time.Sleep(3 * time.Second) // The client registers a hold.

	source := simcluster.Start(t, simcluster.Options{MetaCount: 1, StorageCount: 3})
	exporter := source.Dial("exporter", nil)
	require.NoError(t, exporter.CreateVolume(ctx, "restored"))
	exported, err := exporter.OpenVolume(ctx, "restored")
	require.NoError(t, err)
	createFile(t, exported, "file", newRandomBytes(2*format.BlockSize))
	var stream bytes.Buffer
	mustSucceed(backup.Write(ctx, exporter, backup.Source{VolumeName: "restored"}, &stream))
	_, err = backup.Restore(ctx, administrator, bytes.NewReader(stream.Bytes()[:stream.Len()-64]))
	require.Error(t, err)
	mustSucceed(backup.Write(ctx, administrator, backup.Source{VolumeName: "scratch"}, &stream))
	runFeatureLevel1Workload(t, cluster, administrator, file)
	runPeopleWorkload(t, cluster, administrator)
}

// runPeopleWorkload continues runWorkload with people, a group, a wall and a renewal.
func runPeopleWorkload(t *testing.T, cluster *simcluster.Cluster, administrator *client.Client) {
	ctx := t.Context()
	alice, _ := cluster.AddPersonDevice(administrator, "alice", "alice-laptop")
	cluster.AddPersonDevice(administrator, "bob", "bob-laptop")
	require.NoError(t, administrator.CreateGroup(ctx, groupName))
	require.NoError(t, administrator.AddToGroup(ctx, groupName, []string{"alice", "bob"}, false))
	require.NoError(t, administrator.SetCreationAllowed(ctx, groupName, true))
	require.NoError(t, alice.CreateVolume(ctx, "matter"))
	require.NoError(t, alice.GrantGroup(ctx, "matter", groupName, wire.Role_WRITER))
	_, err := alice.Deny(ctx, "matter", "bob")
	require.NoError(t, err)
	cluster.AddPersonDevice(administrator, "carol", "carol-laptop")
	require.NoError(t, administrator.AddToGroup(ctx, groupName, []string{"carol"}, false))
	cluster.AddPersonDevice(alice, "alice", "alice-desktop")
	disableMember(t, administrator, "carol")
	require.NoError(t, alice.ReplaceRetiredKey(ctx, "matter"))
}

// runFeatureLevel1Workload continues runWorkload with snapshots, read leases, quotas and shards on different servers.
func runFeatureLevel1Workload(t *testing.T, cluster *simcluster.Cluster, administrator *client.Client, file format.FileID) {
	ctx, operator := t.Context(), newCaller(t, cluster, cluster.NewClientConfig("operator")).meta
	mustSucceed := func(_ any, err error) { require.NoError(t, err) }
	added := cluster.AddMeta()
	mustSucceed(metaclient.Call(ctx, operator, format.ClusterGroup, wire.AddMetaServer, &wire.MetaMember{Name: added.Name, Address: added.GetAddress()}))
	mustSucceed(metaclient.Call(ctx, operator, format.ClusterGroup, wire.ResizeMetadata, &wire.ResizeMetadataRequest{ShardCount: 3}))
	time.Sleep(5 * time.Second) // Shards move to the added server.
	for _, node := range cluster.Meta {
		// These are refused, but their mutations combine the servers' names.
		_, _ = metaclient.Call(ctx, operator, format.ClusterGroup, wire.MoveShard, &wire.MoveShardRequest{Shard: 1, Source: node.Name, Target: node.Name})
	}

	stored, err := administrator.FetchVolume(ctx, "scratch")
	require.NoError(t, err)
	volume, err := administrator.OpenVolume(ctx, "scratch")
	require.NoError(t, err)
	mustSucceed(volume.CreateSnapshot(ctx, "latest"))
	mustSucceed(volume.ListSnapshots(ctx))
	mustSucceed(volume.GetServiceTime(ctx))
	mustSucceed(backup.Write(ctx, administrator, backup.Source{VolumeName: "scratch", SnapshotName: "latest", BaseName: "base"}, io.Discard))
	mustSucceed(session.CallCluster(ctx, administrator.Client, wire.SetSnapshotSchedule, &wire.SnapshotSchedule{Volume: stored.Id, IntervalSeconds: 60, KeepCount: 1}))
	people, err := metaclient.Call(ctx, operator, format.ClusterGroup, wire.ExportPeople, &wire.PageRequest{})
	require.NoError(t, err)
	mustSucceed(metaclient.Call(ctx, operator, format.ClusterGroup, wire.RestorePeople, people))
	mustSucceed(metaclient.Call(ctx, operator, format.ClusterGroup, wire.ListConnectedDevices, &wire.PageRequest{}))
	mustSucceed(metaclient.Call(ctx, operator, format.ClusterGroup, wire.RecordBackup, &wire.CompletedBackup{Volume: stored.Id, Time: 1}))
	mustSucceed(metaclient.Call(ctx, operator, format.ClusterGroup, wire.SetDefaultSchedule, &wire.SnapshotSchedule{IntervalSeconds: 86400, KeepCount: 1}))
	mustSucceed(metaclient.Call(ctx, operator, format.ClusterGroup, wire.SetQuota, &wire.Quota{Volume: stored.Id, LimitBlocks: 1 << 40}))
	for _, name := range []string{"restored", "purged", "trashed"} {
		mustSucceed(volume.Create(ctx, format.RootID, name, namespace.NewInode{}))
		require.NoError(t, volume.Unlink(ctx, format.RootID, name))
	}
	records, err := volume.ListTrash(ctx, 0, 1<<40)
	require.NoError(t, err)
	require.NoError(t, volume.RestoreTrashRecord(ctx, records[len(records)-3], format.RootID, "restored"))
	require.NoError(t, volume.PurgeTrashRecords(ctx, []uint64{records[len(records)-2].ID}))
	require.NoError(t, volume.SetTrashPolicy(ctx, &wire.TrashPolicy{RetentionSeconds: 3600, MaxRecordCount: 100, MaxBlockCount: 100}))

	// The hold is on another volume, because it would protect the first from DeleteVolume.
	require.NoError(t, administrator.CreateVolume(ctx, "held"))
	held, err := administrator.OpenVolume(ctx, "held")
	require.NoError(t, err)
	snapshot, err := held.CreateSnapshot(ctx, "held")
	require.NoError(t, err)
	stored, err = administrator.FetchVolume(ctx, "held")
	require.NoError(t, err)
	reference := &wire.SnapshotReference{Volume: stored.Id, Name: snapshot.Name, Id: snapshot.Id}
	snapshot, err = session.CallCluster(ctx, administrator.Client, wire.PlaceHold, &wire.PlaceHoldRequest{Snapshot: reference, Reason: "case"})
	require.NoError(t, err)
	mustSucceed(administrator.ApproveRelease(ctx, reference, snapshot.Hold.Id))

	clienttest.EnableReadLeases(volume)
	mustSucceed(volume.Lookup(ctx, format.RootID, "file"))
	clienttest.ReadFile(t, volume, file)
	time.Sleep(time.Second) // The client acquires and renews its leases.
	require.NoError(t, volume.WriteAt(ctx, file, []byte("own"), 0))
	createFile(t, volume, "leased", []byte("own"))
}

// mutator derives requests from recorded ones.
type mutator struct {
	random            *rand.Rand
	role              rpc.Role // of the callers that are recorded
	session, sequence uint64

	mutex       sync.Mutex
	isRecording bool
	requests    []protoreflect.Message
	// values holds the recorded scalars by field name, so that requests name things that exist.
	values map[protoreflect.Name][]protoreflect.Value
}

func (m *mutator) setRecording(isRecording bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isRecording = isRecording
}

func (m *mutator) recordRequest(_ *simcluster.Node, caller rpc.Peer, request rpc.Message) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isRecording || caller.Role != m.role {
		return
	}
	if m.values == nil {
		m.values = map[protoreflect.Name][]protoreflect.Value{}
	}
	recorded := proto.Clone(request.(proto.Message)).ProtoReflect()
	if m.role != rpc.RoleClient && len(m.listRecorded(recorded.Type())) >= 8 {
		return // Servers repeat their requests many times a second.
	}
	m.requests = append(m.requests, recorded)
	if commit, ok := request.(*wire.CommitRequest); ok {
		// The commit itself makes its read set stale, so without this copy its mutations would all conflict.
		commit = proto.CloneOf(commit)
		commit.ReadSet = nil
		m.requests = append(m.requests, commit.ProtoReflect())
	}
	for _, message := range listMessages(recorded) {
		for field, value := range message.Range {
			if !field.IsList() && field.Message() == nil {
				m.values[field.Name()] = append(m.values[field.Name()], value)
			}
		}
	}
}

// listMessages returns root and the messages nested in it.
func listMessages(root protoreflect.Message) []protoreflect.Message {
	messages, fields := []protoreflect.Message{root}, root.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case field.Message() == nil || !root.Has(field):
		case field.IsList():
			for element, list := 0, root.Get(field).List(); element < list.Len(); element++ {
				messages = append(messages, listMessages(list.Get(element).Message())...)
			}
		default:
			messages = append(messages, listMessages(root.Get(field).Message())...)
		}
	}
	return messages
}

func chooseElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func (m *mutator) listRecorded(requestType protoreflect.MessageType) []protoreflect.Message {
	return slices.DeleteFunc(slices.Clone(m.requests), func(r protoreflect.Message) bool { return r.Descriptor() != requestType.Descriptor() })
}

// renewOperations gives request unused operation IDs, so that it is not taken for a duplicate.
func (m *mutator) renewOperations(request protoreflect.Message) {
	for _, message := range listMessages(request) {
		if operation, ok := message.Interface().(*wire.OperationID); ok {
			m.sequence++
			operation.Session, operation.Slot, operation.Sequence = m.session, 0, m.sequence
		}
	}
}

// listIncompleteRequests returns each recorded request of the type without each one of its fields.
// Random mutations seldom change only the one field that a handler fails to validate.
func (m *mutator) listIncompleteRequests(requestType protoreflect.MessageType) (requests [][]byte) {
	for _, recorded := range m.listRecorded(requestType) {
		for index, message := range listMessages(recorded) {
			for field := range message.Range {
				request := proto.Clone(recorded.Interface()).ProtoReflect()
				m.renewOperations(request)
				listMessages(request)[index].Clear(field)
				requests = append(requests, encodeRequest(request))
			}
		}
	}
	return requests
}

// encodeRequest accepts invalid UTF-8, unlike package proto.
func encodeRequest(request protoreflect.Message) []byte {
	return wire.MustMarshal(request.Interface().(interface{ MarshalVT() ([]byte, error) }))
}

// generateRequest mutates a recorded request of the type or, if there is none, a random one.
func (m *mutator) generateRequest(requestType protoreflect.MessageType, arbitrary []byte) []byte {
	request := requestType.New()
	if recorded := m.listRecorded(requestType); len(recorded) > 0 {
		proto.Merge(request.Interface(), chooseElement(m.random, recorded...).Interface())
	} else {
		m.fillMessage(request)
	}
	m.renewOperations(request)
	for range m.random.IntN(4) {
		message := chooseElement(m.random, listMessages(request)...)
		if fields := message.Descriptor().Fields(); fields.Len() > 0 {
			if field := fields.Get(m.random.IntN(fields.Len())); m.random.IntN(4) == 0 {
				message.Clear(field)
			} else {
				m.setField(message, field)
			}
		}
	}
	if resize, ok := request.Interface().(*wire.ResizeMetadataRequest); ok && resize.ShardCount <= meta.MaxShardCount {
		resize.ShardCount = min(resize.ShardCount, 9) // Hundreds of shards make an input several times slower.
	}
	encoded := encodeRequest(request)
	if m.random.IntN(8) == 0 {
		encoded = slices.Insert(encoded, chooseElement(m.random, len(encoded), m.random.IntN(len(encoded)+1)), arbitrary...)
	}
	return encoded
}

func (m *mutator) fillMessage(message protoreflect.Message) {
	for index, fields := 0, message.Descriptor().Fields(); index < fields.Len(); index++ {
		if m.random.IntN(8) > 0 {
			m.setField(message, fields.Get(index))
		}
	}
}

// setField replaces a singular field, or appends to a repeated one.
func (m *mutator) setField(message protoreflect.Message, field protoreflect.FieldDescriptor) {
	if field.IsList() {
		list := message.Mutable(field).List()
		list.Append(m.generateValue(field, list.NewElement()))
	} else {
		message.Set(field, m.generateValue(field, message.NewField(field)))
	}
}

// generateValue returns a recorded or a boundary value with the type of zero.
func (m *mutator) generateValue(field protoreflect.FieldDescriptor, zero protoreflect.Value) protoreflect.Value {
	if recorded := m.values[field.Name()]; len(recorded) > 0 && m.random.IntN(3) > 0 {
		if value := chooseElement(m.random, recorded...); reflect.TypeOf(value.Interface()) == reflect.TypeOf(zero.Interface()) {
			return value
		}
	}
	integer := chooseElement[uint64](m.random, 0, 1, 2, 3, 9, 64, format.FragmentBlocks, format.StripeBlocks, 1<<31, 1<<32, format.MaxBlockCount, 1<<63, math.MaxUint64)
	integer -= m.random.Uint64N(2)
	data := bytes.Repeat([]byte{chooseElement[byte](m.random, 0, 1, 'a', 0xff)}, chooseElement(m.random, 0, 1, 15, 16, 16, 17, 32, 257, 5000))
	switch value := zero.Interface().(type) {
	case protoreflect.Message:
		m.fillMessage(value)
		return zero
	case bool:
		return protoreflect.ValueOf(integer%2 == 0)
	case string:
		return protoreflect.ValueOf(string(data))
	case []byte:
		return protoreflect.ValueOf(data)
	default:
		return protoreflect.ValueOf(reflect.ValueOf(integer).Convert(reflect.TypeOf(value)).Interface())
	}
}
