package fragment

import (
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// ChangeKind is the effect of a Change.
type ChangeKind uint8

const (
	// Confirm records that the blocks are referenced.
	Confirm ChangeKind = iota
	// Delete removes superseded or orphaned blocks. Compaction frees their space.
	Delete
	// Erase is like Delete, and also overwrites the blocks on the disk within a minute.
	Erase
	// Inspect changes nothing, and only finds the missing blocks.
	Inspect
	// Supersede is like Inspect, for blocks that will be deleted within seconds. From now on a crash may lose them.
	Supersede
	// Unconfirm makes the stored blocks unconfirmed. If the fragment had no such blocks, ListUnconfirmed returns it at once.
	Unconfirm
)

// Change updates blocks of one fragment. Blocks that are not stored are unaffected.
type Change struct {
	Kind   ChangeKind
	Key    Key
	Blocks Bitmap
	// IsConditional restricts the change to blocks that are still unconfirmed and belong to Operation, which can be
	// zero. Another operation may have put them again since they were found to be garbage.
	// The other blocks become unconfirmed, because their confirmation may be the older finding.
	IsConditional bool
	Operation     Operation
}

// changeStepSize is the number of changes that are applied while the mutex is held. Their cache misses overlap.
const changeStepSize = 16

// Apply applies changes in order. They are durable at the next checkpoint. For each Confirm, Inspect or Supersede change that
// has blocks that are not live, missing has a change with those blocks.
func (s *Store) Apply(changes []Change) (missing []Change, err error) {
	for step := range slices.Chunk(changes, changeStepSize) {
		if missing, err = s.applyStep(step, missing); err != nil {
			return nil, err
		}
	}
	return missing, nil
}

func (s *Store) applyStep(changes, missing []Change) ([]Change, error) {
	var hashes [changeStepSize]keyHash
	for index := range changes {
		hashes[index] = s.hashKey(changes[index].Key)
	}
	now := time.Now()
	s.mutex.lockInBackground()
	defer s.mutex.Unlock()
	s.prefetchSum += s.cache.prefetchSlots(hashes[:len(changes)])
	for index, change := range changes {
		blocks, err := s.applyChange(change, hashes[index], now)
		if err != nil {
			return nil, err
		}
		if !blocks.IsEmpty() {
			missing = append(missing, Change{Kind: change.Kind, Key: change.Key, Blocks: blocks})
		}
	}
	return missing, nil
}

// applyChange is called with the mutex held.
func (s *Store) applyChange(change Change, hash keyHash, now time.Time) (missing Bitmap, err error) {
	isReadOnly := change.Kind == Inspect || change.Kind == Supersede
	if !isReadOnly {
		if err := s.waitForCache(); err != nil {
			return Bitmap{}, err
		}
	}
	e, err := s.beginEdit(&change.Key, hash)
	if err != nil {
		return Bitmap{}, err
	}
	previous, next, live := &e.previous, &e.next, e.previous.getLive()
	if change.Kind == Supersede && e.index != noSlot {
		s.cache.getSlot(e.index).markSuperseded(change.Blocks, now)
	}
	if isReadOnly {
		return change.Blocks.AndNot(live), nil
	}
	var spared Bitmap
	if change.IsConditional {
		var owned Bitmap
		if change.Operation == previous.operation {
			owned = previous.unconfirmed
		}
		change.Blocks, spared = change.Blocks.And(owned), change.Blocks.And(previous.getLocated()).AndNot(owned)
	}
	switch change.Kind {
	case Confirm:
		next.unconfirmed = next.unconfirmed.AndNot(change.Blocks)
		missing = change.Blocks.AndNot(live)
	case Erase:
		s.queueErasure(previous.locations, change.Blocks)
		next.removeBlocks(change.Blocks)
	case Delete:
		next.removeBlocks(change.Blocks)
	case Unconfirm:
		if next.unconfirmed.IsEmpty() {
			next.operation, next.putTime = Operation{}, 0
		}
		next.unconfirmed = next.unconfirmed.Or(change.Blocks.And(live.Or(previous.damaged)))
	default:
		return Bitmap{}, errcode.New(errcode.InvalidArgument, "change of %v has unknown kind %d", change.Key, change.Kind)
	}
	if !spared.IsEmpty() && next.unconfirmed.IsEmpty() {
		next.operation, next.putTime = Operation{}, s.options.WallClock().UnixNano()
	}
	next.unconfirmed = next.unconfirmed.Or(spared)
	if next.unconfirmed != previous.unconfirmed || next.damaged != previous.damaged || next.getLive() != live {
		s.finishEdit(e)
	}
	return missing, nil
}
