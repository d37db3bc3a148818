package fragment

import (
	"cmp"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
)

const maxReserveAttempts = 4

// pendingPut is a put from its admission until its record is durable.
type pendingPut struct {
	store  *Store
	header recordHeader
	pinned slotIndex
	cohort *putCohort
	done   func(error)
}

// Put stores those blocks of r that are not live, as unconfirmed blocks. It thus also completes a
// partial fragment and replaces damaged blocks. It copies sealedBlocks, and blocks only under
// backpressure or to read the index. useReserve lets it succeed when other puts fail with errcode.NoSpace.
// A large put fails with errcode.Overloaded while the disk is far behind its session.
//
// done is called once, when every block of r is durable or the put has failed. It can run before Put
// returns or among the log's callbacks, so it must not block, or call the store except for its statistics.
func (s *Store) Put(r Range, operation Operation, sealedBlocks []byte, useReserve bool, done func(error)) {
	if done = s.awaitBulkTurn(r, operation, useReserve, done); done != nil {
		s.startPut(r, operation, sealedBlocks, useReserve, true, done)
	}
}

// TryPut is like Put, but does nothing and returns false if that would block. A large put always could.
func (s *Store) TryPut(r Range, operation Operation, sealedBlocks []byte, useReserve bool, done func(error)) bool {
	return r.BlockCount <= maxSmallPutBlocks && !s.log.IsBacklogged() && s.startPut(r, operation, sealedBlocks, useReserve, false, done)
}

func (s *Store) startPut(r Range, operation Operation, sealedBlocks []byte, useReserve, canWait bool, done func(error)) bool {
	if err := r.validateBuffer(sealedBlocks); err != nil {
		done(err)
		return true
	}
	if useReserve {
		// The caller's buffer is valid only during this call.
		sealedBlocks = slices.Clone(sealedBlocks)
		done = s.retryInReserveFile(r, operation, sealedBlocks, done)
	}
	p := s.newPut(r, operation, done)
	switch err := s.admitPut(p, useReserve, canWait); {
	case errors.Is(err, errWouldBlock):
		p.cohort.finishPut()
		return false
	case err != nil || p.pinned == noSlot:
		p.finish(err)
	default:
		p.appendRecord(sealedBlocks, r.getFirstIndex(), canWait)
	}
	return true
}

func (s *Store) newPut(r Range, operation Operation, done func(error)) *pendingPut {
	header := recordHeader{kind: putRecord, key: r.Key(), blocks: r.Blocks(), operation: operation}
	return &pendingPut{store: s, header: header, pinned: noSlot, cohort: s.stalls.beginPut(), done: done}
}

func (p *pendingPut) finish(err error) {
	p.cohort.finishPut()
	p.done(err)
}

// appendRecord writes the admitted blocks to the log. sealedBlocks starts with the block at firstIndex.
func (p *pendingPut) appendRecord(sealedBlocks []byte, firstIndex int, canWait bool) {
	appendToLog := (*segmentlog.Log).AppendWithoutWaiting
	if canWait {
		appendToLog = (*segmentlog.Log).Append
	}
	if _, err := appendToLog(p.store.log, p.finishRecord, p.header.encode(sealedBlocks, firstIndex)...); err != nil {
		p.finishRecord(segmentlog.Position{}, err)
	}
}

func (p *pendingPut) finishRecord(position segmentlog.Position, err error) {
	s := p.store
	if err != nil {
		err = s.handleLogError(err)
	}
	s.mutex.Lock()
	if err == nil {
		err = s.applyPut(&p.header, position, Bitmap{})
	}
	s.cache.unpinSlot(p.pinned)
	s.mutex.Unlock()
	p.finish(err)
}

// retryInReserveFile returns a callback that repeats a put that lacked space, and else calls done.
func (s *Store) retryInReserveFile(r Range, operation Operation, sealedBlocks []byte, done func(error)) func(error) {
	return func(err error) {
		if !errors.Is(err, errcode.NoSpace) {
			done(err)
			return
		}
		go func() { done(s.useIndex(func() error { return s.putInReserveFile(r, operation, sealedBlocks) })) }()
	}
}

// putInReserveFile does not wait for the cache, which only a checkpoint can empty. The size of the
// reserve files bounds what it adds.
func (s *Store) putInReserveFile(r Range, operation Operation, sealedBlocks []byte) (err error) {
	s.reserveLock.acquire()
	defer s.reserveLock.release()
	result := make(chan error, 1)
	// An attempt fails with the records before it, or if compaction takes the room first.
	for range maxReserveAttempts {
		p := s.newPut(r, operation, func(err error) { result <- err })
		if err = s.admitReservePut(p); err != nil || p.pinned == noSlot {
			p.cohort.finishPut()
			return err
		}
		p.appendRecord(sealedBlocks, r.getFirstIndex(), true)
		if err = <-result; !errors.Is(err, errcode.NoSpace) {
			break
		}
	}
	return err
}

