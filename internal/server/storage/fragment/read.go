package fragment

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/disk"
)

// windowBytes is the size of a buffer for all sealed blocks of a window.
const windowBytes = format.FragmentBlocks * format.SealedBlockSize

var slotBuffers = sync.Pool{New: func() any { return new([]byte) }}

// getSlotBuffer returns a buffer of slotBuffers with the length of count slots.
func getSlotBuffer(count int) *[]byte {
	buffer := slotBuffers.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], count*slotSize)[:count*slotSize]
	return buffer
}

// Read fills destination with the sealed blocks of r. It fails with errcode.Corrupt if one of them fails
// verification, and with errcode.DataMissing if one is not stored. It tries damaged blocks too, and leaves their flag.
func (s *Store) Read(r Range, destination []byte) error {
	if err := r.validateBuffer(destination); err != nil {
		return err
	}
	key := r.Key()
	// A block that an iteration cannot read has been moved, deleted or marked as damaged.
	for remaining, isRepeated := r.Blocks(), false; !remaining.IsEmpty(); isRepeated = true {
		e, err := s.getEntry(key)
		if err != nil {
			return err
		}
		damaged := remaining.And(e.damaged)
		if !isRepeated {
			damaged = damaged.AndNot(e.getLocated())
		}
		if !damaged.IsEmpty() {
			return errcode.New(errcode.Corrupt, "block %d of %v", damaged.findFirst(), key)
		}
		if missing := remaining.AndNot(e.getLocated()); !missing.IsEmpty() {
			return errcode.New(errcode.DataMissing, "block %d of %v", missing.findFirst(), key)
		}
		for _, l := range e.locations {
			l.live = l.live.And(remaining)
			valid, err := s.readLocation(key, l, destination, r.getFirstIndex())
			if err != nil {
				return err
			}
			remaining = remaining.AndNot(valid)
		}
	}
	return nil
}

// TryRead is like Read, but never waits for the disk. It returns false if the index entry or a block
// is not in memory, and in every case in which Read would fail.
func (s *Store) TryRead(r Range, destination []byte) bool {
	if r.validateBuffer(destination) != nil {
		return false
	}
	key, remaining := r.Key(), r.Blocks()
	hash := s.hashKey(key)
	var e entry
	var locations [1]location
	s.mutex.Lock()
	if index := s.cache.findSlot(hash, &key); index != noSlot && s.err == nil {
		e = s.cache.getEntry(index, locations[:0])
	}
	s.mutex.Unlock()
	for _, l := range e.locations {
		for first, count := range l.live.And(remaining).Runs() {
			buffer := getSlotBuffer(count)
			if s.log.TryReadAt(l.position, l.getSlotOffset(first), *buffer) {
				remaining = remaining.AndNot(decodeSlots(key, first, *buffer, destination[(first-r.getFirstIndex())*format.SealedBlockSize:]))
			}
			slotBuffers.Put(buffer)
		}
	}
	return remaining.IsEmpty()
}

// readLocation copies the blocks of l to destination, which starts with the block at firstIndex,
// and returns those that are valid. It marks the others as damaged if l is still their location.
func (s *Store) readLocation(key Key, l location, destination []byte, firstIndex int) (Bitmap, error) {
	var valid Bitmap
	for first, count := range l.live.Runs() {
		run, err := s.readRun(key, l, first, count, destination[(first-firstIndex)*format.SealedBlockSize:])
		if err != nil {
			return Bitmap{}, err
		}
		valid = valid.Or(run)
	}
	// One bad sector fails a whole run, and a fault can be transient.
	for index := range l.live.AndNot(valid).iterateIndices() {
		block, err := s.readRun(key, l, index, 1, getBlock(destination, index-firstIndex))
		if err != nil {
			return Bitmap{}, err
		}
		valid = valid.Or(block)
	}
	if valid == l.live {
		return valid, nil
	}
	return valid, s.markDamaged(key, func(e *entry) Bitmap { return e.getLiveAt(l.position).And(l.live).AndNot(valid) })
}

// readRun reads count blocks from first on with one I/O, and returns those that are valid.
func (s *Store) readRun(key Key, l location, first, count int, destination []byte) (Bitmap, error) {
	buffer := getSlotBuffer(count)
	defer slotBuffers.Put(buffer)
	if err := s.log.ReadAt(l.position, l.getSlotOffset(first), *buffer); err != nil {
		if isDataLoss(err) {
			return Bitmap{}, nil
		}
		return Bitmap{}, err
	}
	return decodeSlots(key, first, *buffer, destination), nil
}

// isDataLoss tells a read error that concerns the data from one that does not, such as EMFILE.
func isDataLoss(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || disk.IsUnreadable(err)
}
