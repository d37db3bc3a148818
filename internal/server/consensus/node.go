package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
	"github.com/blindfs/blindfs/internal/server/topology"
)

const (
	logDirectoryName     = "log"
	stateDirectoryName   = "state"
	archiveDirectoryName = "archive"
)

// Node is one server's replicas. It is safe for concurrent use.
type Node struct {
	config   Config
	logger   *slog.Logger
	sender   *wire.RaftSender
	self     *peer
	database *kv.DB
	log      *segmentlog.Log
	executor *executor.Executor

	groups     groupTable
	rounds     roundScheduler
	applyLoad  applyLoad
	membership membership
	identity   identityState
	rejoin     rejoinState
	health     serverHealth
	continuity continuity
	space      spaceState
	archive    archiveState
	// prerequisites and unknownPeers are safe for concurrent use.
	prerequisites prerequisiteState
	unknownPeers  unknownPeers
	// minFeatureLevel is what peers must support.
	minFeatureLevel atomic.Uint32
	// isFirstGroupStale is set while the replica of group 0 lags, or has no contact with a leader.
	isFirstGroupStale atomic.Bool
	// directoryLock is a semaphore that serializes the writes of the membership and identity files.
	directoryLock chan struct{}
	// segmentWritten wakes the checkpoint goroutine.
	segmentWritten signal

	ctx        context.Context // ends when the node closes or fails
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	failed     chan error
	failOnce   sync.Once
	hasFailed  atomic.Bool
	closeOnce  func() error
}

// Start opens config.Directory and joins the groups. It does not wait for other servers. A
// directory that Initialize has not prepared is taken to be the replacement of a lost disk.
func Start(config Config) (*Node, error) {
	config = config.withDefaults()
	n := &Node{
		config:         config,
		logger:         config.Logger,
		rejoin:         rejoinState{wake: newSignal()},
		prerequisites:  prerequisiteState{missing: make(chan missingPrerequisite)},
		health:         serverHealth{shardCounts: map[string]int{}, preferredCounts: map[string]int{}},
		unknownPeers:   unknownPeers{sendersByName: map[string]unknownSender{}},
		directoryLock:  make(chan struct{}, 1),
		segmentWritten: newSignal(),
		failed:         make(chan error, 1),
	}
	hasIdentityFile, err := n.loadFiles()
	if err != nil {
		return nil, err
	}
	n.RequireFeatureLevel(max(config.MinFeatureLevel, format.MinFeatureLevel))
	n.sender = &wire.RaftSender{Incarnation: newLearnerID(), Address: n.self.configuredAddress, FeatureLevel: format.CurrentFeatureLevel}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	if n.executor = config.Executor; n.executor == nil {
		n.executor = executor.New()
	}
	n.rounds.initialize(n)
	n.initializeArchive(config.FS)
	n.space.fileSystem, n.space.waitWarning.Interval = config.FS, time.Minute
	n.config.FS = disk.NewCompactionCancelingFS(config.FS, n.waitForSpace)
	n.closeOnce = sync.OnceValue(n.close)
	if err := n.openDirectory(hasIdentityFile); err != nil {
		_ = n.Close()
		return nil, fmt.Errorf("open metadata directory %s: %w", config.Directory, err)
	}

	wire.StepRaft.HandleCall(config.Server, n.handleStepRaft)
	wire.InstallSnapshot.HandleInline(config.Server, n.handleInstallSnapshot)
	wire.Survey.Handle(config.Server, n.handleSurvey)
	wire.CopyLog.Handle(config.Server, n.handleCopyLog)
	config.Server.ObserveOtherClusters(n.recordForeignCaller)
	wire.GetMetaIdentity.Handle(config.Server, n.handleGetIdentity)
	wire.AddLearner.Handle(config.Server, n.handleAddLearner)
	wire.GetConsensusStatus.Handle(config.Server, n.handleGetStatus)
	wire.ReplaceMember.HandleMutation(config.Server, n.handleReplaceMember)
	wire.ClaimAtMeta.Handle(config.Server, n.handleClaim)
	wire.Resume.Handle(config.Server, n.handleResume)
	wire.ForceRejoin.Handle(config.Server, n.handleForceRejoin)
	n.ForEachGroup(func(g *Group) { g.startGoroutine(g.applier.run) })
	n.goroutines.Go(n.runMembershipWriter)
	n.rounds.startTicks()
	n.goroutines.Go(n.stopGroupsAtEnd)
	n.goroutines.Go(n.runCheckpoints)
	n.goroutines.Go(n.runArchiver)
	n.goroutines.Go(n.runIdentity)
	n.goroutines.Go(n.runSpaceMonitor)
	n.goroutines.Go(n.runSpaceReclaimer)
	n.goroutines.Go(n.runPrerequisiteCopies)
	return n, nil
}

