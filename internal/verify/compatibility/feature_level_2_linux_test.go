package compatibility

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// This file writes and checks the records of feature level 2 that the archive's other steps do not produce.

const (
	level2Volume           = "deleted"
	level2Path, level2Text = "/renamed", "frozen by a conditional rename"
)

// writeDeletedVolume leaves a deletion with its service time, a quota's shares and a file with a freeze count.
func writeDeletedVolume(t *testing.T, cluster testCluster) {
	cluster.run(administrator, "", "volume", "create", level2Volume)
	cluster.run(administrator, "", "quota", level2Volume, "--limit", "1MiB")
	time.Sleep(3 * time.Second) // The shards learn of the quota.
	connected, err := blindfs.Connect(t.Context(), cluster.ConfigPath())
	require.NoError(t, err)
	defer connected.Close()
	volume, err := connected.Volume(t.Context(), level2Volume)
	require.NoError(t, err)
	require.NoError(t, volume.WriteFile(t.Context(), "/file", []byte(level2Text), 0o644))
	info, err := volume.Stat(t.Context(), "/file")
	require.NoError(t, err)
	require.NoError(t, volume.RenameIfUnchanged(t.Context(), "/file", level2Path, blindfs.Preconditions{"/file": info}))
	cluster.run(administrator, "", "snapshot", "create", "last", "--volume", level2Volume)
	cluster.run(administrator, "", "volume", "delete", level2Volume, "--yes")
}

func TestFeatureLevel2RecordsOpen(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	forEachArchive(t, featureLevel2Archive, checkFeatureLevel2Records)
}

func checkFeatureLevel2Records(t *testing.T, directory string) {
	cluster := startCluster(t, directory)
	checkHoldAndSchedule(t, cluster)
	cluster.withVolume(reader, func(volume *blindfs.Volume) { checkSnapshots(t, volume) })
	require.Contains(t, cluster.runFailing(restoredMember, "cat", restoredPath), "backup confirm")

	cluster.run(administrator, "", "volume", "undelete", level2Volume)
	cluster.run(administrator, "!", "append", level2Volume+":"+level2Path)
	require.Equal(t, level2Text+"!", cluster.run(administrator, "", "cat", level2Volume+":"+level2Path))
	require.Equal(t, level2Text, cluster.run(administrator, "", "cat", level2Volume+":@last"+level2Path))
	largePath := filepath.Join(t.TempDir(), "large")
	require.NoError(t, os.WriteFile(largePath, bytes.Repeat([]byte("x"), 2<<20), 0o600))
	require.Contains(t, cluster.runFailing(administrator, "put", largePath, level2Volume+":/large"), "quota")
}
