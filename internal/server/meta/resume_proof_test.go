package meta_test

import (
	"context"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/segmentlog"
	"github.com/blindfs/blindfs/internal/server/witness"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestRollingRebootNeedsNoPause(t *testing.T) {
	runRestartScenario(t, 3, func(s *restartScenario, servers []*simcluster.Node) {
		ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
		defer cancel()
		servers[2].Crash()
		for step := range 6 {
			s.requireService()
			for !getConsensusStatus(servers[0]).CaughtUp || !getConsensusStatus(servers[1]).CaughtUp {
				require.NoError(s, periodic.Sleep(ctx, 10*time.Millisecond))
			}
			servers[step%2].Stop()
			servers[step%2].Reboot()
			servers[step%2].Start()
		}
		s.requireService()
	})
}

func TestKillDuringStartKeepsProof(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"before the rename": errorfs.OpRename, "after the rename": errorfs.OpOpenDir} {
		t.Run(name, func(t *testing.T) {
			var configure func(*meta.Config)
			options := simcluster.Options{MetaCount: 3, ConfigureMeta: func(config *meta.Config) {
				if configure != nil {
					configure(config)
				}
			}}
			simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
				s, node := &restartScenario{T: t, cluster: cluster}, cluster.Meta[0]
				s.requireService()
				time.Sleep(5 * time.Second)
				applyToNodes((*simcluster.Node).Kill, cluster.Meta[2], node)
				// The interrupted start must reach no witness.
				cluster.Net.Partition([]string{node.Name}, listNodeNames(slices.Concat(cluster.Meta[1:], cluster.Storage)))
				var disk *vfs.MemFS
				var memory *witness.Memory
				configure = func(config *meta.Config) {
					var mutex sync.Mutex // Pebble also reads in the background.
					hasWritten := false
					config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
						mutex.Lock()
						defer mutex.Unlock()
						if op.Kind == errorfs.OpCreate && op.Path == path.Join(config.Directory, "temporary") {
							hasWritten = true
						} else if hasWritten && op.Kind == kind && disk == nil {
							disk = node.Disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
							memory = config.Memory.Clone()
						}
						return nil
					}))
				}
				node.Start()
				node.Kill()
				cluster.Net.Heal()
				node.Disk, configure = disk, func(config *meta.Config) { config.Memory = memory }
				node.Start()
				s.requireService()
			})
		})
	}
}

func TestRestartDoesNotMakeResumeAcceptOldDisk(t *testing.T) {
	runRestartScenario(t, 3, func(s *restartScenario, servers []*simcluster.Node) {
		servers[2].Crash()
		oldDisk := servers[0].CopyDisk()
		s.requireService()
		time.Sleep(5 * time.Second)
		applyToNodes((*simcluster.Node).Crash, servers[:2]...)
		servers[0].Disk = oldDisk
		appendRaftRecord := func() { // As a server does that follows the cluster group without a vote.
			log, err := segmentlog.Open(segmentlog.Options{FS: oldDisk, Directory: path.Join(simcluster.DataDirectory, "log")})
			require.NoError(s, err)
			_, err = log.Append(nil, wire.MustMarshal(&wire.RaftLogRecord{Term: 100}))
			require.NoError(s, err)
			require.NoError(s, log.Close())
		}
		servers[2].Start()
		var err error
		for range 2 {
			servers[0].Start()
			err = s.runResumeCommand()
			require.ErrorIs(s, err, errcode.Conflict)
			servers[0].Stop()
			appendRaftRecord()
		}
		require.ErrorContains(s, err, s.cluster.Storage[0].GetAddress())
	})
}

// Some of these servers share no group.
func TestIncarnationRegistersAtEveryPeer(t *testing.T) {
	memories := map[string]*witness.Memory{}
	options := simcluster.Options{MetaCount: 5, ConfigureMeta: func(config *meta.Config) {
		config.ShardCount, config.ReplicaCount, memories[config.Name] = 1, 3, config.Memory
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		time.Sleep(10 * time.Second)
		info, err := metaclient.Call(t.Context(), cluster.Dial("client", nil).Meta(), format.ClusterGroup, wire.GetCluster, &wire.GetClusterRequest{})
		require.NoError(t, err)
		for witnessName, memory := range memories {
			for name := range memories {
				record, err := memory.Clone().RecordClaim(&wire.IncarnationClaim{ClusterId: info.Placement.ClusterId, Name: name, Lineage: []uint64{1}})
				require.NoError(t, err)
				require.Equal(t, name != witnessName, record.LastVoter != 0, "%s at %s", name, witnessName)
			}
		}
	})
}

func TestDiagnosisNamesResumeWhileMajorityRuns(t *testing.T) {
	runRestartScenario(t, 3, func(s *restartScenario, servers []*simcluster.Node) {
		applyToNodes((*simcluster.Node).Crash, servers...)
		pool := rpc.NewPool(s.cluster.NewClientConfig(s.newClientName()).Network)
		defer pool.Close()
		for index, expected := range []string{"force-rejoin", "'blindfs cluster resume --yes'"} {
			servers[index].Start()
			time.Sleep(5 * time.Second)
			require.ErrorContains(s, metaclient.DiagnoseOutage(s.Context(), pool, s.cluster.GetMetaAddresses()), expected)
		}
	})
}

// Each of three machines has a metadata and a storage server.
func TestOneOfTwoMachinesRebootsCleanly(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 3, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := &restartScenario{T: t, cluster: cluster}
		s.requireService()
		time.Sleep(5 * time.Second)
		applyToNodes((*simcluster.Node).Crash, cluster.Meta[2], cluster.Storage[2])
		for _, action := range []func(*simcluster.Node){(*simcluster.Node).Stop, (*simcluster.Node).Reboot, (*simcluster.Node).Start} {
			applyToNodes(action, cluster.Meta[0], cluster.Storage[0])
		}
		time.Sleep(10 * time.Second)
		knownbug.ExpectFailure(t, "lin4", func(t require.TestingT) { require.True(t, getConsensusStatus(cluster.Meta[0]).CaughtUp) })
		require.NoError(t, s.runResumeCommand())
		s.requireService()
	})
}
