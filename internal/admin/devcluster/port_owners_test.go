//go:build unix

package devcluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// createStoppedCluster returns the addresses of a new cluster, none of whose nodes has started.
func createStoppedCluster(t *testing.T, directory string) (addresses []string) {
	cluster, err := Up(t.Context(), Options{Directory: directory, StorageCount: 200, Executable: filepath.Join(directory, "absent")})
	require.ErrorContains(t, err, "start node")
	for _, node := range cluster.Nodes() {
		addresses = append(addresses, node.Address, node.ProfileAddress)
	}
	return addresses
}

// Without owners, two sets of 406 of 22,768 ports are disjoint in under 1 of 1,000 runs.
func TestStoppedClusterKeepsItsPorts(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	directory := filepath.Join(t.TempDir(), "cluster")
	addresses := createStoppedCluster(t, directory)
	for _, address := range createStoppedCluster(t, t.TempDir()) {
		require.NotContains(t, addresses, address)
	}
	require.True(t, hasOwner(addresses[0]))
	require.NoError(t, os.RemoveAll(directory))
	require.False(t, hasOwner(addresses[0]))
}
