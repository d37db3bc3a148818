package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// unitMilliseconds is the only unit in which less is better.
const unitMilliseconds = "ms"

// measurement is one figure of one run.
type measurement struct {
	System string  `json:"system"`
	Name   string  `json:"name"`
	Unit   string  `json:"unit"`
	Value  float64 `json:"value"`
	// WrongCount is the number of results that failed verification.
	WrongCount int64 `json:"wrong_count"`
}

var (
	workloads = map[string]func(*runner) error{
		"W1":        func(r *runner) error { return r.measureSmallWrites("W1", 1) },
		"W2":        func(r *runner) error { return r.measureSmallWrites("W2", parallelJobCount) },
		"W3":        (*runner).measureRandomReads,
		"W4":        (*runner).measureLargeFile,
		"W5":        (*runner).measureSharedAppends,
		"W6":        (*runner).measureTruncates,
		"W7":        (*runner).measureCreations,
		"mailboxes": (*runner).measureMailboxes,
		"databases": (*runner).measureLoggedDatabases,
		"documents": (*runner).measureDocuments,
		"calls":     (*runner).measureCalls,
		"vim":       (*runner).measureEditor,
		"tree":      (*runner).measureSourceTree,
		"sqlite":    (*runner).measureDatabase,
	}
	defaultWorkloads = []string{"W1", "W2", "W3", "W4", "W5", "W6", "W7", "mailboxes", "databases", "documents", "calls", "vim", "tree", "sqlite"}
)

type runner struct {
	system string
	// directories are the paths of one directory on each mount.
	directories                    []string
	duration                       time.Duration
	fileMiB, largeFileMiB          int
	packageCount, transactionCount int
	mailboxMiB, documentCount      int
	output                         *json.Encoder

	// These belong to the current workload, which has a subdirectory of its name.
	workload     string
	measurements []measurement
	wrongCount   atomic.Int64
}

// runWorkloads continues after a workload has failed or given a wrong result, and returns all such errors.
func (r *runner) runWorkloads(names []string) (failures error) {
	if min(r.fileMiB, r.largeFileMiB, r.packageCount, r.transactionCount, r.mailboxMiB, r.documentCount) < 1 {
		return errors.New("--file-mib, --large-file-mib, --packages, --transactions, --mailbox-mib and --documents must be at least 1")
	}
	// No workload changes a directory that is on the path of another.
	for _, name := range names {
		if workloads[name] == nil {
			return fmt.Errorf("unknown workload %q, expected one of %v", name, defaultWorkloads)
		}
		if err := os.Mkdir(r.getReferencePath(name), 0o755); err != nil {
			return err
		}
	}
	for _, name := range names {
		if err := r.runWorkload(name); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s on %s: %w", name, r.system, err))
		}
	}
	return failures
}

func (r *runner) runWorkload(name string) error {
	r.workload, r.measurements = name, nil
	r.wrongCount.Store(0)
	if err := workloads[name](r); err != nil {
		return err
	}
	for _, m := range r.measurements {
		m.WrongCount = r.wrongCount.Load()
		if err := r.output.Encode(m); err != nil {
			return err
		}
	}
	if count := r.wrongCount.Load(); count > 0 {
		return fmt.Errorf("%d wrong results", count)
	}
	return nil
}

func (r *runner) recordValue(name, unit string, value float64) {
	r.measurements = append(r.measurements, measurement{System: r.system, Name: name, Unit: unit, Value: value})
}

func (r *runner) recordDuration(name string, duration time.Duration) {
	r.recordValue(name, unitMilliseconds, duration.Seconds()*1000)
}

func (r *runner) checkResult(isCorrect bool) {
	if !isCorrect {
		r.wrongCount.Add(1)
	}
}

// getReferencePath returns the path of name on the mount that prepares and verifies.
func (r *runner) getReferencePath(name string) string {
	return filepath.Join(r.directories[0], r.workload, name)
}

// getJobPath returns the path of name on the mount of a job.
func (r *runner) getJobPath(jobIndex int, name string) string {
	return filepath.Join(r.directories[1+jobIndex%(len(r.directories)-1)], r.workload, name)
}

func (r *runner) verifyFile(name string, expected []byte) error {
	actual, err := os.ReadFile(r.getReferencePath(name))
	r.checkResult(bytes.Equal(actual, expected))
	return err
}

// measureRate records the operations per second of jobCount jobs, and returns the sorted latencies. A job ends early if
// operate returns io.EOF. Operation 0 of each job is not measured, because it takes the file from the reference mount.
func (r *runner) measureRate(name, unit string, jobCount int, operate func(jobIndex, sequence int) error) ([]time.Duration, error) {
	if err := runJobs(jobCount, func(jobIndex int) error { return operate(jobIndex, 0) }); err != nil {
		return nil, err
	}
	jobLatencies, start := make([][]time.Duration, jobCount), time.Now()
	err := runJobs(jobCount, func(jobIndex int) error {
		for sequence := 1; sequence == 1 || time.Since(start) < r.duration; sequence++ {
			operationStart := time.Now()
			if err := operate(jobIndex, sequence); errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return err
			}
			jobLatencies[jobIndex] = append(jobLatencies[jobIndex], time.Since(operationStart))
		}
		return nil
	})
	elapsed, latencies := time.Since(start), slices.Concat(jobLatencies...)
	r.recordValue(name, unit, float64(len(latencies))/elapsed.Seconds())
	slices.Sort(latencies)
	return latencies, err
}

func runJobs(jobCount int, run func(jobIndex int) error) error {
	var group errgroup.Group
	for jobIndex := range jobCount {
		group.Go(func() error { return run(jobIndex) })
	}
	return group.Wait()
}

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data) // It never fails.
	return data
}

// writeDurably creates a file with writes of 1 MiB, fsync and close.
func writeDurably(path string, data []byte) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(data, mebibyte) {
		if _, err = file.Write(chunk); err != nil {
			break
		}
	}
	return errors.Join(err, file.Sync(), file.Close())
}
