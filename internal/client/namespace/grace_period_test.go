package namespace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// A client requests a hold only for a file that stays open, so until then the grace period must last as long as its session.
func TestNewlyOpenedFileSurvivesRemovalDuringPartition(t *testing.T) {
	for name, waitInPartition := range map[string]func(*simcluster.Cluster){
		"without a failover": func(*simcluster.Cluster) { time.Sleep(12 * time.Second) },
		"with a failover that extends the session": func(cluster *simcluster.Cluster) {
			time.Sleep(2 * time.Second)
			cluster.Meta[0].Crash() // It leads the cluster group.
			time.Sleep(14 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) { checkNewlyOpenedFileSurvives(t, waitInPartition) })
	}
}

func checkNewlyOpenedFileSurvives(t *testing.T, waitInPartition func(*simcluster.Cluster)) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		holder, other, ctx := cluster.OpenVolume("holder"), cluster.OpenVolume("other"), t.Context()
		openFile := func(name string) (format.FileID, *namespace.Handle) {
			info, err := other.Create(ctx, format.RootID, name, namespace.NewInode{Data: []byte(name)})
			require.NoError(t, err)
			return info.ID, holder.Open(info.ID)
		}
		oldID, oldHandle := openFile("old")
		defer oldHandle.Close()
		time.Sleep(2 * time.Second)
		newID, newHandle := openFile("new")
		defer newHandle.Close()

		cluster.Net.Isolate("holder")
		require.NoError(t, other.Unlink(ctx, format.RootID, "old"))
		require.NoError(t, other.Unlink(ctx, format.RootID, "new"))
		waitInPartition(cluster)
		cluster.Net.Heal()

		require.Equal(t, "old", readShortFile(t, holder, oldID))
		_, err := holder.Stat(ctx, newID)
		require.NoError(t, err)
	})
}
