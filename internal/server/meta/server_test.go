package meta

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/session"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const (
	testShardCount    = 2
	testFeedRetention = 20 * time.Second
)

// testCluster is three servers and a client on a simulated network.
type testCluster struct {
	*testing.T
	network  *simnet.Net
	configs  []Config
	servers  []*Server
	client   *metaclient.Client
	sequence uint64
	// administratorKey is the device key of the only member of testVolume.
	administratorKey ed25519.PrivateKey
}

func runWithCluster(t *testing.T, test func(c *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{T: t, network: simnet.New(1), servers: make([]*Server, 3)}
		var members []consensus.Member
		var addresses []string
		for i := range c.servers {
			name := fmt.Sprint("meta-", i)
			members, addresses = append(members, consensus.Member{Name: name, Address: name + ":1"}), append(addresses, name+":1")
		}
		for i, member := range members {
			c.configs = append(c.configs, Config{
				Name: member.Name, Members: members, ShardCount: testShardCount, PlacementGroupCount: 4,
				FS: vfs.NewMem(), Directory: "data", MemoryBytes: 1 << 20, LogSegmentBytes: 64 << 10,
				FeedRetention: testFeedRetention, UnlinkGracePeriod: time.Second, Cluster: cluster.Options{SessionTimeout: time.Hour},
			})
			require.NoError(t, Initialize(c.configs[i]))
			c.startServer(i)
		}
		pool := rpc.NewPool(c.network.NewHost("client", rpc.Peer{Role: rpc.RoleClient, Name: "client"}))
		defer pool.Close()
		c.client = metaclient.New(pool, addresses)
		pool.SetClusterID(mustCall(c, format.ClusterGroup, wire.GetCluster, &wire.GetClusterRequest{}).Placement.ClusterId)
		mustCall(c, format.ClusterGroup, wire.CreateVolume, &wire.Volume{Id: testVolume, Name: "volume", BlockSize: format.BlockSize, Members: []*wire.Member{c.newAdministrator()}})
		test(c)
	})
}

func (c *testCluster) newAdministrator() *wire.Member {
	deviceKey, signingKey, err := ed25519.GenerateKey(nil)
	require.NoError(c, err)
	c.administratorKey = signingKey
	const recipient = "recipient"
	approval, err := chain.Sign(chain.KindApproval, &wire.Approval{
		Version: format.Version, VolumeId: testVolume, Signer: deviceKey, MemberName: "administrator", Role: wire.Role_ADMIN,
		DeviceKey: deviceKey, DeviceName: "device", RecipientHash: chain.Hash([]byte(recipient)),
	}, signingKey)
	require.NoError(c, err)
	return &wire.Member{Approval: approval, Recipient: recipient, Grant: []byte("grant")}
}

func (c *testCluster) startServer(index int) {
	config := c.configs[index]
	config.Network = c.network.NewHost(config.Name, rpc.Peer{Role: rpc.RoleMeta, Name: config.Name})
	server, err := Start(config)
	require.NoError(c, err)
	c.servers[index] = server
	c.Cleanup(func() { require.NoError(c, server.Close()) })
}

func call[Request, Response any](c *testCluster, group uint32, method *rpc.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	return metaclient.Call(ctx, c.client, group, method, request)
}

