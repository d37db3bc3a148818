package cluster_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// testGroup is the cluster group on three servers, in a synctest bubble.
type testGroup struct {
	*testing.T
	net       *simnet.Net
	addresses []string
	nodes     map[string]*consensus.Node

	mutex   sync.Mutex
	clients map[rpc.Peer]*metaclient.Client
}

var alice = rpc.Peer{Role: rpc.RoleClient, Name: "alice"}

func runGroup(t *testing.T, options cluster.Options, test func(*testGroup)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		g := &testGroup{T: t, net: simnet.New(1), nodes: map[string]*consensus.Node{}, clients: map[rpc.Peer]*metaclient.Client{}}
		var members []consensus.Member
		for _, name := range []string{"m0", "m1", "m2"} {
			members = append(members, consensus.Member{Name: name, Address: name + ":1"})
			g.addresses = append(g.addresses, name+":1")
		}
		for _, member := range members {
			g.startServer(member, members, options)
		}
		mustCall(g, alice, wire.GetCluster, &wire.GetClusterRequest{})
		test(g)
	})
}

func (g *testGroup) startServer(member consensus.Member, members []consensus.Member, options cluster.Options) {
	network, disk := g.net.NewHost(member.Name, rpc.Peer{Role: rpc.RoleMeta, Name: member.Name}), vfs.NewMem()
	pool, server := rpc.NewPool(network), rpc.NewServer(nil)
	require.NoError(g, consensus.Initialize(disk, "/meta", members, 0))
	node, err := consensus.Start(consensus.Config{Name: member.Name, Members: members, FS: disk, Directory: "/meta", Pool: pool, Server: server,
		GroupCount: 1, NewStateMachine: func(uint32) consensus.StateMachine { return cluster.StateMachine{} }, Database: kv.Options{MemoryBytes: 1 << 20}, LogSegmentBytes: 64 << 10})
	require.NoError(g, err)
	cluster.Register(server, node, cluster.Config{Router: routing.New(node, pool), ShardCount: 1, PlacementGroupCount: 8, Pool: pool, Options: options})
	proxyPool := rpc.NewPool(network)
	server.EnableForwarding(proxyPool, func(string) bool { return true })
	server.EnableDelivery(func(rpc.Peer) error { return nil })
	listener, err := network.Listen(member.Address)
	require.NoError(g, err)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	g.nodes[member.Name] = node
	g.Cleanup(func() {
		server.Close()
		require.NoError(g, <-served)
		require.NoError(g, node.Close())
		pool.Close()
		proxyPool.Close()
	})
}

func (g *testGroup) findLeader() string {
	for ; ; time.Sleep(100 * time.Millisecond) {
		for name, node := range g.nodes {
			if node.Group(format.ClusterGroup).CheckLeader() == nil {
				return name
			}
		}
	}
}

func (g *testGroup) getClient(peer rpc.Peer) *metaclient.Client {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.clients[peer] == nil {
		pool := rpc.NewPool(g.net.NewHost(peer.Name, peer))
		g.Cleanup(pool.Close)
		g.clients[peer] = metaclient.New(pool, g.addresses)
	}
	return g.clients[peer]
}

func call[Request, Response any](g *testGroup, peer rpc.Peer, method *rpc.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(g.Context(), 30*time.Second)
	defer cancel()
	return metaclient.Call(ctx, g.getClient(peer), format.ClusterGroup, method, request)
}

func mustCall[Request, Response any](g *testGroup, peer rpc.Peer, method *rpc.Method[Request, Response], request *Request) *Response {
	g.Helper()
	response, err := call(g, peer, method, request)
	require.NoError(g, err)
	return response
}

func (g *testGroup) openSession() *wire.SessionRequest {
	return &wire.SessionRequest{Id: mustCall(g, alice, wire.OpenSession, &wire.SessionRequest{}).Id}
}

func (g *testGroup) getLiveSessions() (sessions *wire.LiveSessions) {
	require.NoError(g, g.nodes[g.findLeader()].Group(format.ClusterGroup).Read(g.Context(), func(reader kv.Reader) error {
		sessions = cluster.GetLiveSessions(reader)
		return nil
	}))
	return sessions
}

func TestSessionsEndByCloseOrTimeout(t *testing.T) {
	runGroup(t, cluster.Options{}, func(g *testGroup) {
		renewed, idle, closed := g.openSession(), g.openSession(), g.openSession()
		bob := rpc.Peer{Role: rpc.RoleClient, Name: "bob"}
		_, err := call(g, bob, wire.CloseSession, renewed)
		require.ErrorIs(g, err, errcode.PermissionDenied)
		mustCall(g, alice, wire.CloseSession, closed)
		mustCall(g, alice, wire.CloseSession, closed)

		time.Sleep(14900 * time.Millisecond)
		require.Equal(g, []uint64{renewed.Id, idle.Id}, g.getLiveSessions().Ids)
		mustCall(g, alice, wire.RenewSession, renewed)
		time.Sleep(time.Second)
		sessions := g.getLiveSessions()
		require.Equal(g, []uint64{renewed.Id}, sessions.Ids)
		require.Equal(g, closed.Id, sessions.HighestId)
		_, err = call(g, alice, wire.RenewSession, idle)
		require.ErrorIs(g, err, errcode.SessionExpired)
		require.Greater(g, g.openSession().Id, closed.Id)
	})
}

