package meta_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// replacedPeersScenario has a founder whose two peers were replaced after oldDisk was copied. Its configuration lists only the founders.
type replacedPeersScenario struct {
	*restartScenario
	founder          *simcluster.Node
	added            []*simcluster.Node
	oldDisk          *vfs.MemFS
	founderAddresses []string
	pool             *rpc.Pool
}

func listOnlyFounders(config *meta.Config) {
	if config.Name <= "meta3" {
		config.AddedMembers = nil
	}
}

func runReplacedPeersScenario(t *testing.T, test func(s *replacedPeersScenario)) {
	simcluster.Run(t, simcluster.Options{ConfigureMeta: listOnlyFounders}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := &replacedPeersScenario{restartScenario: &restartScenario{T: t, cluster: cluster}, founder: cluster.Meta[0], founderAddresses: cluster.GetMetaAddresses()}
		o := newOperator(t, cluster)
		s.requireService()
		o.waitForStatus((*wire.ClusterStatus).GetHealthy)
		s.oldDisk = s.founder.CopyDisk()
		for _, replaced := range slices.Clone(cluster.Meta[1:]) {
			added := cluster.AddMeta()
			s.added = append(s.added, added)
			callCluster(o, wire.AddMetaServer, &wire.MetaMember{Name: added.Name, Address: added.GetAddress()})
			callCluster(o, wire.DrainServer, &wire.DrainServerRequest{Name: replaced.Name})
			o.waitForStatus((*wire.ClusterStatus).GetHealthy)
			replaced.Crash()
			callCluster(o, wire.RemoveServer, &wire.RemoveServerRequest{Name: replaced.Name})
		}
		s.requireService()
		time.Sleep(5 * time.Second)
		s.pool = rpc.NewPool(cluster.NewClientConfig(s.newClientName()).Network)
		defer s.pool.Close()
		test(s)
	})
}

// restartAll cuts the power of all servers, and starts the members and storageServers. The founder gets disk.
func (s *replacedPeersScenario) restartAll(disk *vfs.MemFS, storageServers ...*simcluster.Node) {
	s.cluster.CrashAll()
	s.founder.Disk = disk
	applyToNodes((*simcluster.Node).Start, slices.Concat([]*simcluster.Node{s.founder}, s.added, storageServers)...)
	time.Sleep(10 * time.Second)
}

func TestOldDiskThatKnowsNoPeerRejoins(t *testing.T) {
	t.Run("beside a quorum", func(t *testing.T) {
		runReplacedPeersScenario(t, func(s *replacedPeersScenario) {
			s.founder.Crash()
			s.founder.Disk = s.oldDisk
			s.founder.Start()
			time.Sleep(10 * time.Second)
			require.True(s, getConsensusStatus(s.founder).CaughtUp)
		})
	})
	t.Run("after a power cut", func(t *testing.T) {
		runReplacedPeersScenario(t, func(s *replacedPeersScenario) {
			s.restartAll(s.oldDisk, s.cluster.Storage...)
			require.True(s, getConsensusStatus(s.founder).CaughtUp)
			s.requireService()
		})
	})
}

