package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

const (
	logDirectoryName   = "log"
	stateDirectoryName = "state"
)

// Node is one server's replicas of all groups. It is safe for concurrent use.
type Node struct {
	config   Config
	logger   *slog.Logger
	sender   *wire.RaftSender
	self     *peer
	members  []*peer // indexed by Raft ID - 1
	peers    []*peer // members without self
	groups   []*Group
	database *kv.DB
	log      *segmentlog.Log

	membership membership
	rejoin     rejoinState
	space      spaceState
	// minFeatureLevel is what peers must support.
	minFeatureLevel atomic.Uint32
	// segmentWritten wakes the checkpoint goroutine.
	segmentWritten signal
	// messageDeferred wakes runDeferredSends.
	messageDeferred signal

	ctx        context.Context // ends when the node closes or fails
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	failed     chan error
	failOnce   sync.Once
	closeOnce  func() error
}

// Start opens config.Directory and joins the groups. It does not wait for other servers. A
// directory that Initialize has not prepared is taken to be the replacement of a lost disk.
func Start(config Config) (*Node, error) {
	config = config.withDefaults()
	if len(config.StateMachines) == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "StateMachines is empty")
	}
	n := &Node{
		config:          config,
		logger:          config.Logger,
		rejoin:          rejoinState{wake: newSignal()},
		segmentWritten:  newSignal(),
		messageDeferred: newSignal(),
		failed:          make(chan error, 1),
	}
	if err := n.loadMembership(); err != nil {
		return nil, err
	}
	// The fixed bits keep an incarnation apart from voter IDs and from Raft's reserved IDs.
	n.sender = &wire.RaftSender{Incarnation: rand.Uint64()>>2 | 1<<62, Address: n.self.configuredAddress, FeatureLevel: format.CurrentFeatureLevel}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.config.FS = disk.NewSpaceRetryingFS(config.FS, n.waitForSpace)
	n.closeOnce = sync.OnceValue(n.close)
	if err := n.openStorage(); err != nil {
		_ = n.Close()
		return nil, fmt.Errorf("open metadata directory %s: %w", config.Directory, err)
	}
	n.space.canWait.Store(true)

	wire.StepRaft.HandleInline(config.Server, n.handleStepRaft)
	wire.InstallSnapshot.Handle(config.Server, n.handleInstallSnapshot)
	wire.Survey.Handle(config.Server, n.handleSurvey)
	wire.AddLearner.Handle(config.Server, n.handleAddLearner)
	wire.GetConsensusStatus.Handle(config.Server, n.handleGetStatus)
	wire.ReplaceMember.Handle(config.Server, n.handleReplaceMember)
	wire.ForceRejoin.Handle(config.Server, n.handleForceRejoin)
	for _, g := range n.groups {
		n.goroutines.Go(g.runApply)
	}
	n.goroutines.Go(n.runTicks)
	n.goroutines.Go(n.runDeferredSends)
	n.goroutines.Go(n.runCheckpoints)
	n.goroutines.Go(n.runRejoin)
	n.goroutines.Go(n.runSpaceMonitor)
	return n, nil
}

func (n *Node) openStorage() (err error) {
	fs := n.config.FS
	if err := disk.CreateDirectory(fs, n.config.Directory); err != nil {
		return err
	}
	if n.database, err = kv.Open(fs, fs.PathJoin(n.config.Directory, stateDirectoryName), n.config.Database); err != nil {
		return err
	}
	for index, stateMachine := range n.config.StateMachines {
		n.groups = append(n.groups, newGroup(n, uint32(index), stateMachine))
	}
	if err := n.database.Err(); err != nil {
		return err
	}
	if err := n.openLog(); err != nil {
		return err
	}
	for _, g := range n.groups {
		if err := g.checkStoreAgainstLog(); err != nil {
			return err
		}
		g.adoptStorePosition(g.store.Applied())
		g.restartRaft()
	}
	return n.adoptStoredReplacements()
}

// Group returns the group with the given index in Config.StateMachines.
func (n *Node) Group(index uint32) *Group { return n.groups[index] }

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
	if n.database != nil {
		databaseErr = n.database.Close()
	}
	return errors.Join(logErr, databaseErr)
}

// fail stops the node. It may be called with a group locked.
func (n *Node) fail(err error) {
	if n.ctx.Err() != nil {
		return
	}
	n.failOnce.Do(func() {
		n.logger.Error("consensus stopped", "error", err)
		n.cancel()
		n.failed <- err
	})
}

func (n *Node) newStoppedError() error {
	return errcode.New(errcode.Unavailable, "metadata server %s has stopped", n.self.name)
}

func (n *Node) stopGroups() {
	for _, g := range n.groups {
		g.stop()
	}
}

// runTicks ticks all groups together, so that their heartbeats share batches.
func (n *Node) runTicks() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			for _, g := range n.groups {
				if g.lock() {
					g.tick()
					g.unlockWithoutFlush()
				}
			}
			n.flushPeers()
		case <-n.ctx.Done():
			n.stopGroups()
			return
		}
	}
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
