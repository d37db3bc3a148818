package content

import (
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/server/kv"
)

// summary holds a shard's counters. The feed's records have the consecutive sequences
// (trimmedSequence, newestSequence].
type summary struct {
	trimmedSequence, newestSequence uint64
	// feedBytes is the size of all records ever appended.
	feedBytes        uint64
	referencedBlocks uint64
}

var summaryKey = []byte{prefixSummary}

func loadSummary(reader kv.Reader) summary {
	value := reader.Get(summaryKey)
	if value == nil {
		return summary{}
	}
	return summary{decodeInteger(value), decodeInteger(value[8:]), decodeInteger(value[16:]), decodeInteger(value[24:])}
}

func (s summary) store(tx kv.Writer) {
	value := make([]byte, 0, 32)
	for _, field := range []uint64{s.trimmedSequence, s.newestSequence, s.feedBytes, s.referencedBlocks} {
		value = binary.BigEndian.AppendUint64(value, field)
	}
	tx.Set(summaryKey, value)
}

// GetReferencedBlocks returns the number of block versions that storage must keep for a shard.
func GetReferencedBlocks(reader kv.Reader) uint64 { return loadSummary(reader).referencedBlocks }
