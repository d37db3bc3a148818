package fragment

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A put that is merged with a pending one changes no count itself, and must still wait for the checkpoint.
func TestRepeatedPutIsVolatileUntilCheckpoint(t *testing.T) {
	s, r := openStore(t, vfs.NewMem()), newRange(1, 0, 2)
	mustPut(t, s, r)
	require.False(t, s.HasVolatileRepeatedPut())
	mustPut(t, s, r, newRange(2, 0, 1))
	require.True(t, s.HasVolatileRepeatedPut())
	require.NoError(t, s.Checkpoint())
	require.False(t, s.HasVolatileRepeatedPut())
}
