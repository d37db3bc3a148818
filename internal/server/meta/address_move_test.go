package meta_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestClusterWithStoredAddressesMoves(t *testing.T) {
	members := []consensus.Member{{Name: "meta1", Address: "meta1:1"}, {Name: "meta2", Address: "meta2:1"}, {Name: "meta3", Address: "meta3:1"}}
	port := ":1"
	listAddresses := func() []string { return []string{"meta1" + port, "meta2" + port, "meta3" + port} }
	options := simcluster.Options{
		ConfigureMeta: func(config *meta.Config) { config.Members = slices.Clone(members) },
		ConfigureStorage: func(config *storage.Config) {
			config.ListenAddress, config.MetaAddresses = config.Name+port, listAddresses()
		},
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		file := clienttest.CreateFile(t, cluster.OpenVolume("writer"), []byte("contents"))
		operator := cluster.Dial("operator", nil)
		for _, member := range members[1:] {
			_, err := metaclient.Call(t.Context(), operator.Meta(), format.ClusterGroup, wire.ReplaceMember, &wire.MetaMember{Name: member.Name, Address: member.Address})
			require.NoError(t, err)
		}
		restartAndRead := func(host string) {
			time.Sleep(3 * time.Second)
			for _, node := range cluster.GetNodes() {
				node.Stop()
			}
			for _, node := range cluster.GetNodes() {
				node.Start()
			}
			reader := cluster.Dial(host, func(config *client.Config) { config.MetaAddresses = listAddresses() })
			volume, err := reader.OpenVolume(t.Context(), simcluster.VolumeName)
			require.NoError(t, err)
			require.Equal(t, []byte("contents"), clienttest.ReadFile(t, volume, file))
			require.Equal(t, listAddresses(), reader.Meta().GetAddresses())
		}
		port = ":2"
		for index, member := range members {
			members[index] = consensus.Member{Name: member.Name, Address: member.Name + port, PreviousAddress: member.Address}
		}
		restartAndRead("reader1")
		for index := range members {
			members[index].PreviousAddress = ""
		}
		restartAndRead("reader2")
	})
}
