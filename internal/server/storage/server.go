// Package storage implements the storage server. It stores sealed fragments for clients, and keeps
// its disk equal to what the metadata shards reference in its placement groups.
//
// A server converges on the maps, never on its peers, which only supply bytes:
//
//   - It follows each shard's change feed. It confirms or fetches what was added, and deletes what
//     was superseded or truncated (feed.go, repair.go, deletion.go).
//   - It asks about fragments that no commit has confirmed (resolve.go).
//   - It compares a whole group with the maps whenever the feed may not tell everything: after every
//     start, since an old disk cannot be recognized, after a trimmed cursor, when the group moves, when one of its
//     drives fails or returns, and periodically. It compares digests first (digest.go), and lists the group only if they differ
//     (reconcile.go).
//
// Invariants:
//
//   - A block is deleted only if a shard has said that it can never be referenced again, or if a map
//     says that its group has finished moving away. No timer deletes anything by itself.
//   - A deletion removes only a copy that is older than it, although a standby stores write IDs again (applyDeletions).
//   - A failed read removes nothing. A damaged block stays until it is unreferenced or its replacement is
//     durable, even if its group moves away (offer.go).
//   - No request is served before a map has been read linearizably from the directory's own cluster.
//   - No saved cursor or progress is trusted, so a disk of any age needs no special case.
//   - Following a feed waits for a peer only during the replay after a start, and every
//     queue overflows into reconciliation.
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/receipt"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/access"
	"github.com/blindfs/blindfs/internal/server/fileaudit"
	"github.com/blindfs/blindfs/internal/server/storage/drive"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// Server is a running storage server.
type Server struct {
	config    Config
	store     *drive.Set
	rpcServer *rpc.Server
	pool      *rpc.Pool
	meta      *metaclient.Client
	address   string
	gate      *access.Gate
	fileAudit *fileaudit.Recorder
	// executors run the puts and gets, and the callbacks of the drives' logs.
	executors []*executor.Executor
	// forwardPools has one pool on each executor, for a share of the peers. They keep forwarded puts from delaying repair.
	forwardPools []*rpc.Pool
	// incarnation and receiptSecret are random, and last as long as the process.
	incarnation   uint64
	receiptSecret receipt.Secret
	putVerifier   *receipt.Verifier

	ctx       context.Context // ends when the server closes or fails
	cancel    context.CancelFunc
	tasks     sync.WaitGroup
	failed    chan error
	closeOnce func() error

	// assignment is nil until the first heartbeat has been answered.
	assignment atomic.Pointer[assignment]
	// feedLock is shared by the followers while they apply changes and advance their cursors.
	feedLock *semaphore.Weighted
	// assignmentLock is held to change the assignment, and to delete blocks on its authority.
	assignmentLock *semaphore.Weighted
	heartbeats     heartbeatState

	groups    *groupTable
	missing   missingQueue
	deletions deletionQueue
	peers     peerHistory
	// listedGroupCount counts the reconciliations that digests did not settle.
	listedGroupCount atomic.Uint64
	// hasRefusedPut is set if a put has failed with NoSpace since the last pass of resolveOrphans.
	hasRefusedPut atomic.Bool
	// hasTrash and awaitsTrashEviction are the fields of the last heartbeat's response and of the next heartbeat.
	hasTrash, awaitsTrashEviction atomic.Bool

	repairPriority repairPriority
	activePuts     atomic.Int64
	deferredBytes  *semaphore.Weighted
	readBytes      *semaphore.Weighted
	fetchBytes     *semaphore.Weighted
	fetchRate      *rate.Limiter
	damageLock     *semaphore.Weighted

	recoveryNumberLock *semaphore.Weighted
	// metaNamesByDrive has what recordMetaNames has written. recoveryNumberLock guards it.
	metaNamesByDrive map[string]string
}