// loadFiles validates the configuration and compares the directory with it. It writes nothing.
func (n *Node) loadFiles() (hasIdentityFile bool, err error) {
	if count := n.config.GroupCount; count < 1 || count > topology.MaxGroupCount {
		return false, errcode.New(errcode.InvalidArgument, "GroupCount is %d, expected 1 to %d", count, topology.MaxGroupCount)
	}
	if err := n.loadMembership(); err != nil {
		return false, err
	}
	return n.loadIdentity()
}

func (n *Node) openDirectory(hasIdentityFile bool) (err error) {
	fs := n.config.FS
	if err := disk.CreateDirectory(fs, n.config.Directory); err != nil {
		return err
	}
	stateDirectory := fs.PathJoin(n.config.Directory, stateDirectoryName)
	hasInvalidManifest, err := n.recordInvalidManifest(stateDirectory)
	if err != nil {
		return err
	}
	if n.database, err = kv.Open(fs, stateDirectory, n.config.Database); err != nil {
		return err
	}
	n.space.isOpen.Store(true)
	if err := n.openLog(); err != nil {
		return err
	}
	hasUncheckedStore := n.hasUncheckedStore()
	mayBeOlder := hasUncheckedStore && !n.hasStoredLoggedEntry()
	loss, err := n.openGroups()
	if loss == nil && hasUncheckedStore && hasInvalidManifest {
		loss = errcode.New(errcode.Corrupt, "the manifest in %s has an invalid record, and the log does not show how far the database had stored", stateDirectory)
		if len(n.membership.founders) == 1 {
			loss = fmt.Errorf("%w; restore the backups or, if a power cut has torn the record, remove %s", loss, fs.PathJoin(stateDirectory, invalidManifestFileName))
		}
	}
	if err = cmp.Or(err, n.database.Err()); err == nil {
		err = n.openIdentity(hasIdentityFile)
	}
	if err == nil && loss != nil {
		err = n.markDirectoryEmpty(loss)
	}
	if err == nil && hasInvalidManifest {
		err = n.removeFileDurably(stateDirectory, invalidManifestFileName)
	}
	if err != nil {
		return err
	}
	return n.openContinuity(mayBeOlder)
}

// Failed delivers the error that stopped the node, if one does. The caller must still call Close.
func (n *Node) Failed() <-chan error { return n.failed }

// Close stops the node and waits for its goroutines, including those of RunAsLeader.
func (n *Node) Close() error { return n.closeOnce() }

func (n *Node) close() error {
	n.cancel()
	n.stopGroups()
	n.goroutines.Wait()
	var logErr, databaseErr error
	if n.log != nil {
		logErr = n.log.Close()
	}
	if n.config.Executor == nil {
		n.executor.Close()
	}
	if n.database != nil {
		databaseErr = n.database.Close()
	}
	if logErr == nil && databaseErr == nil {
		n.recordCleanStop()
	}
	return errors.Join(logErr, databaseErr, n.archive.Close())
}

// fail stops the node. It may be called with a group locked.
func (n *Node) fail(err error) {
	if n.ctx.Err() != nil {
		return
	}
	n.failOnce.Do(func() {
		n.logger.Error("consensus stopped", "error", err)
		n.hasFailed.Store(true)
		n.cancel()
		n.failed <- err
	})
}

func (n *Node) newStoppedError() error {
	return errcode.New(errcode.Unavailable, "metadata server %s has stopped", n.self.name)
}

// stopGroupsAtEnd fails the waiting requests once the node has failed.
func (n *Node) stopGroupsAtEnd() {
	<-n.ctx.Done()
	n.stopGroups()
}

// signal wakes one goroutine. Notifications coalesce.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
