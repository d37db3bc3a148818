package content

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Servers see whether an append is committed directly or queued.
func TestPathOfAnAppendDependsOnItsBlockCount(t *testing.T) {
	f := newOfflineFile()
	f.lastState.Store(&fileState{Info: Info{BlockCount: 1}})
	f.engine.blocks.setBlock(f.getBlockKey(0), format.WriteID{}, newPlaintext())
	data := make([]byte, maxOptimisticAppendSize+format.BlockSize)
	for size, expected := range map[int]bool{
		maxOptimisticAppendSize - format.BlockSize: true,
		maxOptimisticAppendSize - 1:                true,
		maxOptimisticAppendSize:                    false,
		len(data) - 1:                              false,
	} {
		appending := &transaction{file: f, mutations: []mutation{{kind: kindAppend, data: data[:size]}}}
		start, err := appending.selectBase(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, start != nil, "append of %d bytes", size)
	}
}
