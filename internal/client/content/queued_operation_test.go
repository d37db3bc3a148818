package content

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

func TestQueuedSizeHidesOffsetsWithinBlocks(t *testing.T) {
	narrow := mutation{kind: kindWrite, offset: format.BlockSize - 1, data: make([]byte, 2)}
	wide := mutation{kind: kindWrite, data: make([]byte, 2*format.BlockSize)}
	require.Len(t, encodeMutation(&narrow), len(encodeMutation(&wide)))

	short, long := mutation{kind: kindAppend, data: make([]byte, 1)}, mutation{kind: kindAppend, data: make([]byte, format.BlockSize-1)}
	require.Len(t, encodeMutation(&short), len(encodeMutation(&long)))
}

func TestQueuedExtensionKeepsItsCondition(t *testing.T) {
	extension := NewExtension([]byte("ab"), 7).mutation
	decoded, err := decodeMutation(encodeMutation(&extension))
	require.NoError(t, err)
	require.Equal(t, extension, decoded)
}

func FuzzDecodeMutation(f *testing.F) {
	f.Add(encodeMutation(&mutation{kind: kindWrite, offset: 4095, data: []byte("ab")}))
	f.Add(append(encodeMutation(&mutation{kind: kindWrite, data: []byte("ab")}), newPlaintext()...))
	f.Add(encodeMutation(&mutation{kind: kindAppend, data: []byte("ab")}))
	f.Add(encodeMutation(&mutation{kind: kindTruncate, offset: 7}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := decodeMutation(encoded)
		if err != nil {
			return
		}
		again, err := decodeMutation(encodeMutation(&decoded))
		require.NoError(t, err)
		require.Equal(t, decoded, again)
	})
}

func encodeMutation(m *mutation) []byte {
	encoded := bytes.Repeat([]byte{0xff}, m.getEncodedSize())
	m.encodeInto(encoded)
	return encoded
}
