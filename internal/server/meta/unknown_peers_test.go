package meta_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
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

func runReplacedPeersScenario(t *testing.T, test func(s *replacedPeersScenario)) {
	options := simcluster.Options{ConfigureMeta: func(config *meta.Config) {
		if config.Name <= "meta3" {
			config.AddedMembers = nil
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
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
				require.Contains(s, getConsensusStatus(s.founder).RejoinBlocker, "does not know its callers [meta4 meta5]")
				outage := metaclient.DiagnoseOutage(s.Context(), s.pool, s.founderAddresses)
				require.ErrorContains(s, outage, "the disk of meta1 predates the addition of meta4")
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
