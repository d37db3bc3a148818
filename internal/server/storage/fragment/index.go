package fragment

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// The first byte of an index key selects its table. Integers in keys are big-endian, and those in values are unsigned varints.
//
//	Table  Rest of the key          Value
//	c                               format version; segment and offset of the last record that the index reflects
//	d      fragment key             empty; the fragment has damaged blocks
//	e      segment (8), offset (4)  length of a range that waits to be erased
//	f      fragment key             an entry; see appendEntry
//	g      placement group (4)      live bytes; counts of all, unconfirmed and damaged fragments
//	n      name                     a named value, such as the scrub cursor
//	s      segment (8)              log bytes of its live and damaged blocks; Unix time at which it first had garbage,
//	                                or 2^62 plus those bytes once its garbage is erased in place
//	u      fragment key             empty; the fragment has unconfirmed blocks
const (
	checkpointTable  = 'c'
	damagedTable     = 'd'
	erasureTable     = 'e'
	fragmentTable    = 'f'
	groupTable       = 'g'
	stateTable       = 'n'
	segmentTable     = 's'
	unconfirmedTable = 'u'
)

func encodeIndexKey(table byte, key Key) []byte {
	return appendKey(append(make([]byte, 0, 1+keySize), table), key)
}

func (s *Store) openIndex() (*pebble.DB, error) {
	fs := s.manifestGuard.WrapFS(disk.NewSpaceRetryingFS(s.indexFS, s.waitForSpace), func() bool { return true })
	options := disk.NewPebbleOptions(disk.NewFailStopFS(fs, s.Fail), s.options.Logger, "fragment index", s.failIndex)
	options.CacheSize = s.options.CacheBytes / 4
	options.MemTableSize = uint64(min(max(s.options.CacheBytes/256, 256<<10), 64<<20))
	// Each checkpoint waits for its flush, which bounds the memtables. A write stall could not
	// be interrupted when the store fails.
	options.MemTableStopWritesThreshold = 1 << 10
	options.L0StopWritesThreshold = 1 << 20
	// Keys are random, so each compaction of level 0 rewrites the whole level below it. A busy store
	// flushes twice a second, and Pebble's default would compact after every second flush.
	options.L0CompactionThreshold = 16
	if err := s.removeCorruptIndex(); err != nil {
		return nil, err
	}
	index, err := disk.OpenPebble(s.getPath("index"), options)
	if err != nil {
		return nil, s.recordIndexError(err, isIndexDamage(err))
	}
	return index, nil
}

// useIndex runs use unless the store has stopped, and keeps the index open meanwhile.
func (s *Store) useIndex(use func() error) error {
	s.mutex.Lock()
	err := s.err
	if err == nil {
		s.indexUses.Add(1)
		defer s.indexUses.Done()
	}
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	return use()
}

// readIndex calls decode with the value of key in Pebble, if it has one.
func (s *Store) readIndex(key []byte, decode func(value []byte) error) error {
	return s.useIndex(func() error {
		value, closer, err := s.index.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		}
		if err != nil {
			return s.checkIndexRead(err)
		}
		return errors.Join(decode(value), closer.Close())
	})
}

// scanIndex visits the Pebble keys that start with prefix and are greater than after, until visit
// returns false. The arguments of visit are valid only during the call.
func (s *Store) scanIndex(prefix, after []byte, visit func(key, value []byte) (bool, error)) error {
	return s.useIndex(func() error {
		lower := prefix
		if slices.Compare(after, prefix) > 0 {
			lower = append(slices.Clip(after), 0)
		}
		iterator, err := s.index.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: kv.GetPrefixEnd(prefix)})
		if err != nil {
			return s.checkIndexRead(err)
		}
		for valid := iterator.First(); valid; valid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				break // Close returns the error.
			}
			if more, err := visit(iterator.Key(), value); err != nil || !more {
				return errors.Join(err, iterator.Close())
			}
		}
		return s.checkIndexRead(iterator.Close())
	})
}