func mustCall[Request, Response any](c *testCluster, group uint32, method *rpc.Method[Request, Response], request *Request) *Response {
	c.Helper()
	response, err := call(c, group, method, request)
	require.NoError(c, err)
	return response
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(100 * time.Millisecond) {
		require.True(c, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func (c *testCluster) openSession() uint64 {
	return mustCall(c, format.ClusterGroup, wire.OpenSession, &wire.SessionRequest{}).Id
}

func (c *testCluster) newOperation(sessionID uint64) *wire.OperationID {
	c.sequence++
	return &wire.OperationID{Session: sessionID, Sequence: c.sequence, Nonce: 1}
}

// newFileID returns a file whose contents are in the shard that does not hold the volume.
func newFileID() format.FileID {
	for {
		if file := format.NewFileID(); format.GetFileShard(file, testShardCount) == contentShard {
			return file
		}
	}
}

var (
	volumeShard  = format.GetVolumeShard(testVolume, testShardCount)
	contentShard = testShardCount + 1 - volumeShard
)

func (c *testCluster) commit(request *wire.CommitRequest) {
	c.Helper()
	status := mustCall(c, contentShard, wire.Commit, request).Status
	require.Contains(c, []wire.CommitResponse_Status{wire.CommitResponse_COMMITTED, wire.CommitResponse_DUPLICATE}, status)
}

func (c *testCluster) lookup(file format.FileID, pin *wire.PinID) (*wire.LookupResponse, error) {
	return call(c, contentShard, wire.Lookup, &wire.LookupRequest{Volume: testVolume, File: file[:], Pin: pin, Ranges: []*wire.BlockRange{{BlockCount: 5000}}})
}

func (c *testCluster) isDeleted(file format.FileID) bool {
	_, err := c.lookup(file, nil)
	return errcode.GetCode(err) == errcode.FileDeleted
}

func (c *testCluster) waitForReferencedBlocks(expected uint64) {
	c.Helper()
	c.waitUntil(fmt.Sprint(expected, " blocks are referenced"), func() bool {
		actual, err := readLocal(c.servers[0].node.Group(contentShard), content.GetReferencedBlocks)
		return err == nil && actual == expected
	})
}

func (c *testCluster) newInodeCreation(sessionID uint64, file format.FileID, entry *wire.EntryKey) *wire.ChangeNamespaceRequest {
	create := &wire.ChangeNamespaceRequest_Create{File: file[:], Type: wire.Inode_FILE, SealedAttributes: []byte{1}, Key: entry, SealedName: []byte{1}}
	return &wire.ChangeNamespaceRequest{Volume: testVolume, Operation: c.newOperation(sessionID), Change: &wire.ChangeNamespaceRequest_Create_{Create: create}}
}

// proposeOnLeader bypasses the checks of the request handlers.
func (c *testCluster) proposeOnLeader(shard uint32, kind commandKind, command rpc.Message) {
	c.waitUntil("a leader has applied the command", func() bool {
		return slices.ContainsFunc(c.servers, func(server *Server) bool {
			_, err := proposeCommand[wire.Empty](c.Context(), server.getShard(shard), kind, command)
			return err == nil
		})
	})
}

func TestCommitsSurviveRestarts(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		id, file := c.openSession(), newFileID()
		c.commit(newCreation(file, c.newOperation(id), 10))
		for i := range c.servers {
			request := newCommit(file, c.newOperation(id), uint64(i), 1)
			request.SealedResult = []byte("result")
			c.commit(request)
			require.NoError(c, c.servers[i].Close())

			response := mustCall(c, contentShard, wire.Commit, request)
			require.Equal(c, wire.CommitResponse_DUPLICATE, response.Status)
			require.Equal(c, request.SealedResult, response.SealedResult)
			require.True(c, mustCall(c, contentShard, wire.Abort, &wire.AbortRequest{Shard: contentShard, Operation: request.Operation}).Applied)
			c.startServer(i)
			c.waitUntil("the server has caught up", func() bool { return c.servers[i].node.GetStatus().CaughtUp })
		}
		for i, server := range c.servers {
			require.NoError(c, server.Close())
			changed := c.configs[i]
			changed.PlacementGroupCount++
			changed.Network = c.network.NewHost(changed.Name, rpc.Peer{Role: rpc.RoleMeta, Name: changed.Name})
			_, err := Start(changed)
			require.ErrorContains(c, err, "placement-groups=4")
		}
		for i := range c.servers {
			c.startServer(i)
		}
		response, err := c.lookup(file, nil)
		require.NoError(c, err)
		require.EqualValues(c, 4, response.State.Generation)
		require.Len(c, response.Extents, 4)
	})
}

func TestEndOfSessionAndUnlinkFreeContents(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		id, linked := c.openSession(), newFileID()
		entry := &wire.EntryKey{Parent: format.RootID[:], NameHash: make([]byte, 32)}
		c.commit(newCreation(linked, c.newOperation(id), 3000))
		mustCall(c, volumeShard, wire.ChangeNamespace, c.newInodeCreation(id, linked, entry))
		// More unlinked files and pins than one step cleans.
		const unlinkedCount = maxStepFiles + 5
		var pin *wire.PinID
		for range unlinkedCount {
			c.commit(newCreation(newFileID(), c.newOperation(id), 1))
			operation := c.newOperation(id)
			mustCall(c, contentShard, wire.Pin, &wire.PinRequest{Volume: testVolume, File: linked[:], Operation: operation})
			pin = &wire.PinID{Session: id, Sequence: operation.Sequence}
		}
		c.commit(newTruncate(linked, c.newOperation(id), 2))
		time.Sleep(5 * time.Second)
		c.waitForReferencedBlocks(3001 + unlinkedCount)
		pinned, err := c.lookup(linked, pin)
		require.NoError(c, err)
		require.EqualValues(c, 3000, pinned.Extents[0].BlockCount)

		mustCall(c, format.ClusterGroup, wire.CloseSession, &wire.SessionRequest{Id: id})
		c.waitForReferencedBlocks(2)
		require.False(c, c.isDeleted(linked))
		c.waitUntil("the session is forgotten", func() bool {
			ids, err := readLocal(c.servers[0].node.Group(contentShard), func(reader kv.Reader) []uint64 { return session.ListExpired(reader, 0, 1) })
			return err == nil && len(ids) == 0
		})

		mustCall(c, volumeShard, wire.ChangeNamespace, &wire.ChangeNamespaceRequest{
			Volume: testVolume, Operation: c.newOperation(c.openSession()),
			Change: &wire.ChangeNamespaceRequest_Remove_{Remove: &wire.ChangeNamespaceRequest_Remove{Key: entry}},
		})
		mustCall(c, volumeShard, wire.PurgeTrash, &wire.PurgeTrashRequest{Volume: testVolume, Ids: []uint64{1}, DeviceProof: chain.SignDeviceProof(testVolume, c.administratorKey)})
		c.waitForReferencedBlocks(0)
		require.True(c, c.isDeleted(linked))
	})
}

