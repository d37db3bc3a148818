package meta_test

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/fsck/keyed"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func listNodeNames(nodes []*simcluster.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

func restartOnEmptyDisks(nodes ...*simcluster.Node) {
	for _, node := range nodes {
		node.Crash()
		node.Disk = vfs.NewCrashableMem()
	}
	for _, node := range nodes {
		node.Start()
	}
}

// runForceRejoinCommand does what 'cluster force-rejoin' does, and gives the servers time to recover.
func (s *recoveryScenario) runForceRejoinCommand(running, lost []*simcluster.Node, lostStorage ...*simcluster.Node) error {
	pool := rpc.NewPool(s.cluster.NewClientConfig(s.newName("operator")).Network)
	defer pool.Close()
	var addresses []string
	for _, node := range running {
		addresses = append(addresses, node.GetAddress())
	}
	defer time.Sleep(30 * time.Second)
	return deployment.ForceRejoin(s.Context(), pool, func() {}, addresses, listNodeNames(lost), listNodeNames(lostStorage))
}

func getConsensusStatus(node *simcluster.Node) *wire.ConsensusStatus {
	return node.GetServer().(*meta.Server).GetConsensusStatus()
}

// The founders' configurations list only the founders, and so does the disk of one that was down during the growth.
func TestForceRejoinFindsAddedServers(t *testing.T) {
	for _, hasStaleFounder := range []bool{false, true} {
		t.Run(fmt.Sprint("stale founder=", hasStaleFounder), func(t *testing.T) {
			options := simcluster.Options{ConfigureMeta: func(config *meta.Config) {
				if config.Name <= "meta3" {
					config.AddedMembers = nil
				}
			}}
			simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
				s, o := newRecoveryScenario(t, cluster, 0), newOperator(t, cluster)
				s.connect()
				o.waitForStatus((*wire.ClusterStatus).GetHealthy)
				staleDisk := cluster.Meta[0].CopyDisk()
				for range 2 {
					added := cluster.AddMeta()
					callCluster(o, wire.AddMetaServer, &wire.MetaMember{Name: added.Name, Address: added.GetAddress()})
					o.waitForStatus((*wire.ClusterStatus).GetHealthy)
				}
				require.NoError(t, s.admin.CreateVolume(t.Context(), "later"))
				time.Sleep(time.Second)

				founders := cluster.Meta[:3]
				lost := founders
				restartOnEmptyDisks(founders...)
				if hasStaleFounder {
					lost = founders[1:]
					founders[0].Crash()
					founders[0].Disk = staleDisk
					founders[0].Start()
				}
				require.NoError(t, s.runForceRejoinCommand(cluster.Meta, lost))
				s.connect()
				s.openVolume("later")
				s.waitForStatus("the cluster is healthy", (*wire.ClusterStatus).GetHealthy)
			})
		})
	}
}

func TestForceRejoinCreatesNoCluster(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		const expected = "has the cluster's data"
		s := newRecoveryScenario(t, cluster, 0)
		s.connect()
		restartOnEmptyDisks(cluster.Meta...)
		require.ErrorContains(t, s.runForceRejoinCommand(cluster.Meta, cluster.Meta), expected)

		for _, node := range cluster.Meta { // As the command of an older release does.
			_, err := wire.ForceRejoin.Call(t.Context(), s.admin.Pool(), node.GetAddress(), &wire.ForceRejoinRequest{LostMembers: listNodeNames(cluster.Meta)})
			require.NoError(t, err)
		}
		time.Sleep(30 * time.Second)
		for _, node := range cluster.Meta {
			require.Contains(t, getConsensusStatus(node).RejoinBlocker, expected)
		}
	})
}

