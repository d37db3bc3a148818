package main

import (
	"io/fs"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/sdkclient"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestUnconfirmedRestoreReplacesNothing(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx := t.Context()
		volume, err := (*blindfs.Client)(sdkclient.New(cluster.Dial("client", nil), simcluster.VolumeName)).Volume(ctx, "")
		require.NoError(t, err)
		require.NoError(t, volume.WriteFile(ctx, "/brief", []byte("old"), 0o644))
		require.NoError(t, volume.CreateSnapshot(ctx, "monday"))
		require.NoError(t, volume.WriteFile(ctx, "/brief", []byte("new"), 0o644))
		snapshot, err := volume.OpenSnapshot(ctx, "monday")
		require.NoError(t, err)
		command := &cobra.Command{}
		addConfirmationFlag(command)
		command.SetContext(ctx)
		source := location{volume: snapshot, snapshotName: "monday", path: "/brief"}

		// This path exists only after the restore has created its parents.
		require.ErrorIs(t, restoreAfterConfirmation(command, source, location{volume: volume, path: "/missing/../brief"}), fs.ErrExist)
		require.NoError(t, restoreAfterConfirmation(command, source, location{volume: volume, path: "/copies/brief"}))
		for path, expected := range map[string]string{"/brief": "new", "/copies/brief": "old"} {
			actual, err := volume.ReadFile(ctx, path)
			require.NoError(t, err)
			require.Equal(t, expected, string(actual))
		}
	})
}
