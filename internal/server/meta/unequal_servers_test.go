package meta_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestGroupsFollowLastingChangeOfCapacity(t *testing.T) {
	gibibytes := map[string]int64{"storage1": 1, "storage2": 2, "storage3": 3, "storage4": 3, "storage5": 3}
	options := simcluster.Options{
		StorageCount: len(gibibytes),
		ConfigureMeta: func(config *meta.Config) {
			config.PlacementGroupCount, config.Cluster.EvictionDelay = 20, time.Second
		},
		ConfigureStorage: func(config *storage.Config) { config.CapacityBytes = gibibytes[config.Name] << 30 },
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		observer := cluster.Dial("observer", nil)
		countGroups := func(name string) (count int) {
			info, err := observer.RefreshCluster(t.Context())
			require.NoError(t, err)
			for _, group := range info.Placement.Groups {
				if slices.ContainsFunc(group.Servers, func(index uint32) bool { return info.Placement.Servers[index].Name == name }) {
					count++
				}
			}
			return count
		}
		time.Sleep(5 * time.Second)
		require.Equal(t, []int{5, 10, 15}, []int{countGroups("storage1"), countGroups("storage2"), countGroups("storage3")})

		resizeFirstServer := func(size int64) {
			cluster.Storage[0].Stop()
			gibibytes["storage1"] = size
			cluster.Storage[0].Start()
			time.Sleep(20 * time.Second)
		}
		resizeFirstServer(4)
		require.Equal(t, 16, countGroups("storage1"))
		resizeFirstServer(1)
		require.Equal(t, 16, countGroups("storage1"), "a drive may only be hanging")
		time.Sleep(30 * time.Second)
		require.Equal(t, 5, countGroups("storage1"))
	})
}
