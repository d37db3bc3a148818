package namespace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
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

func TestAttributeValuesDoNotChangePaddedSize(t *testing.T) {
	early := encodeTime(time.Unix(-1, 999_999_999))
	padded, err := padAttributes(&wire.InodeAttributes{
		Mode: 1<<32 - 1, Uid: 1<<32 - 1, Gid: 1<<32 - 1, Device: 1<<64 - 1, ModifyGeneration: 1<<64 - 1,
		AccessTime: early, ModifyTime: early,
	})
	require.NoError(t, err)
	require.Len(t, padded, minPaddedSize)
}

func FuzzParsePaddedAttributes(f *testing.F) {
	padded, err := padAttributes(&wire.InodeAttributes{Mode: 0o644, Target: []byte("target")})
	require.NoError(f, err)
	f.Add(padded)
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, padded []byte) {
		var first, second wire.InodeAttributes
		if err := parsePaddedAttributes(padded, &first); err != nil {
			require.ErrorIs(t, err, errcode.Corrupt)
		} else if repadded, err := padAttributes(&first); err == nil {
			require.NoError(t, parsePaddedAttributes(repadded, &second))
			require.Equal(t, first.Mode, second.Mode)
			require.Equal(t, string(first.Target), string(second.Target))
		}
	})
}
