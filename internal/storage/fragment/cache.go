package fragment

import "sync"

const (
	generationCount = 3
	// cachedEntrySize is the memory of a typical cached entry, with its share of the map.
	cachedEntrySize = 340
)

// cache holds recent index entries in generations, newest first. Changes go to the newest one, so a
// fragment that is put, confirmed and deleted within one generation never reaches Pebble. A commit
// starts a new generation and writes the previous one, which stays as a read cache.
type cache struct {
	generations       [generationCount]*generation
	maxGenerationSize int
	rotated           sync.Cond
}

// generation is immutable once it is not the newest.
type generation struct {
	entries map[Key]cachedEntry
	// values holds the changes to the other tables by index key. A nil value is a deletion.
	values map[string][]byte
	// unconfirmed holds the put times of the changed entries that have unconfirmed blocks.
	unconfirmed  map[Key]int64
	isDirty      bool
	hasNewDamage bool
}

type cachedEntry struct {
	entry   *entry // nil if absent
	isDirty bool
	// previousFlags are the flags of a dirty entry before this generation.
	previousFlags entryFlags
}

func (c cachedEntry) getEntry() entry {
	if c.entry == nil {
		return entry{}
	}
	return *c.entry
}

func newCachedEntry(e entry) cachedEntry {
	if e.getFlags() == 0 {
		return cachedEntry{}
	}
	return cachedEntry{entry: new(e)}
}

func (c *cache) initialize(mutex sync.Locker, sizeBytes int64) {
	c.rotated.L = mutex
	c.maxGenerationSize = int(max(sizeBytes/generationCount/cachedEntrySize, 16))
	for range generationCount {
		c.rotate()
	}
}

// rotate starts a new generation and drops the oldest.
func (c *cache) rotate() {
	copy(c.generations[1:], c.generations[:])
	c.generations[0] = &generation{entries: map[Key]cachedEntry{}, values: map[string][]byte{}, unconfirmed: map[Key]int64{}}
	c.rotated.Broadcast()
}

func (c *cache) isFull() bool {
	return len(c.generations[0].entries)+len(c.generations[0].values) >= c.maxGenerationSize
}

func (c *cache) findEntry(key Key) (entry, bool) {
	for _, g := range c.generations {
		if cached, ok := g.entries[key]; ok {
			return cached.getEntry(), true
		}
	}
	return entry{}, false
}

func (c *cache) setEntry(key Key, previous, next *entry) {
	g := c.generations[0]
	cached, flags := newCachedEntry(*next), next.getFlags()
	cached.isDirty, cached.previousFlags = true, previous.getFlags()
	if existing := g.entries[key]; existing.isDirty {
		cached.previousFlags = existing.previousFlags
	}
	if flags == 0 && cached.previousFlags == 0 {
		delete(g.entries, key)
	} else {
		g.entries[key] = cached
	}
	if flags&hasUnconfirmed != 0 {
		g.unconfirmed[key] = next.putTime
	} else if !previous.unconfirmed.IsEmpty() {
		delete(g.unconfirmed, key)
	}
	g.isDirty = true
	g.hasNewDamage = g.hasNewDamage || flags&^cached.previousFlags&hasDamaged != 0
}

func (c *cache) setValue(key, value []byte) {
	c.generations[0].values[string(key)] = value
	c.generations[0].isDirty = true
}

// waitForCache blocks while the newest generation is full. The caller holds the mutex.
func (s *Store) waitForCache() error {
	for s.err == nil && s.cache.isFull() {
		s.checkpointNeeded.notify()
		s.cache.rotated.Wait()
	}
	return s.err
}

// loadEntry returns the current entry of key. The caller holds the mutex, which is released while
// Pebble is read.
func (s *Store) loadEntry(key Key) (entry, error) {
	for s.err == nil {
		if e, ok := s.cache.findEntry(key); ok {
			return e, nil
		}
		if s.filter.Load().excludesKey(s.hashKey(key)) {
			return entry{}, nil
		}
		g := s.cache.generations[0]
		s.mutex.Unlock()
		var loaded entry
		err := s.readIndex(encodeIndexKey(fragmentTable, key), func(value []byte) (err error) {
			loaded, err = decodeEntry(value)
			return err
		})
		if err != nil {
			s.fail(err)
		}
		s.mutex.Lock()
		// Without a rotation, any change to the entry during the read is in g.
		if _, isChanged := g.entries[key]; isChanged || g != s.cache.generations[0] || s.err != nil {
			continue
		}
		if s.cache.isFull() {
			s.checkpointNeeded.notify()
		} else {
			g.entries[key] = newCachedEntry(loaded)
		}
		return loaded, nil
	}
	return entry{}, s.err
}

func (s *Store) getEntry(key Key) (entry, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.loadEntry(key)
}

// setEntry replaces the entry that loadEntry has just returned.
func (s *Store) setEntry(key Key, previous, next *entry) {
	s.cache.setEntry(key, previous, next)
	// Adding first keeps the counters of a segment that holds live blocks throughout.
	s.counters.addEntry(key.Group, next, 1)
	s.counters.addEntry(key.Group, previous, -1)
}
