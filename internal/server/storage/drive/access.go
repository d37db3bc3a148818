package drive

// The methods in this file and in list.go act like those of fragment.Store, on all holders of a group.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// Put stores blocks on the primary drive of their group.
func (s *Set) Put(r fragment.Range, operation fragment.Operation, sealedBlocks []byte, useReserve bool, done func(error)) {
	if primary, done := s.preparePut(r.Group, done); primary != nil {
		primary.Put(r, operation, sealedBlocks, useReserve, done)
	}
}

// TryPut is like Put, but does nothing and returns false if that would block.
func (s *Set) TryPut(r fragment.Range, operation fragment.Operation, sealedBlocks []byte, useReserve bool, done func(error)) bool {
	primary, done := s.preparePut(r.Group, done)
	return primary == nil || primary.TryPut(r, operation, sealedBlocks, useReserve, done)
}

// preparePut returns the primary store of group and the callback to give it, or else fails the put.
func (s *Set) preparePut(group uint32, done func(error)) (*fragment.Store, func(error)) {
	before := s.layout.Load()
	primary := (*before)[group].getPrimary()
	if primary == nil {
		done(errcode.New(errcode.StalePlacement, "server %q does not hold group %d", s.options.ServerName, group))
		return nil, nil
	}
	return primary, func(err error) {
		if err == nil && s.layout.Load() != before && s.getHolders(group).getPrimary() != primary && !s.retainHolder(primary) {
			err = errcode.New(errcode.Unavailable, "the drive of group %d failed during the put", group)
		}
		done(err)
	}
}

// TryRead is like Read, but returns false instead of waiting for a disk or failing.
func (s *Set) TryRead(r fragment.Range, destination []byte) bool {
	return slices.ContainsFunc(s.getHolders(r.Group), func(store *fragment.Store) bool { return store.TryRead(r, destination) })
}

// Read fills destination with the sealed blocks of r.
func (s *Set) Read(r fragment.Range, destination []byte) error {
	return s.searchHolders(r.Group, func(stores holders) error { return stores.readRange(r, destination) })
}

// searchHolders repeats search if the holders have changed meanwhile, since fragments may have moved past it.
func (s *Set) searchHolders(group uint32, search func(holders) error) error {
	for {
		stores := s.getHolders(group)
		if err := search(stores); slices.Equal(stores, s.getHolders(group)) {
			return err
		}
	}
}

func (h holders) readRange(r fragment.Range, destination []byte) (failure error) {
	if len(h) == 0 {
		return errcode.New(errcode.DataMissing, "no drive holds group %d", r.Group)
	}
	for _, store := range h {
		err := store.Read(r, destination)
		if err == nil {
			return nil
		}
		if failure == nil || errors.Is(failure, errcode.DataMissing) {
			failure = err
		}
	}
	if len(h) == 1 || r.BlockCount == 1 || errors.Is(failure, errcode.InvalidArgument) {
		return failure
	}
	// Each holder may have a part of the range.
	r.BlockCount = 1
	for block := range slices.Chunk(destination, format.SealedBlockSize) {
		if err := h.readRange(r, block); err != nil {
			return err
		}
		r.FirstBlock++
	}
	return nil
}

// GetInfo returns the state of a fragment. A block is live or unconfirmed if it is on any drive.
func (s *Set) GetInfo(key fragment.Key) (merged fragment.Info, err error) {
	err = s.searchHolders(key.Group, func(stores holders) error {
		merged = fragment.Info{Key: key}
		for _, store := range stores {
			info, err := store.GetInfo(key)
			if err != nil {
				return err
			}
			merged.Live, merged.Unconfirmed = merged.Live.Or(info.Live), merged.Unconfirmed.Or(info.Unconfirmed)
			merged.Damaged = merged.Damaged.Or(info.Damaged).AndNot(merged.Live)
			// Without its operation, a fragment that can still commit would be taken for garbage.
			merged.Operation, merged.PutTime = cmp.Or(info.Operation, merged.Operation), cmp.Or(info.PutTime, merged.PutTime)
		}
		return nil
	})
	return merged, err
}

// MarkDamaged discards every copy of the blocks of r.
func (s *Set) MarkDamaged(r fragment.Range) error {
	return s.excludeMoves(func() (err error) {
		for _, store := range s.getHolders(r.Group) {
			err = cmp.Or(err, store.MarkDamaged(r))
		}
		return err
	})
}

// Verify reads every copy of blocks, and updates which are damaged.
func (s *Set) Verify(key fragment.Key, blocks fragment.Bitmap) (err error) {
	for _, store := range s.getHolders(key.Group) {
		err = cmp.Or(err, store.Verify(key, blocks))
	}
	return err
}

// Checkpoint makes the earlier changes of a group durable.
func (s *Set) Checkpoint(group uint32) (err error) {
	for _, store := range s.getHolders(group) {
		err = cmp.Or(err, store.Checkpoint())
	}
	return err
}

// HasVolatileRepeatedPut reports whether any store that holds group has one.
func (s *Set) HasVolatileRepeatedPut(group uint32) bool {
	return slices.ContainsFunc(s.getHolders(group), (*fragment.Store).HasVolatileRepeatedPut)
}

// Scrub verifies every live block now, at full speed.
func (s *Set) Scrub(ctx context.Context) (err error) {
	for _, store := range listStores(s.copyDrives()) {
		err = errors.Join(err, store.Scrub(ctx))
	}
	return err
}

// Apply applies changes to every copy, and returns the blocks of changes other than deletions that no drive has. The
// failure of one drive does not keep the changes from the others.
func (s *Set) Apply(changes []fragment.Change) (missing []fragment.Change, err error) {
	err = s.excludeMoves(func() (failure error) {
		// Nearly every group has one holder, which gets its changes together.
		current, batches := *s.layout.Load(), map[*fragment.Store][]fragment.Change{}
		for step := range slices.Chunk(changes, applyBatchSize) {
			for index := range step {
				if stores := current[step[index].Key.Group]; len(stores) == 1 {
					batches[stores[0]] = append(batches[stores[0]], step[index])
				} else {
					absent, err := stores.applyChange(step[index])
					missing, failure = append(missing, absent...), cmp.Or(failure, err)
				}
			}
			for store, batch := range batches {
				absent, err := store.Apply(batch)
				missing, failure, batches[store] = append(missing, absent...), cmp.Or(failure, err), batch[:0]
			}
		}
		return failure
	})
	return missing, err
}

const applyBatchSize = 128

func (h holders) applyChange(change fragment.Change) (missing []fragment.Change, failure error) {
	remaining := change
	for _, store := range h {
		absent, err := store.Apply([]fragment.Change{change})
		if failure = cmp.Or(failure, err); len(absent) == 0 {
			remaining.Blocks = fragment.Bitmap{}
		} else {
			remaining.Blocks = remaining.Blocks.And(absent[0].Blocks)
		}
	}
	if change.Kind != fragment.Delete && change.Kind != fragment.Erase && change.Kind != fragment.Unconfirm && !remaining.Blocks.IsEmpty() {
		missing = append(missing, remaining)
	}
	return missing, failure
}

func (s *Set) excludeMoves(run func() error) error {
	if err := s.moveLock.Acquire(context.Background(), 1); err != nil {
		return err
	}
	defer s.moveLock.Release(1)
	return run()
}
