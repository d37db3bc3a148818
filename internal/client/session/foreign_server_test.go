package session_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestDialRefusesServerConfiguredAsClusterOfOne(t *testing.T) {
	isMisconfigured := false
	configure := func(config *meta.Config) {
		if isMisconfigured {
			config.Members = config.Members[:1]
		}
	}
	simcluster.Run(t, simcluster.Options{ConfigureMeta: configure}, func(t *testing.T, cluster *simcluster.Cluster) {
		node := cluster.Meta[0]
		node.Crash()
		cluster.Net.Partition([]string{node.Name}, []string{"meta2", "meta3"}) // Their calls would stop it.
		isMisconfigured, node.Disk = true, vfs.NewCrashableMem()
		node.Initialize()
		node.Start()
		time.Sleep(5 * time.Second)

		dial := func(addresses []string) error {
			config := cluster.NewClientConfig("new")
			config.MetaAddresses = addresses
			c, err := client.Dial(t.Context(), config)
			if err == nil {
				c.Close()
			}
			return err
		}
		addresses := cluster.GetMetaAddresses()
		require.ErrorIs(t, dial(addresses), rpc.ErrOtherCluster)

		cluster.Meta[1].Crash()
		cluster.Meta[2].Crash()
		require.ErrorContains(t, dial(addresses), "only 1 of the 3 meta_addresses reach it")
		require.NoError(t, dial(addresses[:1]), "the configuration of a cluster that was rebuilt on one server")
	})
}
