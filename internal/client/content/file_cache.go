package content

import (
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// maxHintedPosition is how far an entry can fall behind the newest one before a use moves it to the front again.
const maxHintedPosition = 1024

// fileCache is an LRU cache with one value per file. A caller that keeps a hint usually reaches its value without
// the lookup and the lock. It is safe for concurrent use.
type fileCache[Key comparable, Value any] struct {
	// moveCount counts the entries that were put at the front. It changes under the mutex.
	moveCount atomic.Uint64
	// hintedCount is at most maxHintedPosition.
	hintedCount uint64
	mutex       sync.Mutex
	entries     *simplelru.LRU[Key, *fileEntry[Key, Value]]
}

type fileEntry[Key comparable, Value any] struct {
	// moveCount is that of the cache when the entry was last at the front. The difference bounds its position.
	moveCount atomic.Uint64
	key       Key
	value     Value
}

// fileHint is the entry that its owner has used last with one fileCache. The zero value is ready.
type fileHint[Key comparable, Value any] = atomic.Pointer[fileEntry[Key, Value]]

// newFileCache returns a cache that keeps at least the keptCount most recently used values. handleEviction may be nil,
// and must not use the cache.
func newFileCache[Key comparable, Value any](keptCount int, handleEviction func(*Value)) *fileCache[Key, Value] {
	hintedCount := min(keptCount, maxHintedPosition)
	entries, _ := simplelru.NewLRU(keptCount+hintedCount, func(_ Key, entry *fileEntry[Key, Value]) { // It fails only for a size below 1.
		if handleEviction != nil {
			handleEviction(&entry.value)
		}
	})
	return &fileCache[Key, Value]{entries: entries, hintedCount: uint64(hintedCount)}
}

// getValue adds a missing value if initialize is not nil, and otherwise returns nil. initialize takes the zero value, and must
// not use the cache. hint may be nil.
func (c *fileCache[Key, Value]) getValue(key Key, hint *fileHint[Key, Value], initialize func(*Value)) *Value {
	if hint != nil {
		if entry := hint.Load(); entry != nil && entry.key == key && c.moveCount.Load() < entry.moveCount.Load()+c.hintedCount {
			return &entry.value
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, isCached := c.entries.Get(key)
	if !isCached {
		if initialize == nil {
			return nil
		}
		entry = &fileEntry[Key, Value]{key: key}
		initialize(&entry.value)
		c.entries.Add(key, entry)
	}
	if entry.moveCount.Store(c.moveCount.Add(1)); hint != nil {
		hint.Store(entry)
	}
	return &entry.value
}

// trim evicts all but keptCount values.
func (c *fileCache[Key, Value]) trim(keptCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.moveCount.Add(maxHintedPosition) // No hint is valid any more.
	for c.entries.Len() > keptCount {
		c.entries.RemoveOldest()
	}
}
