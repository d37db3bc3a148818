package cluster

import (
	"bytes"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// maxTokenSize bounds the request fields that become part of a key.
const maxTokenSize = 64

func validateToken(field string, token []byte) error {
	if len(token) > maxTokenSize {
		return errcode.New(errcode.InvalidArgument, "%s has %d bytes, limit %d", field, len(token), maxTokenSize)
	}
	return nil
}

// setCopy stores a field of a command without keeping the whole command in memory.
func setCopy(tx kv.Writer, key, value []byte) { tx.Set(key, bytes.Clone(value)) }

// scanPrefix visits the keys with prefix, from the suffix start on, and passes visit their suffixes.
func scanPrefix(reader kv.Reader, prefix, start []byte, visit func(suffix, value []byte) bool) {
	reader.Scan(slices.Concat(prefix, start), kv.GetPrefixEnd(prefix), func(key, value []byte) bool { return visit(key[len(prefix):], value) })
}

func listKeys(reader kv.Reader, prefix []byte) (keys [][]byte) {
	scanPrefix(reader, prefix, nil, func(suffix, _ []byte) bool {
		keys = append(keys, slices.Concat(prefix, suffix))
		return true
	})
	return keys
}
