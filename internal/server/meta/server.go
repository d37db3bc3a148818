// Package meta is the metadata server. It hosts a replica of the cluster group and of some shards,
// and serves their requests.
//
// A shard's state machine dispatches each command to package session, content, lock or namespace.
// Any replica answers reads, linearizably. Only the leader accepts mutations, which it validates before
// they enter the log.
//
// There are no distributed transactions. A shard's leader reads the other groups in this server's own replicas,
// which can lag, or else asks their servers (query.go). It proposes only what follows from facts that stay true:
// a session has expired, a placement epoch was reached, a tombstone exists.
//
// handlers.go lists the requests, and leader.go the background tasks. A write passes through commit.go
// from top to bottom, and is then applied by machine.go.
//
// # Recoveries
//
// Other nodes may have acted on the commits that a recovery has lost, so the state machine does the following
// before the first entry after it applies:
//
//   - Cluster group: Session IDs, snapshot IDs, access versions, audit sequences and placement epochs continue from
//     the number times 2^40. Members are suspended, and keys retired. A storage server gets no map until one lists
//     it as a previous server of the groups that it stores.
//   - Shard: The change feed, the tombstones and the directories' generations continue from there too, so storage
//     servers compare all their groups. A file's next commit skips 2^32 generations.
//
// After any recovery, the cluster group ends all sessions and adds an entry to the access log. Each shard then
// drops the snapshots and key epoch fences that the cluster group does not know, and deletes the contents that have
// no inode.
//
// A link, rename or restore stores the version of the file's contents in its inode (namespace/min_contents.go).
// Contents that lack that version count as lost. The shard marks them after its recovery, and until then compares
// each file that is read or written with its inode. A file without a name gets none if its shard has been recovered
// since its creation. Each commit through a descriptor requires the generation of its previous one
// (client/content/write_history.go), so it leaves no hole for a lost write. A link or rename requires the
// generations that its client has committed to the file (client/content/own_commits.go).
package meta

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/workers"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/access"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/fileaudit"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/namespace"
	"github.com/blindfs/blindfs/internal/server/meta/readlease"
	"github.com/blindfs/blindfs/internal/server/meta/relay"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// Server is a running metadata server.
