package fragment

import "hash/maphash"

// keyHash is the hash of a Key under the store's random seed.
type keyHash uint64

func (s *Store) hashKey(key Key) keyHash { return keyHash(maphash.Comparable(s.hashSeed, key)) }

// waitForCache blocks while the cache has no room for changes. The caller holds the mutex.
func (s *Store) waitForCache() error {
	for s.err == nil && s.cache.isFull() {
		s.checkpointNeeded.notify()
		s.cache.commitBegun.Wait()
	}
	return s.err
}

// findSlot reports whether memory tells the entry of key. An absent one can have noSlot. The caller holds the mutex.
func (s *Store) findSlot(key *Key, hash keyHash) (index slotIndex, isKnown bool) {
	index = s.cache.findSlot(hash, key)
	return index, index != noSlot || s.excludesKey(key.Group, hash)
}

// loadSlot is like findSlot, but reads Pebble if necessary. It releases the mutex meanwhile.
func (s *Store) loadSlot(key *Key, hash keyHash) (slotIndex, error) {
	for s.err == nil {
		if index, isKnown := s.findSlot(key, hash); isKnown {
			return index, nil
		}
		commitCount := s.cache.commitCount
		s.mutex.Unlock()
		var loaded entry
		err := s.readIndex(encodeIndexKey(fragmentTable, *key), func(value []byte) (err error) {
			loaded, err = decodeEntry(value)
			return err
		})
		if err != nil {
			s.Fail(err)
		}
		s.mutex.Lock()
		// Without a commit, any change to the entry during the read is in the cache.
		switch {
		case s.cache.findSlot(hash, key) != noSlot || commitCount != s.cache.commitCount || s.err != nil:
		case loaded.getFlags() == 0:
			return noSlot, nil
		default:
			return s.cache.addEntry(hash, key, &loaded), nil
		}
	}
	return noSlot, s.err
}

// getEntry returns a copy of the current entry of key.
func (s *Store) getEntry(key Key) (entry, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, err := s.loadSlot(&key, s.hashKey(key))
	if index == noSlot {
		return entry{}, err
	}
	return s.cache.getEntry(index, nil), nil
}

// edit is a change to one entry. A store has one, which is valid until its mutex is released.
type edit struct {
	key            Key
	hash           keyHash
	index          slotIndex
	previous, next entry
}

// beginEdit returns two copies of the entry of key. The caller holds the mutex, which loadSlot can release.
func (s *Store) beginEdit(key *Key, hash keyHash) (*edit, error) {
	index, err := s.loadSlot(key, hash)
	if err != nil {
		return nil, err
	}
	e := &s.edit
	e.key, e.hash, e.index = *key, hash, index
	if index == noSlot {
		e.previous = entry{locations: e.previous.locations[:0]}
	} else {
		e.previous = s.cache.getEntry(index, e.previous.locations[:0])
	}
	buffer := e.next.locations[:0]
	e.next = e.previous
	e.next.locations = append(buffer, e.previous.locations...) //nolint:gocritic // It is the same slice.
	return e, nil
}

func (s *Store) ensureSlot(e *edit) slotIndex {
	if e.index == noSlot {
		e.index = s.cache.addEntry(e.hash, &e.key, &e.previous)
	}
	return e.index
}

// pinEntry keeps an entry in memory until unpinSlot, so that a callback of the log can change it without I/O.
func (s *Store) pinEntry(e *edit) slotIndex {
	s.cache.getSlot(s.ensureSlot(e)).pinCount++
	return e.index
}

// finishEdit stores e.next.
func (s *Store) finishEdit(e *edit) {
	s.cache.setEntry(s.ensureSlot(e), &e.next)
	for index := range e.previous.locations {
		if position := e.previous.locations[index].position; e.next.getLiveAt(position).IsEmpty() {
			s.deadRecords.addRecord(position)
		}
	}
	if isGroupEmpty := s.counters.replaceEntry(e.key, &e.previous, &e.next); isGroupEmpty {
		delete(s.filters, e.key.Group)
	}
}
