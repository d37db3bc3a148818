package fragment

import "sync"

const (
	generationCount = 3
	// cachedEntrySize is the memory of a typical cached entry, with its share of the map.
	cachedEntrySize = 320
)

// cache holds recent index entries in generations, newest first. Changes go to the newest one, so a
// fragment that is put, confirmed and deleted within one generation never reaches Pebble. A commit
// starts a new generation and writes the previous one, whose entries stay as a read cache.
type cache struct {
	generations       [generationCount]*generation
	maxGenerationSize int
	rotated           sync.Cond
}

func (c *cache) initialize(mutex sync.Locker, sizeBytes int64) {
	c.rotated.L = mutex
	c.maxGenerationSize = int(max(sizeBytes/generationCount/cachedEntrySize, 16))
	for index := range c.generations {
		c.generations[index] = newGeneration(1, map[keyHash]*cachedEntry{})
	}
}

// rotate starts a new generation. It takes over the entries of the newest one if those leave enough room,
// so that frequent commits do not empty the cache. Otherwise the oldest generation is dropped.
func (c *cache) rotate() {
	newest := c.generations[0]
	entries := newest.entries
	if len(entries) >= c.maxGenerationSize/2 {
		copy(c.generations[1:], c.generations[:])
		entries = map[keyHash]*cachedEntry{}
	}
	c.generations[0] = newGeneration(newest.number+1, entries)
	c.rotated.Broadcast()
}

func (c *cache) isFull() bool {
	return len(c.generations[0].entries)+len(c.generations[0].values) >= c.maxGenerationSize
}

func (c *cache) findEntry(hash keyHash, key Key) (entry, bool) {
	for _, g := range c.generations {
		if cached := g.findEntry(hash, key); cached != nil {
			return cached.entry, true
		}
	}
	return entry{}, false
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
	hash := s.hashKey(key)
	for s.err == nil {
		if s.excludesKey(key, hash) {
			return entry{}, nil
		}
		if e, ok := s.cache.findEntry(hash, key); ok {
			return e, nil
		}
		g := s.cache.generations[0]
		s.mutex.Unlock()
		var loaded entry
		err := s.readIndex(encodeIndexKey(fragmentTable, key), func(value []byte) (err error) {
			loaded, err = decodeEntry(value)
			return err
		})
		if err != nil {
			s.Fail(err)
		}
		s.mutex.Lock()
		// Without a rotation, any change to the entry during the read is in g.
		if g.findEntry(hash, key) != nil || g != s.cache.generations[0] || s.err != nil {
			continue
		}
		if s.cache.isFull() {
			s.checkpointNeeded.notify()
		} else {
			g.addEntry(hash, key, &loaded)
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
	hash := s.hashKey(key)
	s.cache.generations[0].setEntry(hash, key, previous, next)
	if next.getFlags()&^previous.getFlags()&isPresent != 0 {
		s.addToFilters(key, hash)
	}
	for _, l := range previous.locations {
		if next.getLiveAt(l.position).IsEmpty() {
			s.deadRecords.addRecord(l.position)
		}
	}
	// Adding first keeps the counters of a segment that holds live blocks throughout.
	s.counters.addEntry(key.Group, next, 1)
	s.counters.addEntry(key.Group, previous, -1)
	if next.getFlags() == 0 && s.counters.groups[key.Group].FragmentCount == 0 {
		delete(s.filters, key.Group)
	}
	s.counters.getGroupDigest(key.Group).delta += next.getDigest(key) - previous.getDigest(key)
}
