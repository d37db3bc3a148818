package access_test

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// modifiedServers stand for all servers of a cluster at once. They hold valid certificates, forward each
// request to the real servers, and pass the response to a hook.
type modifiedServers struct {
	*caller
	hook        atomic.Pointer[func(response any)]
	stagedCount atomic.Int32
	config      client.Config
	// stageGrants and startEpoch, if a test sets them, replace the refusal of those methods.
	stageGrants func(*wire.StageGrantsRequest) error
	startEpoch  func(*wire.StartEpochRequest) error
}

// setHook alters each later response of the given type.
func setHook[Response any](m *modifiedServers, alter func(*Response)) {
	m.hook.Store(new(func(response any) {
		if typed, ok := response.(*Response); ok {
			alter(typed)
		}
	}))
}

func forward[Request, Response any](m *modifiedServers, server *rpc.Server, method *rpc.Method[Request, Response], storageAddress string) {
	handle := func(ctx context.Context, _ rpc.Peer, request *Request) (response *Response, err error) {
		if storageAddress != "" {
			response, err = method.Call(ctx, m.pool, storageAddress, request)
		} else {
			response, err = metaclient.Call(ctx, m.meta, format.ClusterGroup, method, request)
		}
		if info, ok := any(response).(*wire.ClusterInfo); ok && err == nil {
			info.MetaAddresses, info.MetaNames = []string{"modified-meta1:1"}, []string{"meta1"}
			for _, storage := range info.GetPlacement().GetServers() {
				storage.Address = "modified-" + storage.Address
			}
		}
		if hook := m.hook.Load(); hook != nil && err == nil {
			(*hook)(response)
		}
		return response, err
	}
	if !method.IsMutation() {
		method.Handle(server, handle)
		return
	}
	method.HandleMutation(server, func(ctx context.Context, _ *rpc.Mutation, caller rpc.Peer, request *Request) (*Response, error) {
		return handle(ctx, caller, request)
	})
}

func (m *modifiedServers) serve(peer rpc.Peer, register func(*rpc.Server)) {
	server := rpc.NewServer(nil)
	register(server)
	listener, err := m.cluster.Net.NewHost("modified-"+peer.Name, peer).Listen("modified-" + peer.Name + ":1")
	require.NoError(m, err)
	go func() { _ = server.Serve(listener) }()
	m.Cleanup(server.Close)
}

func runModified(t *testing.T, test func(*testing.T, *simcluster.Cluster, *modifiedServers)) {
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.DisableRelay = true }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		m := &modifiedServers{caller: newCaller(t, cluster, cluster.NewClientConfig("forwarder")), config: cluster.NewClientConfig("victim")}
		m.config.MetaAddresses, m.config.Trust.HeadDirectory, m.config.Timeout = []string{"modified-meta1:1"}, t.TempDir(), 5*time.Second
		m.stageGrants = func(*wire.StageGrantsRequest) error { return errcode.Internal }
		m.startEpoch = func(*wire.StartEpochRequest) error { return errcode.Internal }
		m.serve(rpc.Peer{Role: rpc.RoleMeta, Name: "meta1"}, func(server *rpc.Server) {
			forward(m, server, wire.GetCluster, "")
			forward(m, server, wire.BeginMutation, "")
			forward(m, server, wire.OpenSession, "")
			forward(m, server, wire.RenewSession, "")
			forward(m, server, wire.GetVolume, "")
			forward(m, server, wire.ListMembers, "")
			forward(m, server, wire.ListInvitations, "")
			forward(m, server, wire.CancelInvitations, "")
			forward(m, server, wire.Lookup, "")
			forward(m, server, wire.Pin, "")
			forward(m, server, wire.ResolveNames, "")
			forward(m, server, wire.ListNameEpochs, "")
			wire.StageGrants.Handle(server, func(_ context.Context, _ rpc.Peer, request *wire.StageGrantsRequest) (*wire.Empty, error) {
				m.stagedCount.Add(1)
				return &wire.Empty{}, m.stageGrants(request)
			})
			wire.StartEpoch.HandleMutation(server, func(_ context.Context, _ *rpc.Mutation, _ rpc.Peer, request *wire.StartEpochRequest) (*wire.Empty, error) {
				return &wire.Empty{}, m.startEpoch(request)
			})
		})
		for _, node := range cluster.Storage {
			m.serve(rpc.Peer{Role: rpc.RoleStorage, Name: node.Name}, func(server *rpc.Server) { forward(m, server, wire.Get, node.GetAddress()) })
		}
		test(t, cluster, m)
	})
}

