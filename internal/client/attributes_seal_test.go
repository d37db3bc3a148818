package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestAllSymbolicLinksHaveOnePaddedSize(t *testing.T) {
	smallest, err := padAttributes(&wire.InodeAttributes{Target: []byte("x")})
	require.NoError(t, err)
	early := encodeTime(time.Unix(-1, 999_999_999))
	for size := 1; size <= maxTargetSize; size++ {
		padded, err := padAttributes(&wire.InodeAttributes{
			Mode: 1<<32 - 1, Uid: 1<<32 - 1, Gid: 1<<32 - 1, Device: 1<<64 - 1, ModifyGeneration: 1<<64 - 1,
			AccessTime: early, ModifyTime: early, Target: make([]byte, size),
		})
		require.NoError(t, err)
		require.Equal(t, len(smallest), len(padded), "target of %d bytes", size)
	}
}

func TestExtendedAttributesArePaddedToBlocks(t *testing.T) {
	for valueSize, blockCount := range map[int]int{0: 1, 300: 1, 4000: 1, 4096: 2, 9000: 4, maxExtendedValueSize: 32} {
		padded, err := padAttributes(&wire.ExtendedAttributes{Attributes: []*wire.ExtendedAttributes_Attribute{{Name: []byte("user.a"), Value: make([]byte, valueSize)}}})
		require.NoError(t, err)
		require.Equal(t, blockCount*format.BlockSize, len(padded), "value of %d bytes", valueSize)
	}
}
