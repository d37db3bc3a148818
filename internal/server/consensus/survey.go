package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// survey is one round of requests.
type survey struct {
	// view is what this server knew before it sent them.
	view *membershipView
	// isOfAllPeers is set if an operator had declared servers lost, so that every peer was asked.
	isOfAllPeers bool
	// responses and failures are by name. A lost member that gave no response is in neither.
	responses map[string]*wire.SurveyResponse
	failures  map[string]error
}

// checkComplete returns the failures of the holders of g.
func (s survey) checkComplete(g *Group) error {
	var failures []error
	for _, name := range topology.ListHolders(getAssignment(s.view.Topology, g.index)) {
		failures = append(failures, s.failures[name])
	}
	return errors.Join(failures...)
}

// isConsistent reports whether all holders of g ran at once at some moment between two surveys.
// Otherwise an entry could move between restarting servers and be missing from every response.
func (s survey) isConsistent(next survey, g *Group) bool {
	return s.view != nil && s.hasAssignment(next.view, g) && s.checkComplete(g) == nil &&
		!slices.ContainsFunc(topology.ListHolders(next.view.Groups[g.index]), func(name string) bool {
			return s.responses[name].GetIncarnation() != next.responses[name].GetIncarnation()
		})
}

// hasAssignment reports whether the survey began with the assignment that g has in view.
func (s survey) hasAssignment(view *membershipView, g *Group) bool {
	assignment := getAssignment(s.view.Topology, g.index)
	return assignment != nil && assignment.Version == view.Groups[g.index].Version
}

// surveyPeers asks the holders of groups for their reports, and each leader among them for a barrier. For group 0 it
// asks every peer, because the holders that this server knows may be gone. So it does for a recovery.
func (n *Node) surveyPeers(view *membershipView, groups []*Group) survey {
	ctx, cancel := context.WithTimeout(n.ctx, n.ExtendTimeout(surveyTimeout, surveyRoundTripCount))
	defer cancel()
	result := survey{view: view, responses: map[string]*wire.SurveyResponse{}, failures: map[string]error{}}
	result.isOfAllPeers = len(n.listLostMembers()) > 0
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, p := range view.peerList {
		if !result.isOfAllPeers && !slices.ContainsFunc(groups, func(g *Group) bool { return g.index == 0 || topology.IsHolder(view.Groups[g.index], p.name) }) {
			continue
		}
		calls.Go(func() {
			response, err := n.surveyPeer(ctx, view, p)
			for _, g := range groups {
				if err == nil && response.Groups[g.index].Leader {
					calls.Go(func() { g.rejoiner.requestBarrier(ctx, p) })
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				result.responses[p.name] = response
			} else if !n.isLost(p.name) {
				result.failures[p.name] = fmt.Errorf("no report from metadata server %s: %w", p.name, err)
			}
		})
	}
	calls.Wait()
	return result
}

func (n *Node) surveyPeer(ctx context.Context, view *membershipView, p *peer) (*wire.SurveyResponse, error) {
	request := &wire.SurveyRequest{Sender: n.sender, Topology: view.stored, Lineage: n.continuity.lineage}
	response, err := wire.Survey.Call(ctx, n.config.Pool, p.getAddress(), request)
	if err != nil {
		return nil, err
	}
	if err := n.checkPeerIdentity(p.name, response.ClusterId, response.SettingsDigest); err != nil {
		return nil, err
	}
	if isDiscardedBy(view.stored, response.Topology) {
		n.adoptTopology(response.Topology)
		return nil, n.newStoppedError()
	}
	if response.Name != p.name || len(response.Groups) < len(view.Groups) || len(response.Groups) > max(len(view.Groups), len(response.Topology.GetGroups())) {
		return nil, errcode.New(errcode.InvalidArgument, "the server at %s is %q with %d groups, expected %q with %d",
			p.getAddress(), response.Name, len(response.Groups), p.name, len(view.Groups))
	}
	if response.Layout != n.config.Layout {
		return nil, errcode.New(errcode.InvalidArgument, "its layout is %q, but this server's is %q", response.Layout, n.config.Layout)
	}
	n.adoptTopology(response.Topology)
	return response, n.checkLineage(p.name, response.Topology)
}

func (n *Node) handleSurvey(_ context.Context, caller rpc.Peer, request *wire.SurveyRequest) (*wire.SurveyResponse, error) {
	response := &wire.SurveyResponse{Name: n.self.name, Layout: n.config.Layout, Incarnation: n.sender.Incarnation}
	response.FeatureLevel = n.sender.FeatureLevel
	n.recordUnknownPeer(caller.Name, request.Sender)
	if err := n.checkPeerIdentity(caller.Name, request.Sender.GetClusterId(), request.Sender.GetSettingsDigest()); err != nil {
		return nil, err
	}
	response.ClusterId, response.SettingsDigest = n.sender.ClusterId, n.sender.SettingsDigest
	if stored := n.getView().stored; isDiscardedBy(request.Topology, stored) {
		response.Topology = stored // It stops the caller, whose admission may be lost too.
		return response, nil
	}
	if n.findMember(caller.Name) != nil {
		n.adoptTopology(request.Topology)
	}
	from, err := n.identifySender(caller, request.Sender)
	if err = cmp.Or(err, n.checkLineage(caller.Name, request.Topology)); err != nil {
		return nil, err
	}
	record, err := n.config.Memory.RecordClaim(n.newPeerClaim(from, request.Sender, request.Lineage))
	if err != nil {
		return nil, err
	}
	response.WitnessValue = record.Value
	for index := range n.GetTopology().Groups {
		g := n.Group(uint32(index))
		g.mutex.Lock()
		response.Groups = append(response.Groups, g.rejoiner.getReport())
		g.mutex.Unlock()
	}
	// The topology is read last, so that it explains any replica that was deleted before its report.
	response.Topology, response.RecordedVersion = n.getView().stored, n.membership.recordedVersion.Load()
	// The sender may be the server that this one's own survey waits for.
	if from.surveyingIncarnation.Swap(request.Sender.Incarnation) != request.Sender.Incarnation {
		n.rejoin.wake.notify()
		n.registerAtRestartedPeer(from)
	}
	return response, nil
}

func (r *rejoiner) getReport() *wire.GroupReport {
	g := r.group
	last := g.log.getLastPosition()
	return &wire.GroupReport{
		Term: g.term, LastIndex: last.index, LastTerm: last.term, Voters: g.configurator.lastConfiguration.voters,
		Leader: g.isLeader(), Candidate: g.softState.RaftState == raft.StateCandidate, Empty: r.isEmpty,
		Current: r.hasRejoined() || r.hasProof(), FollowsLeader: g.health.hasLeaderContact(),
	}
}

func getLastPosition(report *wire.GroupReport) position {
	return position{term: report.LastTerm, index: report.LastIndex}
}
