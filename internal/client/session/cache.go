package session

import lru "github.com/hashicorp/golang-lru/v2"

const (
	// MaxCachedFiles is the number of files per volume whose keys and last state are cached.
	MaxCachedFiles = 16384
	// IdleCacheEntries is the number of entries that an idle client keeps in each cache.
	IdleCacheEntries = 1024
)

// NewCache returns an LRU cache of entryCount entries, or of one if entryCount is less.
func NewCache[Key comparable, Value any](entryCount int) *lru.Cache[Key, Value] {
	cache, _ := lru.New[Key, Value](max(entryCount, 1)) // It fails only for a size below 1.
	return cache
}

// TrimCache evicts all but the IdleCacheEntries most recently used entries of cache.
func TrimCache[Key comparable, Value any](cache *lru.Cache[Key, Value]) {
	for cache.Len() > IdleCacheEntries {
		cache.RemoveOldest()
	}
}
