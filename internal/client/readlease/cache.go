package readlease

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// capacityBytes bounds a Cache, and idleCapacityBytes is what Trim keeps. A file takes about 2 KiB.
	capacityBytes     = 48 << 20
	idleCapacityBytes = 4 << 20
	// objectBytes and factBytes are the cache's own memory per object and per fact.
	objectBytes = 512
	factBytes   = 64
	// maxRefusals bounds the objects whose last refusal is remembered.
	maxRefusals = 4096
)

// Object is what a lease covers, as in wire.ReadLease.
type Object struct {
	File       format.FileID
	IsContents bool
}

// Version identifies a state of an object, as in wire.ReadLease.
type Version struct {
	// Number is a change index or a generation. StoredBlockCount only falls within one generation.
	Number, StoredBlockCount uint64
}

func (v Version) isBefore(other Version) bool {
	return v.Number < other.Number || v.Number == other.Number && v.StoredBlockCount > other.StoredBlockCount
}

// Fact is something that holds for one version of an object.
type Fact struct {
	// Key is comparable. Value is not nil, and is never modified.
	Key, Value any
	// Size is the memory of both, in bytes.
	Size int
}

// Child is the Value of a directory's fact about one of its entries. It is the root, which no entry names, for a missing one.
type Child format.FileID

// entry is an object with a lease, or with a request for one.
type entry struct {
	token     uint64
	version   Version
	isGranted bool
	facts     map[any]Fact
	size      int
	// requestTime is when the lease was requested.
	requestTime time.Time
	// hasOverlappingChanges is set if the last own change began during another.
	hasOverlappingChanges bool
	// hasForeignChange is set once a request with other clients' changes has been exempted from the lease.
	hasForeignChange bool
	// pin is nil unless a Pin holds the lease. The entry then stays in the cache.
	pin *pinState
}

// iterateChildren yields the inodes that the facts of a directory name.
func (e *entry) iterateChildren(yield func(Object) bool) {
	for _, fact := range e.facts {
		if child, ok := fact.Value.(Child); ok && child != Child(format.RootID) && !yield(Object{File: format.FileID(child)}) {
			return
		}
	}
}

func (e *entry) hasChildren() bool {
	for range e.iterateChildren {
		return true
	}
	return false
}

// acceptsFacts is false for a lease that only its pins keep.
func (e *entry) acceptsFacts() bool {
	return e.pin == nil || !e.pin.isEnding && !e.pin.hasRefusedChange
}

// Cache belongs to one volume. It is safe for concurrent use, and holds no fact until Enable.
type Cache struct {
	volume *session.Volume
	holder *wire.LeaseHolder
	// closing is closed by Close.
	closing chan struct{}

	mutex sync.Mutex
	// clock is nil until Enable or EnablePins.
	clock     Clock
	isEnabled bool
	isClosed  bool
	entries   *simplelru.LRU[Object, *entry]
	usedBytes int
	// changeCounts has the number of own changes in progress for each object.
	changeCounts map[Object]int
	// queuedCounts has the number of own changes that wait behind other clients' for each object.
	queuedCounts map[Object]int
	refusals     *simplelru.LRU[Object, refusal]
	shards       map[uint32]*shard
	// lastNumber is the last token or sequence number.
	lastNumber uint64
}

// New returns the cache of volume.
func New(volume *session.Volume) *Cache {
	c := &Cache{
		volume:       volume,
		holder:       &wire.LeaseHolder{Volume: uint64(volume.ID), Id: session.NewNonce() | 1},
		closing:      make(chan struct{}),
		changeCounts: map[Object]int{},
		queuedCounts: map[Object]int{},
		shards:       map[uint32]*shard{},
	}
	// These fail only for a size below 1.
	c.refusals, _ = simplelru.NewLRU[Object, refusal](maxRefusals, nil)
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ Object, removed *entry) { c.usedBytes -= removed.size })
	return c
}

// Enable starts to use leases. It is called at most once, and not for a
// snapshot. The leases are released when the client is closed.
func (c *Cache) Enable(clock Clock) {
	c.EnablePins(clock)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isEnabled = true
}

// EnablePins is called instead of Enable by a client that uses leases only through AcquirePin.
func (c *Cache) EnablePins(clock Clock) {
	c.mutex.Lock()
	c.clock = clock
	c.mutex.Unlock()
	c.volume.Client.StartTask(func(ctx context.Context) {
		select {
		case <-ctx.Done():
		case <-c.closing:
		}
		c.close(context.WithoutCancel(ctx))
	})
}