// connect, writeFile and createSnapshot require a new session ID, generation and snapshot ID.
func TestSecondRecoveryFromServerThatMissedTheFirst(t *testing.T) {
	simcluster.Run(t, simcluster.Options{StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		s, nodes := newRecoveryScenario(t, cluster, 0), cluster.Meta
		useCounters := func() {
			s.connect()
			s.writeFile("file")
			s.createSnapshot(s.volume, s.newName("snapshot"))
		}
		useCounters()
		time.Sleep(time.Second)
		nodes[2].Crash()
		restartOnEmptyDisks(nodes[1])
		require.NoError(t, s.runForceRejoinCommand(nodes[:2], nodes[1:]))
		useCounters()

		cluster.CrashAll()
		restartOnEmptyDisks(nodes[0], nodes[1], cluster.Storage[0])
		nodes[2].Start()
		require.ErrorContains(t, s.runForceRejoinCommand(nodes, nodes[:2]), "--lost-storage")
		for _, node := range nodes {
			require.False(t, getConsensusStatus(node).Groups[0].Voter, node.Name)
		}
		cluster.Storage[1].Start()
		time.Sleep(10 * time.Second)
		require.NoError(t, s.runForceRejoinCommand(nodes, nodes[:2]))
		cluster.Storage[2].Start()
		time.Sleep(10 * time.Second)
		useCounters()
	})
}

func TestForceRejoinWithoutStorageMajority(t *testing.T) {
	simcluster.Run(t, simcluster.Options{StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newRecoveryScenario(t, cluster, 0)
		s.connect()
		s.waitForStatus("the cluster is healthy", (*wire.ClusterStatus).GetHealthy)
		cluster.CrashAll()
		cluster.Meta[0].Start()
		restartOnEmptyDisks(cluster.Meta[1:]...)
		require.NoError(t, s.runForceRejoinCommand(cluster.Meta, cluster.Meta[1:], cluster.Storage...))
		s.connect()
	})
}

func TestForceRejoinOfManyServersWithSilentStorageServer(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 9, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newRecoveryScenario(t, cluster, 0)
		s.connect()
		s.waitForStatus("the cluster is healthy", (*wire.ClusterStatus).GetHealthy)
		cluster.Net.Isolate(cluster.Storage[0].Name)
		cluster.Meta[8].Crash()
		pool := rpc.NewPool(cluster.NewClientConfig("operator").Network)
		defer pool.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		require.NoError(t, deployment.ForceRejoin(ctx, pool, func() {}, cluster.GetMetaAddresses()[:8], []string{cluster.Meta[8].Name}, nil))
	})
}

func TestForceRejoinAcceptsLostServerThatTheSurvivorMissed(t *testing.T) {
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) {
		if config.Name <= "meta3" {
			config.AddedMembers = nil
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newRecoveryScenario(t, cluster, 0)
		s.connect()
		s.waitForStatus("the cluster is healthy", (*wire.ClusterStatus).GetHealthy)
		cluster.Meta[0].Crash()
		cluster.AddMeta()
		cluster.CrashAll()
		for _, node := range append([]*simcluster.Node{cluster.Meta[0]}, cluster.Storage...) {
			node.Start()
		}
		restartOnEmptyDisks(cluster.Meta[1:]...)
		require.ErrorContains(t, s.runForceRejoinCommand(cluster.Meta[:3], cluster.Meta[1:]), "leave it out")
		require.NoError(t, s.runForceRejoinCommand(cluster.Meta, cluster.Meta[1:]))
		s.waitForStatus("the cluster is healthy", (*wire.ClusterStatus).GetHealthy)
	})
}

func TestForceRejoinRefusesWithoutAddedServers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) {
		if config.Name <= "meta3" {
			config.AddedMembers = nil
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		s, o := newRecoveryScenario(t, cluster, 0), newOperator(t, cluster)
		s.connect()
		o.waitForStatus((*wire.ClusterStatus).GetHealthy)
		time.Sleep(time.Minute)
		staleDisk := cluster.Meta[0].CopyDisk()
		for range 2 {
			added := cluster.AddMeta()
			callCluster(o, wire.AddMetaServer, &wire.MetaMember{Name: added.Name, Address: added.GetAddress()})
			o.waitForStatus((*wire.ClusterStatus).GetHealthy)
		}
		s.writeFile("later") // The disks are lost before the storage servers' next periodic refresh.

		founders := cluster.Meta[:3]
		cluster.CrashAll()
		founders[0].Disk = staleDisk
		for _, node := range append([]*simcluster.Node{founders[0]}, cluster.Storage...) {
			node.Start()
		}
		restartOnEmptyDisks(founders[1:]...)
		require.ErrorContains(t, s.runForceRejoinCommand(founders, founders[1:]), "[meta4 meta5]")
		for _, node := range cluster.Meta[3:] {
			node.Start()
		}
		require.NoError(t, s.runForceRejoinCommand(cluster.Meta, founders[1:]))
		s.connect()
		s.requireFiles(s.volume, s.files)
	})
}

