package fragment

// generation holds the index entries that were read or changed between two commits. Its changes are
// immutable once it is not the newest.
type generation struct {
	number uint64
	// entries is keyed by hash, so that a lookup hashes once for all generations and the map stays small.
	// It can start with the entries of the previous generation.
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
	key Key
	// changedIn is the number of the generation that changed the entry, or 0.
	changedIn uint64
	// previousFlags are the flags of a changed entry before that generation.
	previousFlags entryFlags
	next          *cachedEntry // with the same hash
	entry
}

func newGeneration(number uint64, entries map[keyHash]*cachedEntry) *generation {
	return &generation{number: number, entries: entries, values: map[string][]byte{}, unconfirmed: map[*cachedEntry]struct{}{}}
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

// replaceEntry puts a clean copy in the place of old, which a commit may be reading.
func (g *generation) replaceEntry(hash keyHash, old *cachedEntry) *cachedEntry {
	cached := &cachedEntry{key: old.key, next: old.next, entry: old.entry}
	link := g.entries[hash]
	if link == old {
		g.entries[hash] = cached
		return cached
	}
	for link.next != old {
		link = link.next
	}
	link.next = cached
	return cached
}

func (g *generation) setEntry(hash keyHash, key Key, previous, next *entry) {
	cached := g.findEntry(hash, key)
	if cached == nil {
		cached = g.addEntry(hash, key, previous)
	} else if cached.changedIn != 0 && cached.changedIn == g.number-1 {
		cached = g.replaceEntry(hash, cached)
	}
	if cached.changedIn != g.number {
		cached.changedIn, cached.previousFlags = g.number, previous.getFlags()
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