func TestOutageOfLeaderExpiresNoSession(t *testing.T) {
	for name, listHosts := range map[string]func(*testGroup) []string{
		"leader":      func(g *testGroup) []string { return []string{g.findLeader()} },
		"all servers": func(*testGroup) []string { return []string{"m0", "m1", "m2"} },
	} {
		t.Run(name, func(t *testing.T) {
			runGroup(t, cluster.Options{}, func(g *testGroup) {
				session, hosts := g.openSession(), listHosts(g)
				time.Sleep(10 * time.Second)
				for _, host := range hosts {
					g.net.Isolate(host)
				}
				time.Sleep(time.Duration(len(hosts)) * 10 * time.Second)
				g.net.Heal()
				time.Sleep(2 * time.Second)
				mustCall(g, alice, wire.RenewSession, session)
				time.Sleep(20 * time.Second)
				require.Empty(g, g.getLiveSessions().Ids)
			})
		})
	}
}

func TestThousandsOfSessionsExpireTogether(t *testing.T) {
	runGroup(t, cluster.Options{}, func(g *testGroup) {
		var clients sync.WaitGroup
		for range 100 {
			clients.Go(func() {
				for range 90 {
					_, _ = call(g, alice, wire.OpenSession, &wire.SessionRequest{})
				}
			})
		}
		clients.Wait()
		require.Len(g, g.getLiveSessions().Ids, 9000)
		time.Sleep(16 * time.Second)
		require.Empty(g, g.getLiveSessions().Ids)
	})
}

func TestVolumesAreUniqueValidatedAndListed(t *testing.T) {
	runGroup(t, cluster.Options{}, func(g *testGroup) {
		createVolume := func(id uint64, name string, keyringSize int) error {
			_, err := call(g, alice, wire.CreateVolume, &wire.Volume{Id: id, Name: name, BlockSize: format.BlockSize, Keyring: [][]byte{make([]byte, keyringSize)}})
			return err
		}
		names := []string{"a", "ab", "b"}
		for index, name := range names {
			require.NoError(g, createVolume(uint64(index+1), name, cluster.MaxVolumeSize/2))
		}
		require.NoError(g, createVolume(1, "a", cluster.MaxVolumeSize/2))
		require.ErrorIs(g, createVolume(9, "a", 1), errcode.Exists)
		require.ErrorIs(g, createVolume(1, "c", 1), errcode.Exists)
		require.ErrorIs(g, createVolume(9, "c", cluster.MaxVolumeSize), errcode.TooLarge)
		require.ErrorIs(g, createVolume(0, "c", 1), errcode.InvalidArgument)
		_, commitmentErr := call(g, alice, wire.CreateVolume, &wire.Volume{Id: 9, Name: "c", BlockSize: format.BlockSize, Keyring: [][]byte{{1}}, KeyCommitment: make([]byte, 65)})
		require.ErrorContains(g, commitmentErr, "key_commitment has 65 bytes, limit 64")
		for _, name := range []string{"", "a:b", "a/b", "a\nb", strings.Repeat("a", 256)} {
			require.ErrorIs(g, createVolume(9, name, 1), errcode.InvalidArgument, name)
		}
		require.EqualValues(g, 2, mustCall(g, alice, wire.GetVolume, &wire.GetVolumeRequest{Name: "ab"}).Id)
		_, err := call(g, alice, wire.GetVolume, &wire.GetVolumeRequest{Name: "c"})
		require.ErrorIs(g, err, errcode.NotFound)

		for index := range 1024 {
			names = append(names, fmt.Sprintf("c%04d", index))
			require.NoError(g, createVolume(uint64(10+index), names[len(names)-1], 1))
		}
		var listed []string
		for after, pageCount := "", 0; ; pageCount++ {
			page := mustCall(g, alice, wire.ListVolumes, &wire.ListVolumesRequest{After: after})
			if len(page.Volumes) == 0 {
				require.Equal(g, 2, pageCount)
				break
			}
			for _, volume := range page.Volumes {
				listed, after = append(listed, volume.Name), volume.Name
			}
		}
		require.Equal(g, names, listed)
	})
}

