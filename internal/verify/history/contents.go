package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// pageSize is unrelated to the product's block size, so that the two cannot share a boundary error.
const pageSize = 1000

// page is immutable once it is part of a contents.
type page struct {
	index int64
	hash  uint64
	data  [pageSize]byte
}

// contents is an immutable sparse byte array. Equal arrays have equal pages.
type contents struct {
	size int64
	// pages is ascending and holds no page of zeros. Bytes past size are zeros.
	pages []*page
}

func (c contents) findPage(index int64) (position int, isFound bool) {
	return slices.BinarySearchFunc(c.pages, index, func(p *page, index int64) int { return cmp.Compare(p.index, index) })
}

func (c contents) write(data []byte, offset int64) contents {
	if len(data) == 0 {
		return c
	}
	c.size, c.pages = max(c.size, offset+int64(len(data))), slices.Clone(c.pages)
	for len(data) > 0 {
		changed := &page{index: offset / pageSize}
		position, isFound := c.findPage(changed.index)
		if isFound {
			changed.data = c.pages[position].data
			c.pages = slices.Delete(c.pages, position, position+1)
		}
		byteCount := copy(changed.data[offset%pageSize:], data)
		data, offset = data[byteCount:], offset+int64(byteCount)
		if changed.data != [pageSize]byte{} {
			changed.hash = uint64(crc32.Update(crc32.ChecksumIEEE(changed.data[:]), crc32.IEEETable, binary.BigEndian.AppendUint64(nil, uint64(changed.index))))
			c.pages = slices.Insert(c.pages, position, changed)
		}
	}
	return c
}

func (c contents) truncate(size int64) contents {
	c = c.write(make([]byte, pageSize-size%pageSize), size)
	position, _ := c.findPage(size/pageSize + 1)
	return contents{size: size, pages: c.pages[:position]}
}

// getByte returns the byte at offset, or -1 past the end.
func (c contents) getByte(offset int64) int {
	if offset >= c.size {
		return -1
	}
	if position, isFound := c.findPage(offset / pageSize); isFound {
		return int(c.pages[position].data[offset%pageSize])
	}
	return 0
}

// isReadResult reports whether a read of length bytes at offset returns data.
func (c contents) isReadResult(data []byte, offset, length int64) bool {
	if int64(len(data)) != max(0, min(length, c.size-offset)) {
		return false
	}
	var zeros page
	for len(data) > 0 {
		stored := &zeros
		if position, isFound := c.findPage(offset / pageSize); isFound {
			stored = c.pages[position]
		}
		byteCount := min(len(data), int(pageSize-offset%pageSize))
		if !bytes.HasPrefix(stored.data[offset%pageSize:], data[:byteCount]) {
			return false
		}
		data, offset = data[byteCount:], offset+int64(byteCount)
	}
	return true
}

func (c contents) equals(other contents) bool {
	return c.size == other.size && slices.EqualFunc(c.pages, other.pages, func(a, b *page) bool { return a == b || *a == *b })
}

func (c contents) getHash() uint64 {
	hash := uint64(c.size)
	for _, p := range c.pages {
		hash = hash*1099511628211 + p.hash
	}
	return hash
}

// apply is the sequential specification of a file. It returns the contents after operation, and
// whether its recorded result is the right one.
func (c contents) apply(operation *Operation) (next contents, isLegal bool) {
	switch operation.Kind {
	case Write:
		return c.write(operation.Data, operation.Offset), true
	case Append:
		if operation.hasKnownOffset() && operation.Offset != c.size {
			return c, false
		}
		return c.write(operation.Data, c.size), true
	case Store:
		if operation.Offset >= c.size {
			return c, true
		}
		return c.write(operation.Data, operation.Offset), true
	case Replace:
		return contents{}.write(operation.Data, 0), true
	case Truncate:
		return c.truncate(operation.Length), true
	case Read:
		return c, c.isReadResult(operation.Data, operation.Offset, operation.Length)
	default:
		return c, operation.Length == c.size
	}
}
