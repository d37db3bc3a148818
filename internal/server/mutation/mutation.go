// Package mutation makes each request of an rpc.Method.AsMutation apply at most once in the cluster group, however
// late a copy of it arrives.
//
// A client obtains an ID before it sends the first copy. The Raft entry that makes the change records that ID in the
// same transaction, and a later entry with the same ID changes nothing. Only the newest records are kept. So an ID
// contains the number of records at its creation, and is refused once a later record has been deleted.
package mutation

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// MaxRecords is the number of other mutations that may apply during one call.
const MaxRecords = 1 << 14

// The cluster group's state machine has no key that starts with 0.
const (
	countKey     = "\x00mutation count"     // -> the number of records ever stored
	resultPrefix = "\x00mutation result "   // ID -> result
	indexPrefix  = "\x00mutation sequence " // sequence modulo MaxRecords -> ID
)

// NewID returns an ID of rpc.MutationIDSize bytes.
func NewID(reader kv.Reader) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, getCount(reader)), rand.Uint64())
}

// FindResult returns what Record stored for id, or nil if the mutation has not applied or id is empty. It fails with
// OutcomeUnknown if the record may have been deleted.
func FindResult(reader kv.Reader, id []byte) ([]byte, error) {
	if len(id) == 0 {
		return nil, nil
	}
	result := reader.Get(encodeResultKey(id))
	if count, initialCount := getCount(reader), binary.BigEndian.Uint64(id); result == nil && count > initialCount && count-initialCount > MaxRecords {
		return nil, errcode.New(errcode.OutcomeUnknown, "%d other mutations have applied since the request began, limit %d", count-initialCount, MaxRecords)
	}
	return result, nil
}

// Record notes that the mutation has applied, unless id is empty. FindResult must have returned neither a result nor an error.
func Record(tx kv.Writer, id, result []byte) {
	if len(id) == 0 {
		return
	}
	count := getCount(tx)
	indexKey := binary.BigEndian.AppendUint64([]byte(indexPrefix), count%MaxRecords)
	if oldest := tx.Get(indexKey); oldest != nil {
		tx.Delete(encodeResultKey(oldest))
	}
	tx.Set(indexKey, append([]byte(nil), id...))
	tx.Set(encodeResultKey(id), result)
	tx.Set([]byte(countKey), binary.BigEndian.AppendUint64(nil, count+1))
}

func encodeResultKey(id []byte) []byte { return append([]byte(resultPrefix), id...) }

func getCount(reader kv.Reader) uint64 {
	if value := reader.Get([]byte(countKey)); value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}
