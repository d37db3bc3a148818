package main

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"time"
)

// callRepetitions is enough for the median to exclude the calls that fill a cache.
const callRepetitions = 7

// measureCall records the median duration of call.
func (r *runner) measureCall(name string, call func(repetition int) error) error {
	durations := make([]time.Duration, callRepetitions)
	for repetition := range durations {
		start := time.Now()
		if err := call(repetition); err != nil {
			return err
		}
		durations[repetition] = time.Since(start)
	}
	slices.Sort(durations)
	r.recordDuration(name, durations[callRepetitions/2])
	return nil
}

// measureCalls repeats single system calls, three directories below the workload's.
func (r *runner) measureCalls() error {
	const directory, existing = "a/b/c/", "a/b/c/existing"
	expected := newRandomBytes(10_000)
	if err := os.MkdirAll(r.getReferencePath(directory), 0o755); err != nil {
		return err
	}
	if err := writeDurably(r.getReferencePath(existing), expected); err != nil {
		return err
	}
	if err := r.measureCall("`stat`", func(int) error {
		info, err := os.Stat(r.getJobPath(0, existing))
		r.checkResult(err == nil && info.Size() == int64(len(expected)))
		return err
	}); err != nil {
		return err
	}
	if err := r.measureCall("Open, read, close", func(int) error {
		actual, err := os.ReadFile(r.getJobPath(0, existing))
		r.checkResult(bytes.Equal(actual, expected))
		return err
	}); err != nil {
		return err
	}
	if err := r.measureCall("Create, write, close", func(repetition int) error {
		return os.WriteFile(r.getJobPath(0, fmt.Sprint(directory, repetition)), expected, 0o644)
	}); err != nil {
		return err
	}
	return runJobs(callRepetitions, func(repetition int) error { return r.verifyFile(fmt.Sprint(directory, repetition), expected) })
}
