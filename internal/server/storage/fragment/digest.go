package fragment

import (
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// groupDigest tracks the digest of a group's confirmed blocks. It is derived from the index and never
// stored, so it describes the index whatever the age of the disk.
type groupDigest struct {
	// initial is the digest of the index that Open found. It is valid if isScanned.
	initial   format.Digest
	isScanned bool
	// delta is the sum of the changes since, and publishedDelta of those that were passed to Pebble.
	delta, publishedDelta format.Digest
}

// GetDigest returns the digest of some blocks of the fragment.
func (k Key) GetDigest(blocks Bitmap) (digest format.Digest) {
	for first, count := range blocks.Runs() {
		firstBlock := k.Window*format.FragmentBlocks + uint64(first)
		digest += format.GetRangeDigest(k.Volume, k.File, k.WriteID, firstBlock, firstBlock+uint64(count))
	}
	return digest
}

func (e *entry) getConfirmed() Bitmap { return e.getLive().AndNot(e.unconfirmed) }

// GetDigest returns the digest of the live, confirmed blocks of a group. The first call for a group
// scans its index entries, and later ones take constant time.
func (s *Store) GetDigest(group uint32) (format.Digest, error) {
	for {
		s.mutex.Lock()
		digest, err := s.counters.getGroup(group).digest, s.err
		s.mutex.Unlock()
		if err != nil || digest.isScanned {
			return digest.initial + digest.delta, err
		}
		if err := s.scanDigest(group); err != nil {
			return 0, err
		}
	}
}

func (s *Store) scanDigest(group uint32) error {
	// Pebble's state matches publishedDelta while checkpointLock is held. The scan has fixed its
	// state by the time of its first visit.
	s.checkpointLock.acquire()
	releaseLock := sync.OnceFunc(s.checkpointLock.release)
	defer releaseLock()
	s.mutex.Lock()
	digest := &s.counters.getGroup(group).digest
	initial := -digest.publishedDelta
	s.mutex.Unlock()
	err := s.scanEntries(encodeGroupPrefix(group), nil, func(key Key, e *entry) bool {
		releaseLock()
		initial += key.GetDigest(e.getConfirmed())
		return true
	})
	if err == nil {
		s.mutex.Lock()
		digest.initial, digest.isScanned = initial, true
		s.mutex.Unlock()
	}
	return err
}
