package drive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

const (
	// exclusiveWeight acquires Set.moveLock against all changes.
	exclusiveWeight = math.MaxInt32
	movePageSize    = 1024
	// moveBatchBytes is the size at which a batch ends. Changes, and puts to its target, can wait for one batch.
	moveBatchBytes = 4 << 20
)

// Balance moves fragments to their groups' primary drives, or else one group to a drive that has too few. It reports
// whether it reassigned a group. It calls throttle with the size of each fragment first, and
// stops if that fails. Calls must not overlap.
func (s *Set) Balance(ctx context.Context, throttle func(byteCount int) error) (isReassigned bool, err error) {
	isReassigned = s.reassignGroup()
	for group, stores := range *s.layout.Load() {
		for _, source := range stores[:len(stores)-1] {
			err = errors.Join(err, s.moveGroup(ctx, group, source, throttle))
		}
	}
	return isReassigned, err
}

// reassignGroup gives one group another primary, if that lowers the highest load and no group has live blocks
// outside its primary. Damaged blocks stay behind for as long as they have no good copy.
func (s *Set) reassignGroup() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateLayout(nil)
	current := *s.layout.Load()
	for _, store := range listStores(s.drives) {
		for group, stats := range store.GetGroupStats() {
			if stats.LiveBytes > 0 && current[group].getPrimary() != store {
				return false
			}
		}
	}
	load := measureLoad(listStores(s.drives), current)
	if source, target := load.findMostLoaded(), load.findLeastLoaded(); load.getLoad(target, 1) < load.getLoad(source, 0) {
		groups := slices.DeleteFunc(current.listGroups(source), func(group uint32) bool { return current[group].getPrimary() != source })
		s.updateLayout(map[uint32]*fragment.Store{slices.Min(groups): target})
		return true
	}
	return false
}

func (s *Set) moveGroup(ctx context.Context, group uint32, source *fragment.Store, throttle func(int) error) error {
	for after := (*fragment.Key)(nil); ; {
		infos, err := source.ListGroup(group, after, movePageSize)
		if err != nil || len(infos) == 0 {
			return err
		}
		var keys []fragment.Key
		batchBytes := 0
		for index, info := range infos {
			byteCount := info.Live.Count() * format.SealedBlockSize
			if err := throttle(byteCount); err != nil {
				return err
			}
			if keys, batchBytes = append(keys, info.Key), batchBytes+byteCount; batchBytes < moveBatchBytes && index < len(infos)-1 {
				continue
			}
			target := s.getHolders(group).getPrimary()
			if target == nil || target == source {
				return nil
			}
			if err := s.moveBatch(ctx, keys, source, target); err != nil {
				return err
			}
			keys, batchBytes = nil, 0
		}
		after = &infos[len(infos)-1].Key
	}
}

// moveBatch copies fragments of one group, and erases from source the blocks that target then has. A later Erase
// change could not reach blocks that were only deleted.
func (s *Set) moveBatch(ctx context.Context, keys []fragment.Key, source, target *fragment.Store) error {
	if err := s.moveLock.Acquire(ctx, exclusiveWeight); err != nil {
		return err
	}
	defer s.moveLock.Release(exclusiveWeight)
	errs, erasures := make([]error, len(keys)), make([]fragment.Change, len(keys))
	var copies sync.WaitGroup
	for index, key := range keys {
		erasures[index] = fragment.Change{Kind: fragment.Erase, Key: key}
		copies.Go(func() { erasures[index].Blocks, errs[index] = copyFragment(key, source, target) })
	}
	copies.Wait()
	if s.getHolders(keys[0].Group).getPrimary() != target {
		s.retainHolder(target)
		return nil
	}
	_, err := source.Apply(erasures)
	return cmp.Or(err, cmp.Or(errs...))
}

// copyFragment returns the blocks that source no longer needs to hold. The copies are unconfirmed, and keep the
// operation that may still commit them.
func copyFragment(key fragment.Key, source, target *fragment.Store) (fragment.Bitmap, error) {
	info, err := source.GetInfo(key)
	if err != nil {
		return fragment.Bitmap{}, err
	}
	// A put skips the blocks that target lists as live, although they may have decayed on a drive that was removed.
	existing, err := target.GetInfo(key)
	if err == nil {
		err = target.Verify(key, existing.Live.And(info.Live.Or(info.Damaged)))
	}
	if err != nil {
		return fragment.Bitmap{}, err
	}
	result := make(chan error, 1)
	for r := range key.Ranges(info.Live) {
		sealedBlocks := make([]byte, r.BlockCount*format.SealedBlockSize)
		if err := source.Read(r, sealedBlocks); err != nil {
			return fragment.Bitmap{}, err
		}
		target.Put(r, info.Operation, sealedBlocks, false, func(err error) { result <- err })
		if err := <-result; err != nil {
			return fragment.Bitmap{}, err
		}
	}
	copied, err := target.GetInfo(key)
	return info.Live.Or(info.Damaged).And(copied.Live), err
}
