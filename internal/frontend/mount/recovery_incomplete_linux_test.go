package mount_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// selectShardMajority returns a shard and two of its three servers that share neither volumeShard nor the cluster group.
func selectShardMajority(t *testing.T, encodedStatus []byte, volumeShard uint32) (shard uint32, survivorID string, lostIDs []string) {
	var status struct {
		Nodes []struct {
			ID         string   `json:"id"`
			HeldGroups []uint32 `json:"held_groups"`
		} `json:"nodes"`
	}
	require.NoError(t, json.Unmarshal(encodedStatus, &status))
	holders := map[uint32][]string{}
	for _, node := range status.Nodes {
		for _, group := range node.HeldGroups {
			holders[group] = append(holders[group], node.ID)
		}
	}
	for group, ids := range holders {
		for index, id := range ids {
			otherIDs := slices.Delete(slices.Clone(ids), index, index+1)
			losesMajority := func(group uint32) bool {
				return slices.Contains(holders[group], otherIDs[0]) && slices.Contains(holders[group], otherIDs[1])
			}
			if len(otherIDs) == 2 && !losesMajority(0) && !losesMajority(volumeShard) {
				return group, id, otherIDs
			}
		}
	}
	require.FailNow(t, "no shard can lose its majority alone", "holders %v, volumeShard %d", holders, volumeShard)
	return 0, "", nil
}

func TestIncompleteFilesGiveIOErrors(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const shardCount = 3
	cluster := startClusterWithOptions(t, devcluster.Options{MetaCount: 5, StorageCount: 3, Layout: deployment.Layout{ShardCount: shardCount, ReplicaCount: 3, PlacementGroupCount: 16}})
	waitForCommand := func(arguments ...string) (output []byte) {
		waitUntil(t, fmt.Sprint(arguments, " succeeds"), func() bool {
			var err error
			output, err = exec.Command(devclustertest.GetExecutable(t), append([]string{"--config", cluster.ConfigPath()}, arguments...)...).Output()
			return err == nil
		})
		return output
	}
	volume := devclustertest.OpenVolume(t, cluster)
	record, err := devclustertest.Dial(t, cluster).FetchVolume(t.Context(), "default")
	require.NoError(t, err)
	shard, survivorID, lostIDs := selectShardMajority(t, waitForCommand("status", "--wait", "--json"), format.GetVolumeShard(format.VolumeID(record.Id), shardCount))
	require.NoError(t, cluster.Kill(survivorID))
	for _, name := range []string{"replaced", "removed"} {
		waitUntil(t, "a new file is in the selected shard", func() bool {
			info, err := volume.Create(t.Context(), format.RootID, name, namespace.NewInode{Mode: 0o666, Data: []byte("lost")})
			require.NoError(t, err)
			if format.GetFileShard(info.ID, shardCount) == shard {
				return true
			}
			require.NoError(t, volume.Unlink(t.Context(), format.RootID, name))
			return false
		})
	}
	rejoin := []string{"cluster", "force-rejoin", "--yes", "--lost", strings.Join(lostIDs, ",")}
	for _, node := range cluster.MetaNodes() {
		if rejoin = append(rejoin, node.Address); slices.Contains(lostIDs, node.ID) {
			require.NoError(t, cluster.Kill(node.ID))
			require.NoError(t, os.RemoveAll(node.DataDirectory))
		}
	}
	for _, id := range append(lostIDs, survivorID) {
		require.NoError(t, cluster.Restart(t.Context(), id))
	}
	waitForCommand(rejoin...)
	waitForCommand("status", "--wait")
	waitForCommand("snapshot", "create", "hourly")

	var root string
	for _, flag := range []string{"--write-back", "--write-back=false"} {
		root = startMount(t, cluster, flag).path
		t.Run("Live"+flag, func(t *testing.T) {
			path := filepath.Join(root, "replaced")
			require.ErrorIs(t, os.WriteFile(path, []byte("new"), 0o644), unix.EIO)
			require.ErrorIs(t, os.Truncate(path, 0), unix.EIO)
			requireUnreadableFile(t, path)
		})
		t.Run("Snapshot"+flag, func(t *testing.T) { requireUnreadableFile(t, filepath.Join(root, ".snapshots/hourly/replaced")) })
	}
	require.NoError(t, os.Remove(filepath.Join(root, "removed")))
	require.NoError(t, os.WriteFile(filepath.Join(root, "removed"), []byte("new"), 0o644))
	require.NoError(t, os.Rename(filepath.Join(root, "removed"), filepath.Join(root, "replaced")))
	require.Equal(t, "new", readFile(t, filepath.Join(root, "replaced")))
}

func requireUnreadableFile(t *testing.T, path string) {
	_, err := os.Stat(path)
	require.ErrorIs(t, err, unix.EIO)
	_, err = os.ReadFile(path)
	require.ErrorIs(t, err, unix.EIO)
}
