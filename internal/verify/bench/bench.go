// Package bench generates load on a cluster, measures it and verifies every answer.
//
// A run has five phases: connect and prefill, warm up, measure, verify through a fresh client, and
// delete. It works in a directory with a random name, so several processes can share a cluster. Each
// client calls the public SDK, and opens the files that it writes before the warm-up (sdk_volume.go).
//
// Written bytes are a function of a random seed and an offset (pattern.go), so the verifier stores
// seeds instead of data. It accepts whatever a linearizable file could return: concurrent operations
// may apply in either order, and one that failed may apply at any later time, or never.
package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Limits of a Config.
const (
	MaxClientCount = 10_000
	MaxRate        = 10_000_000
	MaxDataSize    = 1 << 44
)

// DefaultSharedFraction is the Config.SharedFraction of the documented workloads.
const DefaultSharedFraction = 0.05

const (
	// setupConcurrency bounds the parallelism of the phases that are not measured.
	setupConcurrency = 32
	// cleanupTimeout bounds the deletion of the files after an interrupted or failed run.
	cleanupTimeout = 15 * time.Second
	chunkSize      = 1 << 20
)

// Volume is one client's access to the files of a run, and the counters of that client and its cluster.
type Volume interface {
	Mkdir(ctx context.Context, path string) error
	WriteFile(ctx context.Context, path string, data []byte) error
	RemoveAll(ctx context.Context, path string) error
	GetSize(ctx context.Context, path string) (int64, error)
	// ReadAt returns no error at the end of the file.
	ReadAt(ctx context.Context, path string, buffer []byte, offset int64) (int, error)
	// OpenForWriting creates a missing file. The file stays open for the next three methods until the client closes.
	OpenForWriting(ctx context.Context, path string) error
	WriteAt(ctx context.Context, path string, data []byte, offset int64) error
	Append(ctx context.Context, path string, data []byte) (int64, error)
	Truncate(ctx context.Context, path string, length int64) error

	GetTraffic() rpc.Traffic
	SetTracer(tracer rpc.Tracer)
	GetCluster(ctx context.Context) (*wire.ClusterInfo, error)
	// ReadServerLoad returns the sum of all servers' counters.
	ReadServerLoad(ctx context.Context) (*Load, error)
}

// Config describes a run.
type Config struct {
	// Connect returns a client with its own session, connections and cache, and a function to close it.
	Connect     func(ctx context.Context, cacheBytes int64) (Volume, func(), error)
	Workload    string
	ClientCount int
	Warmup      time.Duration
	Duration    time.Duration
	// StartTime extends the warm-up until that time, so that several processes measure the same interval.
	StartTime time.Time
	// Rate is the offered operations per second (mutations, for "mixed"). Zero selects a closed loop.
	Rate float64
	Seed uint64
	// DataSize is the total size of the large files.
	DataSize int64
	// UniformOffsets makes all of a client's large files, and all their blocks, equally popular.
	UniformOffsets bool
	// SharedFraction is the fraction of the large files that have several writers.
	SharedFraction float64
	// DescriptorLimit is the number of file descriptors that the run may use. Zero selects the process's limit.
	DescriptorLimit uint64
	// Timeline adds the figures of each second to the result.
	Timeline bool
	// KeepFiles leaves the files of a completed run in the volume.
	KeepFiles bool
	// Log receives a line for each phase, and the first errors and wrong answers. It may be nil.
	Log io.Writer
	// OnMeasure, if not nil, is called before the measured phase; its result is called after it.
	OnMeasure func() (stop func())
}

// Validate returns an InvalidArgument error for the first field that is out of range.
func (config *Config) Validate() error {
	switch {
	case findWorkload(config.Workload) == nil:
		return errcode.New(errcode.InvalidArgument, "workload is %q, expected one of %s",
			config.Workload, strings.Join(ListWorkloads(), ", "))
	case config.ClientCount < 1 || config.ClientCount > MaxClientCount:
		return errcode.New(errcode.InvalidArgument, "client count is %d, expected 1 to %d", config.ClientCount, MaxClientCount)
	case config.Duration <= 0:
		return errcode.New(errcode.InvalidArgument, "duration is %v, expected a positive value", config.Duration)
	case config.Warmup < 0:
		return errcode.New(errcode.InvalidArgument, "warm-up is %v, expected 0 or more", config.Warmup)
	case config.Rate != 0 && (!(config.Rate >= 1) || config.Rate > MaxRate):
		return errcode.New(errcode.InvalidArgument, "rate is %v, expected 1 to %d, or 0 for a closed loop", config.Rate, MaxRate)
	case !(config.SharedFraction >= 0 && config.SharedFraction <= 1):
		return errcode.New(errcode.InvalidArgument, "shared fraction is %v, expected 0 to 1", config.SharedFraction)
	case config.DataSize < 1 || config.DataSize > MaxDataSize:
		return errcode.New(errcode.InvalidArgument, "data size is %d, expected 1 to %d", config.DataSize, int64(MaxDataSize))
	}
	return nil
}

// getCacheBytes returns the cache size of one client: a sixteenth of its share of the data.
func (config *Config) getCacheBytes() int64 {
	return min(max(config.DataSize/int64(config.ClientCount)/16, 16<<10), 8<<20)
}

// run is the state of one call to Run.
type run struct {
	Config
	workload  *workload
	recorder  *recorder
	directory string
	workers   []*worker
	files     []*largeFile
	logs      []*sharedLog
	rotation  rotationTimer
	// load is the total of the measured phase.
	load *Load
}

