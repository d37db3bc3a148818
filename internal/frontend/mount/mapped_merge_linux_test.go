package mount

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// With only the digest of a block's baseline, a change to any of its bytes is a conflict.
func TestStoreWithoutCopy(t *testing.T) {
	original := blockContents{'.', '.'}
	for contents, expected := range map[string]string{"..": ".B", "A.": "A."} {
		block := dirtyBlock{baseline: baseline{digest: original.getDigest(), intactSize: format.BlockSize}, data: []byte(".B")}
		current := []byte(contents)
		require.Equal(t, contents != expected, block.mergeStores(current), contents)
		require.Equal(t, expected, string(current))
	}
}
