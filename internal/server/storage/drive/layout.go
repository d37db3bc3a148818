package drive

import (
	"cmp"
	"slices"

	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

// layout maps each group to the stores that may hold its fragments. It is immutable.
type layout map[uint32]holders

// holders ends with the primary store. Fragments move towards that, so a search in this order misses none.
type holders []*fragment.Store

func (h holders) getPrimary() *fragment.Store {
	if len(h) == 0 {
		return nil
	}
	return h[len(h)-1]
}

// moveToEnd adds store if it is absent. It modifies h.
func (h holders) moveToEnd(store *fragment.Store) holders {
	return append(slices.DeleteFunc(h, func(other *fragment.Store) bool { return other == store }), store)
}

func (l layout) countGroups() map[*fragment.Store]int {
	counts := map[*fragment.Store]int{}
	for _, stores := range l {
		counts[stores.getPrimary()]++
	}
	return counts
}

func (l layout) listGroups(store *fragment.Store) (groups []uint32) {
	for group, stores := range l {
		if slices.Contains(stores, store) {
			groups = append(groups, group)
		}
	}
	return groups
}

func (s *Set) getHolders(group uint32) holders { return (*s.layout.Load())[group] }

// SetGroups gives each of groups a primary drive. Other groups keep theirs for as long as they have fragments.
func (s *Set) SetGroups(groups []uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heldGroups = groups
	s.updateLayout(nil)
}

// retainHolder must follow a write to a former primary, which may have looked empty and left the layout meanwhile.
// It returns false if store has failed.
func (s *Set) retainHolder(store *fragment.Store) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateLayout(nil)
	return slices.Contains(listStores(s.drives), store)
}

// updateLayout derives the layout from the stores' contents. A group keeps its primary store unless primaries
// names another. A group that has none, or nil in primaries, gets the store with most of its data, or else the
// least loaded one. The caller holds the mutex.
func (s *Set) updateLayout(primaries map[uint32]*fragment.Store) {
	stores, next := listStores(s.drives), layout{}
	contents := map[*fragment.Store]map[uint32]fragment.GroupStats{}
	for _, group := range s.heldGroups {
		next[group] = nil
	}
	for _, store := range stores {
		contents[store] = store.GetGroupStats()
		for group := range contents[store] {
			next[group] = append(next[group], store)
		}
	}
	for group, h := range next {
		slices.SortFunc(h, func(a, b *fragment.Store) int {
			return cmp.Compare(contents[a][group].LiveBytes, contents[b][group].LiveBytes)
		})
		// The previous primary acknowledges puts until next is published, so it stays a holder even if it looks empty.
		previous := s.getHolders(group).getPrimary()
		if slices.Contains(stores, previous) && !slices.Contains(h, previous) {
			h = slices.Insert(h, 0, previous)
		}
		primary, isChanged := primaries[group]
		if !isChanged {
			primary = previous
		}
		if slices.Contains(stores, primary) {
			h = h.moveToEnd(primary)
		}
		next[group] = h
	}
	load := measureLoad(stores, next)
	for _, group := range s.heldGroups {
		if len(next[group]) == 0 {
			store := load.findLeastLoaded()
			next[group] = holders{store}
			load.groupCounts[store]++
		}
	}
	s.layout.Store(&next)
}

// driveLoad balances the number of groups per byte of capacity. Groups are about equally large, since
// stripes are hashed to them.
type driveLoad struct {
	stores      []*fragment.Store
	groupCounts map[*fragment.Store]int
	capacities  map[*fragment.Store]int64
}

func measureLoad(stores []*fragment.Store, l layout) driveLoad {
	load := driveLoad{stores: stores, groupCounts: l.countGroups(), capacities: map[*fragment.Store]int64{}}
	for _, store := range stores {
		load.capacities[store] = max(store.GetStats().CapacityBytes, 1)
	}
	return load
}

func (l driveLoad) getLoad(store *fragment.Store, addedGroupCount int) float64 {
	return float64(l.groupCounts[store]+addedGroupCount) / float64(l.capacities[store])
}

// findLeastLoaded returns the store whose load would be lowest with one more group.
func (l driveLoad) findLeastLoaded() *fragment.Store {
	return slices.MinFunc(l.stores, func(a, b *fragment.Store) int { return cmp.Compare(l.getLoad(a, 1), l.getLoad(b, 1)) })
}

func (l driveLoad) findMostLoaded() *fragment.Store {
	return slices.MaxFunc(l.stores, func(a, b *fragment.Store) int { return cmp.Compare(l.getLoad(a, 0), l.getLoad(b, 0)) })
}
