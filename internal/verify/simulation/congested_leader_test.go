package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The other two metadata servers are a quorum with a fast link.
func TestLeaderBehindCongestedLinksIsReplaced(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := cluster.OpenVolume("client")
		createFile(t, volume, "file", nil)
		const congested = "meta2" // It leads shard 1.
		for _, node := range cluster.Meta {
			if node.Name != congested {
				cluster.Net.SetLinkFaults(congested, node.Name, simnet.Faults{BytesPerSecond: 4 << 10})
			}
		}
		var calls errgroup.Group
		for index := range 600 {
			calls.Go(func() error {
				return getError(volume.Create(t.Context(), format.RootID, fmt.Sprint(index), namespace.NewInode{Data: []byte("x")}))
			})
			time.Sleep(50 * time.Millisecond)
		}
		require.NoError(t, calls.Wait())
	})
}