// One storage server does not suffice to confirm the added servers.
func TestOperatorIsNotLedToDiskThatKnowsNoPeer(t *testing.T) {
	for name, isEmpty := range map[string]bool{"old": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			runReplacedPeersScenario(t, func(s *replacedPeersScenario) {
				if isEmpty {
					s.oldDisk = vfs.NewCrashableMem()
				}
				s.restartAll(s.oldDisk, s.cluster.Storage[0])
				outage := metaclient.DiagnoseOutage(s.Context(), s.pool, s.founderAddresses)
				if isEmpty {
					require.ErrorContains(s, outage, "meta1 has an empty disk, and does not know its callers meta4")
				} else {
					require.Contains(s, getConsensusStatus(s.founder).RejoinBlocker, "does not know its callers [meta4 meta5]")
					require.ErrorContains(s, outage, "the disk of meta1 predates the addition of meta4")
				}
				require.NotContains(s, outage.Error(), "force-rejoin")
				err := deployment.ForceRejoin(s.Context(), s.pool, func() {}, s.founderAddresses[:1], []string{"meta2", "meta3"}, listNodeNames(s.cluster.Storage))
				require.ErrorContains(s, err, "metadata server meta4 runs at "+s.added[0].GetAddress())

				applyToNodes((*simcluster.Node).Start, s.cluster.Storage[1:]...)
				time.Sleep(5 * time.Second)
				if isEmpty { // It knows no storage server, so the others resume without it.
					_, err = deployment.Resume(s.Context(), s.pool, func() {}, s.founderAddresses)
					require.ErrorContains(s, err, "server meta1: ")
				}
				s.requireService()
			})
		})
	}
}

func TestDiagnosisListsEveryRunningServer(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 5, ConfigureMeta: func(config *meta.Config) { config.ReplicaCount = 3 }}, func(t *testing.T, cluster *simcluster.Cluster) {
		pool := rpc.NewPool(cluster.NewClientConfig("operator").Network)
		defer pool.Close()
		time.Sleep(5 * time.Second)
		applyToNodes((*simcluster.Node).Crash, cluster.Meta...)
		applyToNodes((*simcluster.Node).Start, cluster.Meta[2:]...)
		time.Sleep(5 * time.Second)
		addresses := cluster.GetMetaAddresses()
		require.ErrorContains(t, metaclient.DiagnoseOutage(t.Context(), pool, addresses), "--lost meta1,meta2 "+addresses[2]+" "+addresses[3]+" "+addresses[4])
	})
}

// The cluster is created again on its founders. Two of those then lose their disks, and the servers that the first cluster had added start.
func TestServersOfEarlierClusterMisleadNoRecovery(t *testing.T) {
	simcluster.Run(t, simcluster.Options{ConfigureMeta: listOnlyFounders}, func(t *testing.T, cluster *simcluster.Cluster) {
		o, founders, founderAddresses := newOperator(t, cluster), slices.Clone(cluster.Meta), cluster.GetMetaAddresses()
		for range 2 {
			added := cluster.AddMeta()
			callCluster(o, wire.AddMetaServer, &wire.MetaMember{Name: added.Name, Address: added.GetAddress()})
			o.waitForStatus((*wire.ClusterStatus).GetHealthy)
		}
		cluster.CrashAll()
		for _, node := range slices.Concat(founders, cluster.Storage) {
			node.Disk = vfs.NewCrashableMem()
		}
		applyToNodes((*simcluster.Node).Initialize, founders...)
		applyToNodes((*simcluster.Node).Start, slices.Concat(founders, cluster.Storage)...)
		time.Sleep(10 * time.Second)
		expectedID := getConsensusStatus(founders[0]).ClusterId
		founders[0].Crash()
		restartOnEmptyDisks(founders[1:]...)
		applyToNodes((*simcluster.Node).Start, founders[0], cluster.Meta[3], cluster.Meta[4])
		time.Sleep(5 * time.Second)

		pool := rpc.NewPool(cluster.NewClientConfig("later operator").Network)
		defer pool.Close()
		outage := metaclient.DiagnoseOutage(t.Context(), pool, founderAddresses)
		require.Error(t, outage)
		require.NotContains(t, outage.Error(), "meta4")
		require.ErrorContains(t, metaclient.DiagnoseOutage(t.Context(), pool, cluster.GetMetaAddresses()), "but meta4 belongs to cluster")
		require.NoError(t, deployment.ForceRejoin(t.Context(), pool, func() {}, founderAddresses, listNodeNames(founders[1:]), nil))
		time.Sleep(30 * time.Second)
		for _, node := range founders {
			require.True(t, getConsensusStatus(node).CaughtUp, node.Name)
			require.Equal(t, expectedID, getConsensusStatus(node).ClusterId, node.Name)
		}
	})
}

