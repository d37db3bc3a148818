package fragment

import (
	"encoding/binary"
	"slices"
	"time"
)

// GetInfo returns the state of a fragment.
func (s *Store) GetInfo(key Key) (Info, error) {
	e, err := s.getEntry(key)
	return e.getInfo(key), err
}

// ListGroup returns the fragments of group in key order, starting after the key after unless it is
// nil. A page with fewer than limit fragments is the last. The other listings are paged alike.
//
// Only the first page commits the cache, so later pages can omit fragments that were put after it.
func (s *Store) ListGroup(group uint32, after *Key, limit int) (infos []Info, err error) {
	if err := s.publishChanges(func(*changes) bool { return after == nil }); err != nil || limit <= 0 {
		return nil, err
	}
	err = s.scanEntries(encodeGroupPrefix(group), after, func(key Key, e *entry) bool {
		s.mutex.Lock()
		if index := s.cache.findSlot(s.hashKey(key), &key); index != noSlot {
			*e = s.cache.getEntry(index, nil)
		}
		s.mutex.Unlock()
		if e.getFlags()&isPresent != 0 {
			infos = append(infos, e.getInfo(key))
		}
		return len(infos) < limit
	})
	return infos, err
}

// minClockJump tells a clock jump from a put that arrives during a listing.
const minClockJump = time.Second

// ListUnconfirmed returns the fragments with unconfirmed blocks that were put before putBefore. A
// put time in the future predates a backward jump of the clock, so it counts as earlier.
func (s *Store) ListUnconfirmed(after *Key, putBefore time.Time, limit int) ([]Info, error) {
	now := s.options.WallClock()
	isListed := func(putTime time.Time) bool { return putTime.Before(putBefore) || putTime.After(now.Add(minClockJump)) }
	isMatch := func(info Info) bool { return !info.Unconfirmed.IsEmpty() && isListed(info.PutTime) }
	// A busy store always has a few, and a commit for their sake would send every short-lived entry to Pebble.
	cached := s.listUncommitted(limit, func(info Info) bool { return isMatch(info) && (after == nil || info.Key.Compare(*after) > 0) })
	infos, err := s.listTable(unconfirmedTable, after, limit, func(*changes) bool { return len(cached) > limit }, isMatch)
	if err != nil || len(cached) > limit {
		return infos, err
	}
	infos = append(infos, cached...)
	slices.SortStableFunc(infos, func(a, b Info) int { return a.Key.Compare(b.Key) })
	infos = slices.CompactFunc(infos, func(a, b Info) bool { return a.Key == b.Key })
	return infos[:min(len(infos), limit)], nil
}

// listUncommitted returns the matching fragments with unconfirmed blocks that have changed since the last commit began.
// It can stop once it has more than limit.
func (s *Store) listUncommitted(limit int, isMatch func(Info) bool) (infos []Info) {
	var buffer [1]location
	for index, found := uint(0), true; found && len(infos) <= limit; {
		s.mutex.lockInBackground()
		for range changeStepSize {
			if index, found = s.cache.unconfirmed.NextSet(index); !found {
				break
			}
			if s.cache.changed.Test(index) {
				e := s.cache.getEntry(slotIndex(index), buffer[:0])
				if info := e.getInfo(s.cache.getSlot(slotIndex(index)).key); isMatch(info) {
					infos = append(infos, info)
				}
			}
			index++
		}
		s.mutex.Unlock()
	}
	return infos
}

// ListDamaged returns the fragments with damaged blocks.
func (s *Store) ListDamaged(after *Key, limit int) ([]Info, error) {
	return s.listTable(damagedTable, after, limit,
		func(c *changes) bool { return c.hasNewDamage },
		func(info Info) bool { return !info.Damaged.IsEmpty() })
}

// listTable returns the matching fragments whose keys are in table. isNeeded reports whether the
// uncommitted changes must be included.
func (s *Store) listTable(table byte, after *Key, limit int, isNeeded func(*changes) bool, isMatch func(Info) bool) (infos []Info, err error) {
	if err := s.publishChanges(isNeeded); err != nil || limit <= 0 {
		return nil, err
	}
	err = s.scanIndex([]byte{table}, encodeCursor(table, after), func(key, _ []byte) (bool, error) {
		info, err := s.GetInfo(decodeKey(key[1:]))
		if isMatch(info) {
			infos = append(infos, info)
		}
		return len(infos) < limit, err
	})
	return infos, err
}

// scanEntries visits the committed entries whose index keys start with prefix.
func (s *Store) scanEntries(prefix []byte, after *Key, visit func(Key, *entry) bool) error {
	return s.scanIndex(prefix, encodeCursor(fragmentTable, after), func(key, value []byte) (bool, error) {
		e, err := decodeEntry(value)
		return err == nil && visit(decodeKey(key[1:]), &e), err
	})
}

type keyedEntry struct {
	key   Key
	entry entry
}

// visitEntries visits all committed entries after a key. It reads them in pages, so that a slow visit
// does not keep obsolete index files on the disk.
func (s *Store) visitEntries(after *Key, visit func(Key, *entry) error) error {
	const pageSize = 1024
	for {
		var page []keyedEntry
		err := s.scanEntries([]byte{fragmentTable}, after, func(key Key, e *entry) bool {
			page = append(page, keyedEntry{key, *e})
			return len(page) < pageSize
		})
		if err != nil || len(page) == 0 {
			return err
		}
		for _, item := range page {
			if err := visit(item.key, &item.entry); err != nil {
				return err
			}
		}
		after = &page[len(page)-1].key
	}
}

func encodeCursor(table byte, after *Key) []byte {
	if after == nil {
		return nil
	}
	return encodeIndexKey(table, *after)
}

func encodeGroupPrefix(group uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{fragmentTable}, group)
}
