package chaos

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// stackDumpDelay is how long a daemon may take to write its stacks.
const stackDumpDelay = time.Second

// killHungClients first makes the front ends write their goroutines' stacks to their logs.
func (r *runner) killHungClients() {
	for _, f := range r.frontEnds {
		_ = f.load.Pause() // Its calls must not return because of the daemon's exit. Either process may have exited.
	}
	for _, f := range r.frontEnds {
		_ = f.daemon.Quit()
	}
	time.Sleep(stackDumpDelay)
	r.killClients()
}

// describeHungCalls returns an error with the calls that have not returned in the last history of a load, or nil.
func (r *runner) describeHungCalls(name string) error {
	prefix := r.getClientPath(name, "-")
	paths := slices.DeleteFunc(slices.Clone(r.historyPaths), func(path string) bool { return !strings.HasPrefix(path, prefix) })
	operations, _ := ReadHistories(paths[len(paths)-1:]) // The caller reports the load's failure in any case.
	var err error
	for _, operation := range operations {
		if operation.ReturnTime == 0 {
			err = errors.Join(err, fmt.Errorf("%v has not returned", &operation))
		}
	}
	return err
}
