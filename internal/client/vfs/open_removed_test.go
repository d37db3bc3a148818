package vfs_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The holder has sent no mutation before the open.
func TestFirstOpenSurvivesRemovalDuringPartition(t *testing.T) {
	for name, flag := range map[string]int{"reader": os.O_RDONLY, "writer": os.O_RDWR} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
				ctx, other := t.Context(), openSimulatedVolume(t, cluster, "other")
				require.NoError(t, other.WriteFile(ctx, "/file", []byte("old"), 0o644))
				time.Sleep(10 * time.Second) // The grace period is longer after the first election.
				file, err := openSimulatedVolume(t, cluster, "holder").OpenFile(ctx, "/file", flag, 0)
				require.NoError(t, err)
				cluster.Net.Isolate("holder")
				require.NoError(t, other.Remove(ctx, "/file"))
				time.Sleep(13 * time.Second)
				cluster.Net.Heal()

				contents := make([]byte, 3)
				_, err = file.ReadAt(contents, 0)
				require.NoError(t, err)
				require.Equal(t, "old", string(contents))
				if flag == os.O_RDWR {
					_, err = file.WriteAt([]byte("new"), 0)
					require.NoError(t, err)
				}
				require.NoError(t, file.Close())
			})
		})
	}
}
