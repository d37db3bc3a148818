package cluster

import (
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/server/kv"
)

func encodeOwnerKey(owner string) []byte { return append([]byte{prefixSessionOwner}, owner...) }

func getOwnedSessionCount(reader kv.Reader, owner string) int64 {
	count, _ := binary.Varint(reader.Get(encodeOwnerKey(owner))) // An absent key gives 0.
	return count
}

func addOwnedSessions(tx kv.Writer, owner string, delta int64) {
	if count := getOwnedSessionCount(tx, owner) + delta; count > 0 {
		tx.Set(encodeOwnerKey(owner), binary.AppendVarint(nil, count))
	} else {
		tx.Delete(encodeOwnerKey(owner))
	}
}
