package session

import (
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/base/fairshare"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	// MaxUsageBytes bounds the pins, holds and lock records of a shard. Readers can create them, and no
	// quota counts them. The volumes share the limit as package fairshare describes.
	MaxUsageBytes = 4 << 30
	// RecordBytes is the usage of a pin, a hold, or a lock record without its contents.
	RecordBytes = 128
)

func makeTotalUsageKey() []byte { return []byte{prefixUsage} }

func makeUsageKey(volume uint64) []byte {
	return binary.BigEndian.AppendUint64(makeTotalUsageKey(), volume)
}

func readUsage(reader kv.Reader, key []byte) int64 {
	if value := reader.Get(key); value != nil {
		return int64(binary.BigEndian.Uint64(value))
	}
	return 0
}

// GetUsage returns the size of a volume's pins, holds and lock records.
func GetUsage(reader kv.Reader, volume uint64) int64 { return readUsage(reader, makeUsageKey(volume)) }

// CheckUsage fails with TooLarge if a volume's usage may not grow by size.
func CheckUsage(reader kv.Reader, volume uint64, size int64) error {
	usage := GetUsage(reader, volume)
	if size > 0 && !fairshare.Allows(usage+size, readUsage(reader, makeTotalUsageKey())+size, MaxUsageBytes) {
		return errcode.New(errcode.TooLarge, "the pins, locks and open files of volume %016x take %d bytes, and %d more exceed its share of the shard's %d",
			volume, usage, size, int64(MaxUsageBytes))
	}
	return nil
}

// AddUsage changes a volume's usage by delta.
func AddUsage(tx kv.Writer, volume uint64, delta int64) {
	for _, key := range [][]byte{makeUsageKey(volume), makeTotalUsageKey()} {
		if usage := readUsage(tx, key) + delta; usage > 0 {
			tx.Set(key, binary.BigEndian.AppendUint64(nil, uint64(usage)))
		} else {
			tx.Delete(key)
		}
	}
}
