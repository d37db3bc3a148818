package fragment

import (
	"cmp"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/segmentlog"
)

// Put stores those blocks of r that are not live, as unconfirmed blocks. It thus also completes a
// partial fragment and replaces damaged blocks. It copies sealedBlocks, and blocks only under
// backpressure. useReserve lets it succeed when other puts fail with errcode.NoSpace.
//
// done is called once, when every block of r is durable or the put has failed. It can run before Put
// returns or on the log's goroutine, so it must not block or call the store.
func (s *Store) Put(r Range, operation Operation, sealedBlocks []byte, useReserve bool, done func(error)) {
	if err := r.validateBuffer(sealedBlocks); err != nil {
		done(err)
		return
	}
	key := r.Key()
	blocks, err := s.admitPut(key, r.Blocks(), operation, useReserve)
	if err != nil || blocks.IsEmpty() {
		done(err)
		return
	}
	h := recordHeader{kind: putRecord, key: key, blocks: blocks, operation: operation}
	_, err = s.log.Append(func(position segmentlog.Position, err error) {
		if err != nil {
			done(s.handleLogError(err))
		} else {
			done(s.applyPut(h, position))
		}
	}, h.encode(sealedBlocks, r.getFirstIndex())...)
	if err != nil {
		done(s.handleLogError(err))
	}
}

// admitPut returns the blocks that need to be written and charges their space. It also caches the
// entry, so that applyPut seldom reads Pebble on the log's goroutine.
func (s *Store) admitPut(key Key, blocks Bitmap, operation Operation, useReserve bool) (Bitmap, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// On a full disk the checkpoint that empties the cache can wait indefinitely.
	if s.cache.isFull() && !s.space.canAllocate(getRecordSize(blocks), useReserve) {
		return Bitmap{}, s.newNoSpaceError()
	}
	if err := s.waitForCache(); err != nil {
		return Bitmap{}, err
	}
	e, err := s.loadEntry(key)
	if err != nil {
		return Bitmap{}, err
	}
	if !e.unconfirmed.IsEmpty() && e.operation != operation && e.operation != (Operation{}) && operation != (Operation{}) {
		return Bitmap{}, errcode.New(errcode.InvalidArgument, "%v is put by operation %+v, expected operation %+v", key, operation, e.operation)
	}
	if blocks = blocks.AndNot(e.getLive()); blocks.IsEmpty() {
		return blocks, nil
	}
	size := getRecordSize(blocks)
	if !s.space.canAllocate(size, useReserve) {
		return Bitmap{}, s.newNoSpaceError()
	}
	s.space.putBytes += size
	s.chargeSpace(size)
	return blocks, nil
}

// applyPut adds a durable put record to the index. The record's blocks replace any live copies, which
// exist after concurrent puts or when a crash has undone the detection of damage.
func (s *Store) applyPut(h recordHeader, position segmentlog.Position) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, err := s.loadEntry(h.key)
	if err != nil {
		return err
	}
	next := previous
	if next.unconfirmed.IsEmpty() {
		next.operation, next.putTime = Operation{}, s.options.WallClock().UnixNano()
	}
	next.operation = cmp.Or(h.operation, next.operation)
	next.unconfirmed = next.unconfirmed.Or(h.blocks.AndNot(previous.getLive()))
	next.damaged = next.damaged.AndNot(h.blocks)
	next.addLocation(location{position: position, stored: h.blocks, live: h.blocks})
	s.queueErasure(previous.locations, h.blocks)
	s.setEntry(h.key, &previous, &next)
	s.applied = position
	return nil
}
