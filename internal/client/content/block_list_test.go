package content

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

func TestBlockListAgreesWithMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		var list blockList
		model := map[uint64][]byte{}
		for step := range byte(8) {
			first := random.Uint64N(30)
			replaced := list.replaceRange(first, first+1+random.Uint64N(6))
			for position := range replaced {
				replaced[position].plaintext, model[first+uint64(position)] = []byte{step}, []byte{step}
			}
		}
		var expected blockList
		for _, index := range slices.Sorted(maps.Keys(model)) {
			expected = append(expected, block{index: index, plaintext: model[index]})
		}
		require.Equal(t, expected, list)
	}
}

// The buffers of all files and volumes of a process come from one pool.
func TestDraftKeepsNoBytesOfReusedBuffers(t *testing.T) {
	var buffers blockBuffers
	for range maxPooledBuffers {
		copy(buffers.acquireBuffer(), bytes.Repeat([]byte{0xff}, format.BlockSize))
	}
	buffers.release()
	d := newDraft(&base{state: &fileState{Info: Info{BlockCount: 1}}}, &buffers)
	for _, m := range []mutation{
		{kind: kindWrite, offset: format.BlockSize - 1, data: []byte{0}},
		{kind: kindWrite, offset: 3*format.BlockSize - 1, data: []byte{0, 0}},
		{kind: kindTruncate, offset: 5*format.BlockSize + 1},
	} {
		_, err := d.apply(m)
		require.NoError(t, err)
	}
	require.Len(t, d.blocks, 5)
	for _, written := range d.blocks {
		require.Equal(t, newPlaintext(), written.plaintext, "block %d", written.index)
	}
}
