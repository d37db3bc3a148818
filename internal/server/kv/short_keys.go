package kv

import "bytes"

const (
	// maxShortKeySize admits a prefix and an integer, as in the records of a shard or volume that every command checks.
	maxShortKeySize   = 9
	shortKeySlotCount = 512
)

// shortKeyCache has the current values of some short keys, each in one line of the CPU's cache. Only an Update uses it.
type shortKeyCache [shortKeySlotCount]shortKeySlot

type shortKeySlot struct {
	key     [maxShortKeySize]byte
	keySize uint8
	value   []byte
}

func (c *shortKeyCache) getSlot(key []byte) *shortKeySlot {
	if len(key) == 0 || len(key) > maxShortKeySize {
		return nil
	}
	return &c[hashKey(key)%shortKeySlotCount]
}

func (s *Store) getShort(key []byte, load func() []byte) []byte {
	slot := s.shortKeys.getSlot(key)
	if slot == nil {
		return load()
	}
	if bytes.Equal(slot.key[:slot.keySize], key) {
		return slot.value
	}
	value := load()
	slot.keySize, slot.value = uint8(copy(slot.key[:], key)), value
	return value
}

func (c *shortKeyCache) invalidate(key []byte) {
	if slot := c.getSlot(key); slot != nil {
		*slot = shortKeySlot{}
	}
}
