package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheLeavesRoomBelowMemoryLimit(t *testing.T) {
	require.EqualValues(t, 4<<30, limitCacheBytes(4<<30, 4<<30+metaMemoryLimit))
	require.InEpsilon(t, 1.75, float64(32<<30+metaMemoryLimit)/float64(limitCacheBytes(32<<30, 32<<30+metaMemoryLimit)), 0.001)
}
