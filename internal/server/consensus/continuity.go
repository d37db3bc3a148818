package consensus

// A survey needs every holder because this server's disk may be old. It needs only a majority if those servers prove that
// their disks are current, which makes their restarts ones that Raft tolerates. A proof has three parts:
//
//  1. The disk ends where its last incarnation did. That incarnation had rejoined, or had this part itself. It recorded its
//     final log position on the disk when it stopped, or in witness.Memory before each acknowledgement.
//  2. No later incarnation has rejoined by a barrier or a complete survey. Each such one has made a claim at a quorum of
//     the peers, so it suffices that the rest of a majority still vouch for this lineage (resume.go).
//  3. No later incarnation has used such a proof. Each such one has made a claim at a majority of the storage
//     witnesses that this disk names, so it suffices that a majority of them still vouch.
//
// An operator's attestation replaces the proof. model/resume.pml checks the rule.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
	"github.com/blindfs/blindfs/internal/server/witness"
)

const (
	// continuityFileName holds a wire.ContinuityFile.
	continuityFileName = "continuity"
	// registrationInterval bounds how long a rebooted witness knows nothing of a running server.
	registrationInterval = 2 * time.Second
)

// The words of continuity.counter.
const (
	fileTokenWord = iota
	logPositionWord
)

// continuity proves that this server's disk is current.
type continuity struct {
	// lineage ends with this incarnation, and never changes.
	lineage []uint64
	// counter has the token of the newest file, and the position of the last durable record.
	counter *witness.Cell
	// replayedPosition is the end of the log at the start. rejoinedPosition and isTruncated are as in the file of the start.
	replayedPosition, rejoinedPosition uint64
	isTruncated                        bool
	// inheritedTopology is that of the last incarnation's file if the first part of the proof holds, and otherwise nil.
	inheritedTopology *wire.Topology
	// file is replaced by Start, then by runContinuity, then by Close.
	file      atomic.Pointer[wire.ContinuityFile]
	isRenewed atomic.Bool
	// isConfirmed is set once the storage witnesses vouch. isAttested lasts from an operator's request until the rejoin.
	isConfirmed, isAttested atomic.Bool
	rejoined                signal
}

func encodeLogPosition(at segmentlog.Position) uint64 { return at.Segment<<32 | uint64(at.Offset) }

// recordDurablePosition precedes every message that depends on the record at that position.
func (c *continuity) recordDurablePosition(at segmentlog.Position) {
	c.counter[logPositionWord].Store(encodeLogPosition(at))
}

// endsWhereIncarnationDid is the first part of the proof. counterToken and counterPosition are 0 after a reboot.
func endsWhereIncarnationDid(file *wire.ContinuityFile, replayedPosition, counterToken, counterPosition uint64) bool {
	if file.Stopped {
		return replayedPosition >= file.FinalLogPosition
	}
	return counterToken != 0 && (counterToken == file.Token || counterToken == file.PreviousToken) && replayedPosition >= counterPosition
}

// openContinuity follows the replay of the log, and precedes its first write.
func (n *Node) openContinuity(mayDatabaseBeOlder bool) (err error) {
	c, file := &n.continuity, &wire.ContinuityFile{}
	if c.counter, err = n.config.Memory.GetCell("counter " + n.self.configuredAddress); err != nil {
		return err
	}
	if _, hasChecksum, err := readChecksummedFile(n.config.FS, n.config.Directory, continuityFileName, file); err != nil || !hasChecksum {
		file.Reset() // It proves nothing, so the server rejoins as after a power cut.
	}
	token, counted := c.counter[fileTokenWord].Load(), c.counter[logPositionWord].Load()
	if mayDatabaseBeOlder || !endsWhereIncarnationDid(file, c.replayedPosition, token, counted) {
		file.Topology = nil
	}
	c.rejoinedPosition = cmp.Or(file.RejoinedLogPosition, c.replayedPosition)
	c.isTruncated = file.IsTruncated || c.replayedPosition < file.FinalLogPosition || token != 0 && token == file.Token && c.replayedPosition < counted
	c.lineage = slices.Concat(file.Lineage[max(len(file.Lineage)+1-witness.MaxLineageLength, 0):], []uint64{n.sender.Incarnation})
	c.inheritedTopology, c.rejoined = file.Topology, newSignal()
	// Until the new file is durable, the next start must come to the same result with either file.
	if file.Topology != nil {
		c.counter[logPositionWord].Store(c.replayedPosition)
		c.counter[fileTokenWord].Store(file.Token)
		c.file.Store(&wire.ContinuityFile{Token: file.Token})
	}
	defer c.counter[logPositionWord].Store(c.replayedPosition)
	next := &wire.ContinuityFile{
		Lineage: c.lineage, Topology: file.Topology, Witnesses: file.Witnesses, RejoinedLogPosition: c.rejoinedPosition, IsTruncated: c.isTruncated,
	}
	if err := n.writeContinuityFile(next); err != nil {
		c.counter[fileTokenWord].Store(0)
		// The server's claims void the old file.
		n.logger.Warn("the next start cannot prove that the disk is current", "error", err)
		c.file.Store(&wire.ContinuityFile{Lineage: c.lineage, Witnesses: file.Witnesses})
	}
	return nil
}

