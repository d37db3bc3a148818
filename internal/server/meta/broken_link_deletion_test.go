package meta_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// meta2 and meta3 lead the two shards, so one of them delivers tombstones to the other.
func TestDeletionBypassesFaultyLinkBetweenShardLeaders(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const fileCount = 200
	faults := map[string]func(*simnet.Net){
		"broken":  func(network *simnet.Net) { network.Partition([]string{"meta2"}, []string{"meta3"}) },
		"one-way": func(network *simnet.Net) { network.PartitionOneWay([]string{"meta2"}, []string{"meta3"}) },
		"congested": func(network *simnet.Net) {
			network.SetLinkFaults("meta2", "meta3", simnet.Faults{MinDelay: 2 * time.Second, MaxDelay: 3 * time.Second, BytesPerSecond: 4 << 10})
		},
	}
	for name, injectFault := range faults {
		for _, serverCount := range []int{3, 5} {
			t.Run(fmt.Sprint(name, "/", serverCount), func(t *testing.T) {
				t.Parallel()
				options := simcluster.Options{MetaCount: serverCount, ConfigureMeta: func(config *meta.Config) { config.ShardCount, config.ReplicaCount = 2, 3 }}
				simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
					cluster.Net.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond}) // A round trip of 0 counts as unknown.
					f := newQuotaFixture(t, cluster, 0)
					f.createFiles(fileCount)
					newOperator(t, cluster).waitForStatus((*wire.ClusterStatus).GetHealthy)
					time.Sleep(10 * time.Second) // The preferred leaders take over.
					injectFault(cluster.Net)
					for index := range fileCount {
						require.NoError(t, f.Unlink(t.Context(), format.RootID, fmt.Sprint(index)))
					}
					time.Sleep(30 * time.Second)
					require.Zero(t, f.getUsedBlocks())
				})
			})
		}
	}
}
