package content

import "hash/maphash"

const minBucketCount = 16

// cacheIndex finds the entries of a blockCache by key. They are the nodes of its chains, so a search reads two cache lines
// where a map reads five, and a change allocates nothing. The zero value is empty.
type cacheIndex struct {
	seed maphash.Seed
	// buckets has a power of two of elements, and at least count.
	buckets []*cacheEntry
	count   int
}

func (x *cacheIndex) getBucket(hash uint64) **cacheEntry {
	return &x.buckets[hash&uint64(len(x.buckets)-1)]
}

// findEntry returns nil for a missing key.
func (x *cacheIndex) findEntry(key blockKey) *cacheEntry {
	if x.count == 0 {
		return nil
	}
	entry := *x.getBucket(maphash.Comparable(x.seed, key))
	for entry != nil && entry.key != key {
		entry = entry.nextInBucket
	}
	return entry
}

// addEntry takes an entry whose key is missing.
func (x *cacheIndex) addEntry(entry *cacheEntry) {
	if x.buckets == nil {
		x.seed = maphash.MakeSeed()
	}
	if x.count++; x.count > len(x.buckets) {
		x.growBuckets()
	}
	entry.hash = maphash.Comparable(x.seed, entry.key)
	x.linkEntry(entry)
}

func (x *cacheIndex) linkEntry(entry *cacheEntry) {
	bucket := x.getBucket(entry.hash)
	entry.nextInBucket, *bucket = *bucket, entry
}

func (x *cacheIndex) growBuckets() {
	old := x.buckets
	x.buckets = make([]*cacheEntry, max(2*len(old), minBucketCount))
	for _, entry := range old {
		for entry != nil {
			next := entry.nextInBucket
			x.linkEntry(entry)
			entry = next
		}
	}
}

func (x *cacheIndex) removeEntry(entry *cacheEntry) {
	link := x.getBucket(entry.hash)
	for *link != entry {
		link = &(*link).nextInBucket
	}
	*link, entry.nextInBucket = entry.nextInBucket, nil
	x.count--
}
