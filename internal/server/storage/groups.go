package storage

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// The backoff of a failing reconciliation doubles up to 16 retry intervals, or up to 128 if no
// peer has the missing blocks, since that rarely changes unless the map does.
const (
	maxRetryShift     = 4
	maxLostRetryShift = 7
)

// groupTable schedules the reconciliation of the groups that this server serves, and records what
// is known about each.
type groupTable struct {
	reconcileInterval time.Duration
	retryInterval     time.Duration

	mutex  failstop.Mutex
	states map[uint32]*groupState
	// leaving has the groups that are moving away. The value is set if one may hold garbage that no feed will name.
	leaving map[uint32]bool
}

type groupState struct {
	epoch  uint64
	moving bool
	// The group is reconciled if a pass has covered every gap in this server's knowledge of it.
	gapCount        uint64
	coveredGapCount uint64
	// outcome is that of the last pass that reached the end of the listings.
	outcome      passOutcome
	running      bool
	dueTime      time.Time
	failureCount int
	// hasDifferentDigest is set from a comparison of digests until the end of the listing that it causes.
	hasDifferentDigest bool
}

// pass is one reconciliation of a group.
type pass struct {
	group    uint32
	state    *groupState
	gapCount uint64
	// fenceEpoch is the group epoch that every listing must enforce; 0 unless the group is moving.
	fenceEpoch uint64
}

type passOutcome struct {
	fenceEpoch   uint64
	missingCount uint64
	// blocked is set if some missing block may exist on a peer.
	blocked bool
}

func (state *groupState) isReconciled() bool {
	return state.coveredGapCount == state.gapCount
}

// needsListing is true during a move, because only listings report the shards' fences.
func (state *groupState) needsListing() bool { return state.moving || state.hasDifferentDigest }

// applyAssignment adds and removes groups. Since a new map can mean that a peer has returned, it also
// ends the backoff of those that failed.
func (table *groupTable) applyAssignment(next *assignment) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	states, leaving := map[uint32]*groupState{}, map[uint32]bool{}
	for _, group := range next.heldGroups {
		state := table.states[group]
		if next.roles[group] != roleServing {
			hasGap, wasLeaving := table.leaving[group]
			leaving[group] = hasGap || !wasLeaving && (state == nil || !state.isReconciled())
			continue
		}
		if state == nil {
			state = &groupState{gapCount: 1}
		}
		if state.epoch != next.Groups[group].Epoch || state.failureCount > 0 {
			state.dueTime, state.failureCount = time.Time{}, 0
		}
		state.epoch, state.moving = next.Groups[group].Epoch, placement.IsMoving(next.Groups[group])
		states[group] = state
	}
	table.states, table.leaving = states, leaving
}

// markUnreconciled records that blocks of groups may be missing or leaked without further notice.
func (table *groupTable) markUnreconciled(groups ...uint32) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, group := range groups {
		if _, isLeaving := table.leaving[group]; isLeaving {
			table.leaving[group] = true
		}
		if state := table.states[group]; state != nil {
			state.gapCount++
			if state.failureCount == 0 {
				state.dueTime = time.Time{}
			}
		}
	}
}

// takeLeavingGroups returns the leaving groups that may hold garbage, and clears their marks.
func (table *groupTable) takeLeavingGroups() (groups []uint32) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for group, hasGap := range table.leaving {
		if hasGap {
			groups, table.leaving[group] = append(groups, group), false
		}
	}
	return groups
}

// startPasses claims the group that has been due the longest. Unless that needs a listing, it claims up to maxCount such
// groups, and returns them in ascending order.
func (table *groupTable) startPasses(maxCount int) (passes []pass, needsListing bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	now := time.Now()
	for group, state := range table.states {
		if !state.running && !state.dueTime.After(now) {
			passes = append(passes, pass{group: group, state: state, gapCount: state.gapCount})
		}
	}
	if len(passes) == 0 {
		return nil, false
	}
	oldest := slices.MinFunc(passes, func(a, b pass) int { return a.state.dueTime.Compare(b.state.dueTime) })
	if oldest.state.needsListing() {
		if oldest.state.running = true; oldest.state.moving {
			oldest.fenceEpoch = oldest.state.epoch
		}
		return []pass{oldest}, true
	}
	passes = slices.DeleteFunc(passes, func(due pass) bool { return due.state.needsListing() })
	slices.SortFunc(passes, func(a, b pass) int { return a.state.dueTime.Compare(b.state.dueTime) })
	passes = passes[:min(len(passes), maxCount)]
	for _, claimed := range passes {
		claimed.state.running = true
	}
	slices.SortFunc(passes, func(a, b pass) int { return cmp.Compare(a.group, b.group) })
	return passes, false
}

// requireListing ends a pass whose digests have differed, and leaves its group due.
func (table *groupTable) requireListing(finished pass) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	finished.state.running, finished.state.hasDifferentDigest = false, true
}

// finishPass records the outcome of a pass, unless it ended with err, and schedules the next.
func (table *groupTable) finishPass(finished pass, outcome passOutcome, err error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	state := finished.state
	state.running, state.hasDifferentDigest = false, false
	if err == nil {
		state.coveredGapCount, state.outcome = finished.gapCount, outcome
	}
	var delay time.Duration
	switch {
	case err != nil || outcome.blocked:
		delay = table.retryInterval << min(state.failureCount, maxRetryShift)
		state.failureCount++
	case !state.isReconciled() || (state.moving && outcome.fenceEpoch != state.epoch):
		state.failureCount = 0
	case outcome.missingCount > 0:
		delay = table.retryInterval << min(state.failureCount, maxLostRetryShift)
		state.failureCount++
	default:
		delay = table.reconcileInterval/2 + rand.N(table.reconcileInterval)
		state.failureCount = 0
	}
	state.dueTime = time.Now().Add(delay)
}

func (table *groupTable) listMoveReports() (reports []*wire.MoveReport) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for group, state := range table.states {
		if state.moving && state.outcome.fenceEpoch == state.epoch {
			reports = append(reports, &wire.MoveReport{Group: group, GroupEpoch: state.epoch, Blocked: state.outcome.blocked || !state.isReconciled()})
		}
	}
	return reports
}

// getStatus returns the status of group, without its fragment count.
func (table *groupTable) getStatus(group uint32) *wire.GroupStatus {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	status := &wire.GroupStatus{Group: group}
	if state := table.states[group]; state != nil {
		status.Reconciled, status.MissingCount = state.isReconciled(), state.outcome.missingCount
	}
	return status
}