// Start opens the directory and begins to serve. It does not wait for the metadata servers. A
// directory of another server is an error here, and one of another cluster is reported by Failed.
func Start(config Config) (*Server, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.setDefaults()
	groups := &groupTable{reconcileInterval: config.ReconcileInterval, retryInterval: config.PollInterval}
	executors := make([]*executor.Executor, executor.GetDefaultCount())
	var pacer executor.Pacer
	for index := range executors {
		executors[index] = pacer.NewExecutor()
	}
	store, err := drive.Open(config.getDriveOptions(executors, groups.markUnreconciled))
	if err != nil {
		closeExecutors(executors)
		return nil, err
	}
	config.FS = store.GetFS()
	listener, err := config.Network.Listen(config.ListenAddress)
	if err != nil {
		defer closeExecutors(executors)
		return nil, errors.Join(fmt.Errorf("listen on %s: %w", config.ListenAddress, err), store.Close())
	}
	s := &Server{
		config:         config,
		store:          store,
		rpcServer:      rpc.NewServer(config.Logger, executors...),
		pool:           rpc.NewPool(config.Network),
		executors:      executors,
		incarnation:    max(rand.Uint64(), 1),
		receiptSecret:  receipt.NewSecret(),
		address:        cmp.Or(config.AdvertiseAddress, listener.Address()),
		failed:         make(chan error, 1),
		feedLock:       semaphore.NewWeighted(exclusiveWeight),
		assignmentLock: semaphore.NewWeighted(1),
		heartbeats:     heartbeatState{lock: semaphore.NewWeighted(1)},
		groups:         groups,
		deletions:      deletionQueue{applyLock: semaphore.NewWeighted(1), resolveLock: semaphore.NewWeighted(exclusiveWeight), resolved: map[fragment.Key]fragment.Bitmap{}},
		deferredBytes:  semaphore.NewWeighted(maxDeferredBytes),
		readBytes:      semaphore.NewWeighted(maxReadBytes),
		fetchBytes:     semaphore.NewWeighted(maxFetchBytes),
		fetchRate:      rate.NewLimiter(rate.Limit(config.RepairBytesPerSecond), maxFragmentSize),
		damageLock:     semaphore.NewWeighted(1),

		recoveryNumberLock: semaphore.NewWeighted(1),
		metaNamesByDrive:   map[string]string{},
	}
	for index, e := range executors {
		s.forwardPools = append(s.forwardPools, rpc.NewPool(config.Network))
		s.forwardPools[index].SetExecutor(e)
	}
	var connectionCount atomic.Uint32 // Peers bring most of the puts, so their connections are spread too.
	s.rpcServer.SetExecutorSelector(func(rpc.Peer) *executor.Executor { return executors[connectionCount.Add(1)%uint32(len(executors))] })
	s.putVerifier = receipt.NewVerifier(s.receiptSecret)
	s.publishClusterID()
	s.meta = metaclient.New(s.pool, config.MetaAddresses)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.closeOnce = sync.OnceValue(s.close)

	s.gate = access.NewGate(s.rpcServer, s.readAccess, config.Logger)
	s.registerFileAudit()
	s.gate.LoadRevocations(config.FS, store.ListDirectories)
	s.tasks.Go(func() { s.gate.Run(s.ctx) })
	wire.RefreshStorageAccess.Handle(s.rpcServer, s.gate.HandleRefresh)
	wire.Put.HandleBorrowedCall(s.rpcServer, s.handlePut)
	wire.GetReceiptKey.HandleInline(s.rpcServer, s.handleGetReceiptKey)
	wire.Get.HandleCall(s.rpcServer, s.handleGet)
	wire.ReportDamage.Handle(s.rpcServer, s.handleReportDamage)
	wire.OfferBlocks.Handle(s.rpcServer, s.handleOfferBlocks)
	wire.GetStorageStatus.Handle(s.rpcServer, s.handleGetStatus)
	wire.ClaimAtStorage.Handle(s.rpcServer, s.handleClaim)
	wire.RaiseRecoveryNumber.Handle(s.rpcServer, s.handleRaiseRecoveryNumber)
	wire.SyncStorageCredentials.Handle(s.rpcServer, config.Credentials.HandleSync)
	wire.GetStorageStats.Handle(s.rpcServer, s.handleGetStats)
	s.tasks.Go(func() {
		if err := s.rpcServer.Serve(listener); err != nil {
			s.fail(err)
		}
	})
	s.tasks.Go(func() {
		select {
		case err := <-store.Failed():
			s.fail(err)
		case <-s.ctx.Done():
		}
	})
	s.startTask("heartbeat", config.HeartbeatInterval, s.newHeartbeatSender())
	return s, nil
}

