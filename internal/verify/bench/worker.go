package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// drainTimeout is how long an open loop may work off its backlog after the end of a phase.
	drainTimeout = time.Second
	// errorDelay keeps a closed loop whose operations fail at once from spinning. In an open loop it
	// would count as the latency of later operations.
	errorDelay = 100 * time.Millisecond
)

// worker is one client. It has one operation in flight.
type worker struct {
	run    *run
	volume Volume
	close  func()
	random *rand.Rand
	buffer []byte
	phases phaseTimer

	operationCount int          // starts at the client's index, so that the clients' reads are staggered
	files          []*largeFile // those it writes, the most popular first
	fileRanks      rand.Source
	allFileRanks   rand.Source
	blockRanks     rand.Source
	logRanks       rand.Source
	offset         int64 // of the next sequential operation, or the end of the data that truncates have left
	smallFiles     *smallFileSet
}

func newWorker(ctx context.Context, r *run, index int) (*worker, error) {
	volume, closeVolume, err := r.Connect(ctx, r.getCacheBytes())
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(r.Seed, uint64(index)))
	w := &worker{run: r, volume: volume, close: closeVolume, random: random, operationCount: index}
	volume.SetTracer(&w.phases)
	return w, nil
}

// openFiles opens each file that the worker may write.
func (w *worker) openFiles(ctx context.Context) error {
	for _, file := range w.files {
		if err := w.volume.OpenForWriting(ctx, file.path); err != nil {
			return err
		}
	}
	for _, log := range w.run.logs {
		if err := w.volume.OpenForWriting(ctx, log.path); err != nil {
			return err
		}
	}
	return nil
}

// getBuffer returns size bytes that are valid until the next call.
func (w *worker) getBuffer(size int) []byte {
	if cap(w.buffer) < size {
		w.buffer = make([]byte, max(size, maxSmallFileSize))
	}
	return w.buffer[:size]
}

func (w *worker) newPattern() pattern { return pattern(w.random.Uint64() | 1) }

// chooseBetween returns a uniformly distributed value from low to high, both included.
func (w *worker) chooseBetween(low, high int) int { return low + w.random.IntN(high-low+1) }

// runPhase runs all workers for duration and waits for their last operations.
func (r *run) runPhase(ctx context.Context, duration time.Duration) {
	start := time.Now()
	var group sync.WaitGroup
	for _, w := range r.workers {
		if r.Rate == 0 {
			group.Go(func() { w.runClosedLoop(ctx, start.Add(duration)) })
		} else {
			group.Go(func() { w.runOpenLoop(ctx, start, start.Add(duration)) })
		}
	}
	group.Wait()
}

func (w *worker) runClosedLoop(ctx context.Context, end time.Time) {
	for now := time.Now(); now.Before(end) && ctx.Err() == nil; now = time.Now() {
		w.execute(ctx, w.chooseOperation(), now)
	}
}

// runOpenLoop starts operations at a fixed interval with a random phase. A late operation's latency
// includes its wait. One that cannot start within drainTimeout after end is recorded as backlog.
func (w *worker) runOpenLoop(ctx context.Context, start, end time.Time) {
	rate := w.run.Rate / float64(w.run.ClientCount)
	if w.run.workload.excludesReads {
		rate *= float64(mutationsPerRead+1) / mutationsPerRead
	}
	for position := w.random.Float64(); ; position++ {
		scheduled := start.Add(time.Duration(position / rate * float64(time.Second)))
		if !scheduled.Before(end) || !sleepUntil(ctx, scheduled) {
			return
		}
		if next := w.chooseOperation(); time.Since(end) < drainTimeout {
			w.execute(ctx, next, scheduled)
		} else {
			w.run.recorder.addBacklog(next.operationType, scheduled)
		}
	}
}

func (w *worker) chooseOperation() operation {
	w.operationCount++
	return w.run.workload.chooseOperation(w)
}

func (w *worker) execute(ctx context.Context, next operation, scheduled time.Time) {
	traffic := w.volume.GetTraffic()
	w.phases.startOperation(scheduled)
	byteCount, err := next.execute(w, ctx)
	phases := w.phases.endOperation()
	if ctx.Err() != nil {
		return
	}
	w.run.recorder.addOperation(next.operationType, scheduled, byteCount, w.volume.GetTraffic().Sub(traffic), &phases, err)
	if err != nil && w.run.Rate == 0 {
		sleepUntil(ctx, time.Now().Add(errorDelay))
	}
}

// sleepUntil returns true at deadline, or false once ctx has ended.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	const step = 50 * time.Millisecond // A select on ctx would make all workers contend for one channel.
	for ctx.Err() == nil {
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return true
		}
		time.Sleep(min(remaining, step))
	}
	return false
}
