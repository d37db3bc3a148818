package transfer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// maxFailureCount is the number of failed entries at which a copy stops.
const maxFailureCount = 1000

// failureList collects the errors that affect single entries of a tree.
type failureList struct {
	mutex  sync.Mutex
	causes []error
}

// errTooManyFailures stops a copy.
var errTooManyFailures = fmt.Errorf("stopped after %d failures", maxFailureCount)

// recordUnlessFatal returns nil, or an error that the remaining entries would meet too.
func (l *failureList) recordUnlessFatal(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil {
		return err
	}
	for _, fatal := range []error{errcode.Unavailable, errcode.Overloaded, errcode.OutcomeUnknown, errcode.NoSpace, errcode.PermissionDenied, syscall.ENOSPC} {
		if errors.Is(err, fatal) {
			return err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.causes) >= maxFailureCount {
		return errTooManyFailures
	}
	l.causes = append(l.causes, err)
	return nil
}

func (l *failureList) getError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return errors.Join(l.causes...)
}
