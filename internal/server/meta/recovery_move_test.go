package meta_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// runRecoveryAfterDrain drains a holder of the only shard while it is down, and then loses every later log of the shard.
// For an even seed the drain is lost too, and one lost server returns with it after the recovery.
func runRecoveryAfterDrain(t *testing.T, seed uint64) {
	options := simcluster.Options{Seed: seed, MetaCount: 5, StorageCount: 3}
	options.ConfigureMeta = func(config *meta.Config) { config.ReplicaCount, config.ShardCount = 3, 1 }
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		s, o := newRecoveryScenario(t, cluster, seed), newOperator(t, cluster)
		s.connect()
		for range 10 {
			s.runRandomStep(nil)
		}
		s.waitForStatus("the cluster is healthy", (*wire.ClusterStatus).GetHealthy)
		time.Sleep(5 * time.Second)
		stale := o.listGroupServers(cluster, 1)[s.random.IntN(3)]
		stale.Crash()
		callCluster(o, wire.DrainServer, &wire.DrainServerRequest{Name: stale.Name})
		time.Sleep(30 * time.Second)
		lost := o.listGroupServers(cluster, 1)
		require.NotContains(t, lost, stale)
		var returning []*simcluster.Node
		if seed%2 == 0 {
			lost = slices.DeleteFunc(slices.Clone(cluster.Meta), func(node *simcluster.Node) bool { return node == stale })
			returning = append(returning, lost[s.random.IntN(len(lost))])
		}
		for _, node := range lost {
			node.Crash()
		}
		s.forceRejoin(lost, returning...)
		s.requireFiles(s.volume, s.files)
		if len(returning) > 0 {
			require.NoError(t, backup.ConfirmMembers(t.Context(), s.admin, simcluster.VolumeName, func([]*wire.Approval) error { return nil }))
		}
		for range 10 {
			s.runRandomStep(nil)
		}
		for _, node := range returning {
			node.Start()
			time.Sleep(10 * time.Second)
			require.Len(t, node.Failed(), 1)
			require.ErrorContains(t, <-node.Failed(), "has discarded")
			s.requireFiles(s.volume, s.files)
			node.Crash()
			node.Disk = vfs.NewCrashableMem()
			node.Start()
		}
		s.waitForStatus("the cluster is healthy", (*wire.ClusterStatus).GetHealthy)
		time.Sleep(time.Minute) // Garbage is collected.
		s.requireFiles(s.openVolume(simcluster.VolumeName), s.files)
		require.Zero(t, s.runFsck().UnreadableBlockCount)
	})
}

// discardTopology adds a shard, and then forces a rejoin from one disk that predates it. The misfit has that shard.
func (t *identityTest) discardTopology() misfit {
	s := newRecoveryScenario(t.T, t.cluster, t.random.Uint64())
	s.connect()
	survivor, disks := t.cluster.Meta[0], map[*simcluster.Node]*vfs.MemFS{}
	survivor.Stop()
	oldDisk := t.cloneDisk(survivor.Disk)
	survivor.Start()
	t.waitUntilHealthy()
	for _, node := range t.cluster.Storage {
		node.Stop()
	}
	callCluster(newOperator(t.T, t.cluster), wire.ResizeMetadata, &wire.ResizeMetadataRequest{ShardCount: 3})
	time.Sleep(time.Second)
	for _, node := range t.cluster.Meta {
		node.Crash()
		disks[node] = node.Disk
	}
	survivor.Disk = oldDisk
	for _, node := range t.cluster.Storage {
		node.Start()
	}
	s.forceRejoin(t.cluster.Meta[1:])
	require.NoError(t, backup.ConfirmMembers(t.Context(), s.admin, simcluster.VolumeName, func([]*wire.Approval) error { return nil }))
	t.volume = s.volume
	t.requireIntact()
	return misfit{name: "disk with a discarded topology", cause: "has discarded", isDiskOpened: true, apply: func(node *simcluster.Node) {
		node.Disk = t.cloneDisk(disks[node])
	}}
}