// The only shard is on three of five servers, and the disk of one of those is intact but not mounted.
func TestForceRejoinEmptiesOnlyShardThatIsDeclaredLost(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, isDeclared := range []bool{false, true} {
		options := simcluster.Options{MetaCount: 5, ConfigureMeta: func(config *meta.Config) { config.ReplicaCount, config.ShardCount = 3, 1 }}
		simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
			s := newRecoveryScenario(t, cluster, 0)
			s.connect()
			s.writeFile("file")
			s.waitForStatus("the cluster is healthy", (*wire.ClusterStatus).GetHealthy)
			time.Sleep(time.Minute)
			names := s.listHolders()[1]
			lost := slices.DeleteFunc(slices.Clone(cluster.Meta), func(node *simcluster.Node) bool { return !slices.Contains(names, node.Name) })
			intactDisk := lost[0].CopyDisk()
			restartOnEmptyDisks(lost...)
			require.ErrorContains(t, s.runForceRejoinCommand(cluster.Meta, lost), "shards [1]")

			for _, node := range cluster.Meta { // As the command of an older release does.
				_, err := wire.ForceRejoin.Call(t.Context(), s.admin.Pool(), node.GetAddress(), &wire.ForceRejoinRequest{LostMembers: names})
				require.NoError(t, err)
			}
			time.Sleep(5 * time.Minute)
			require.Contains(t, getConsensusStatus(lost[0]).RejoinBlocker, "shards [1]")

			if isDeclared {
				require.NoError(t, deployment.ForceRejoin(t.Context(), s.admin.Pool(), func() {}, cluster.GetMetaAddresses(), names, nil, 1))
				s.requireLostNames()
			} else {
				lost[0].Crash()
				lost[0].Disk = intactDisk
				lost[0].Start()
				require.NoError(t, s.runForceRejoinCommand(cluster.Meta, lost[1:]))
				s.connect()
			}
			s.requireFiles(s.volume, s.files)
			s.waitForStatus("the cluster is healthy", (*wire.ClusterStatus).GetHealthy)
		})
	}
}

// requireLostNames checks that s.volume never appears empty, from the restart of its shard on, and then replaces it by a new volume.
func (s *recoveryScenario) requireLostNames() {
	ctx := s.Context()
	var creation errgroup.Group
	creation.Go(func() error { return s.admin.CreateVolume(ctx, "replacement") })
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		_, _, err := s.volume.ReadDirectory(ctx, format.RootID, nil)
		require.Error(s, err, "a volume whose names were lost is listed as empty")
	}
	require.NoError(s, creation.Wait())
	s.connect()
	_, _, err := s.volume.ReadDirectory(ctx, format.RootID, nil)
	require.ErrorIs(s, err, errcode.DataMissing)
	_, err = s.volume.Create(ctx, format.RootID, "directory", namespace.NewInode{Mode: fs.ModeDir})
	require.ErrorIs(s, err, errcode.DataMissing)
	_, err = metaclient.Call(ctx, s.admin.Meta(), 1, wire.ExportDirectory, &wire.ExportDirectoryRequest{Volume: uint64(s.volume.GetID()), Directory: format.RootID[:]})
	require.ErrorIs(s, err, errcode.DataMissing)
	runFsck := func() (*keyed.Report, error) {
		return keyed.Run(ctx, &keyed.Cluster{Client: s.admin, Network: s.cluster.NewClientConfig(s.newName("fsck")).Network}, "")
	}
	report, err := runFsck()
	require.ErrorIs(s, err, errcode.Corrupt)
	require.Len(s, report.MetadataProblems, 1)
	require.Contains(s, report.MetadataProblems[0], simcluster.VolumeName)

	require.NoError(s, s.admin.DeleteVolume(ctx, simcluster.VolumeName))
	s.volume = s.openVolume("replacement")
	clear(s.files)
	s.requireFiles(s.volume, s.files)
	s.writeFile("file")
	_, err = runFsck()
	require.NoError(s, err)
}
