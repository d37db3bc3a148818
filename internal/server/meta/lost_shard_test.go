package meta_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestEmptiedServerRefillsWhileShardHasNoQuorum(t *testing.T) {
	const fileCount = 40
	var fetchCount atomic.Int64
	options := simcluster.Options{MetaCount: 7, StorageCount: 3,
		ConfigureMeta: func(config *meta.Config) { config.ShardCount, config.ReplicaCount = 4, 3 },
		Observe: func(_ *simcluster.Node, caller rpc.Peer, request rpc.Message) {
			if get, isGet := request.(*wire.GetRequest); isGet && caller.Name == "storage1" {
				fetchCount.Add(int64(len(get.Ranges)))
			}
		},
	}
	runSnapshotTest(t, options, func(t *testing.T, f snapshotFixture) {
		for index := range fileCount {
			_, err := f.volume.Create(t.Context(), format.RootID, fmt.Sprint(index), namespace.NewInode{Data: []byte("contents")})
			require.NoError(t, err)
		}
		status, err := client.CallSnapshotMethod(t.Context(), f.administrator, wire.GetStatus, &wire.Empty{})
		require.NoError(t, err)
		first, second := findHoldersOfOneShard(t, status)
		for _, node := range f.GetNodes() {
			if node.Name == first || node.Name == second || node.Name == "storage1" {
				node.Crash()
			}
		}
		f.Storage[0].Disk = vfs.NewCrashableMem()
		fetchCount.Store(0)
		f.Storage[0].Start()
		time.Sleep(45 * time.Second)
		require.GreaterOrEqual(t, fetchCount.Load(), int64(fileCount/4))
	})
}

// findHoldersOfOneShard returns two metadata servers whose only common group is a shard.
func findHoldersOfOneShard(t *testing.T, status *wire.ClusterStatus) (first, second string) {
	for _, a := range status.Nodes {
		for _, b := range status.Nodes {
			common := slices.DeleteFunc(slices.Clone(a.HeldGroups), func(group uint32) bool { return !slices.Contains(b.HeldGroups, group) })
			if a != b && len(common) == 1 && common[0] != format.ClusterGroup {
				return a.Name, b.Name
			}
		}
	}
	require.Fail(t, "no two servers share exactly one shard")
	return "", ""
}
