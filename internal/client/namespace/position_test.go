package namespace

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestCursorsEncloseTheHashOfAPosition(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for index := range 10000 {
		hash := make([]byte, wire.NameHashSize)
		_, _ = source.Read(hash)
		format.AppendNameEpoch(hash[:0], max(1, uint32(source.Uint64())>>(index%32)))
		position := getPosition(hash)
		require.Less(t, position, uint64(1<<62))
		require.Negative(t, bytes.Compare(NewDirectoryCursor(position), hash), "hash %x", hash)
		require.Positive(t, bytes.Compare(NewDirectoryCursor(position+1), hash), "hash %x", hash)
		require.Positive(t, bytes.Compare(NewDirectoryCursor(1<<62+position), hash), "hash %x", hash)
	}
}
