package cluster

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/kv"
)

// maxTokenSize bounds the request fields that become part of a key.
const maxTokenSize = 64

func validateToken(field string, token []byte) error {
	if len(token) > maxTokenSize {
		return errcode.New(errcode.InvalidArgument, "%s has %d bytes, limit %d", field, len(token), maxTokenSize)
	}
	return nil
}

func encodeStored(message interface{ MarshalVT() ([]byte, error) }) []byte {
	value, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return value
}

// decodeStored decodes a result of encodeStored. It returns nil for an absent value.
func decodeStored[Message any, Pointer interface {
	*Message
	UnmarshalVTUnsafe([]byte) error
}](value []byte) Pointer {
	if value == nil {
		return nil
	}
	message := Pointer(new(Message))
	if err := message.UnmarshalVTUnsafe(value); err != nil {
		panic(fmt.Sprintf("decode the %T that this package stored: %v", message, err))
	}
	return message
}

// setCopy stores a field of a command without keeping the whole command in memory.
func setCopy(tx kv.Writer, key, value []byte) { tx.Set(key, bytes.Clone(value)) }

// scanPrefix visits the keys with prefix, from the suffix start on, and passes visit their suffixes.
func scanPrefix(reader kv.Reader, prefix, start []byte, visit func(suffix, value []byte) bool) {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	reader.Scan(slices.Concat(prefix, start), end, func(key, value []byte) bool { return visit(key[len(prefix):], value) })
}

func listKeys(reader kv.Reader, prefix []byte) (keys [][]byte) {
	scanPrefix(reader, prefix, nil, func(suffix, _ []byte) bool {
		keys = append(keys, slices.Concat(prefix, suffix))
		return true
	})
	return keys
}
