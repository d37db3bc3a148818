package bench

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

const (
	maxLatency            = time.Hour
	maxLoggedFailureCount = 10
)

// Figures summarizes a set of operations. The rates count those that succeeded; the latencies also
// include those that failed or were never started.
type Figures struct {
	OpsPerSecond   float64 `json:"ops_per_second"`
	BytesPerSecond float64 `json:"bytes_per_second"`
	P50            float64 `json:"p50_ms"`
	P99            float64 `json:"p99_ms"`
	P999           float64 `json:"p999_ms"`
	Max            float64 `json:"max_ms"`
	Errors         int64   `json:"errors"`
	WrongAnswers   int64   `json:"wrong_answers"`
	Operations     int64   `json:"operations"`
	// Backlog is the number of operations that an open loop scheduled but never started.
	Backlog int64 `json:"backlog"`
	// These average the traffic of a client during one of its successful operations.
	StepsPerOp     float64 `json:"steps_per_op"`
	MessagesPerOp  float64 `json:"messages_per_op"`
	WireBytesPerOp float64 `json:"wire_bytes_per_op"`
	// Phases divides the latency of the successful operations. A second of the timeline has none.
	Phases []PhaseFigures `json:"phases,omitempty"`
}

// Result is the outcome of a run. Its Errors and WrongAnswers cover all phases and operation types.
type Result struct {
	Figures
	ByType        map[string]Figures `json:"by_type"`
	Workload      string             `json:"workload"`
	ClientCount   int                `json:"clients"`
	Rate          float64            `json:"rate"`
	Seed          uint64             `json:"seed"`
	StartTime     time.Time          `json:"start_time"`
	Seconds       float64            `json:"seconds"`
	VerifiedBytes int64              `json:"verified_bytes"`
	// ServerLoadPerOp divides all that the cluster served during the measurement by Operations, for each method.
	ServerLoadPerOp map[string]MethodLoad `json:"server_load_per_op,omitempty"`
	// CPUMicrosecondsPerOp does the same for the CPU time of each role. That of the clients is this process's, with its verification.
	CPUMicrosecondsPerOp map[string]float64 `json:"cpu_us_per_op,omitempty"`
	// Timeline has the top-level figures of the operations that ended in each second after StartTime.
	Timeline []Figures `json:"timeline,omitempty"`
}

// accumulator collects the Figures of a set of operations.
type accumulator struct {
	counts    Figures
	byteCount int64
	traffic   rpc.Traffic
	latencies *hdrhistogram.Histogram // in microseconds
	phases    phaseAccumulator
}

func getMilliseconds(microseconds *hdrhistogram.Histogram, percentile float64) float64 {
	return float64(microseconds.ValueAtPercentile(percentile)) / 1000
}

func newAccumulator() *accumulator {
	return &accumulator{latencies: hdrhistogram.New(1, maxLatency.Microseconds(), 3)}
}

func (a *accumulator) getFigures(elapsed time.Duration) Figures {
	figures := a.counts
	figures.OpsPerSecond = float64(figures.Operations) / elapsed.Seconds()
	figures.BytesPerSecond = float64(a.byteCount) / elapsed.Seconds()
	figures.P50, figures.P99, figures.P999 = getMilliseconds(a.latencies, 50), getMilliseconds(a.latencies, 99), getMilliseconds(a.latencies, 99.9)
	figures.Phases = a.phases.getFigures()
	figures.Max = float64(a.latencies.Max()) / 1000
	getAverage := func(total int64) float64 { return float64(total) / float64(max(figures.Operations, 1)) }
	figures.StepsPerOp, figures.MessagesPerOp = getAverage(a.traffic.StepCount), getAverage(a.traffic.MessageCount)
	figures.WireBytesPerOp = getAverage(a.traffic.ByteCount)
	return figures
}

// sample is an increment to an accumulator.
type sample struct {
	operations, errors, wrongAnswers, backlog, byteCount int64

	traffic    rpc.Traffic
	phases     *phaseTimes
	hasLatency bool
	latency    time.Duration
}

func (a *accumulator) add(s sample) {
	a.counts.Operations += s.operations
	a.counts.Errors += s.errors
	a.counts.WrongAnswers += s.wrongAnswers
	a.counts.Backlog += s.backlog
	a.byteCount += s.byteCount
	a.traffic = a.traffic.Add(s.traffic)
	if s.phases != nil {
		a.phases.add(s.phases)
	}
	if s.hasLatency {
		_ = a.latencies.RecordValue(min(s.latency, maxLatency).Microseconds()) // The value is in range.
	}
}

