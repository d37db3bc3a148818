package kv

import "bytes"

// The argument of an interface method escapes to the heap. These functions call the package's own types directly, so the
// caller can build a key on its stack.

// Get is source.Get.
func Get(source Reader, key []byte) []byte {
	switch source := source.(type) {
	case *memoryWriter:
		return source.Get(key)
	case memoryReader:
		return source.Get(key)
	case writer:
		return source.Get(key)
	case reader:
		return source.Get(key)
	}
	return source.Get(bytes.Clone(key))
}

// Set is tx.Set.
func Set(tx Writer, key, value []byte) {
	switch tx := tx.(type) {
	case *memoryWriter:
		tx.Set(key, value)
	case writer:
		tx.Set(key, value)
	default:
		tx.Set(bytes.Clone(key), value)
	}
}
