package history

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/bits-and-blooms/bitset"
)

// event is an operation that may have taken effect.
type event struct {
	*Operation
	// index is the position in the order of calls.
	index uint
	// deadline is the latest time at which it can have taken effect.
	deadline int64
	// predecessors must be applied first: the same client's last successful operation, and those of rule 3.
	predecessors []*event
	// erasedMarkers are the markers that this mutation would overwrite or truncate.
	erasedMarkers []*marker
	// likelyOffset is where a read found the data of an append with an unknown outcome, or -1.
	likelyOffset int64
}

// model is the Porcupine model of one file: contents.apply, plus three rules that prune the search. A
// rule only ever refuses a step, so none can make a wrong history pass.
//
//  1. A read or stat that may come next and matches the contents does come next. It changes nothing,
//     so any linearization can be reordered to obey this.
//  2. The size may not change while a pending operation has observed it, unless pending operations
//     could bring that size back in time.
//  3. A mutation may not erase a marker that a pending read has returned. If it must precede that read,
//     it therefore precedes the marker's source too.
type model struct {
	// operations includes those that have not taken effect, which are no events.
	operations []*Operation
	events     []*event
	// observers and producers index events by getObservedSize and getResultingSize. Observers are in order
	// of their deadlines.
	observers, producers map[int64][]*event
	unknownAppends       []*event
	unknownCount         int

	// remainingStates bounds the search.
	remainingStates int
	// deepest is the state with the most successful operations behind it.
	deepest *state
}

// state is a node of the search.
type state struct {
	contents contents
	applied  *bitset.BitSet
	// pendingCount is the number of successful operations that are not yet applied.
	pendingCount int
	// unknownBudget is the number of operations with an unknown outcome that may still take effect.
	unknownBudget int
	// forced is the step that rule 1 demands, or nil.
	forced *event
	// lastEvent has led from previous to this state. Both are nil in the initial state.
	previous  *state
	lastEvent *event
}

func newModel(operations []*Operation, clockSkew time.Duration, maxStates int) *model {
	m := &model{operations: operations, observers: map[int64][]*event{}, producers: map[int64][]*event{}, remainingStates: maxStates}
	slices.SortStableFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.CallTime, b.CallTime) })
	lastByClient := map[string]*event{}
	for _, operation := range operations {
		e := &event{Operation: operation, index: uint(len(m.events)), deadline: operation.ReturnTime + int64(clockSkew), likelyOffset: -1}
		if last := lastByClient[e.Client]; last != nil && last.ReturnTime < e.CallTime {
			e.predecessors = []*event{last}
		}
		switch {
		case e.Outcome == Succeeded:
			if lastByClient[e.Client] = e; e.IsOffsetUnknown {
				m.unknownAppends = append(m.unknownAppends, e)
			}
		case !e.isRelevant():
			continue
		default:
			e.deadline = math.MaxInt64
			m.unknownCount++
			if e.Kind == Append {
				e.likelyOffset = findPayload(operations, e.Data)
				m.unknownAppends = append(m.unknownAppends, e)
			}
		}
		if size, isKnown := e.getObservedSize(); isKnown {
			m.observers[size] = append(m.observers[size], e)
		}
		if size, isKnown := e.getResultingSize(); isKnown {
			m.producers[size] = append(m.producers[size], e)
		}
		m.events = append(m.events, e)
	}
	for _, observers := range m.observers {
		slices.SortFunc(observers, func(a, b *event) int { return cmp.Compare(a.deadline, b.deadline) })
	}
	addMarkers(m.events)
	return m
}

// findPayload returns the offset at which a read returned payload, or -1.
func findPayload(operations []*Operation, payload []byte) int64 {
	for _, operation := range operations {
		if operation.Kind != Read {
			continue
		}
		if position := bytes.Index(operation.Data, payload); position >= 0 {
			return operation.Offset + int64(position)
		}
	}
	return -1
}

// search reports whether a linearization exists in which at most unknownBudget operations with an
// unknown outcome take effect. An append at its likelyOffset is not counted.
func (m *model) search(unknownBudget int) bool {
	operations := make([]porcupine.Operation, len(m.events))
	for index, e := range m.events {
		operations[index] = porcupine.Operation{Input: e, Call: e.CallTime, Return: e.deadline}
	}
	initial := &state{applied: bitset.New(uint(len(m.events))), pendingCount: len(m.events) - m.unknownCount, unknownBudget: unknownBudget}
	initial.forced, m.deepest = m.findForcedStep(initial), initial
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return initial },
		Step: func(current, input, _ any) (bool, any) {
			next := m.applyEvent(current.(*state), input.(*event))
			return next != nil, next
		},
		// Porcupine compares only states with the same applied operations.
		Equal: func(a, b any) bool {
			return a.(*state).unknownBudget == b.(*state).unknownBudget && a.(*state).contents.equals(b.(*state).contents)
		},
		Hash: func(s any) uint64 { return s.(*state).contents.getHash() },
	}, operations)
}