// The file's shard can learn of an expiry first. Until the volume's shard does, the link can still apply.
func TestCreationSurvivesWhileLinkCanApply(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		id, file := c.openSession(), newFileID()
		c.commit(newCreation(file, c.newOperation(id), 1))
		c.proposeOnLeader(contentShard, kindSetLiveSessions, &wire.LiveSessions{Version: 100, HighestId: id})
		time.Sleep(5 * time.Second)
		require.False(c, c.isDeleted(file))
		mustCall(c, format.ClusterGroup, wire.CloseSession, &wire.SessionRequest{Id: id})
		c.waitUntil("the file is deleted", func() bool { return c.isDeleted(file) })
	})
}

// newFileIDOfAbsentShard returns an ID that names an added shard, and that feature level 0 maps to contentShard.
func newFileIDOfAbsentShard() format.FileID {
	for {
		file := format.NewFileIDAmong(testShardCount, MaxShardCount)
		if format.GetFileShard(file, testShardCount) > testShardCount && format.GetInitialFileShard(file, testShardCount) == contentShard {
			return file
		}
	}
}

// No listing of its directory could read the state of such a file.
func TestInodeOfAbsentShardIsRefused(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		entry := &wire.EntryKey{Parent: format.RootID[:], NameHash: make([]byte, 32)}
		_, err := call(c, volumeShard, wire.ChangeNamespace, c.newInodeCreation(c.openSession(), newFileIDOfAbsentShard(), entry))
		require.ErrorIs(c, err, errcode.InvalidArgument)
	})
}

// A leader of feature level 0 accepts such an inode. All volumes of a shard share its tombstone queues.
func TestTombstoneOfAbsentShardDelaysNoOther(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		id, entry := c.openSession(), &wire.EntryKey{Parent: format.RootID[:], NameHash: make([]byte, 32)}
		file := newFileID()
		c.commit(newCreation(file, c.newOperation(id), 1))
		// The first takes the name, so the others get tombstones.
		for _, created := range []format.FileID{newFileID(), newFileIDOfAbsentShard(), file} {
			change := &wire.NamespaceCommand_Change{Change: c.newInodeCreation(id, created, entry)}
			c.proposeOnLeader(volumeShard, firstNamespaceKind, &wire.NamespaceCommand{Command: change})
		}
		c.waitUntil("the file is deleted", func() bool { return c.isDeleted(file) })
	})
}

func TestCloneEndsSessionEverywhere(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		id := c.openSession()
		request := newCreation(newFileID(), c.newOperation(id), 1)
		c.commit(request)
		request.Operation.Nonce++
		_, err := call(c, contentShard, wire.Commit, request)
		require.ErrorIs(c, err, errcode.SessionExpired)
		c.waitUntil("the other shard has ended the session", func() bool {
			isExpired, err := readLocal(c.servers[0].node.Group(volumeShard), func(reader kv.Reader) bool { return session.IsExpired(reader, id) })
			return err == nil && isExpired
		})
	})
}

func TestFeedIsTrimmedByAge(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		creation := newCreation(newFileID(), c.newOperation(c.openSession()), 3)
		c.commit(creation)
		request := &wire.ReadChangesRequest{Shard: contentShard, Groups: []uint32{0, 1, 2, 3}}
		time.Sleep(testFeedRetention - time.Second)
		changes := mustCall(c, contentShard, wire.ReadChanges, request).Changes
		require.Len(c, changes, 1)
		c.waitUntil("the feed is trimmed", func() bool { return mustCall(c, contentShard, wire.ReadChanges, request).Trimmed })

		group := format.GetPlacementGroup(format.FileID(creation.File), 0, 4)
		require.Len(c, mustCall(c, contentShard, wire.ListGroup, &wire.ListGroupRequest{Shard: contentShard, Group: group}).Ranges, 1)
		fragments := slices.Repeat([]*wire.ResolveFragmentsRequest_Fragment{{Range: changes[0].Range}}, resolveChunkSize+1)
		resolutions := mustCall(c, contentShard, wire.ResolveFragments, &wire.ResolveFragmentsRequest{Shard: contentShard, Fragments: fragments}).Resolutions
		require.Len(c, resolutions, len(fragments))
		require.Equal(c, []byte{0b111}, resolutions[resolveChunkSize].Referenced)

		for _, index := range []uint32{0, testShardCount + 1} {
			_, err := call(c, contentShard, wire.ReadChanges, &wire.ReadChangesRequest{Shard: index})
			require.ErrorIs(c, err, errcode.InvalidArgument)
		}
	})
}
