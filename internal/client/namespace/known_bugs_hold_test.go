package namespace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestNewlyOpenedFileSurvivesRemovalDuringPartition(t *testing.T) {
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
		time.Sleep(12 * time.Second) // This exceeds the grace period, but not the session's lease.
		cluster.Net.Heal()

		require.Equal(t, "old", readShortFile(t, holder, oldID))
		_, err := holder.Stat(ctx, newID)
		knownbug.ExpectIntermittentFailure(t, "trace9", func(t require.TestingT) { require.NoError(t, err) })
	})
}