func (g *testGroup) sendHeartbeat(name, address string) {
	mustCall(g, rpc.Peer{Role: rpc.RoleStorage, Name: name}, wire.Heartbeat, &wire.HeartbeatRequest{Name: name, Address: address, FeatureLevel: format.CurrentFeatureLevel})
}

// sendHeartbeatsFor keeps the first serverCount servers up, and returns the resulting map.
func (g *testGroup) sendHeartbeatsFor(duration time.Duration, serverCount int) *wire.PlacementMap {
	for range duration / time.Second {
		var heartbeats sync.WaitGroup
		for index := range serverCount {
			heartbeats.Go(func() { g.sendHeartbeat(fmt.Sprintf("s%d", index), fmt.Sprintf("s%d:1", index)) })
		}
		heartbeats.Wait()
		time.Sleep(time.Second)
	}
	return mustCall(g, alice, wire.GetCluster, &wire.GetClusterRequest{}).Placement
}

func TestFirstPlacementWaitsForExpectedServers(t *testing.T) {
	runGroup(t, cluster.Options{StorageServerCount: 4}, func(g *testGroup) {
		require.False(g, placement.IsAssigned(g.sendHeartbeatsFor(5*time.Second, 3)))
		require.Contains(g, mustCall(g, alice, wire.GetStatus, &wire.Empty{}).Problems, "3 of 4 storage servers have registered")
		require.True(g, placement.IsAssigned(g.sendHeartbeatsFor(time.Second, 4)))

		_, err := call(g, rpc.Peer{Role: rpc.RoleStorage, Name: "s0"}, wire.Heartbeat, &wire.HeartbeatRequest{Name: "s1", Address: "s0:1"})
		require.ErrorIs(g, err, errcode.PermissionDenied)
		_, err = call(g, alice, wire.DrainServer, &wire.DrainServerRequest{Name: "s9"})
		require.ErrorIs(g, err, errcode.NotFound)
		mustCall(g, alice, wire.DrainServer, &wire.DrainServerRequest{Name: "s0"})
		_, err = call(g, alice, wire.DrainServer, &wire.DrainServerRequest{Name: "s1"})
		require.ErrorIs(g, err, errcode.InvalidArgument)
	})
}

func TestFailureDetection(t *testing.T) {
	runGroup(t, cluster.Options{StorageServerCount: 7, EvictionDelay: 10 * time.Second}, func(g *testGroup) {
		g.sendHeartbeatsFor(time.Second, 7)
		placementMap := g.sendHeartbeatsFor(20*time.Second, 3)
		require.True(g, placementMap.Servers[6].Down)
		require.False(g, slices.ContainsFunc(placementMap.Groups, placement.IsMoving), "groups moved although most servers failed together")

		g.sendHeartbeatsFor(time.Second, 7)
		placementMap = g.sendHeartbeatsFor(4*time.Second, 6)
		require.True(g, placementMap.Servers[6].Down)
		g.net.Isolate(g.findLeader())
		require.Equal(g, placementMap.Epoch, g.sendHeartbeatsFor(5*time.Second, 6).Epoch, "a change of leader changed the map")
		placementMap = g.sendHeartbeatsFor(10*time.Second, 6)
		require.True(g, placementMap.Servers[6].Evicted)
		require.True(g, slices.ContainsFunc(placementMap.Groups, placement.IsMoving))

		server := g.sendHeartbeatsFor(time.Second, 7).Servers[6]
		require.False(g, server.Down || server.Evicted)
	})
}

func TestEvictionDelaySurvivesLeaderChanges(t *testing.T) {
	runGroup(t, cluster.Options{StorageServerCount: 4}, func(g *testGroup) {
		changeLeadersFor := func(duration time.Duration) (server *wire.StorageServer) {
			for start := time.Now(); time.Since(start) < duration; {
				g.net.Isolate(g.findLeader())
				g.sendHeartbeatsFor(5*time.Second, 3)
				g.net.Heal()
				server = g.sendHeartbeatsFor(10*time.Second, 3).Servers[3]
			}
			return server
		}
		for range 2 { // A server that has returned gets the whole delay again.
			g.sendHeartbeatsFor(2*time.Second, 4)
			server := changeLeadersFor(40 * time.Second)
			require.True(g, server.Down && !server.Evicted)
			require.True(g, changeLeadersFor(40*time.Second).Evicted)
		}
	})
}

func TestAddressBelongsToOneServer(t *testing.T) {
	runGroup(t, cluster.Options{}, func(g *testGroup) {
		g.sendHeartbeatsFor(time.Second, 3)
		g.sendHeartbeat("s1", "s2:1")
		time.Sleep(time.Second)
		servers := g.sendHeartbeatsFor(0, 0).Servers
		require.Equal(g, "s2:1", servers[1].Address)
		require.Empty(g, servers[2].Address)
		require.True(g, servers[2].Down)
	})
}