// writeContinuityFile voids every copy of an earlier file, except one of a clean stop.
func (n *Node) writeContinuityFile(file *wire.ContinuityFile) error {
	c := &n.continuity
	file.Token, file.PreviousToken = max(rand.Uint64(), 1), c.file.Load().GetToken()
	n.directoryLock <- struct{}{}
	defer func() { <-n.directoryLock }()
	if err := writeChecksummedFile(n.config.FS, n.config.Directory, continuityFileName, file); err != nil {
		return fmt.Errorf("write the continuity file: %w", err)
	}
	c.counter[fileTokenWord].Store(file.Token)
	c.file.Store(file)
	return nil
}

// recordCleanStop follows the last write of the log.
func (n *Node) recordCleanStop() {
	file := proto.CloneOf(n.continuity.file.Load())
	if file.GetTopology() == nil || n.hasFailed.Load() {
		return
	}
	file.Stopped, file.FinalLogPosition = true, n.continuity.counter[logPositionWord].Load()
	if err := n.writeContinuityFile(file); err != nil {
		n.logger.Warn("the clean stop was not recorded", "error", err)
	}
}

// runContinuity asks the storage witnesses until the replicas have rejoined. It then keeps the next start's proof valid.
func (n *Node) runContinuity() {
	c := &n.continuity
	for {
		interval := maxSurveyInterval
		if view, file := n.getView(), c.file.Load(); len(n.listRejoiningGroups(view)) == 0 {
			interval = registrationInterval
			c.isAttested.Store(false)
			if err := n.renewProof(view); err != nil {
				n.logger.Debug("the proof of a current disk was not renewed", "error", err)
			}
		} else if !c.isRenewed.Load() && file.Topology != nil && !c.isConfirmed.Load() && n.isVouchedForBy(file.Witnesses) {
			c.isConfirmed.Store(true)
			n.rejoin.wake.notify()
		}
		select {
		case <-time.After(interval):
		case <-c.rejoined:
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *Node) newClaim() *wire.IncarnationClaim {
	return &wire.IncarnationClaim{ClusterId: n.GetClusterID(), Name: n.self.name, Lineage: n.continuity.lineage}
}

// renewProof records that the replicas of view have rejoined, and registers this incarnation with every witness.
func (n *Node) renewProof(view *membershipView) error {
	c := &n.continuity
	// An earlier release would lead without relaying claims.
	if n.minFeatureLevel.Load() < format.FeatureLevel3 {
		return nil
	}
	witnesses, err := n.config.ListWitnesses(n.Group(0))
	if err != nil {
		return err
	}
	if file := c.file.Load(); !c.isRenewed.Load() || !proto.Equal(file.Topology, view.Topology) || !slices.Equal(file.Witnesses, witnesses) {
		// A barrier's entries, or the snapshot that has replaced them, need not be durable yet.
		if err := errors.Join(n.log.Sync(), n.database.Persist()); err != nil {
			return err
		}
		if err := n.writeContinuityFile(&wire.ContinuityFile{Lineage: c.lineage, Topology: view.Topology, Witnesses: witnesses}); err != nil {
			return err
		}
		c.isRenewed.Store(true)
	}
	ctx, cancel := context.WithTimeout(n.ctx, n.ExtendTimeout(surveyTimeout, 2))
	defer cancel()
	var calls sync.WaitGroup
	for _, address := range witnesses {
		calls.Go(func() { n.registerIncarnation(ctx, wire.ClaimAtStorage, address) })
	}
	for _, p := range view.peerList { // checkAttestation asks every one, also those that share no group.
		calls.Go(func() { n.registerIncarnation(ctx, wire.ClaimAtMeta, p.getAddress()) })
	}
	calls.Wait()
	return nil
}

// registerAtRestartedPeer does not wait for the next renewal, because the peer may have rebooted, and this server may be the next.
func (n *Node) registerAtRestartedPeer(p *peer) {
	n.Group(0).startGoroutine(func() {
		ctx, cancel := context.WithTimeout(n.ctx, n.ExtendTimeout(registrationInterval, 2))
		defer cancel()
		// The pool can still remember a refused connection.
		for range periodic.ImmediateTicks(ctx, minSurveyInterval) {
			if n.continuity.isRenewed.Load() && len(n.listRejoiningGroups(n.getView())) == 0 && n.registerIncarnation(ctx, wire.ClaimAtMeta, p.getAddress()) {
				return
			}
		}
	})
}

type claimMethod = *rpc.Method[wire.IncarnationClaim, wire.WitnessRecord]

// registerIncarnation replaces whatever value a witness has. It names that value, so that a request which outlives this
// process cannot undo the claim of a later incarnation.
func (n *Node) registerIncarnation(ctx context.Context, method claimMethod, address string) (isRegistered bool) {
	claim := n.newClaim()
	claim.Lineage, claim.LogPosition = claim.Lineage[max(len(claim.Lineage)-2, 0):], n.continuity.counter[logPositionWord].Load()
	record, err := method.Call(ctx, n.config.Pool, address, claim)
	if err == nil && record.Value != n.sender.Incarnation {
		claim.ExpectedValue = record.Value
		record, err = method.Call(ctx, n.config.Pool, address, claim)
	}
	return err == nil && record.Value == n.sender.Incarnation
}

// witnessRecords maps the addresses of witnesses to their answers.
type witnessRecords map[string]*wire.WitnessRecord

// sendClaims returns the records of the witnesses that answer before ctx ends, or as soon as isEnough accepts them.
func (n *Node) sendClaims(ctx context.Context, method claimMethod, addresses []string, claim *wire.IncarnationClaim, isEnough func(witnessRecords) bool) witnessRecords {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		address string
		record  *wire.WitnessRecord
	}
	records, results := witnessRecords{}, make(chan result, len(addresses))
	for _, address := range addresses {
		go func() {
			record, err := method.Call(ctx, n.config.Pool, address, claim)
			if errors.Is(err, errcode.UnsupportedVersion) {
				record = &wire.WitnessRecord{} // An earlier release vouches for nobody.
			}
			results <- result{address, record}
		}()
	}
	for pendingCount := len(addresses); pendingCount > 0 && !isEnough(records); pendingCount-- {
		if next := <-results; next.record != nil {
			records[next.address] = next.record
		}
	}
	return records
}

// isVouchedForBy is the third part of the proof.
func (n *Node) isVouchedForBy(witnesses []string) bool {
	ctx, cancel := context.WithTimeout(n.ctx, n.ExtendTimeout(surveyTimeout, 1))
	defer cancel()
	isMajority := func(records witnessRecords) bool {
		vouchers := slices.DeleteFunc(slices.Collect(maps.Values(records)), func(record *wire.WitnessRecord) bool { return record.Value != n.sender.Incarnation })
		return 2*len(vouchers) > len(witnesses)
	}
	return isMajority(n.sendClaims(ctx, wire.ClaimAtStorage, witnesses, n.newClaim(), isMajority))
}

func (n *Node) handleClaim(_ context.Context, caller rpc.Peer, claim *wire.IncarnationClaim) (*wire.WitnessRecord, error) {
	if n.findMember(caller.Name) == nil {
		return nil, errcode.New(errcode.PermissionDenied, "%q is not a peer of metadata server %s", caller.Name, n.self.name)
	}
	return n.config.Memory.RecordClaim(claim)
}

// newPeerClaim completes the lineage in a request of from. An earlier release sends none.
func (n *Node) newPeerClaim(from *peer, sender *wire.RaftSender, lineage []uint64) *wire.IncarnationClaim {
	if len(lineage) == 0 {
		lineage = []uint64{sender.Incarnation}
	}
	return &wire.IncarnationClaim{ClusterId: n.GetClusterID(), Name: from.name, Lineage: lineage}
}

// relayClaim precedes a barrier. It makes the learner's claim at a quorum of the other voters, which the learner may not reach.
func (r *rejoiner) relayClaim(ctx context.Context, claim *wire.IncarnationClaim) error {
	g := r.group
	var addresses []string
	g.mutex.Lock()
	for _, f := range g.replicator.followers {
		if f.isVoter && f.name != claim.Name {
			addresses = append(addresses, f.getAddress())
		}
	}
	requiredCount := g.configurator.voterCount / 2
	g.mutex.Unlock()
	if _, err := g.node.config.Memory.RecordClaim(claim); err != nil {
		return err
	}
	isQuorum := func(records witnessRecords) bool { return len(records) >= requiredCount }
	if !isQuorum(g.node.sendClaims(ctx, wire.ClaimAtMeta, addresses, claim, isQuorum)) {
		return errcode.New(errcode.Unavailable, "metadata server %s reaches no quorum of group %d", g.node.self.name, g.index)
	}
	return nil
}
