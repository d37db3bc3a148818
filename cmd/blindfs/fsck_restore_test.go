package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestFsckNamesUnfinishedRestore(t *testing.T) {
	options := simcluster.Options{MetaCount: 1, StorageCount: 3}
	simcluster.Run(t, options, func(t *testing.T, source *simcluster.Cluster) {
		host := simulatedHost{cluster: source, name: "operator", directory: t.TempDir()}
		for _, line := range []string{"volume create legal", "put - legal:/file", "backup create legal DIR/backup"} {
			_, err := host.runCommand(t.Context(), line)
			require.NoError(t, err, line)
		}
		stream, err := os.ReadFile(filepath.Join(host.directory, "backup"))
		require.NoError(t, err)
		host.cluster = simcluster.Start(t, options)
		_, err = backup.Restore(t.Context(), host.cluster.Dial("restorer", nil), bytes.NewReader(stream[:len(stream)-1]))
		require.ErrorContains(t, err, "incomplete")
		emptyStorageServers(host.cluster)
		output, err := host.runCommand(t.Context(), "fsck")
		require.ErrorIs(t, err, errcode.Corrupt)
		require.Contains(t, output, "damaged unlisted volume: ")
	})
}
