package session

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// slotPool issues slots and sequence numbers. It reuses the most recently released slot, so shards
// store only as many outcomes as the client had operations in flight.
type slotPool struct {
	capacity  *semaphore.Weighted
	mutex     sync.Mutex
	released  []uint32
	slotCount uint32
	sequence  uint64
}

func newSlotPool() *slotPool {
	return &slotPool{capacity: semaphore.NewWeighted(format.MaxSlots)}
}

func (p *slotPool) acquire(ctx context.Context) (slot uint32, sequence uint64, err error) {
	if err := p.capacity.Acquire(ctx, 1); err != nil {
		return 0, 0, errcode.New(errcode.Unavailable, "wait for one of %d operation slots: %v", format.MaxSlots, err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.released) - 1; last >= 0 {
		slot, p.released = p.released[last], p.released[:last]
	} else {
		slot = p.slotCount
		p.slotCount++
	}
	p.sequence++
	return slot, p.sequence, nil
}

// issueSequence returns a sequence number for a slot that the caller holds.
func (p *slotPool) issueSequence() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sequence++
	return p.sequence
}

func (p *slotPool) release(slot uint32) {
	p.mutex.Lock()
	p.released = append(p.released, slot)
	p.mutex.Unlock()
	p.capacity.Release(1)
}
