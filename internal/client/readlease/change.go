package readlease

import (
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Change is one request by which this client changes objects. The caller invalidates every fact that the request can
// affect, sends it with OwnLeases, confirms what the reply says, and calls End. Other facts stay usable throughout.
type Change struct {
	cache *Cache
	// OwnLeases has the leases of the objects that were invalidated.
	OwnLeases *wire.OwnReadLeases
	// results has a key for each such object, whose value is nil until Confirm.
	results map[Object]*changeResult
}

type changeResult struct {
	version Version
	facts   []Fact
}

// BeginChange returns nil if the cache is disabled.
func (c *Cache) BeginChange() *Change {
	if !c.IsEnabled() {
		return nil
	}
	return c.newChange()
}

// BeginCommit is BeginChange for the contents of a file, which can have pins. The holder of a pin sees only the client's own
// changes. So a commit that isForeign, because it combines other clients' changes, recalls a pinned lease like any other's.
func (c *Cache) BeginCommit(object Object, isForeign bool) *Change {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	e, _ := c.entries.Peek(object)
	if isPinned := e != nil && e.pin != nil; isPinned && isForeign || !isPinned && !c.isEnabled {
		return nil
	}
	change := c.newChange()
	if change.addObject(object) != nil && isForeign {
		e.hasForeignChange = true
	}
	return change
}

func (c *Cache) newChange() *Change {
	return &Change{cache: c, OwnLeases: &wire.OwnReadLeases{HolderId: c.holder.Id}, results: map[Object]*changeResult{}}
}

// Invalidate drops a fact, and returns its value or nil. The value held just before the change if the facts of
// Confirm are accepted, so those can be derived from it.
func (c *Change) Invalidate(object Object, key any) any {
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	if e := c.addObject(object); e != nil {
		return c.cache.removeFact(e, key)
	}
	return nil
}

// InvalidateAll drops every fact of object.
func (c *Change) InvalidateAll(object Object) {
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	if e := c.addObject(object); e != nil {
		c.cache.removeFacts(e)
	}
}

// addObject returns the entry of object, or nil. No other entry replaces it before End.
func (c *Change) addObject(object Object) *entry {
	e, _ := c.cache.entries.Peek(object)
	if _, isAdded := c.results[object]; !isAdded {
		c.results[object] = nil
		c.cache.changeCounts[object]++
		if e != nil {
			c.OwnLeases.Tokens = append(c.OwnLeases.Tokens, e.token)
			e.hasOverlappingChanges = c.cache.changeCounts[object] > 1
		}
	}
	return e
}

// Confirm records that the request has applied, and has left object at version with facts.
func (c *Change) Confirm(object Object, version Version, facts ...Fact) {
	if _, isAdded := c.results[object]; isAdded {
		c.results[object] = &changeResult{version, facts}
	}
}

// RecordRefusal records that the request has had a conflict, so that its operation continues or has no effect. A copy of it can
// still apply as that operation, which is an own change to the holder of a pin. So End keeps a pinned lease, but without facts.
func (c *Change) RecordRefusal(object Object) {
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	if e, ok := c.cache.entries.Peek(object); ok && e.pin != nil && slices.Contains(c.OwnLeases.Tokens, e.token) {
		c.cache.removeFacts(e)
		e.pin.hasRefusedChange, c.results[object] = true, &changeResult{}
	}
}

// RequestNewInode asks for a lease on the inode that the request creates, which saves the next read of it a round trip.
// Its entry exists from now on, because a recall can overtake the reply.
func (c *Change) RequestNewInode(object Object) {
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	c.addObject(object)
	c.OwnLeases.CreatedInodeToken = c.cache.addEntry(object, Version{}).token
}

// ConfirmNewInode records the answer to RequestNewInode, which is wire.ChangedInode.LeaseIncarnation.
func (c *Change) ConfirmNewInode(object Object, incarnation uint64) {
	c.cache.mutex.Lock()
	defer c.cache.mutex.Unlock()
	if e, ok := c.cache.entries.Peek(object); ok && incarnation != 0 && incarnation == c.cache.getShard(object).incarnation {
		e.isGranted = true
	} else {
		c.cache.releaseLease(object)
	}
}

// End releases the leases of the objects that were not confirmed. A copy of the request can still apply, and would
// not recall them.
func (c *Change) End() {
	cache := c.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for object, result := range c.results {
		if cache.changeCounts[object]--; cache.changeCounts[object] == 0 {
			delete(cache.changeCounts, object)
		}
		if e, ok := cache.entries.Peek(object); result == nil {
			cache.releaseLease(object)
		} else if ok {
			if e.version.isBefore(result.version) {
				e.version = result.version
			}
			// The order of overlapping changes is unknown, because those of one Raft entry give an inode the same version.
			if !e.hasOverlappingChanges && e.version == result.version && e.acceptsFacts() {
				cache.addFacts(e, result.facts)
			}
		}
	}
}