// applyEvent returns the state after e, or nil if e cannot come next.
func (m *model) applyEvent(current *state, e *event) *state {
	if current.pendingCount == 0 {
		return current // The remaining operations have unknown outcomes and never took effect.
	}
	if m.remainingStates <= 0 || current.forced != nil && current.forced != e || !current.isReady(e) {
		return nil
	}
	next := *current
	next.previous, next.lastEvent = current, e
	if e.Outcome == Succeeded {
		next.pendingCount--
	} else if e.likelyOffset != current.contents.size {
		next.unknownBudget--
	}
	if next.unknownBudget < 0 {
		return nil
	}
	var isLegal bool
	if next.contents, isLegal = current.contents.apply(e.Operation); !isLegal {
		return nil
	}
	next.applied = current.applied.Clone().Set(e.index)
	if next.contents.size != current.contents.size && !m.canRestoreSize(&next, current.contents.size) {
		return nil
	}
	next.forced = m.findForcedStep(&next)
	m.remainingStates--
	if next.pendingCount < m.deepest.pendingCount {
		m.deepest = &next
	}
	return &next
}

func (s *state) isApplied(e *event) bool { return s.applied.Test(e.index) }

// isReady reports whether the predecessors of e are applied, and e erases no marker that is still needed.
func (s *state) isReady(e *event) bool {
	return !slices.ContainsFunc(e.predecessors, func(predecessor *event) bool { return !s.isApplied(predecessor) }) &&
		!slices.ContainsFunc(e.erasedMarkers, func(m *marker) bool { return s.isApplied(m.source) && !s.applied.IsSuperSet(m.readers) })
}

// getCandidates returns the pending events that no other pending event precedes in real time.
func (m *model) getCandidates(s *state) (candidates []*event) {
	deadline := int64(math.MaxInt64)
	for index, ok := s.applied.NextClear(0); ok && m.events[index].CallTime <= deadline; index, ok = s.applied.NextClear(index + 1) {
		candidates, deadline = append(candidates, m.events[index]), min(deadline, m.events[index].deadline)
	}
	return candidates
}

func (m *model) findForcedStep(s *state) *event {
	for _, e := range m.getCandidates(s) {
		if !e.Kind.IsMutation() && s.isReady(e) {
			if _, isLegal := s.contents.apply(e.Operation); isLegal {
				return e
			}
		}
	}
	return nil
}

// canRestoreSize reports whether pending operations might bring size back for each pending observer of
// it. Each append needs it anew. It errs only toward true.
func (m *model) canRestoreSize(s *state, size int64) bool {
	appendCount := 0
	for _, observer := range m.observers[size] {
		if s.isApplied(observer) {
			continue
		}
		if observer.Kind == Append && len(observer.Data) > 0 {
			appendCount++
		}
		producerCount := 0
		for _, producer := range m.producers[size] {
			if s.isAvailable(producer, observer.deadline) {
				producerCount++
			}
		}
		if producerCount < max(1, appendCount) && !m.canAppendUpTo(s, size, observer.deadline) {
			return false
		}
	}
	return true
}

func (s *state) isAvailable(e *event, deadline int64) bool {
	return !s.isApplied(e) && e.CallTime <= deadline
}

// canAppendUpTo reports whether appends with an unknown outcome or offset might give the file the size by deadline.
func (m *model) canAppendUpTo(s *state, size, deadline int64) bool {
	isAvailable := func(e *event) bool { return s.isAvailable(e, deadline) }
	// costs maps each size from which those appends lead to size to the least budget that they take.
	costs := map[int64]int{size: 0}
	for _, e := range m.unknownAppends {
		if !isAvailable(e) {
			continue
		}
		for end, cost := range maps.Clone(costs) {
			start := end - int64(len(e.Data))
			if e.Outcome == Unknown && e.likelyOffset != start {
				cost++
			}
			if least, ok := costs[start]; start < 0 || cost > s.unknownBudget || ok && cost >= least {
				continue
			}
			if costs[start] = cost; start == s.contents.size || slices.ContainsFunc(m.producers[start], isAvailable) {
				return true
			}
		}
	}
	return false
}
