package content_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The client reaches two fast storage servers. meta2, which leads the shard, reaches only one of them in time.
func TestRelayWithoutFastQuorumDelaysWritesBriefly(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	diskFaults := map[string]func(*simcluster.Node){
		"hung disk": func(node *simcluster.Node) { node.SetSyncsHung(true) },
		"slow disk": func(node *simcluster.Node) { node.SetSyncDelay(3 * time.Second) },
	}
	linkFaults := map[string]func(*simcluster.Cluster){
		"broken link": func(cluster *simcluster.Cluster) { cluster.Net.Partition([]string{"meta2"}, []string{"storage1"}) },
		"slow link": func(cluster *simcluster.Cluster) {
			cluster.Net.SetLinkFaults("meta2", "storage1", simnet.Faults{MinDelay: time.Second, MaxDelay: time.Second})
		},
	}
	options := simcluster.Options{StorageCount: 3, ConfigureMeta: func(config *meta.Config) { config.ShardCount = 1 }}
	for diskFaultName, injectDiskFault := range diskFaults {
		for linkFaultName, injectLinkFault := range linkFaults {
			t.Run(diskFaultName+"/"+linkFaultName, func(t *testing.T) {
				t.Parallel()
				simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
					time.Sleep(10 * time.Second) // The preferred leaders take over.
					cluster.Net.SetHostFaults("writer", simnet.Faults{MinDelay: 15 * time.Millisecond, MaxDelay: 15 * time.Millisecond})
					volume := cluster.OpenVolume("writer")
					file := clienttest.CreateFile(t, volume, []byte("initial"))
					injectDiskFault(cluster.Storage[2])
					defer cluster.Storage[2].SetSyncsHung(false)
					injectLinkFault(cluster)
					faultTime := time.Now()
					for index := range 60 {
						startTime := time.Now()
						require.NoError(t, volume.WriteAt(t.Context(), file, []byte{byte(index)}, 0))
						if startTime.Sub(faultTime) > 10*time.Second { // The leader has measured the link.
							require.Less(t, time.Since(startTime), time.Second, "write %d", index)
						}
					}
				})
			})
		}
	}
}

// The client reaches one storage server, which is slow. meta2 reaches that one and another.
func TestRelayBehindBrokenLinkServesClientWithoutQuorum(t *testing.T) {
	options := simcluster.Options{StorageCount: 3, ConfigureMeta: func(config *meta.Config) { config.ShardCount = 1 }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		time.Sleep(10 * time.Second) // The preferred leaders take over.
		cluster.Net.SetHostFaults("writer", simnet.Faults{MinDelay: 15 * time.Millisecond, MaxDelay: 15 * time.Millisecond})
		volume := cluster.OpenVolume("writer")
		file := clienttest.CreateFile(t, volume, []byte("initial"))
		cluster.Storage[2].SetSyncDelay(600 * time.Millisecond)
		cluster.Net.Partition([]string{"meta2"}, []string{"storage1"})
		cluster.Net.Partition([]string{"writer"}, []string{"storage1", "storage2"})
		for index := range 20 {
			require.NoError(t, volume.WriteAt(t.Context(), file, []byte{byte(index)}, 0), "write %d", index)
		}
	})
}
