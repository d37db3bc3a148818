package content

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// speculativeRead fills a read's buffer by the cached map while the read's lookup is in flight. It ends with
// wait or discard. A nil value is one that was never started.
type speculativeRead struct {
	plan   readPlan
	cancel context.CancelFunc
	result chan error
}

// skippedSpeculation stands for a speculation that has nothing to fetch. Unlike nil, it tells the read that its
// lookup need not ask the relay for blocks.
var skippedSpeculation = &speculativeRead{}

// startSpeculativeRead returns nil if the map of the blocks first to last is not cached.
func (f *file) startSpeculativeRead(ctx context.Context, first, last uint64, buffer []byte, offset int64) *speculativeRead {
	predicted := f.predictMap(&wire.BlockRange{FirstBlock: first, BlockCount: uint32(last - first + 1)})
	if predicted == nil {
		return nil
	}
	plan := planRead(predicted, first, last, buffer, offset)
	if f.isCached(plan) {
		return skippedSpeculation
	}
	ctx, cancel := context.WithCancel(ctx)
	s := &speculativeRead{plan: plan, cancel: cancel, result: make(chan error, 1)}
	go func() { s.result <- f.readBlocks(ctx, s.plan) }()
	return s
}

// isCached reports whether readBlocks would find every block of plan in the cache.
func (f *file) isCached(plan readPlan) bool {
	if plan.last-plan.first >= maxCachedBlocks {
		return false
	}
	for _, whole := range plan.extents {
		for index := whole.first; index < whole.end; index++ {
			if !f.engine.blocks.copyVersion(f.getBlockKey(index), whole.writeID, nil) {
				return false
			}
		}
	}
	return true
}

func (s *speculativeRead) isStarted() bool { return s != nil && s != skippedSpeculation }

// hasPlan reports whether the speculation reads exactly the versions of the current plan.
func (s *speculativeRead) hasPlan(current readPlan) bool {
	return s.isStarted() && len(s.plan.buffer) == len(current.buffer) && slices.Equal(s.plan.extents, current.extents)
}

func (s *speculativeRead) wait() error {
	defer s.cancel()
	return <-s.result
}

// discard clears the buffer, which may hold bytes that a truncate has removed.
func (s *speculativeRead) discard() {
	if s.isStarted() {
		s.cancel()
		<-s.result //nolint:errcheck // The read was canceled.
		clear(s.plan.buffer)
	}
}