// admitReservePut is admitPut for a record that goes to a reserve file.
func (s *Store) admitReservePut(p *pendingPut) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e, err := s.selectAbsentBlocks(&p.header, s.hashKey(p.header.key))
	if err != nil || p.header.blocks.IsEmpty() {
		return err
	}
	if err := s.log.UseReserveFile(getRecordSize(p.header.blocks)); disk.LacksSpace(err) {
		return s.newNoSpaceError()
	} else if err != nil {
		return err
	}
	p.pinned = s.pinEntry(e)
	return nil
}

var errWouldBlock = errors.New("the put must wait for a checkpoint or for the index")

// admitPut limits p to the blocks that need to be written. If there are any, it charges their space and pins the entry.
func (s *Store) admitPut(p *pendingPut, useReserve, canWait bool) error {
	h, hash := &p.header, s.hashKey(p.header.key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// On a full disk the checkpoint that empties the cache can wait indefinitely.
	if s.cache.isFull() {
		if err := s.checkSpace(getRecordSize(h.blocks), useReserve); err != nil {
			return err
		}
	}
	if !canWait {
		if _, isKnown := s.findSlot(&h.key, hash); !isKnown || s.cache.isFull() {
			return errWouldBlock
		}
	}
	if err := s.waitForCache(); err != nil {
		return err
	}
	e, err := s.selectAbsentBlocks(h, hash)
	if err != nil || h.blocks.IsEmpty() {
		return err
	}
	size := getRecordSize(h.blocks)
	if err := s.checkSpace(size, useReserve); err != nil {
		return err
	}
	s.space.putBytes += size
	s.chargeSpace(size)
	p.pinned = s.pinEntry(e)
	return nil
}

// selectAbsentBlocks removes the live blocks from h. They pass to its operation, which may commit them although they are
// garbage now. The caller holds the mutex.
func (s *Store) selectAbsentBlocks(h *recordHeader, hash keyHash) (*edit, error) {
	e, err := s.beginEdit(&h.key, hash)
	if err != nil {
		return nil, err
	}
	if owner := e.previous.operation; !e.previous.unconfirmed.IsEmpty() && owner != h.operation && owner != (Operation{}) && h.operation != (Operation{}) {
		return nil, errcode.New(errcode.InvalidArgument, "%v is put by operation %+v, expected operation %+v", h.key, h.operation, owner)
	}
	live := h.blocks.And(e.previous.getLive())
	if h.blocks = h.blocks.AndNot(live); !live.IsEmpty() && h.operation != (Operation{}) {
		e.next.unconfirmed, e.next.operation, e.next.putTime = e.next.unconfirmed.Or(live), h.operation, s.options.WallClock().UnixNano()
		s.finishEdit(e)
		s.repeatedPutCount.Add(1)
	}
	return e, nil
}

// HasVolatileRepeatedPut reports whether a put has passed live blocks to its operation since the last completed Checkpoint began.
func (s *Store) HasVolatileRepeatedPut() bool {
	return s.repeatedPutCount.Load() != s.durableRepeatedPutCount.Load()
}

// applyPut adds a durable put record to the index. The record's blocks replace any live copies, which
// exist after concurrent puts or when a crash has undone the detection of damage. The skipped blocks
// of the record are erased instead. The caller holds the mutex.
func (s *Store) applyPut(h *recordHeader, position segmentlog.Position, skipped Bitmap) error {
	e, err := s.beginEdit(&h.key, s.hashKey(h.key))
	if err != nil {
		return err
	}
	previous, next := &e.previous, &e.next
	added := location{position: position, stored: h.blocks, live: h.blocks}
	s.queueErasure([]location{added}, skipped)
	s.applied = position
	if added.live = added.live.AndNot(skipped); added.live.IsEmpty() {
		return nil
	}
	if next.unconfirmed.IsEmpty() {
		next.operation, next.putTime = Operation{}, s.options.WallClock().UnixNano()
	}
	next.operation = cmp.Or(h.operation, next.operation)
	next.unconfirmed = next.unconfirmed.Or(added.live.AndNot(previous.getLive()))
	repaired := added.live
	if h.kind == moveRecord { // Like applyMove, its replay keeps the flags.
		repaired = repaired.AndNot(previous.getLocated())
	}
	next.damaged = next.damaged.AndNot(repaired)
	next.addLocation(added)
	s.queueErasure(previous.locations, added.live)
	s.finishEdit(e)
	return nil
}
