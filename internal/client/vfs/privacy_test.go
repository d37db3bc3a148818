package vfs_test

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// traceTransfer returns the distinct block ranges that a Put commits and a Get looks up for a file of
// the given size.
func traceTransfer(t *testing.T, size int) []string {
	var mutex sync.Mutex
	ranges := map[string]bool{}
	observe := func(_ rpc.Peer, _ string, request rpc.Message) {
		mutex.Lock()
		defer mutex.Unlock()
		switch request := request.(type) {
		case *wire.CommitRequest:
			for _, extent := range request.Extents {
				ranges[fmt.Sprint("commit ", extent.FirstBlock, extent.BlockCount, request.Edge != nil)] = true
			}
		case *wire.LookupRequest:
			for _, blocks := range request.Ranges {
				ranges[fmt.Sprint("lookup ", blocks.FirstBlock, blocks.BlockCount, request.Pin != nil)] = true
			}
		}
	}
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) { config.Network = rpc.ObserveRequests(config.Network, observe) }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := openSimulatedVolume(t, cluster, "client")
		data := generateData(size)
		for range 2 { // The second call overwrites the file.
			require.NoError(t, volume.WriteFile(t.Context(), "/file", []byte(data), 0o644))
			requireContents(t, volume, "/file", data)
		}
	})
	return slices.Sorted(maps.Keys(ranges))
}

func TestTransfersHideAnEmptyEdgeBlock(t *testing.T) {
	for _, alignedSize := range []int{0, chunkSize} {
		expected := traceTransfer(t, alignedSize)
		require.NotEmpty(t, expected)
		require.Equal(t, expected, traceTransfer(t, alignedSize+1), "size %d", alignedSize)
	}
}
