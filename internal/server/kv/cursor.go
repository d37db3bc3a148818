package kv

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// cursor returns the next record of a layer in key order. A nil key marks the end, and a nil value
// a deletion.
type cursor func() (key, value []byte, err error)

func newPebbleCursor(iterator *pebble.Iterator) cursor {
	started := false
	return func() (key, value []byte, err error) {
		if started {
			iterator.Next()
		} else {
			iterator.First()
			started = true
		}
		if !iterator.Valid() {
			return nil, nil, iterator.Error()
		}
		if value, err = iterator.ValueAndErr(); err != nil {
			return nil, nil, err
		}
		key = iterator.Key()[prefixSize:]
		joined := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
		return joined[:len(key):len(key)], joined[len(key):], nil
	}
}

// mergeCursors visits the union of cursors in key order. An earlier cursor shadows the later ones.
func mergeCursors(visit func(key, value []byte) bool, cursors ...cursor) (err error) {
	type head struct {
		key, value []byte
		loaded     bool
	}
	heads := make([]head, len(cursors))
	for {
		var smallest head
		for i := range heads {
			h := &heads[i]
			if !h.loaded {
				if h.key, h.value, err = cursors[i](); err != nil {
					return err
				}
				h.loaded = true
			}
			if h.key != nil && (smallest.key == nil || bytes.Compare(h.key, smallest.key) < 0) {
				smallest = *h
			}
		}
		if smallest.key == nil || smallest.value != nil && !visit(smallest.key, smallest.value) {
			return nil
		}
		for i := range heads {
			heads[i].loaded = heads[i].key == nil || !bytes.Equal(heads[i].key, smallest.key)
		}
	}
}
