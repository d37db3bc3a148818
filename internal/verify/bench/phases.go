package bench

import (
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// phase is a part of an operation's latency. A request starts its phase, which lasts until the next request of another one. So
// it includes the client's work on the response.
type phase int

const (
	// phaseSchedule is the wait of an open loop behind earlier operations, and for the load generator's CPUs.
	phaseSchedule phase = iota
	// phaseLocal precedes the first request.
	phaseLocal
	phaseHandshake
	phaseLookup
	phaseGet
	phasePut
	phaseCommit
	// phaseQueue is the wait for a combiner, or for the file's lease.
	phaseQueue
	// phaseConflict has the puts and commits of attempts that did not apply.
	phaseConflict
	phaseNames
	phaseCount
)

var phaseLabels = [phaseCount]string{"schedule", "local", "handshake", "lookup", "get", "put", "commit", "queue", "conflict", "names"}

// phasesByMethod lacks the methods that run in the background.
var phasesByMethod = map[string]phase{
	wire.Lookup.Name(): phaseLookup, wire.Get.Name(): phaseGet, wire.Put.Name(): phasePut, wire.Commit.Name(): phaseCommit,
	wire.Submit.Name(): phaseQueue, wire.ChangeNamespace.Name(): phaseNames, wire.ResolveNames.Name(): phaseNames,
}

// phaseTimes add up to an operation's latency.
type phaseTimes [phaseCount]time.Duration

// phaseTimer is the rpc.Tracer of a client with one operation in flight.
type phaseTimer struct {
	mutex sync.Mutex
	times phaseTimes
	// current began at startTime. The handshakes of its requests have delayed it until handshakeEndTime, or that is startTime.
	current                     phase
	startTime, handshakeEndTime time.Time
}

func (t *phaseTimer) startOperation(scheduled time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.times, t.current, t.startTime, t.handshakeEndTime = phaseTimes{phaseSchedule: now.Sub(scheduled)}, phaseLocal, now, now
}

func (t *phaseTimer) endOperation() phaseTimes {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startPhaseLocked(phaseLocal)
	return t.times
}

func (t *phaseTimer) startPhaseLocked(next phase) {
	now := time.Now()
	t.times[phaseHandshake] += t.handshakeEndTime.Sub(t.startTime)
	t.times[t.current] += now.Sub(t.handshakeEndTime)
	t.current, t.startTime, t.handshakeEndTime = next, now, now
}

// RecordRequest implements rpc.Tracer.
func (t *phaseTimer) RecordRequest(methodName string) {
	next, isPhase := phasesByMethod[methodName]
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !isPhase || next == t.current {
		return
	}
	isRetry := t.current == phaseCommit && (next == phaseLookup || next == phaseQueue)
	if t.startPhaseLocked(next); isRetry {
		t.times[phaseConflict] += t.times[phasePut] + t.times[phaseCommit]
		t.times[phasePut], t.times[phaseCommit] = 0, 0
	}
}

// RecordHandshakeWait implements rpc.Tracer. A request that is answered after its phase has delayed nothing.
func (t *phaseTimer) RecordHandshakeWait(methodName string, sendTime, handshakeEndTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if own, isPhase := phasesByMethod[methodName]; isPhase && own == t.current && !sendTime.Before(t.startTime) && handshakeEndTime.After(t.handshakeEndTime) {
		t.handshakeEndTime = handshakeEndTime
	}
}

// PhaseFigures describes one phase of a set of successful operations.
type PhaseFigures struct {
	Name string `json:"name"`
	// Fraction is the share of the operations that have the phase. P50 and P99 are its durations in those.
	Fraction float64 `json:"fraction"`
	P50      float64 `json:"p50_ms"`
	P99      float64 `json:"p99_ms"`
	// Mean is over all operations, and TailMean over about the slowest 1%. So each adds up to the mean latency of those.
	Mean     float64 `json:"mean_ms"`
	TailMean float64 `json:"tail_mean_ms"`
}

// phaseSums has the totals of some operations.
type phaseSums struct {
	operationCount int64
	times          phaseTimes
}

func (s *phaseSums) add(operationCount int64, times *phaseTimes) {
	s.operationCount += operationCount
	for index, duration := range times {
		s.times[index] += duration
	}
}

func (s *phaseSums) getMeanMilliseconds(index phase) float64 {
	return s.times[index].Seconds() * 1000 / float64(s.operationCount)
}

// phaseAccumulator collects PhaseFigures. Its zero value is empty.
type phaseAccumulator struct {
	durations [phaseCount]*hdrhistogram.Histogram // in microseconds
	// sumsByLatency has a key for each 2 to 3% of latency.
	sumsByLatency map[time.Duration]*phaseSums
}

func (a *phaseAccumulator) add(times *phaseTimes) {
	var latency time.Duration
	for index, duration := range times {
		if latency += duration; duration == 0 {
			continue
		}
		if a.durations[index] == nil {
			a.durations[index] = hdrhistogram.New(1, maxLatency.Microseconds(), 2)
		}
		_ = a.durations[index].RecordValue(min(duration, maxLatency).Microseconds()) // The value is in range.
	}
	key := latency.Truncate(1 << max(bits.Len64(uint64(latency))-6, 0))
	if a.sumsByLatency[key] == nil {
		if a.sumsByLatency == nil {
			a.sumsByLatency = map[time.Duration]*phaseSums{}
		}
		a.sumsByLatency[key] = new(phaseSums)
	}
	a.sumsByLatency[key].add(1, times)
}

// getFigures leaves out the phases that no operation had.
func (a *phaseAccumulator) getFigures() (figures []PhaseFigures) {
	var total, tail phaseSums
	for _, sums := range a.sumsByLatency {
		total.add(sums.operationCount, &sums.times)
	}
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(a.sumsByLatency))) {
		if sums := a.sumsByLatency[key]; 100*tail.operationCount < total.operationCount {
			tail.add(sums.operationCount, &sums.times)
		}
	}
	for index, durations := range a.durations {
		if durations != nil {
			figures = append(figures, PhaseFigures{
				Name: phaseLabels[index], Fraction: float64(durations.TotalCount()) / float64(total.operationCount),
				P50: getMilliseconds(durations, 50), P99: getMilliseconds(durations, 99),
				Mean: total.getMeanMilliseconds(phase(index)), TailMean: tail.getMeanMilliseconds(phase(index)),
			})
		}
	}
	return figures
}