// startConvergence starts the background work, once there is an assignment.
func (s *Server) startConvergence() {
	for range reconcileWorkerCount {
		s.startTask("reconcile groups", s.config.PollInterval, s.reconcileDueGroups)
	}
	s.tasks.Go(func() { s.meta.FollowCluster(s.ctx) })
	s.startTask("follow the feeds", s.config.PollInterval, s.newFeedDispatcher())
	s.startTask("save feed cursors", cursorSaveInterval, s.newCursorSaver())
	s.startTask("record the metadata servers", s.config.MaintenanceInterval, s.recordMetaNames)
	s.startTask("apply deletions", s.config.PollInterval, s.applyDueDeletions)
	s.startTask("fetch missing blocks", s.config.PollInterval, s.repairMissing)
	s.startTask("fetch without a shard", s.config.MaintenanceInterval, s.newPartialRepairer())
	s.startTask("repair damaged blocks", s.config.MaintenanceInterval, s.repairDamaged)
	s.startTask("resolve orphans", s.config.MaintenanceInterval, s.resolveOrphans)
	s.startTask("clean leaving groups", s.config.MaintenanceInterval, s.cleanLeavingGroups)
	s.startTask("drop groups", s.config.MaintenanceInterval, s.dropGroups)
	s.startTask("clean quarantine", s.config.MaintenanceInterval, s.cleanQuarantine)
	s.startTask("balance drives", s.config.MaintenanceInterval, s.balanceDrives)
	for index, directory := range s.config.Directories {
		s.startTask("check "+directory, s.config.MaintenanceInterval, func(context.Context) error {
			s.store.CheckDrive(index)
			return nil
		})
	}
}

// balanceDrives shares the rate limit of repair. It does not wait for reconciliation, which never ends
// while a full drive refuses puts.
func (s *Server) balanceDrives(ctx context.Context) error {
	throttle := func(byteCount int) error { return s.fetchRate.WaitN(ctx, byteCount) }
	for ctx.Err() == nil {
		if isReassigned, err := s.store.Balance(ctx, throttle); !isReassigned || err != nil {
			return err
		}
	}
	return nil
}

// startTask runs task now and then at every interval. It logs the first of consecutive failures.
func (s *Server) startTask(name string, interval time.Duration, task func(context.Context) error) {
	s.tasks.Go(func() {
		wasFailing := false
		for range periodic.ImmediateTicks(s.ctx, interval) {
			err := task(s.ctx)
			if err != nil && !wasFailing && s.ctx.Err() == nil {
				s.config.Logger.Warn("background task failed and will be retried", "task", name, "error", err)
			}
			wasFailing = err != nil
		}
	})
}

// GetMetaAddresses returns the addresses of the known metadata servers.
func (s *Server) GetMetaAddresses() []string { return s.meta.GetAddresses() }

// Address returns the address that the server advertises.
func (s *Server) Address() string {
	return s.address
}

// Failed delivers the error that made the server stop working. The caller must still call Close.
func (s *Server) Failed() <-chan error {
	return s.failed
}

// fail stops heartbeats and background work, so that the cluster treats the server as down.
func (s *Server) fail(err error) {
	select {
	case s.failed <- err:
		s.config.Logger.Error("storage server failed", "error", err)
	default:
	}
	s.cancel()
}

// Close stops the server and closes its store. It can be called more than once.
func (s *Server) Close() error {
	return s.closeOnce()
}

func (s *Server) close() error {
	s.fileAudit.Close()
	s.cancel()
	s.rpcServer.Close()
	s.tasks.Wait()
	s.pool.Close()
	for _, pool := range s.forwardPools {
		pool.Close()
	}
	defer closeExecutors(s.executors)
	return s.store.Close()
}

func closeExecutors(executors []*executor.Executor) {
	for _, e := range executors {
		e.Close()
	}
}

// readAccess is the access.Source. It answers only once the metadata servers are known to be those of
// the directory's cluster.
func (s *Server) readAccess(ctx context.Context, query *wire.ReadAccessRequest) (*wire.ReadAccessResponse, error) {
	if _, err := s.getAssignment(ctx); err != nil {
		return nil, err
	}
	return callMeta(ctx, s, format.ClusterGroup, wire.ReadAccess, query)
}

// callMeta calls the leader of a Raft group within CallTimeout.
func callMeta[Request, Response any](ctx context.Context, s *Server, group uint32, method *rpc.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := progress.WithTimeout(ctx, s.config.CallTimeout)
	defer cancel()
	return metaclient.Call(ctx, s.meta, group, method, request)
}