// dial returns a client of the modified servers with empty caches.
func (m *modifiedServers) dial() *client.Client {
	dialed, err := client.Dial(m.Context(), m.config)
	require.NoError(m, err)
	m.Cleanup(func() { _ = dialed.Close() })
	return dialed
}

func TestModifiedServerCannotInjectKeysOrRecipients(t *testing.T) {
	runModified(t, func(t *testing.T, cluster *simcluster.Cluster, m *modifiedServers) {
		ctx, administrator, victim := t.Context(), cluster.Dial("first", nil), m.dial()
		attacker, err := keyring.GenerateIdentity()
		require.NoError(t, err)
		attackerKey := attacker.VerifyingKey()

		cluster.AddMember(administrator, volumeName, "leaver", wire.Role_READER)
		old, err := administrator.FetchVolume(ctx, volumeName)
		require.NoError(t, err)
		oldList, err := metaclient.Call(ctx, m.meta, format.ClusterGroup, wire.ListMembers, &wire.ListMembersRequest{Volume: old.Id, KeyEpoch: 1, IncludeRecipients: true})
		require.NoError(t, err)
		require.NoError(t, administrator.Revoke(ctx, volumeName, "leaver", ""))
		openVolume(t, victim)

		setHook(m, func(volume *wire.Volume) { proto.Reset(volume); proto.Merge(volume, old) })
		_, err = victim.OpenVolume(ctx, volumeName)
		require.ErrorContains(t, err, "keyring was rolled back")

		recipient, err := age.ParseHybridRecipient(m.config.Identity.Recipient().String())
		require.NoError(t, err)
		var grant bytes.Buffer
		writer, err := age.Encrypt(&grant, recipient)
		require.NoError(t, err)
		_, err = writer.Write(newRandomBytes(32))
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		setHook(m, func(volume *wire.Volume) { volume.Grant = grant.Bytes() })
		_, err = victim.OpenVolume(ctx, volumeName)
		require.ErrorContains(t, err, "does not match its commitment")

		forged, err := chain.Sign(chain.KindApproval, &wire.Approval{
			Version: format.Version, VolumeId: old.Id, Epoch: 2, Signer: attackerKey[:], MemberName: "mallory", Role: wire.Role_READER,
			DeviceKey: attackerKey[:], RecipientHash: chain.Hash([]byte(attacker.Recipient().String())),
		}, attacker.SigningKey())
		require.NoError(t, err)
		for expected, alter := range map[string]func(*wire.ListMembersResponse){
			"differs from the one that keyring record 2 signs": func(list *wire.ListMembersResponse) { list.Members = oldList.Members },
			"is not that of device":                            func(list *wire.ListMembersResponse) { list.Members[0].Recipient = attacker.Recipient().String() },
			"not signed by an administrator": func(list *wire.ListMembersResponse) {
				list.Members = append(list.Members, &wire.Member{Approval: forged, Recipient: attacker.Recipient().String()})
			},
		} {
			setHook(m, alter)
			require.ErrorContains(t, victim.RotateKey(ctx, volumeName), expected)
		}
		require.Zero(t, m.stagedCount.Load(), "the new key was wrapped to someone")

		invitation, err := administrator.Invite(ctx, volumeName, "alice", wire.Role_READER, time.Hour)
		require.NoError(t, err)
		alice, err := cluster.Join("alice", invitation)
		require.NoError(t, err)
		setHook(m, func(list *wire.ListInvitationsResponse) {
			list.Invitations[0].Device.Recipient = attacker.Recipient().String()
		})
		_, err = victim.Approve(ctx, volumeName, "alice", alice.Identity.Fingerprint())
		require.ErrorContains(t, err, "does not have fingerprint")
	})
}

