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

// Put stores those blocks of r that are not live, as unconfirmed blocks. It thus also completes a
// partial fragment and replaces damaged blocks. It copies sealedBlocks, and blocks only under
// backpressure. useReserve lets it succeed when other puts fail with errcode.NoSpace.
//
// done is called once, when every block of r is durable or the put has failed. It can run before Put
// returns or on the log's goroutine, so it must not block, or call the store except for its statistics.
func (s *Store) Put(r Range, operation Operation, sealedBlocks []byte, useReserve bool, done func(error)) {
	if err := r.validateBuffer(sealedBlocks); err != nil {
		done(err)
		return
	}
	cohort, reply := s.stalls.beginPut(), done
	done = func(err error) {
		cohort.finishPut()
		reply(err)
	}
	if useReserve {
		// The caller's buffer is valid only during this call.
		sealedBlocks = slices.Clone(sealedBlocks)
		done = s.retryInReserveFile(r, operation, sealedBlocks, done)
	}
	blocks, err := s.admitPut(r.Key(), r.Blocks(), operation, useReserve)
	if err != nil || blocks.IsEmpty() {
		done(err)
		return
	}
	s.appendPut(r, blocks, operation, sealedBlocks, done)
}

// appendPut writes the given blocks of r to the log.
func (s *Store) appendPut(r Range, blocks Bitmap, operation Operation, sealedBlocks []byte, done func(error)) {
	h := recordHeader{kind: putRecord, key: r.Key(), blocks: blocks, operation: operation}
	_, err := s.log.Append(func(position segmentlog.Position, err error) {
		if err != nil {
			done(s.handleLogError(err))
		} else {
			done(s.applyPut(h, position, Bitmap{}))
		}
	}, h.encode(sealedBlocks, r.getFirstIndex())...)
	if err != nil {
		done(s.handleLogError(err))
	}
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
func (s *Store) putInReserveFile(r Range, operation Operation, sealedBlocks []byte) error {
	s.reserveLock.acquire()
	defer s.reserveLock.release()
	s.mutex.Lock()
	blocks, err := s.findAbsentBlocks(r.Key(), r.Blocks(), operation)
	s.mutex.Unlock()
	if err != nil || blocks.IsEmpty() {
		return err
	}
	result := make(chan error, 1)
	// An attempt fails with the records before it, or if compaction takes the room first.
	for range maxReserveAttempts {
		if err := s.log.UseReserveFile(getRecordSize(blocks)); err != nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if disk.LacksSpace(err) {
				return s.newNoSpaceError()
			}
			return cmp.Or(s.err, err)
		}
		s.appendPut(r, blocks, operation, sealedBlocks, func(err error) { result <- err })
		if err = <-result; !errors.Is(err, errcode.NoSpace) {
			break
		}
	}
	return err
}

// admitPut returns the blocks that need to be written and charges their space. It also caches the
// entry, so that applyPut seldom reads Pebble on the log's goroutine.
func (s *Store) admitPut(key Key, blocks Bitmap, operation Operation, useReserve bool) (Bitmap, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// On a full disk the checkpoint that empties the cache can wait indefinitely.
	if s.cache.isFull() {
		if err := s.checkSpace(getRecordSize(blocks), useReserve); err != nil {
			return Bitmap{}, err
		}
	}
	if err := s.waitForCache(); err != nil {
		return Bitmap{}, err
	}
	blocks, err := s.findAbsentBlocks(key, blocks, operation)
	if err != nil || blocks.IsEmpty() {
		return blocks, err
	}
	size := getRecordSize(blocks)
	if err := s.checkSpace(size, useReserve); err != nil {
		return Bitmap{}, err
	}
	s.space.putBytes += size
	s.chargeSpace(size)
	return blocks, nil
}

// findAbsentBlocks returns those of blocks that operation must write. The caller holds the mutex.
func (s *Store) findAbsentBlocks(key Key, blocks Bitmap, operation Operation) (Bitmap, error) {
	e, err := s.loadEntry(key)
	if err != nil {
		return Bitmap{}, err
	}
	if !e.unconfirmed.IsEmpty() && e.operation != operation && e.operation != (Operation{}) && operation != (Operation{}) {
		return Bitmap{}, errcode.New(errcode.InvalidArgument, "%v is put by operation %+v, expected operation %+v", key, operation, e.operation)
	}
	return blocks.AndNot(e.getLive()), nil
}

// applyPut adds a durable put record to the index. The record's blocks replace any live copies, which
// exist after concurrent puts or when a crash has undone the detection of damage. The skipped blocks
// of the record are erased instead.
func (s *Store) applyPut(h recordHeader, position segmentlog.Position, skipped Bitmap) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, err := s.loadEntry(h.key)
	if err != nil {
		return err
	}
	added := location{position: position, stored: h.blocks, live: h.blocks}
	s.queueErasure([]location{added}, skipped)
	s.applied = position
	if added.live = added.live.AndNot(skipped); added.live.IsEmpty() {
		return nil
	}
	next := previous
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
	s.setEntry(h.key, &previous, &next)
	return nil
}
