package treecopy

// A restore in place needs room for its result and one more file. But a replaced file and a failed copy count against the
// quota for a grace period, and a file that grows can precede one that shrinks. So a copy that does not fit is repeated
// alone and later. If it still fails, the pass replaces only files that shrink, and another pass follows.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// quotaRetryDelays outlast the servers' usual grace period, and the one after an election or beside a silent session.
var quotaRetryDelays = []time.Duration{12 * time.Second, 45 * time.Second}

// maxCopyCount is the weight of a copy that runs alone.
const maxCopyCount = 1 << 30

type quotaWaiter struct {
	// hasTarget is false for a restore to a new name, which frees nothing.
	hasTarget bool
	copies    *semaphore.Weighted
	// mayFreeSpace is false if no file was replaced since a copy last failed all its repeats.
	mayFreeSpace atomic.Bool
	// fullErr is the first such failure of this pass, and hasShrunk is set if a file was replaced after it.
	fullErr   atomic.Pointer[error]
	hasShrunk atomic.Bool
}

func newQuotaWaiter(hasTarget bool) *quotaWaiter {
	q := &quotaWaiter{hasTarget: hasTarget, copies: semaphore.NewWeighted(maxCopyCount)}
	q.mayFreeSpace.Store(true) // An earlier run may have replaced files.
	return q
}

// endPass reports whether a file that did not fit may fit in another pass.
func (q *quotaWaiter) endPass() bool {
	q.fullErr.Store(nil)
	return q.hasShrunk.Swap(false)
}

// runCopy calls copyFile, which copies source to target, until it fits or waiting frees no more space.
func (q *quotaWaiter) runCopy(ctx context.Context, source *Node, target Target, copyFile func() error) error {
	isSkipped := func() bool { return q.fullErr.Load() != nil && source.BlockCount >= target.Info.BlockCount }
	attemptCopy := func() error {
		if isSkipped() {
			return *q.fullErr.Load()
		}
		err := copyFile()
		if err == nil && target.Exists {
			q.mayFreeSpace.Store(true)
			q.hasShrunk.CompareAndSwap(false, q.fullErr.Load() != nil)
		}
		return err
	}
	if err := q.runWithWeight(ctx, 1, attemptCopy); !errors.Is(err, errcode.NoSpace) || !q.hasTarget {
		return err
	}
	return q.runWithWeight(ctx, maxCopyCount, func() error {
		err := attemptCopy()
		if isSkipped() {
			return err
		}
		for _, delay := range quotaRetryDelays {
			if errors.Is(err, errcode.NoSpace) && q.mayFreeSpace.Load() && periodic.Sleep(ctx, delay) == nil {
				err = attemptCopy()
			}
		}
		if errors.Is(err, errcode.NoSpace) {
			q.mayFreeSpace.Store(false)
			q.fullErr.CompareAndSwap(nil, &err)
		}
		return err
	})
}

func (q *quotaWaiter) runWithWeight(ctx context.Context, weight int64, run func() error) error {
	if err := q.copies.Acquire(ctx, weight); err != nil {
		return err
	}
	defer q.copies.Release(weight)
	return run()
}
