package consensus

// A group without a leader resumes once a majority of its holders know that their disks are current (continuity.go).

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// findResumeTerm returns the highest term in the reports of a majority of holders that lets a replica with a current disk vote.
// Those of peers count only if they vouch for voucherIncarnation, unless that is 0.
func findResumeTerm(holders []string, responses map[string]*wire.SurveyResponse, group uint32, voucherIncarnation uint64) (highestTerm uint64, canResume bool) {
	currentCount := 1
	for _, name := range holders {
		response := responses[name]
		if response == nil {
			continue
		}
		report := response.Groups[group]
		if report.Leader || report.Candidate || report.FollowsLeader {
			return 0, false // A new term would depose it.
		}
		if report.Current && (voucherIncarnation == 0 || response.WitnessValue == voucherIncarnation) {
			currentCount++
		}
		highestTerm = max(highestTerm, report.Term)
	}
	return highestTerm, 2*currentCount > len(holders)
}

// hasProof reports whether the first and third parts of the proof hold for this replica, or an operator has replaced them.
// A current disk can still lack a replica's acknowledgements, because a move deletes logs. So the log must also have the
// present assignment, which follows every deletion. During a move, the quorums at which a later incarnation may have made
// its claims are unknown.
func (r *rejoiner) hasProof() bool {
	g, c := r.group, &r.group.node.continuity
	proven, assignment := getAssignment(c.inheritedTopology, g.index), getAssignment(g.node.GetTopology(), g.index)
	hasLoggedAssignment := g.configurator.lastConfiguration.assignment.GetVersion() == assignment.GetVersion()
	if r.isEmpty || !g.replica.isHeld.Load() || g.replica.isRetired || assignment.GetMoving() || !hasLoggedAssignment {
		return false
	}
	return c.isAttested.Load() || c.isConfirmed.Load() && proven != nil && proven.Version == assignment.GetVersion()
}

// resume reports whether the replica has rejoined through an incomplete survey.
func (r *rejoiner) resume(s survey) bool {
	g := r.group
	if !g.lock() {
		return false
	}
	defer g.unlock()
	n, holders := g.node, topology.ListHolders(s.view.Groups[g.index])
	if !r.hasProof() || !s.hasAssignment(n.getView(), g) || !slices.Contains(holders, n.self.name) {
		return false
	}
	voucherIncarnation := n.sender.Incarnation
	if n.continuity.isAttested.Load() {
		voucherIncarnation = 0
	}
	highestTerm, canResume := findResumeTerm(holders, s.responses, g.index, voucherIncarnation)
	if canResume {
		r.admitVoter(highestTerm, position{}, "resumed with a majority")
	}
	return canResume
}

// explainMissingProof completes the error of an incomplete survey.
func (g *Group) explainMissingProof(err error) error {
	if getAssignment(g.node.GetTopology(), g.index).GetMoving() {
		return fmt.Errorf("%w; group %d is moving: start that server, or run 'blindfs cluster force-rejoin' if it is lost", err, g.index)
	}
	if c := &g.node.continuity; c.isAttested.Load() || c.isConfirmed.Load() {
		return fmt.Errorf("%w; no majority is known to have current disks: start that server, or run 'blindfs cluster resume'", err)
	}
	return fmt.Errorf("%w; nothing proves that this disk is current: start that server, or run 'blindfs cluster resume'", err)
}

// handleResume takes an operator's attestation that the disk was not restored, unless a witness knows better.
func (n *Node) handleResume(ctx context.Context, _ rpc.Peer, request *wire.ResumeRequest) (*wire.Empty, error) {
	// An empty disk catches up from the others once they have resumed.
	if !n.membership.isInitialized.Load() || n.GetClusterID() == 0 || len(n.listRejoiningGroups(n.getView())) == 0 {
		return &wire.Empty{}, nil
	}
	if err := n.checkAttestation(ctx); err != nil || request.CheckOnly {
		return &wire.Empty{}, err
	}
	n.logger.Warn("an operator attested that the disk is current")
	n.continuity.isAttested.Store(true)
	n.rejoin.wake.notify()
	return &wire.Empty{}, nil
}

// checkAttestation also makes the claims that keep a copy of this disk from resuming later.
func (n *Node) checkAttestation(ctx context.Context) error {
	c := &n.continuity
	witnesses, err := n.config.ListWitnesses(n.Group(0))
	if recorded := c.file.Load().Witnesses; len(recorded) > 0 {
		witnesses = recorded
	} else if err != nil {
		return err
	}
	var peerAddresses []string
	for _, p := range n.getView().peerList {
		peerAddresses = append(peerAddresses, p.getAddress())
	}
	collectRecords := func(method claimMethod, addresses []string) witnessRecords {
		ctx, cancel := context.WithTimeout(ctx, n.ExtendTimeout(surveyTimeout, 2))
		defer cancel()
		return n.sendClaims(ctx, method, addresses, n.newClaim(), func(witnessRecords) bool { return false })
	}
	storageRecords := collectRecords(wire.ClaimAtStorage, witnesses)
	records := collectRecords(wire.ClaimAtMeta, peerAddresses)
	maps.Copy(records, storageRecords)
	// Only an incarnation that has rejoined registers a position. What later ones have logged on this disk says nothing of it.
	maps.DeleteFunc(records, func(_ string, record *wire.WitnessRecord) bool {
		return record.LastVoter == 0 || record.LastVoter == n.sender.Incarnation ||
			slices.Contains(c.lineage, record.LastVoter) && record.LastLogPosition <= c.rejoinedPosition
	})
	if source := fmt.Sprint("the witnesses at ", slices.Sorted(maps.Keys(records))); c.isTruncated || len(records) > 0 {
		if len(records) == 0 {
			source = "its own records"
		}
		return errcode.New(errcode.Conflict,
			"the disk of metadata server %s is older than what that server has written, according to %s: stop it, or start it on its newest disk", n.self.name, source)
	}
	if len(witnesses) > 0 && 2*len(storageRecords) <= len(witnesses) {
		return errcode.New(errcode.Unavailable, "only %d of the storage servers at %v answer, expected a majority: start them", len(storageRecords), witnesses)
	}
	return nil
}
