package fragment

// generation holds the index entries that were read or changed between two commits. It is immutable
// once it is not the newest.
type generation struct {
	// entries is keyed by hash, so that a lookup hashes once for all generations and the map stays small.
	entries map[keyHash]*cachedEntry
	dirty   []*cachedEntry
	// values holds the changes to the other tables by index key. A nil value is a deletion.
	values map[string][]byte
	// unconfirmed holds the changed entries that have unconfirmed blocks.
	unconfirmed  map[*cachedEntry]struct{}
	isDirty      bool
	hasNewDamage bool
}

type cachedEntry struct {
	key     Key
	isDirty bool
	// previousFlags are the flags of a dirty entry before this generation.
	previousFlags entryFlags
	next          *cachedEntry // with the same hash
	entry
}

func newGeneration() *generation {
	return &generation{entries: map[keyHash]*cachedEntry{}, values: map[string][]byte{}, unconfirmed: map[*cachedEntry]struct{}{}}
}

func (g *generation) findEntry(hash keyHash, key Key) *cachedEntry {
	cached := g.entries[hash]
	for cached != nil && cached.key != key {
		cached = cached.next
	}
	return cached
}

// addEntry adds a clean entry for a key that g does not have.
func (g *generation) addEntry(hash keyHash, key Key, e *entry) *cachedEntry {
	cached := &cachedEntry{key: key, next: g.entries[hash], entry: *e}
	g.entries[hash] = cached
	return cached
}

func (g *generation) setEntry(hash keyHash, key Key, previous, next *entry) {
	cached := g.findEntry(hash, key)
	if cached == nil {
		cached = g.addEntry(hash, key, previous)
	}
	if !cached.isDirty {
		cached.isDirty, cached.previousFlags = true, previous.getFlags()
		g.dirty = append(g.dirty, cached)
	}
	cached.entry = *next
	flags := next.getFlags()
	if flags&hasUnconfirmed != 0 {
		g.unconfirmed[cached] = struct{}{}
	} else if !previous.unconfirmed.IsEmpty() {
		delete(g.unconfirmed, cached)
	}
	g.isDirty = true
	g.hasNewDamage = g.hasNewDamage || flags&^cached.previousFlags&hasDamaged != 0
}
