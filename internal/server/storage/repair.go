package storage

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// missingQueue holds, oldest first, the added blocks that were absent when the feed named them. It
// has one consumer, and an entry stays until it has been handled, so that status counts it.
type missingQueue struct {
	mutex   failstop.Mutex
	entries []missingEntry
}

type missingEntry struct {
	blockSet
	dueTime time.Time
}

// push returns false if the queue already has maxEntries.
func (queue *missingQueue) push(set blockSet, dueTime time.Time, maxEntries int) bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.entries) >= maxEntries {
		return false
	}
	queue.entries = append(queue.entries, missingEntry{set, dueTime})
	return true
}

// peek returns the oldest entries that are due by dueTime, up to limit.
func (queue *missingQueue) peek(dueTime time.Time, limit int) (sets []blockSet) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for _, entry := range queue.entries {
		if len(sets) == limit || entry.dueTime.After(dueTime) {
			break
		}
		sets = append(sets, entry.blockSet)
	}
	return sets
}

// listGroups returns the entries of groups, which is sorted.
func (queue *missingQueue) listGroups(groups []uint32) (sets []blockSet) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for _, entry := range queue.entries {
		if containsGroup(groups, entry.key.Group) {
			sets = append(sets, entry.blockSet)
		}
	}
	return sets
}

func (queue *missingQueue) getLength() int {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return len(queue.entries)
}

func (queue *missingQueue) remove(entryCount int) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.entries = queue.entries[entryCount:]
}

// repairMissing drains the missing queue. A block that cannot be fetched is left to the
// reconciliation of its group, which retries with backoff, so it does not hold up the rest.
func (s *Server) repairMissing(ctx context.Context) error {
	for {
		sets := s.missing.peek(time.Now(), pageSize)
		if len(sets) == 0 {
			return nil
		}
		var resolvable []blockSet
		for _, set := range sets {
			if s.isShardFailing(set.key.File) {
				s.groups.markUnreconciled(set.key.Group)
			} else {
				resolvable = append(resolvable, set)
			}
		}
		failures, err := s.repairBlocks(ctx, resolvable)
		if err != nil {
			return err
		}
		for _, failure := range failures {
			s.groups.markUnreconciled(failure.key.Group)
		}
		s.missing.remove(len(sets))
	}
}

// repairDamaged handles the blocks that failed verification in a read, a scrub or a compaction. It erases
// those that are unreferenced, replaces the others, and reads them again if no peer can supply them.
func (s *Server) repairDamaged(ctx context.Context) error {
	listPage := func(after *fragment.Key) ([]fragment.Info, error) { return s.store.ListDamaged(after, pageSize) }
	var lastFailure error
	err := visitPages(ctx, listPage, func(infos []fragment.Info) error {
		infos = slices.DeleteFunc(slices.Clone(infos), func(info fragment.Info) bool { return s.isShardFailing(info.Key.File) })
		damaged, sets := slices.Clone(infos), make([]blockSet, len(infos))
		for index, info := range infos {
			damaged[index].Live = fragment.Bitmap{}
			sets[index] = blockSet{key: info.Key, blocks: info.Damaged}
		}
		if err := s.eraseGarbageNow(ctx, damaged); err != nil {
			return err
		}
		failures, err := s.repairBlocks(ctx, sets)
		for _, failure := range failures {
			lastFailure, err = failure.err, cmp.Or(err, s.store.Verify(failure.key, failure.blocks))
		}
		lastFailure = cmp.Or(s.offerDamagedBlocks(ctx, sets), lastFailure)
		return err
	})
	return errors.Join(err, lastFailure)
}

// repairFailure is referenced blocks that could not be fetched.
type repairFailure struct {
	blockSet
	err error
}

// isLost reports whether every server that could have the blocks said that it does not.
func (failure repairFailure) isLost() bool {
	return errors.Is(failure.err, errcode.DataMissing)
}

// repairBlocks fetches those blocks of at most pageSize sets that are absent and still referenced.
func (s *Server) repairBlocks(ctx context.Context, sets []blockSet) ([]repairFailure, error) {
	needed, err := s.selectNeeded(ctx, sets)
	if err != nil {
		return nil, err
	}
	errs := s.fetchAll(ctx, needed)
	var failed []blockSet
	errsByKey := map[fragment.Key]error{}
	for index, err := range errs {
		if key := needed[index].key; err != nil {
			failed = append(failed, needed[index])
			errsByKey[key] = selectFetchError(errsByKey[key], err)
		}
	}
	// Blocks that no peer has may have been superseded during the fetch.
	if failed, err = s.selectNeeded(ctx, failed); err != nil {
		return nil, err
	}
	failures := make([]repairFailure, len(failed))
	for index, set := range failed {
		failures[index] = repairFailure{set, errsByKey[set.key]}
	}
	return failures, ctx.Err()
}

// selectAbsent returns the blocks of sets that this server should have but cannot read.
func (s *Server) selectAbsent(sets []blockSet) (absent []blockSet, err error) {
	current := s.assignment.Load()
	for _, set := range sets {
		if current.roles[set.key.Group] != roleServing {
			continue
		}
		info, err := s.store.GetInfo(set.key)
		if err != nil {
			return nil, err
		}
		if set.blocks = set.blocks.AndNot(info.Live); !set.blocks.IsEmpty() {
			absent = append(absent, set)
		}
	}
	return absent, nil
}

// selectNeeded returns the blocks of sets that are absent and referenced. If another one commits later,
// the feed names it again.
func (s *Server) selectNeeded(ctx context.Context, sets []blockSet) (needed []blockSet, err error) {
	absent, err := s.selectAbsent(sets)
	if err != nil || len(absent) == 0 {
		return nil, err
	}
	resolutions, err := s.resolveBlocks(ctx, absent)
	if err != nil {
		return nil, err
	}
	for index, resolution := range resolutions {
		absent[index].blocks = resolution.referenced
	}
	return slices.DeleteFunc(absent, func(set blockSet) bool { return set.blocks.IsEmpty() }), nil
}
