package session

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// slotPool issues slots and sequence numbers. Each shard has its own slots, so that the operations that wait for
// one shard do not block those of the others.
type slotPool struct {
	mutex    sync.Mutex
	shards   map[uint32]*shardSlots
	sequence uint64
}

// shardSlots reuses the most recently released slot, so a shard stores only as many outcomes as the client had
// operations in flight.
type shardSlots struct {
	capacity  *semaphore.Weighted
	released  []uint32
	slotCount uint32
}

func newSlotPool() *slotPool { return &slotPool{shards: map[uint32]*shardSlots{}} }

func (p *slotPool) getShard(shard uint32) *shardSlots {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.shards[shard] == nil {
		p.shards[shard] = &shardSlots{capacity: semaphore.NewWeighted(format.MaxSlots)}
	}
	return p.shards[shard]
}

func (p *slotPool) acquire(ctx context.Context, shard uint32) (slot uint32, sequence uint64, err error) {
	slots := p.getShard(shard)
	if err := slots.capacity.Acquire(ctx, 1); err != nil {
		return 0, 0, errcode.New(errcode.Unavailable, "wait for one of %d operation slots of shard %d: %v", format.MaxSlots, shard, err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(slots.released) - 1; last >= 0 {
		slot, slots.released = slots.released[last], slots.released[:last]
	} else {
		slot = slots.slotCount
		slots.slotCount++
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

func (p *slotPool) release(shard, slot uint32) {
	p.mutex.Lock()
	slots := p.shards[shard]
	slots.released = append(slots.released, slot)
	p.mutex.Unlock()
	slots.capacity.Release(1)
}
