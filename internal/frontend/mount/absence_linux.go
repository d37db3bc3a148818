package mount

import (
	"hash/crc32"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/client/seal"
)

// nameSet is a Bloom filter with one hash function. It holds the names that a directory can have had since
// it was empty, apart from those that other clients added. Until expiry, the lookup that precedes each
// creation in a new tree needs no request.
type nameSet struct {
	expiry time.Time
	words  [64]atomic.Uint64
}

func (s *nameSet) findBit(name string) (word *atomic.Uint64, mask uint64) {
	hash := crc32.ChecksumIEEE([]byte(name))
	return &s.words[hash/64%uint32(len(s.words))], 1 << (hash % 64)
}

// allowName precedes every request that can give the directory n an entry called name, or reveal one.
func (n *node) allowName(name string) {
	if names := n.possibleNames.Load(); names != nil {
		word, mask := names.findBit(name)
		word.Or(mask)
	}
}

// getAbsenceTimeout returns for how long name may be reported as absent from the directory n, if at all.
func (n *node) getAbsenceTimeout(name string) time.Duration {
	names := n.possibleNames.Load()
	if names == nil || len(name) > seal.MaxNameLength {
		return 0
	}
	if word, mask := names.findBit(name); word.Load()&mask != 0 {
		return 0
	}
	return time.Until(names.expiry)
}