// Run executes a benchmark. Failed operations and wrong answers are counted in the result. An error
// means that a phase could not complete; if that phase follows the measurement, the result is valid too.
func Run(ctx context.Context, config Config) (result *Result, err error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if config.Log == nil {
		config.Log = io.Discard
	}
	r := &run{Config: config, workload: findWorkload(config.Workload)}
	r.recorder = newRecorder(config.Log, r.workload.excludesReads)

	control, closeControl, err := r.Connect(ctx, r.getCacheBytes())
	if err != nil {
		return nil, err
	}
	defer closeControl()
	cluster, err := control.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.checkDescriptorLimit(cluster); err != nil {
		return nil, err
	}
	r.directory = "/bench-" + rand.Text()
	if err := control.Mkdir(ctx, r.directory); err != nil {
		return nil, fmt.Errorf("create directory %s: %w", r.directory, err)
	}
	defer func() {
		if err != nil {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
			defer cancel()
		} else if r.KeepFiles {
			r.recorder.logf("the files are in %s", r.directory)
			return
		}
		if removeErr := control.RemoveAll(ctx, r.directory); removeErr != nil {
			err = errors.Join(err, fmt.Errorf("delete directory %s: %w", r.directory, removeErr))
		}
	}()

	if err := r.generateLoad(ctx, control); err != nil {
		return nil, err
	}
	err = r.verifyAll(ctx)
	return r.recorder.getResult(&r.Config, r.load), err
}

// generateLoad connects the workers, runs the phases up to the measurement and closes the workers.
func (r *run) generateLoad(ctx context.Context, control Volume) error {
	r.recorder.logf("connecting %d clients", r.ClientCount)
	r.workers = make([]*worker, r.ClientCount)
	defer r.closeWorkers()
	err := runParallel(ctx, r.ClientCount, func(ctx context.Context, index int) (err error) {
		r.workers[index], err = newWorker(ctx, r, index)
		return err
	})
	if err != nil {
		return fmt.Errorf("connect: %w", err)
	}
	r.recorder.logf("creating files")
	if err := r.workload.prepare(ctx, r); err != nil {
		return fmt.Errorf("create files: %w", err)
	}
	err = runParallel(ctx, r.ClientCount, func(ctx context.Context, index int) error { return r.workers[index].openFiles(ctx) })
	if err != nil {
		return fmt.Errorf("open files: %w", err)
	}

	checkpointContext, stopCheckpoints := context.WithCancel(ctx)
	var checkpoints sync.WaitGroup
	checkpoints.Go(func() { r.runCheckpoints(checkpointContext, control) })
	defer checkpoints.Wait()
	defer stopCheckpoints()

	r.runPhase(ctx, max(r.Warmup, time.Until(r.StartTime)))
	sleepUntil(ctx, r.StartTime) // An open loop ends with its last scheduled operation.
	r.recorder.logf("measuring %s for %v", r.Workload, r.Duration)
	if r.OnMeasure != nil {
		defer r.OnMeasure()()
	}
	r.load = measureLoad(ctx, control, func() {
		r.recorder.startMeasurement()
		r.runPhase(ctx, r.Duration)
		r.recorder.stopMeasurement(r.Duration)
	})
	return ctx.Err()
}

func (r *run) closeWorkers() {
	_ = runParallel(context.Background(), len(r.workers), func(_ context.Context, index int) error {
		if w := r.workers[index]; w != nil {
			w.close()
		}
		return nil
	})
}

// runCheckpoints bounds the history of the shared logs until ctx ends. A checkpoint that cannot read
// is repeated later.
func (r *run) runCheckpoints(ctx context.Context, volume Volume) {
	for sleepUntil(ctx, time.Now().Add(time.Second)) {
		for _, log := range r.logs {
			if err := log.checkpoint(ctx, volume, checkpointOperationCount); isWrongAnswer(err) {
				r.recorder.addWrongAnswer(typeAppend, err)
			}
		}
	}
}

// verifyAll reads everything back through a client that has taken no part in the run.
func (r *run) verifyAll(ctx context.Context) error {
	r.recorder.logf("verifying")
	volume, closeVolume, err := r.Connect(ctx, r.getCacheBytes())
	if err != nil {
		return fmt.Errorf("verify: %w", err)
	}
	defer closeVolume()
	type check struct {
		operationType operationType
		verify        func(context.Context, Volume) (byteCount int64, err error)
	}
	var checks []check
	for _, log := range r.logs {
		checks = append(checks, check{typeAppend, log.verify})
	}
	for _, file := range r.files {
		checks = append(checks, check{r.workload.primaryType, file.verify})
	}
	for _, w := range r.workers {
		if w.smallFiles != nil {
			checks = append(checks, check{typeCreate, w.smallFiles.verify})
		}
	}
	return runParallel(ctx, len(checks), func(ctx context.Context, index int) error {
		byteCount, err := checks[index].verify(ctx, volume)
		r.recorder.addVerifiedBytes(byteCount)
		// Acknowledged data that is gone is a wrong answer, although the client reports it clearly.
		if isWrongAnswer(err) || errors.Is(err, errcode.Corrupt) || errors.Is(err, errcode.DataMissing) ||
			errors.Is(err, errcode.FileDeleted) || errors.Is(err, errcode.NotFound) {
			r.recorder.addWrongAnswer(checks[index].operationType, err)
		} else if err != nil {
			return fmt.Errorf("verify: %w", err)
		}
		return nil
	})
}

// errWrongAnswer marks an answer that no linearizable file could have given.
var errWrongAnswer = errors.New("wrong answer")

func newWrongAnswer(message string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errWrongAnswer, fmt.Sprintf(message, arguments...))
}

func isWrongAnswer(err error) bool { return errors.Is(err, errWrongAnswer) }

// runParallel calls function for each index below count, and stops at the first error.
func runParallel(ctx context.Context, count int, function func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(setupConcurrency)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return function(groupContext, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