// recorder collects the results of all workers. It is safe for concurrent use.
type recorder struct {
	excludesReads bool

	mutex         sync.Mutex
	log           io.Writer
	isMeasuring   bool
	start         time.Time
	elapsed       time.Duration
	total         *accumulator
	byType        map[operationType]*accumulator
	currentSecond *accumulator
	timeline      []Figures
	verifiedBytes int64
}

func newRecorder(log io.Writer, excludesReads bool) *recorder {
	return &recorder{
		log: log, excludesReads: excludesReads,
		total: newAccumulator(), currentSecond: newAccumulator(), byType: map[operationType]*accumulator{},
	}
}

func (r *recorder) logf(message string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fmt.Fprintf(r.log, message+"\n", arguments...)
}

func (r *recorder) startMeasurement() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isMeasuring, r.start = true, time.Now()
}

func (r *recorder) stopMeasurement(duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isMeasuring, r.elapsed = false, max(duration, time.Since(r.start))
	r.advanceTimeline(r.elapsed + time.Second - 1)
}

// advanceTimeline completes the seconds that end by elapsed. The caller holds the mutex.
func (r *recorder) advanceTimeline(elapsed time.Duration) {
	for len(r.timeline) < int(elapsed/time.Second) {
		r.timeline = append(r.timeline, r.currentSecond.getFigures(time.Second))
		r.currentSecond.latencies.Reset()
		*r.currentSecond = accumulator{latencies: r.currentSecond.latencies}
	}
}

func (r *recorder) addOperation(kind operationType, scheduled time.Time, byteCount int, traffic rpc.Traffic, phases *phaseTimes, err error) {
	s := sample{hasLatency: true, latency: time.Since(scheduled)}
	switch {
	case err == nil:
		s.operations, s.byteCount, s.traffic, s.phases = 1, int64(byteCount), traffic, phases
	case isWrongAnswer(err):
		s.wrongAnswers = 1
	default:
		s.errors = 1
	}
	r.add(kind, s, err)
}

// addBacklog records an operation that was never started, with the time that it has waited.
func (r *recorder) addBacklog(kind operationType, scheduled time.Time) {
	r.add(kind, sample{backlog: 1, hasLatency: true, latency: time.Since(scheduled)}, nil)
}

func (r *recorder) addWrongAnswer(kind operationType, err error) {
	r.add(kind, sample{wrongAnswers: 1}, err)
}

func (r *recorder) addVerifiedBytes(byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.verifiedBytes += byteCount
}

func (r *recorder) add(kind operationType, s sample, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if s.errors > 0 && r.total.counts.Errors < maxLoggedFailureCount ||
		s.wrongAnswers > 0 && r.total.counts.WrongAnswers < maxLoggedFailureCount {
		fmt.Fprintf(r.log, "%s: %v\n", kind, err)
	}
	failures := sample{errors: s.errors, wrongAnswers: s.wrongAnswers}
	if !r.isMeasuring {
		s = failures
	}
	if r.byType[kind] == nil {
		r.byType[kind] = newAccumulator()
	}
	r.byType[kind].add(s)
	if r.excludesReads && kind == typeRead {
		s = failures
	}
	r.total.add(s)
	if r.isMeasuring {
		r.advanceTimeline(time.Since(r.start))
		s.phases = nil
		r.currentSecond.add(s)
	}
}

func (r *recorder) getResult(config *Config, load *Load) *Result {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := &Result{
		Figures: r.total.getFigures(r.elapsed), ByType: map[string]Figures{}, ServerLoadPerOp: map[string]MethodLoad{}, CPUMicrosecondsPerOp: map[string]float64{},
		Workload: config.Workload, ClientCount: config.ClientCount, Rate: config.Rate, Seed: config.Seed,
		StartTime: r.start, Seconds: r.elapsed.Seconds(), VerifiedBytes: r.verifiedBytes,
	}
	for kind, figures := range r.byType {
		result.ByType[string(kind)] = figures.getFigures(r.elapsed)
	}
	operationCount := float64(max(result.Operations, 1))
	for role, cpuTime := range load.CPUTimes {
		result.CPUMicrosecondsPerOp[role] = float64(cpuTime.Microseconds()) / operationCount
	}
	for name, total := range load.Methods {
		result.ServerLoadPerOp[name] = MethodLoad{total.Requests / operationCount, total.Bytes / operationCount}
	}
	if config.Timeline {
		result.Timeline = r.timeline
	}
	return result
}