func TestModifiedServerCannotAlterBlocksLengthsOrNames(t *testing.T) {
	runModified(t, func(t *testing.T, cluster *simcluster.Cluster, m *modifiedServers) {
		const size = format.SealedBlockSize
		ctx, honest := t.Context(), cluster.OpenVolume("writer")
		file := createFile(t, honest, "file", newRandomBytes(2*format.BlockSize+100))
		createFile(t, honest, "other", newRandomBytes(2*format.BlockSize+200))
		read := func(name string) error {
			volume := openVolume(t, m.dial())
			info, err := volume.Lookup(ctx, format.RootID, name)
			if err == nil {
				_, err = readFile(t, volume, info.ID)
			}
			return err
		}
		type recording struct {
			blocks []byte
			view   *wire.InodeView
		}
		record := func(name string) recording {
			var blocks atomic.Pointer[wire.GetResponse]
			var names atomic.Pointer[wire.ResolveNamesResponse]
			m.hook.Store(new(func(response any) {
				switch typed := response.(type) {
				case *wire.GetResponse:
					blocks.Store(typed)
				case *wire.ResolveNamesResponse:
					names.Store(typed)
				}
			}))
			require.NoError(t, read(name))
			require.Len(t, blocks.Load().SealedBlocks, 3*size)
			return recording{blocks.Load().SealedBlocks, names.Load().Views[0]}
		}
		other, earlier := record("other"), record("file")
		require.NoError(t, honest.WriteAt(ctx, file, newRandomBytes(2*format.BlockSize+150), 0))
		time.Sleep(time.Second) // The third copy arrives. Without it the client reads single blocks, and the hooks expect all three.

		for name, alter := range map[string]func(*wire.GetResponse){
			"swapped": func(r *wire.GetResponse) {
				r.SealedBlocks = slices.Concat(r.SealedBlocks[size:], r.SealedBlocks[:size])
			},
			"of another file": func(r *wire.GetResponse) { r.SealedBlocks = other.blocks },
			"replayed":        func(r *wire.GetResponse) { r.SealedBlocks = earlier.blocks },
			"zeroed":          func(r *wire.GetResponse) { clear(r.SealedBlocks[:size]) },
			"truncated":       func(r *wire.GetResponse) { r.SealedBlocks = r.SealedBlocks[:2*size] },
		} {
			setHook(m, alter)
			require.ErrorIs(t, read("file"), errcode.Corrupt, "blocks %s", name)
		}
		for name, alter := range map[string]func(*wire.FileState){
			"of another file": func(s *wire.FileState) {
				s.SealedLength, s.EdgeWriteId = other.view.State.SealedLength, other.view.State.EdgeWriteId
			},
			"replayed":         func(s *wire.FileState) { s.SealedLength = earlier.view.State.SealedLength },
			"zeroed":           func(s *wire.FileState) { clear(s.SealedLength) },
			"with more blocks": func(s *wire.FileState) { s.BlockCount++ },
		} {
			setHook(m, func(r *wire.LookupResponse) { alter(r.State) })
			require.ErrorIs(t, read("file"), errcode.Corrupt, "length %s", name)
		}
		for name, alter := range map[string]func([]*wire.InodeView){
			"of another entry": func(views []*wire.InodeView) { views[0] = other.view },
			"for another child": func(views []*wire.InodeView) {
				views[0].File, views[0].Inode, views[0].State = other.view.File, other.view.Inode, other.view.State
			},
			"zeroed":             func(views []*wire.InodeView) { clear(views[0].SealedName) },
			"with foreign modes": func(views []*wire.InodeView) { views[0].Inode.Attributes = other.view.Inode.Attributes },
		} {
			setHook(m, func(r *wire.ResolveNamesResponse) { alter(r.Views) })
			require.ErrorIs(t, read("file"), errcode.Corrupt, "name %s", name)
		}
		m.hook.Store(nil)
		require.NoError(t, read("file"))
	})
}

// The associated data of a block holds nothing that its storage server does not know.
func TestStorageServerCannotSubstituteBlockUnderRetiredKey(t *testing.T) {
	runModified(t, func(t *testing.T, cluster *simcluster.Cluster, m *modifiedServers) {
		ctx, administrator := t.Context(), cluster.Dial("first", nil)
		leaver, _ := cluster.AddMember(administrator, volumeName, "leaver", wire.Role_READER)
		retained, err := leaver.OpenKeyring(ctx, volumeName)
		require.NoError(t, err)
		require.NoError(t, administrator.Revoke(ctx, volumeName, "leaver", ""))
		file := createFile(t, openVolume(t, administrator), "file", []byte("data"))

		var writeID atomic.Pointer[format.WriteID]
		m.hook.Store(new(func(response any) {
			switch typed := response.(type) {
			case *wire.LookupResponse:
				writeID.Store(new(format.WriteID(typed.State.EdgeWriteId)))
			case *wire.GetResponse:
				retained.Keys().File(file).SealBlock(typed.SealedBlocks, make([]byte, format.BlockSize), 0, *writeID.Load())
			}
		}))
		_, err = readFile(t, openVolume(t, m.dial()), file)
		require.ErrorIs(t, err, errcode.Corrupt)
	})
}

func TestServerCannotAnswerUnderAnotherName(t *testing.T) {
	runModified(t, func(t *testing.T, cluster *simcluster.Cluster, m *modifiedServers) {
		file := createFile(t, cluster.OpenVolume("writer"), "file", []byte("data"))
		setHook(m, func(info *wire.ClusterInfo) {
			for _, server := range info.GetPlacement().GetServers() {
				server.Name = "expected-" + server.Name
			}
		})
		_, err := readFile(t, openVolume(t, m.dial()), file)
		require.ErrorContains(t, err, `expected "expected-storage`)
	})
}
