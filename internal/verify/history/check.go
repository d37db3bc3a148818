package history

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	defaultMaxStates = 1_000_000
	// maxParallelFiles bounds the memory of a check.
	maxParallelFiles = 4
)

// The ways in which a history fails the check.
var (
	ErrNotLinearizable = errors.New("history is not linearizable")
	ErrInconclusive    = errors.New("linearizability check is inconclusive")
)

// Options configures Check.
type Options struct {
	// ClockSkew bounds the difference between the clocks of any two clients.
	ClockSkew time.Duration
	// MaxStates bounds the search of one file, whatever the machine's speed. Zero selects 1,000,000.
	MaxStates int
}

// Check returns nil if it finds a linearization for every file. Otherwise it joins one error per file,
// each wrapping ErrNotLinearizable or ErrInconclusive. It may run inside a testing/synctest bubble.
func Check(operations []Operation, options Options) error {
	byFile := map[string][]*Operation{}
	for index := range operations {
		byFile[operations[index].File] = append(byFile[operations[index].File], &operations[index])
	}
	fileErrors := make([]error, len(byFile))
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxParallelFiles))
	for index, name := range slices.Sorted(maps.Keys(byFile)) {
		group.Go(func() error {
			if err := checkFile(byFile[name], options); err != nil {
				fileErrors[index] = fmt.Errorf("file %s: %w", name, err)
			}
			return nil
		})
	}
	_ = group.Wait()
	return errors.Join(fileErrors...)
}

// checkFile lets more and more operations with an unknown outcome take effect, and at last all. Few
// usually have, and each one that may multiplies the search.
func checkFile(operations []*Operation, options Options) error {
	maxStates := cmp.Or(options.MaxStates, defaultMaxStates)
	if operations[0].Kind.IsOnEntries() {
		return checkEntries(operations, options.ClockSkew, maxStates)
	}
	m := newModel(operations, options.ClockSkew, maxStates)
	for budget := 0; !m.search(budget); budget = max(budget+1, budget*3/2) {
		if m.remainingStates <= 0 {
			return fmt.Errorf("%w after %d states: %s", ErrInconclusive, maxStates, m.describeDeepestState())
		}
		if budget >= m.unknownCount {
			return fmt.Errorf("%w: %s", ErrNotLinearizable, m.describeDeepestState())
		}
	}
	return nil
}
