package drive

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// ListGroups returns the groups that have fragments, in ascending order.
func (s *Set) ListGroups() []uint32 { return slices.Sorted(maps.Keys(s.GetGroupStats())) }

// ListGroup returns a page of the fragments of group.
func (s *Set) ListGroup(group uint32, after *fragment.Key, limit int) ([]fragment.Info, error) {
	return s.mergePages(s.getHolders(group), limit, func(store *fragment.Store) ([]fragment.Info, error) {
		return store.ListGroup(group, after, limit)
	})
}

// ListUnconfirmed returns a page of the fragments with unconfirmed blocks that were put before putBefore.
func (s *Set) ListUnconfirmed(after *fragment.Key, putBefore time.Time, limit int) ([]fragment.Info, error) {
	return s.mergePages(listStores(s.copyDrives()), limit, func(store *fragment.Store) ([]fragment.Info, error) {
		return store.ListUnconfirmed(after, putBefore, limit)
	})
}

// ListDamaged returns a page of the fragments that have damaged blocks on some drive.
func (s *Set) ListDamaged(after *fragment.Key, limit int) ([]fragment.Info, error) {
	return s.mergePages(listStores(s.copyDrives()), limit, func(store *fragment.Store) ([]fragment.Info, error) {
		return store.ListDamaged(after, limit)
	})
}

// mergePages returns the first limit fragments of the stores' pages, each once and with its state on all drives.
func (s *Set) mergePages(stores []*fragment.Store, limit int, listPage func(*fragment.Store) ([]fragment.Info, error)) (infos []fragment.Info, err error) {
	for _, store := range stores {
		page, err := listPage(store)
		if err != nil {
			return nil, err
		}
		infos = append(infos, page...)
	}
	if len(stores) == 1 {
		return infos, nil
	}
	slices.SortFunc(infos, func(a, b fragment.Info) int { return a.Key.Compare(b.Key) })
	infos = slices.CompactFunc(infos, func(a, b fragment.Info) bool { return a.Key == b.Key })
	infos = infos[:min(len(infos), limit)]
	for index, info := range infos {
		if len(s.getHolders(info.Key.Group)) > 1 {
			if infos[index], err = s.GetInfo(info.Key); err != nil {
				return nil, err
			}
		}
	}
	return infos, nil
}

// GetDigest returns the digest of a group's confirmed blocks. It counts a block once for each drive that has it.
func (s *Set) GetDigest(group uint32) (sum format.Digest, err error) {
	for _, store := range s.getHolders(group) {
		digest, err := store.GetDigest(group)
		if err != nil {
			return 0, err
		}
		sum += digest
	}
	return sum, nil
}

// GetGroupStats returns the counters of each group that has fragments.
func (s *Set) GetGroupStats() map[uint32]fragment.GroupStats {
	totals := map[uint32]fragment.GroupStats{}
	for _, store := range listStores(s.copyDrives()) {
		for group, stats := range store.GetGroupStats() {
			stats.Add(totals[group])
			totals[group] = stats
		}
	}
	return totals
}

// GetStats returns the sums over the working drives. AvailableBytes is what puts to all groups can take
// until the first drive is full.
func (s *Set) GetStats() (total fragment.Stats) {
	groupCount, bytesPerGroup := 0, math.Inf(1)
	for _, d := range s.ListDrives() {
		total.Add(d.GroupStats)
		total.CapacityBytes += d.CapacityBytes
		total.DiskBytes += d.DiskBytes
		total.AvailableBytes += d.AvailableBytes
		total.GarbageBytes += d.GarbageBytes
		total.PutBytes += d.PutBytes
		total.MovedBytes += d.MovedBytes
		if groupCount += d.GroupCount; d.GroupCount > 0 {
			bytesPerGroup = min(bytesPerGroup, float64(d.AvailableBytes)/float64(d.GroupCount))
		}
	}
	if groupCount > 0 {
		total.AvailableBytes = int64(bytesPerGroup * float64(groupCount))
	}
	return total
}

// IsDiskFull reports whether some drive has nearly used up its reserve.
func (s *Set) IsDiskFull() bool {
	return slices.ContainsFunc(listStores(s.copyDrives()), (*fragment.Store).IsDiskFull)
}