type Server struct {
	config  Config
	address string
	pool    *rpc.Pool
	// proxyPool carries forwarded requests, which must not queue in front of Raft messages.
	proxyPool *rpc.Pool
	rpcServer *rpc.Server
	// executors[0] runs Raft.
	executors []*executor.Executor
	pacer     executor.Pacer
	node      *consensus.Node
	features  *cluster.FeatureGate
	gate      *access.Gate
	fileAudit *fileaudit.Recorder
	router    *routing.Router
	// shards has an element for each group of node but the cluster group. getShard reads it.
	shards      [topology.MaxGroupCount]*shard
	relay       *relay.Relay
	commitTasks workers.Group
	shareQueues shareQueues
	feedSignal  feedSignal
	peerSite    peerSite

	failed     chan error
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Initialize prepares the directory of a member of a new cluster. It must not be called for a
// server that replaces a lost disk.
func Initialize(config Config) error {
	if err := config.applyDefaults(); err != nil {
		return err
	}
	if err := consensus.Initialize(config.FS, config.Directory, config.Members, int(config.ReplicaCount)); err != nil {
		return err
	}
	return recordLayout(&config, 0)
}

// Start opens the directory and serves requests until Close. It waits at most a second for other members.
func Start(config Config) (*Server, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	if config.Network == nil {
		return nil, errcode.New(errcode.InvalidArgument, "the network is not set")
	}
	featureLevel, err := checkLayout(&config)
	if err != nil {
		return nil, err
	}
	s := &Server{
		config:    config,
		pool:      rpc.NewPool(config.Network),
		proxyPool: rpc.NewPool(config.Network),
		failed:    make(chan error, 1),
	}
	s.startExecutors()
	ready := make(chan struct{})
	listener, err := s.openListenerAndNode(s.newNodeConfig(featureLevel, ready))
	if err != nil {
		s.pool.Close()
		s.proxyPool.Close()
		s.closeExecutors()
		return nil, err
	}
	s.address = listener.Address()
	var addresses []string
	for _, member := range config.listMembers() {
		addresses = append(addresses, member.Address)
	}
	s.relay = relay.New(s.pool, addresses, config.DisableRelay)
	s.openPeerSite()
	s.registerServices()

	var ctx context.Context
	ctx, s.cancel = context.WithCancel(context.Background())
	s.lifetime = ctx
	close(ready) // The leader tasks use the shards and every field above.
	s.goroutines.Go(func() { s.gate.Run(ctx) })
	s.goroutines.Go(func() { s.reportFailure(s.rpcServer.Serve(listener)) })
	s.goroutines.Go(func() { s.followPlacement(ctx) })
	s.goroutines.Go(func() { routing.KeepTunnels(ctx, s.node, s.pool, s.proxyPool, config.Logger) })
	s.goroutines.Go(func() { s.preventDowngrade(ctx) })
	s.goroutines.Go(func() { s.watchPeerSite(ctx) })
	s.goroutines.Go(func() {
		select {
		case err := <-s.node.Failed():
			s.reportFailure(err)
		case <-ctx.Done():
		}
	})
	return s, nil
}

func (s *Server) newNodeConfig(featureLevel uint32, ready <-chan struct{}) consensus.Config {
	config := &s.config
	return consensus.Config{
		Name:              config.Name,
		Members:           config.Members,
		AddedMembers:      config.AddedMembers,
		FailureDomain:     config.FailureDomain,
		GroupCount:        int(config.ShardCount) + 1,
		ReplicaCount:      int(config.ReplicaCount),
		FS:                config.FS,
		Directory:         config.Directory,
		Pool:              s.pool,
		Server:            s.rpcServer,
		Executor:          s.executors[0],
		Pacer:             &s.pacer,
		Logger:            config.Logger,
		WallClock:         config.WallClock,
		NewStateMachine:   s.newStateMachine,
		Layout:            formatLayout(config),
		Database:          kv.Options{MemoryBytes: config.MemoryBytes},
		LogSegmentBytes:   config.LogSegmentBytes,
		LogRetentionBytes: config.LogRetentionBytes,
		LogArchiveBytes:   config.LogArchiveBytes,
		MinFeatureLevel:   featureLevel,
		Ready:             ready,
		OnClusterID: func(clusterID uint64) {
			s.pool.SetClusterID(clusterID)
			s.proxyPool.SetClusterID(clusterID)
			s.rpcServer.SetClusterID(clusterID)
		},
		ReserveRecoveryNumber: s.reserveRecoveryNumber,
		QueryConfirmedMembers: s.queryConfirmedMembers,
		Memory:                config.Memory,
		ListWitnesses:         listWitnesses,
	}
}

// openListenerAndNode listens only after the check of the directory, so that servers that start together do not
// wait for each other's answers.
func (s *Server) openListenerAndNode(nodeConfig consensus.Config) (rpc.Listener, error) {
	// The calls to peers that are still down must not delay the first ones of the node's own pool.
	checkConfig := nodeConfig
	checkConfig.Pool = rpc.NewPool(s.config.Network)
	err := consensus.CheckDirectory(checkConfig)
	if checkConfig.Pool.Close(); err != nil {
		return nil, err
	}
	listener, err := s.config.Network.Listen(s.config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", s.config.ListenAddress, err)
	}
	if err := s.startNode(nodeConfig); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

func (s *Server) startNode(nodeConfig consensus.Config) (err error) {
	config := &s.config
	s.node, err = consensus.Start(nodeConfig)
	if err != nil {
		return err
	}
	if err := recordLayout(config, 0); err != nil {
		return errors.Join(err, s.node.Close())
	}
	s.features, s.router = cluster.NewFeatureGate(s.node), routing.New(s.node, s.pool)
	return nil
}

func (s *Server) newStateMachine(group uint32) consensus.StateMachine {
	if group == format.ClusterGroup {
		return cluster.StateMachine{}
	}
	return shardMachine{s.getShardLayout(group)}
}

// registerServices installs every handler and leader task.
func (s *Server) registerServices() {
	config := &s.config
	s.gate = access.NewGate(s.rpcServer, s.readCheckedAccess, config.Logger)
	s.gate.CollectRevocations = s.collectRevocations
	s.gate.LoadRevocations(config.FS, func() []string { return []string{config.Directory} })
	wire.ListRevokedAdministrators.Handle(s.rpcServer, s.handleListRevokedAdministrators)
	wire.RefreshMetaAccess.Handle(s.rpcServer, s.gate.HandleRefresh)
	cluster.Register(s.rpcServer, s.node, cluster.Config{
		ShardCount:                config.ShardCount,
		PlacementGroupCount:       config.PlacementGroupCount,
		Pool:                      s.pool,
		Router:                    s.router,
		Logger:                    config.Logger,
		IssueCertificate:          config.Credentials.IssueMember,
		FindSessionRecords:        s.findSessionRecords,
		IsAccessApplied:           s.isAccessApplied,
		CountTrashBlocks:          s.countTrashBlocks,
		CountSnapshotBlocks:       s.countSnapshotBlocks,
		ListRevokedAdministrators: s.gate.ListRevokedAdministrators,
		ObservePeerSite:           s.observePeerSite,
		RecordMetaName:            s.recordMetaName,
		WallClock:                 config.WallClock,
		Options:                   config.Cluster,
		IsRelayDisabled:           config.DisableRelay,
	})
	namespace.Register(s.rpcServer, s.node, namespace.Config{
		ShardCount:     config.ShardCount,
		Router:         s.router,
		Logger:         config.Logger,
		GracePeriod:    config.UnlinkGracePeriod,
		ReadHistories:  s.readHistories,
		DelayWatches:   s.delayWatches,
		GetLeaseKeeper: func(shard uint32) *readlease.Keeper { return s.getShard(shard).leases },
	})
	s.registerHandlers()
	s.registerFileAudit()
	s.rpcServer.EnableForwarding(s.proxyPool, s.isMemberAddress)
	s.rpcServer.EnableDelivery(s.router.CheckCaller)
	s.node.ForEachGroup(s.addShard)
	s.node.Group(format.ClusterGroup).RunAsLeader(func(ctx context.Context) {
		s.runSteps(ctx, format.ClusterGroup, "end cloned sessions", s.endClonedSessions)
	})
}

// readAccess is the source of the gate, which admits only rescue requests before its first answer.
func (s *Server) readAccess(ctx context.Context, query *wire.ReadAccessRequest) (*wire.ReadAccessResponse, error) {
	answer, err := cluster.NewAccessSource(s.node.Group(format.ClusterGroup))(ctx, query)
	return answer, cmp.Or(s.features.CheckMinLevel(), err)
}

// followPlacement keeps the relay's placement map as new as this server's replica of it, and the
// pool's server names as new as the membership.
func (s *Server) followPlacement(ctx context.Context) {
	for range periodic.Ticks(ctx, s.config.PollInterval) {
		s.expectMemberNames()
		_ = s.node.Group(format.ClusterGroup).ReadLocal(func(reader kv.Reader) error {
			s.relay.NotePlacementEpoch(cluster.GetPlacementEpoch(reader))
			return nil
		})
	}
}

// preventDowngrade keeps releases below the cluster's feature level out of this server's Raft groups and
// its directory. It follows each level, because a cluster can stay below this server's for long.
func (s *Server) preventDowngrade(ctx context.Context) {
	var level, recordedLevel uint32
	for range periodic.Ticks(ctx, s.config.PollInterval) {
		for level < format.CurrentFeatureLevel && s.features.HasLevel(level+1) {
			level++
		}
		s.node.RequireFeatureLevel(level)
		if level > recordedLevel && recordLayout(&s.config, level) == nil { // It fails while the disk is full.
			recordedLevel = level
		}
		if recordedLevel == format.CurrentFeatureLevel {
			return
		}
	}
}

func (s *Server) expectMemberNames() {
	names := map[string]string{}
	for _, member := range s.node.GetMembers() {
		names[member.Address] = member.Name
	}
	s.pool.ExpectServerNames(rpc.RoleMeta, 1, names)
	s.proxyPool.ExpectServerNames(rpc.RoleMeta, 1, names)
}

func (s *Server) isMemberAddress(address string) bool {
	return slices.ContainsFunc(s.node.GetMembers(), func(member consensus.Member) bool { return member.Address == address })
}

// reportFailure keeps the first error that is not nil.
func (s *Server) reportFailure(err error) {
	if err == nil {
		return
	}
	select {
	case s.failed <- err:
	default:
	}
}

// GetMetaAddresses returns the addresses of the metadata servers.
func (s *Server) GetMetaAddresses() []string { return s.router.DescribeServers().MetaAddresses }

// Address returns the address that the server listens on.
func (s *Server) Address() string { return s.address }

// Failed delivers the error that stopped the server, if one does. The caller must still call Close.
func (s *Server) Failed() <-chan error { return s.failed }

// Close stops the server and waits for its goroutines. It can be called more than once.
func (s *Server) Close() error {
	s.fileAudit.Close()
	s.cancel()
	s.rpcServer.Close()
	err := s.node.Close()
	s.pool.Close()
	s.proxyPool.Close()
	s.commitTasks.Close()
	s.goroutines.Wait()
	s.closeExecutors()
	return err
}
