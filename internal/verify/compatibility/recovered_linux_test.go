package compatibility

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// This file writes and checks the records that feature level 4 adds after a loss of servers. They are in an archive of their
// own, because that cluster is damaged: its only shard has restarted empty, and a storage server was declared lost.

const (
	recoveredArchive        = "format-1-level-4-recovered"
	lostVolume, laterVolume = "lost", "later"
	lostStorageID           = "storage-4"
)

// TestWriteRecoveredArchive is TestWriteArchive for such a cluster.
func TestWriteRecoveredArchive(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	directory := t.TempDir()
	options := devcluster.Options{Directory: directory, MetaCount: 5, StorageCount: 4, Layout: deployment.Layout{ShardCount: 1, ReplicaCount: 3}}
	cluster := testCluster{devclustertest.Start(t, options), t}
	cluster.run(administrator, "", "volume", "create", lostVolume)
	cluster.run(administrator, firstLine, "append", lostVolume+briefPath)
	require.NoError(t, cluster.Kill(lostStorageID))
	cluster.run(administrator, "", "drain", lostStorageID)
	removeNode(t, directory, lostStorageID)

	loseShard(t, cluster)
	cluster.run(administrator, "", "backup", "confirm", lostVolume, "--yes")
	cluster.run(administrator, "", "volume", "create", laterVolume)
	cluster.run(administrator, secondLine, "append", laterVolume+briefPath)
	cluster.run(administrator, "", "volume", "delete", "default", "--yes")
	cluster.run(administrator, "", "volume", "purge", "default", "--yes")
	cluster.run(administrator, "", "volume", "create", "default") // A start probes it.
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "admin/keyring-heads")))
	killAndPrepare(t, cluster)
	writeArchive(t, directory, selectOutputPath(t, getCurrentArchiveName()+"-recovered"))
}

// removeNode keeps a stopped node from starting with its cluster.
func removeNode(t *testing.T, directory, id string) {
	path := filepath.Join(directory, "cluster.json")
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	var state map[string]any
	require.NoError(t, json.Unmarshal(text, &state))
	state["nodes"] = slices.DeleteFunc(state["nodes"].([]any), func(node any) bool { return node.(map[string]any)["id"] == id })
	text, err = json.Marshal(state)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, text, 0o600))
	require.NoError(t, os.RemoveAll(deployment.GetNodeDirectory(directory, id)))
}

// loseShard erases every holder of shard 1, and recovers the cluster group from another server.
func loseShard(t *testing.T, cluster testCluster) {
	var status struct {
		Nodes []struct {
			ID         string
			HeldGroups []uint32 `json:"held_groups"`
		}
	}
	require.NoError(t, json.Unmarshal([]byte(cluster.run(administrator, "", "status", "--wait", "--json")), &status))
	var lostIDs []string
	for _, node := range status.Nodes {
		if slices.Contains(node.HeldGroups, 1) {
			lostIDs = append(lostIDs, node.ID)
			require.NoError(t, cluster.Kill(node.ID))
		}
	}
	arguments := []string{"cluster", "force-rejoin", "--yes", "--lost", strings.Join(lostIDs, ","), "--lost-shards", "1"}
	for _, node := range cluster.MetaNodes() {
		if arguments = append(arguments, node.Address); slices.Contains(lostIDs, node.ID) {
			require.NoError(t, os.RemoveAll(node.DataDirectory))
			require.NoError(t, cluster.Restart(t.Context(), node.ID))
		}
	}
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		output, err := cluster.newCommand(administrator, arguments...).CombinedOutput()
		require.NoError(collector, err, "%s", output)
	}, time.Minute, time.Second)
}

func TestRecoveredClusterOpens(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := startCluster(t, extractArchive(t, recoveredArchive))
	require.Contains(t, cluster.runFailing(administrator, "ls", lostVolume+":/"), wire.LostNamesMessage)
	require.Equal(t, secondLine, cluster.run(administrator, "", "cat", laterVolume+briefPath))
	servers := cluster.connectInternalClient().Meta().GetCachedCluster().GetPlacement().GetServers()
	index := slices.IndexFunc(servers, (*wire.StorageServer).GetIsDeclaredLost)
	require.NotEqual(t, -1, index, "no storage server is declared lost")
	require.Equal(t, lostStorageID, servers[index].Name)
}
