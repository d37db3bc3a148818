package compatibility

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// This file writes and checks the records of feature level 1 that no file shows: stripe records, read leases,
// added shards, an added metadata server and second drives.

const (
	initialShardCount, shardCount = 3, 6
	driveCount                    = 2
	addedMetaID                   = "meta-4"

	// stripedName is in the default volume, which has no backup that would enlarge the archive. Its size is the
	// least that gets a stripe record, and the overwrite takes one of its two pages out of that record.
	stripedName, stripedSize       = "striped", 128 * format.BlockSize
	overwriteOffset, overwriteText = 100 * format.BlockSize, "overwritten"
	leasedName, leasedText         = "leased", "cached by a client that never returns"
)

func growCluster(t *testing.T, cluster testCluster) {
	_, err := cluster.AddMeta(t.Context())
	require.NoError(t, err)
	addShards(cluster)
}

func addShards(cluster testCluster) {
	cluster.run(administrator, "", "cluster", "resize", "--shards", strconv.Itoa(shardCount))
	cluster.run(administrator, "", "status", "--wait")
}

// writeLeasedFiles returns the function that makes the overwrite.
func writeLeasedFiles(t *testing.T, cluster testCluster) (overwritePage func()) {
	volume := cluster.openInternalVolume("default")
	clienttest.EnableReadLeases(volume)
	leased := clienttest.CreateInode(t, volume, format.RootID, leasedName, namespace.NewInode{Mode: 0o600, Data: []byte(leasedText)})
	clienttest.ReadFile(t, volume, leased.ID)
	striped := clienttest.CreateInode(t, volume, format.RootID, stripedName, namespace.NewInode{Mode: 0o600, Data: generateData(stripedName, 0, stripedSize)})
	return func() {
		require.NoError(t, volume.WriteAt(t.Context(), striped.ID, []byte(overwriteText), overwriteOffset))
		clienttest.ReadFile(t, volume, clienttest.CreateFile(t, volume, []byte(leasedText))) // These leases are only in the log.
	}
}

func TestGrownClusterOpens(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	directory := extractArchive(t, featureLevel1Archive)
	checkShardRecords(t, directory)
	cluster := startCluster(t, directory)
	checkTopology(t, cluster)

	expected := generateData(stripedName, 0, stripedSize)
	copy(expected[overwriteOffset:], overwriteText)
	require.True(t, bytes.Equal(expected, []byte(cluster.run(administrator, "", "cat", "/"+stripedName))))
	// These changes must revoke the stored leases.
	cluster.run(administrator, overwriteText, "append", "/"+leasedName)
	cluster.run(administrator, "", "mv", "/"+leasedName, "/renamed")
	require.Equal(t, leasedText+overwriteText, cluster.run(administrator, "", "cat", "/renamed"))
}

// visitStoredKeys reads the metadata databases of a stopped cluster.
func visitStoredKeys(t *testing.T, directory string, visit func(group uint32, key []byte)) {
	paths, err := filepath.Glob(filepath.Join(deployment.GetNodeDirectory(directory, "meta-*"), deployment.DataDirectoryName, "state"))
	require.NoError(t, err)
	for _, path := range paths {
		database, err := kv.Open(vfs.Default, path, kv.Options{MemoryBytes: 1 << 20})
		require.NoError(t, err)
		for group := range uint32(shardCount + 1) {
			require.NoError(t, database.Store(group).View(func(reader kv.Reader) error {
				reader.Scan(nil, nil, func(key, _ []byte) bool {
					visit(group, key)
					return true
				})
				return nil
			}))
		}
		require.NoError(t, database.Close())
	}
}

// checkShardRecords shows that the archive has the records that it is meant to have.
func checkShardRecords(t *testing.T, directory string) {
	const pagePrefix, stripeKeySize, leasePrefix = 0x11, 36, 0x53
	var stripeCount, leaseCount, addedShardPageCount int
	visitStoredKeys(t, directory, func(group uint32, key []byte) {
		switch {
		case group == format.ClusterGroup:
		case key[0] == leasePrefix:
			leaseCount++
		case key[0] == pagePrefix && len(key) == stripeKeySize:
			stripeCount++
		case key[0] == pagePrefix && group > initialShardCount:
			addedShardPageCount++
		}
	})
	require.NotZero(t, stripeCount, "stripe records")
	require.NotZero(t, leaseCount, "read leases")
	require.NotZero(t, addedShardPageCount, "pages in added shards")
}

func checkTopology(t *testing.T, cluster testCluster) {
	var status struct {
		Nodes []struct {
			ID, Role   string
			HeldGroups []uint32 `json:"held_groups"`
			Drives     []struct {
				GroupCount int `json:"group_count"`
			}
		}
	}
	require.NoError(t, json.Unmarshal([]byte(cluster.run(administrator, "", "status", "--wait", "--json")), &status))
	heldGroups := map[string][]uint32{}
	for _, node := range status.Nodes {
		heldGroups[node.ID] = node.HeldGroups
		if node.Role == "storage" {
			require.Len(t, node.Drives, driveCount, node.ID)
			require.NotZero(t, node.Drives[driveCount-1].GroupCount, node.ID)
		}
	}
	require.Greater(t, len(heldGroups[addedMetaID]), 1)
}
