package fairshare

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachHolderLeavesAQuarterOfTheRemainder(t *testing.T) {
	var total atomic.Int64
	for _, expected := range []int64{768, 192, 48} {
		share := Share{Total: &total}
		for share.TryAdd(1, 1024) {
		}
		require.Equal(t, expected, share.Load())
		require.True(t, share.IsWithin(1024))
	}
	require.EqualValues(t, 768+192+48, total.Load())
}