// Close releases the leases in the background, before the client is closed. It is called at most once.
func (c *Cache) Close() { close(c.closing) }

// close tells the shards that no change needs to wait for this holder.
func (c *Cache) close(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, session.CleanupTimeout)
	defer cancel()
	var calls sync.WaitGroup
	c.mutex.Lock()
	c.isClosed = true
	for _, s := range c.shards {
		calls.Go(func() { s.suspend(ctx, wire.RenewReadLeasesRequest_CLOSE) })
	}
	c.mutex.Unlock()
	calls.Wait()
}

// IsEnabled reports whether Put has an effect.
func (c *Cache) IsEnabled() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isEnabled
}

// Put records facts that hold at a version of object. That version need not be current.
func (c *Cache) Put(object Object, version Version, facts ...Fact) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isEnabled || c.changeCounts[object] > 0 {
		return
	}
	e, _ := c.entries.Get(object)
	if e == nil || e.pin == nil && e.version.isBefore(version) {
		c.releaseLease(object)
		if refused, _ := c.refusals.Peek(object); time.Now().Before(refused.retryTime) {
			return
		}
		if e = c.addEntry(object, version); !c.getShard(object).requestLease(object, e) {
			c.entries.Remove(object)
			return
		}
	}
	if e.version == version && e.acceptsFacts() {
		c.addFacts(e, facts)
	}
}

// addEntry adds an entry without a lease, for an object that has none.
func (c *Cache) addEntry(object Object, version Version) *entry {
	e := &entry{token: c.issueNumber(), version: version, facts: map[any]Fact{}, size: objectBytes, requestTime: time.Now()}
	c.entries.Add(object, e)
	c.usedBytes += e.size
	return e
}

func (c *Cache) addFacts(e *entry, facts []Fact) {
	for _, fact := range facts {
		c.removeFact(e, fact.Key)
		fact.Size += factBytes
		e.facts[fact.Key], e.size, c.usedBytes = fact, e.size+fact.Size, c.usedBytes+fact.Size
	}
	c.evictEntries(capacityBytes)
}

// Trim releases all but the most recently used leases, for a client that has become idle.
func (c *Cache) Trim() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictEntries(idleCapacityBytes)
}

func (c *Cache) evictEntries(keptBytes int) {
	for count := c.entries.Len(); count > 0 && c.usedBytes > keptBytes; count-- {
		if oldest, e, _ := c.entries.GetOldest(); e.pin == nil {
			c.releaseLease(oldest)
		} else {
			c.removeFacts(e)
			c.entries.Get(oldest)
		}
	}
}

func (c *Cache) removeFacts(e *entry) {
	for key := range e.facts {
		c.removeFact(e, key)
	}
}

// removeFact returns the value of the fact, or nil if there was none.
func (c *Cache) removeFact(e *entry, key any) any {
	fact := e.facts[key]
	delete(e.facts, key)
	e.size, c.usedBytes = e.size-fact.Size, c.usedBytes-fact.Size
	return fact.Value
}

// releaseLease drops the entry of object, if there is one. If it has pins, they lose the lease, and the last one releases it.
func (c *Cache) releaseLease(object Object) {
	if e, ok := c.entries.Peek(object); ok && e.pin != nil {
		c.endPins(e, true)
	} else if ok {
		c.entries.Remove(object)
		c.getShard(object).queueRelease(object, e)
	}
}

// findEntry returns the entry that has the token of lease, or nil.
func (c *Cache) findEntry(lease *wire.ReadLease) (Object, *entry) {
	file, _ := format.ParseID[format.FileID](lease.File) // Tokens are unique, so a wrong ID matches nothing.
	object := Object{file, lease.IsContents}
	if e, ok := c.entries.Peek(object); ok && e.token == lease.Token {
		return object, e
	}
	return object, nil
}

func (c *Cache) issueNumber() uint64 {
	c.lastNumber++
	return c.lastNumber
}

func (c *Cache) getShard(object Object) *shard {
	index := c.volume.Shard
	if object.IsContents {
		index = format.GetFileShard(object.File, c.volume.Client.ShardCount())
	}
	if c.shards[index] == nil {
		c.shards[index] = &shard{Cache: c, index: index, pins: map[*entry]struct{}{}, pinReleased: make(chan struct{}, 1)}
	}
	return c.shards[index]
}
