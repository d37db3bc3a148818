package fragment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGenerationSeparatesKeysWithOneHash(t *testing.T) {
	const hash = 7
	g, absent := newGeneration(), &entry{}
	entries := []*entry{{damaged: NewBitmap(0, 1)}, {damaged: NewBitmap(1, 1)}, {damaged: NewBitmap(2, 1)}}
	for index, e := range entries {
		g.setEntry(hash, Key{Window: uint64(index)}, absent, e)
	}
	g.setEntry(hash, Key{Window: 0}, entries[0], absent)
	g.setEntry(hash, Key{Window: 2}, entries[2], absent)

	require.Nil(t, g.findEntry(hash, Key{Window: 3}))
	require.Equal(t, *entries[1], g.findEntry(hash, Key{Window: 1}).entry)
	actual := map[uint64]entry{}
	for _, cached := range g.dirty {
		actual[cached.key.Window] = cached.entry
	}
	require.Equal(t, map[uint64]entry{0: {}, 1: *entries[1], 2: {}}, actual)
}
