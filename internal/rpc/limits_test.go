package rpc

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionsLeaveDescriptorsForFiles(t *testing.T) {
	for descriptorLimit, expected := range map[uint64]int64{256: 128, 20_000: 17_952, math.MaxUint64: maxServerConns} {
		require.Equal(t, expected, getMaxConnCount(descriptorLimit))
	}
	server := NewServer(nil)
	defer server.Close()
	require.Less(t, uint64(server.maxConnCount), getDescriptorLimit())
}
