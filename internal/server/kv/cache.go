package kv

import (
	"bytes"
	"sync"
)

const (
	cachePartitionCount = 16
	maxChunkSize        = 64 << 10
	// cacheIndexOverhead approximates the memory of an index entry.
	cacheIndexOverhead = 48
)

// cache holds values and absences that equal Pebble's.
//
// Records are appended to chunks and indexed by offset, so the garbage collector has no pointers to
// follow but those to the chunks. A chunk is never reused, so values stay valid after eviction.
// Eviction approximates LRU with two generations: a hit in the old one copies the record to the
// young one, and a full young one replaces the old.
type cache struct {
	generationSize int
	partitions     [cachePartitionCount]cachePartition
}

type cachePartition struct {
	mutex      sync.Mutex
	young, old generation
}

type generation struct {
	// index maps the hash of an owner and a key to a record. A colliding key replaces it.
	index  map[uint64]location
	chunks [][]byte
	size   int
}

type location struct {
	owner                  uint64
	chunk, offset, keySize int32
	valueSize              int32 // -1 for an absent key
}

func newCache(capacityBytes int) *cache {
	return &cache{generationSize: capacityBytes / cachePartitionCount / 2}
}

func (c *cache) lockPartition(owner, keyHash uint64) (partition *cachePartition, hash uint64) {
	hash = keyHash + owner
	partition = &c.partitions[hash%cachePartitionCount]
	partition.mutex.Lock()
	return partition, hash
}

func (c *cache) get(owner, keyHash uint64, key []byte) (value []byte, ok bool) {
	partition, hash := c.lockPartition(owner, keyHash)
	defer partition.mutex.Unlock()
	if found, ok := partition.young.index[hash]; ok {
		return partition.young.read(found, owner, key)
	}
	if found, indexed := partition.old.index[hash]; indexed {
		if value, ok = partition.old.read(found, owner, key); ok {
			c.insert(partition, hash, owner, key, value)
		}
	}
	return value, ok
}

// put copies key and value. A nil value records that key is absent.
func (c *cache) put(owner uint64, key, value []byte) {
	partition, hash := c.lockPartition(owner, hashKey(key))
	defer partition.mutex.Unlock()
	c.insert(partition, hash, owner, key, value)
}

func (c *cache) insert(partition *cachePartition, hash, owner uint64, key, value []byte) {
	recordSize := len(key) + len(value)
	if recordSize > c.generationSize/4 {
		delete(partition.young.index, hash)
		delete(partition.old.index, hash)
		return
	}
	young := &partition.young
	if young.index == nil || young.size+recordSize > c.generationSize {
		partition.old, *young = *young, generation{index: make(map[uint64]location, len(young.index))}
	}
	last := len(young.chunks) - 1
	if last < 0 || len(young.chunks[last])+recordSize > cap(young.chunks[last]) {
		chunkSize := max(min(maxChunkSize, c.generationSize/8), recordSize)
		young.chunks = append(young.chunks, make([]byte, 0, chunkSize))
		young.size += chunkSize
		last++
	}
	added := location{owner, int32(last), int32(len(young.chunks[last])), int32(len(key)), int32(len(value))}
	if value == nil {
		added.valueSize = -1
	}
	young.chunks[last] = append(append(young.chunks[last], key...), value...)
	young.index[hash] = added
	young.size += cacheIndexOverhead
}

func (g *generation) read(found location, owner uint64, key []byte) (value []byte, ok bool) {
	stored := g.chunks[found.chunk][found.offset:]
	if found.owner != owner || !bytes.Equal(stored[:found.keySize], key) {
		return nil, false
	}
	if found.valueSize < 0 {
		return nil, true
	}
	end := found.keySize + found.valueSize
	return stored[found.keySize:end:end], true
}
