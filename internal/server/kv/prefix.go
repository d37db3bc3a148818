package kv

import "bytes"

// GetPrefixEnd returns the lowest key above every key that starts with prefix, whose first byte must
// be below 0xff.
func GetPrefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}
