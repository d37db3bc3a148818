package content_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// Each group keeps a quorum, but two of its holders cannot say that they lack the cached version.
func TestStaleMapDelaysNoWriteWhileGroupsMove(t *testing.T) {
	for name, inject := range map[string]func(*simcluster.Cluster){
		"crashed": func(cluster *simcluster.Cluster) { cluster.Storage[1].Crash() },
		"slow link": func(cluster *simcluster.Cluster) {
			cluster.Net.SetHostFaults(cluster.Storage[1].Name, simnet.Faults{SharedBytesPerSecond: 125_000})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
				const offset = 100 * format.BlockSize
				ctx, stale, other := t.Context(), cluster.OpenVolume("stale"), cluster.OpenVolume("other")
				model := clienttest.NewRandomBytes(1, 200*format.BlockSize)
				files := make([]format.FileID, 12)
				for index := range files {
					files[index] = clienttest.CreateFile(t, stale, model)
					require.NoError(t, other.WriteAt(ctx, files[index], []byte("other"), offset))
				}
				time.Sleep(time.Minute) // Storage deletes the superseded versions.
				cluster.Storage[0].Crash()
				inject(cluster)
				_, err := metaclient.Call(ctx, cluster.Dial("operator", nil).Meta(), format.ClusterGroup, wire.DrainServer, &wire.DrainServerRequest{Name: cluster.Storage[0].Name})
				require.NoError(t, err)
				for _, file := range files { // These wait until the groups have left the first server.
					require.NoError(t, other.WriteAt(ctx, file, model[:1], 0))
				}
				time.Sleep(5 * time.Second)

				model = clienttest.WriteModel(model, []byte("otherstale"), offset)
				for _, file := range files {
					require.NoError(t, stale.WriteAt(ctx, file, []byte("stale"), offset+5))
					actual := make([]byte, 20)
					_, err := other.ReadAt(ctx, file, actual, offset)
					require.NoError(t, err)
					require.Equal(t, model[offset:][:20], actual)
				}
			})
		})
	}
}
