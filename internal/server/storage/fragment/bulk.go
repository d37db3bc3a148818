package fragment

import (
	"context"
	"time"

	"github.com/blindfs/blindfs/internal/base/admission"
	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// The log is FIFO. So large puts enter it only as fast as the disk writes them, and small puts overtake those that wait.
// A writer needs two of three copies and would not notice a slow server, which therefore refuses what it cannot keep up
// with, and repairs that later. See journal/admission.md.
const (
	maxSmallPutBlocks = 16
	// The log has large puts for bulkDelay, between minBulkBytes and maxBulkBytes. That is below the backlog at which it blocks.
	bulkDelay    = 50 * time.Millisecond
	minBulkBytes = format.FragmentBlocks * format.SealedBlockSize
	maxBulkBytes = 28 << 20
	// maxBulkBacklog is the wait of a session's large put from which its further ones are refused.
	maxBulkBacklog = 2 * time.Second
	// None is refused below these backlogs. That of a session exceeds what an upload has in flight, so its writer is not
	// waiting for this drive. A refused put that a quorum needs would lose its turn to later ones.
	maxSessionBulkQueueBytes = 48 << 20
	maxBulkQueueBytes        = 256 << 20
)

func newBulkGate() *admission.Gate {
	return &admission.Gate{MinCost: minBulkBytes, MaxCost: maxBulkBytes, TargetDelay: bulkDelay, FlowQueueCost: maxSessionBulkQueueBytes, QueueCost: maxBulkQueueBytes}
}

// bulkPutID identifies a large put and its repetitions, which have the same bytes (I1).
type bulkPutID struct {
	blocks     Range
	operation  Operation
	useReserve bool
}

// pendingBulkPuts merges the repetitions of a large put until it ends. Each would otherwise take a turn of its session
// without writing anything, and so cause further repetitions.
type pendingBulkPuts struct {
	mutex     failstop.Mutex
	callbacks map[bulkPutID][]func(error)
}

// addCallback reports whether done is the first callback of id.
func (p *pendingBulkPuts) addCallback(id bulkPutID, done func(error)) (isFirst bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.callbacks == nil {
		p.callbacks = map[bulkPutID][]func(error){}
	}
	p.callbacks[id] = append(p.callbacks[id], done)
	return len(p.callbacks[id]) == 1
}

func (p *pendingBulkPuts) runCallbacks(id bulkPutID, err error) {
	p.mutex.Lock()
	callbacks := p.callbacks[id]
	delete(p.callbacks, id)
	p.mutex.Unlock()
	for _, done := range callbacks {
		done(err)
	}
}

// awaitBulkTurn returns the callback that replaces done. It returns nil if it has failed the put, or merged it with a
// pending one. Volumes take turns, and so do the sessions of each. Repairs count as one session and are never refused.
func (s *Store) awaitBulkTurn(r Range, operation Operation, useReserve bool, done func(error)) func(error) {
	if r.BlockCount <= maxSmallPutBlocks {
		return done
	}
	id := bulkPutID{r, operation, useReserve}
	if !s.bulkPuts.addCallback(id, done) {
		return nil
	}
	finish := func(err error) { s.bulkPuts.runCallbacks(id, err) }
	if info, err := s.GetInfo(r.Key()); err == nil && r.Blocks().AndNot(info.Live).IsEmpty() {
		return finish // The put writes nothing.
	}
	request := admission.Request{Cost: int64(r.BlockCount) * format.SealedBlockSize, Flow: [2]any{r.Volume, operation.Session}}
	if operation.Session != 0 {
		request.MaxBacklog = maxBulkBacklog
	}
	// The admitted puts end with the log, and so does this wait.
	permit, err := s.bulkGate.Acquire(context.Background(), request)
	if err != nil {
		finish(errcode.New(errcode.Overloaded, "a large put of session %d has waited for the disk for over %v", operation.Session, maxBulkBacklog))
		return nil
	}
	return func(err error) {
		permit.Release(err)
		finish(err)
	}
}
