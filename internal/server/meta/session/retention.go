package session

// The slots of an ended session stay for a while. A client that was cut off past its
// session can then learn what became of its last requests, and repeat those that did not apply.

import (
	"encoding/binary"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	// outcomeRetention is in the cluster's service time.
	outcomeRetention = wire.HoldRetention
	// maxRetainedBytes bounds the retained sessions and their slots. The oldest session is dropped first.
	maxRetainedBytes = 64 << 20
	// retainedRecordBytes is the size of a retained session, or of a slot without its value.
	retainedRecordBytes = 64
	// maxAgedDropCount bounds the sessions that one command drops because of their age.
	maxAgedDropCount = 64
)

// retentionQueue describes the retained sessions, which have the numbers from first to end, exclusive.
type retentionQueue struct{ first, end, byteCount uint64 }

var (
	retentionQueueKey = []byte{prefixRetentionQueue}
	highestDroppedKey = []byte{prefixHighestDropped}
)

func encodeIntegers(integers ...uint64) (encoded []byte) {
	for _, integer := range integers {
		encoded = binary.BigEndian.AppendUint64(encoded, integer)
	}
	return encoded
}

func decodeInteger(encoded []byte, index int) uint64 {
	return binary.BigEndian.Uint64(encoded[8*index:])
}

func loadRetentionQueue(reader kv.Reader) retentionQueue {
	value := reader.Get(retentionQueueKey)
	if value == nil {
		return retentionQueue{}
	}
	return retentionQueue{decodeInteger(value, 0), decodeInteger(value, 1), decodeInteger(value, 2)}
}

// isRetained reports whether a session has ended and none of its slots is deleted.
func isRetained(reader kv.Reader, id uint64) bool {
	return reader.Get(makeSessionKey(prefixRetained, id)) != nil
}

// hasFinalOutcomes reports whether a session has ended and the shard has every slot that it ever had. That includes a session that
// began and ended between two copies of the live sessions without a slot here, as in an outage of the shard. It is not retained.
func hasFinalOutcomes(reader kv.Reader, id uint64) bool {
	if isRetained(reader, id) {
		return true
	}
	highestDropped := reader.Get(highestDroppedKey)
	return highestDropped != nil && id > decodeInteger(highestDropped, 0) && loadLiveSet(reader).isClosed(id)
}

// trackDroppedSessions starts the record that hasFinalOutcomes reads. Sessions up to highestID may have been dropped without one.
func trackDroppedSessions(tx kv.Writer, highestID uint64) {
	if tx.Get(highestDroppedKey) == nil {
		tx.Set(highestDroppedKey, encodeIntegers(highestID))
	}
}

// retainSessions adds the sessions that have ended at serviceTime, and drops some that have reached outcomeRetention.
func retainSessions(tx kv.Writer, ids []uint64, serviceTime time.Duration) {
	queue := loadRetentionQueue(tx)
	for range min(queue.end-queue.first, maxAgedDropCount) {
		if serviceTime < time.Duration(decodeInteger(tx.Get(makeSessionKey(prefixRetentionOrder, queue.first)), 1)) {
			break
		}
		queue.dropOldest(tx)
	}
	for _, id := range ids {
		tx.Set(makeSessionKey(prefixRetained, id), encodeIntegers(retainedRecordBytes))
		tx.Set(makeSessionKey(prefixRetentionOrder, queue.end), encodeIntegers(id, uint64(serviceTime+outcomeRetention)))
		queue.end++
		queue.byteCount += retainedRecordBytes
	}
	queue.trimAndStore(tx)
}

// countRetainedSlots adds the slots of a retained session to the size of the queue, unless it includes them.
func countRetainedSlots(tx kv.Writer, id uint64) {
	key, queue, byteCount := makeSessionKey(prefixRetained, id), loadRetentionQueue(tx), uint64(retainedRecordBytes)
	scanSlots(tx, id, func(_ uint32, value []byte) { byteCount += retainedRecordBytes + uint64(len(value)) })
	queue.byteCount += byteCount - decodeInteger(tx.Get(key), 0)
	tx.Set(key, encodeIntegers(byteCount))
	queue.trimAndStore(tx)
}

func (q *retentionQueue) trimAndStore(tx kv.Writer) {
	for q.byteCount > maxRetainedBytes {
		q.dropOldest(tx)
	}
	tx.Set(retentionQueueKey, encodeIntegers(q.first, q.end, q.byteCount))
}

func (q *retentionQueue) dropOldest(tx kv.Writer) {
	orderKey := makeSessionKey(prefixRetentionOrder, q.first)
	id := decodeInteger(tx.Get(orderKey), 0)
	key := makeSessionKey(prefixRetained, id)
	byteCount := decodeInteger(tx.Get(key), 0)
	if byteCount > retainedRecordBytes { // Otherwise it has no slots, or Forget will delete them.
		deleteSlots(tx, id)
	}
	if highestDropped := tx.Get(highestDroppedKey); highestDropped != nil && id > decodeInteger(highestDropped, 0) {
		tx.Set(highestDroppedKey, encodeIntegers(id))
	}
	q.first++
	q.byteCount -= byteCount
	tx.Delete(key)
	tx.Delete(orderKey)
}