// While meta1 is down, meta5 and meta6 take the addresses of its peers, and meta4 keeps the quorum meanwhile.
func TestServerFindsPeersAtReusedAddresses(t *testing.T) {
	addressesByName := map[string]string{"meta4": "meta4:1", "meta5": "meta2:1", "meta6": "meta3:1"}
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) {
		if listOnlyFounders(config); config.AddedMembers != nil {
			config.AddedMembers = []consensus.Member{{Name: "meta4", Address: "meta4:1"}, {Name: config.Name, Address: addressesByName[config.Name]}}
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		o := newOperator(t, cluster)
		o.waitForStatus((*wire.ClusterStatus).GetHealthy)
		cluster.Meta[0].Stop()
		for index := range 3 {
			added, replaced := cluster.AddMeta(), cluster.Meta[1+index]
			callCluster(o, wire.AddMetaServer, &wire.MetaMember{Name: added.Name, Address: addressesByName[added.Name]})
			callCluster(o, wire.DrainServer, &wire.DrainServerRequest{Name: replaced.Name})
			time.Sleep(70 * time.Second) // The operator and the storage servers also learn the addresses.
			replaced.Crash()
			callCluster(o, wire.RemoveServer, &wire.RemoveServerRequest{Name: replaced.Name})
		}
		cluster.Meta[0].Start()
		time.Sleep(10 * time.Second)
		require.True(t, getConsensusStatus(cluster.Meta[0]).CaughtUp)
	})
}

// Each of meta5 to meta7 takes the address of a founder, and meta4 keeps the quorum meanwhile.
func TestIsolatedClientFindsServersAtReusedAddresses(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	addressesByName := map[string]string{"meta4": "meta4:1", "meta5": "meta1:1", "meta6": "meta2:1", "meta7": "meta3:1"}
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) {
		if listOnlyFounders(config); config.AddedMembers != nil {
			config.AddedMembers = []consensus.Member{{Name: "meta4", Address: "meta4:1"}, {Name: config.Name, Address: addressesByName[config.Name]}}
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		o, laptop := newOperator(t, cluster), cluster.Dial("laptop", nil)
		o.waitForStatus((*wire.ClusterStatus).GetHealthy)
		cluster.Net.Isolate("laptop")
		for index := range 4 {
			added := cluster.AddMeta()
			callCluster(o, wire.AddMetaServer, &wire.MetaMember{Name: added.Name, Address: addressesByName[added.Name]})
			if replaced := cluster.Meta[index]; index < 3 {
				callCluster(o, wire.DrainServer, &wire.DrainServerRequest{Name: replaced.Name})
				time.Sleep(70 * time.Second) // The operator and the storage servers also learn the addresses.
				replaced.Crash()
				callCluster(o, wire.RemoveServer, &wire.RemoveServerRequest{Name: replaced.Name})
			}
		}
		cluster.Net.Heal()
		time.Sleep(time.Minute)
		_, err := cluster.Dial("restarted", nil).RefreshCluster(t.Context())
		require.NoError(t, err)
		_, err = laptop.RefreshCluster(t.Context())
		knownbug.ExpectFailure(t, "peer4", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestEmptyDiskThatKnowsNoPeerRejoinsOrNamesRemedy(t *testing.T) {
	runReplacedPeersScenario(t, func(s *replacedPeersScenario) {
		restartOnEmptyDisks(s.founder)
		time.Sleep(20 * time.Second)
		s.requireService()
		status := getConsensusStatus(s.founder)
		knownbug.ExpectFailure(t, "peer5", func(t require.TestingT) {
			require.True(t, status.CaughtUp || strings.Contains(status.RejoinBlocker, "added = true"), status.RejoinBlocker)
		})
	})
}
