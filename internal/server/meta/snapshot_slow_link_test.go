package meta_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The distant server leads a shard. Its links are fast enough for it to keep leading, but its freeze and cut take over 1 s.
func TestSnapshotsSucceedWithOneDistantServer(t *testing.T) {
	for _, distant := range []string{"meta2", "meta3"} {
		t.Run(distant, func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
				volume := cluster.OpenVolume("client")
				for _, node := range cluster.Meta {
					if node.Name != distant {
						cluster.Net.SetLinkFaults(distant, node.Name, simnet.Faults{MinDelay: 350 * time.Millisecond})
					}
				}
				time.Sleep(5 * time.Second)
				for index := range 3 {
					_, err := volume.CreateSnapshot(t.Context(), fmt.Sprint("snapshot", index))
					require.NoError(t, err)
				}
			})
		})
	}
}
