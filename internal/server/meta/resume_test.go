package meta_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// restartScenario creates files between restarts of metadata servers.
type restartScenario struct {
	*testing.T
	cluster     *simcluster.Cluster
	names       []string
	clientCount int
}

func runRestartScenario(t *testing.T, metaCount int, test func(s *restartScenario, servers []*simcluster.Node)) {
	simcluster.Run(t, simcluster.Options{MetaCount: metaCount}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := &restartScenario{T: t, cluster: cluster}
		s.requireService()
		time.Sleep(5 * time.Second)
		test(s, cluster.Meta)
	})
}

func (s *restartScenario) newClientName() string {
	s.clientCount++
	return fmt.Sprint("client", s.clientCount)
}

// requireService finds every earlier file and creates another, within 5 s.
func (s *restartScenario) requireService() {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Second)
	defer cancel()
	name := s.newClientName()
	volume := s.cluster.OpenVolume(name)
	for _, earlierName := range s.names {
		_, err := volume.Lookup(ctx, format.RootID, earlierName)
		require.NoError(s, err, earlierName)
	}
	_, err := volume.Create(ctx, format.RootID, name, namespace.NewInode{Data: []byte(name)})
	require.NoError(s, err)
	s.names = append(s.names, name)
}

func (s *restartScenario) requireNoLeader(nodes ...*simcluster.Node) {
	s.Helper()
	time.Sleep(15 * time.Second)
	for _, node := range nodes {
		for index, group := range getConsensusStatus(node).Groups {
			require.Empty(s, group.Leader, "the leader of group %d according to %s", index, node.Name)
		}
	}
}

func (s *restartScenario) runResumeCommand() error {
	pool := rpc.NewPool(s.cluster.NewClientConfig(s.newClientName()).Network)
	defer pool.Close()
	_, err := deployment.Resume(s.Context(), pool, func() {}, s.cluster.GetMetaAddresses()[:1])
	return err
}

func applyToNodes(action func(*simcluster.Node), nodes ...*simcluster.Node) {
	for _, node := range nodes {
		action(node)
	}
}

var processEnds = map[string]func(*simcluster.Node){"stop": (*simcluster.Node).Stop, "kill": (*simcluster.Node).Kill}

func TestMajorityResumesAfterProcessesEnd(t *testing.T) {
	for endName, endProcess := range processEnds {
		for _, metaCount := range []int{3, 5} {
			t.Run(fmt.Sprint(endName, metaCount), func(t *testing.T) {
				runRestartScenario(t, metaCount, func(s *restartScenario, servers []*simcluster.Node) {
					majority := servers[:metaCount/2+1]
					applyToNodes(endProcess, servers[len(majority):]...)
					for range 2 {
						applyToNodes(endProcess, slices.Concat(s.cluster.Storage, majority)...)
						applyToNodes((*simcluster.Node).Start, slices.Concat(s.cluster.Storage, majority)...)
						s.requireService()
					}
				})
			})
		}
	}
}

func TestSurvivorsOfLostSiteRebootInTurn(t *testing.T) {
	runRestartScenario(t, 3, func(s *restartScenario, servers []*simcluster.Node) {
		applyToNodes((*simcluster.Node).Crash, servers[2], s.cluster.Storage[0])
		for _, survivor := range servers[:2] {
			s.requireService()
			time.Sleep(3 * time.Second)
			survivor.Stop()
			survivor.Reboot()
			survivor.Start()
		}
		s.requireService()
	})
}

// In each case meta1 and meta2 commit a file without meta3. Then meta1 returns on an old disk, and meets only meta3.
func TestOldDiskDoesNotResume(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, takeOldDisk := range map[string]func(s *restartScenario, servers []*simcluster.Node) *vfs.MemFS{
		"empty": func(_ *restartScenario, servers []*simcluster.Node) *vfs.MemFS {
			servers[2].Stop()
			return vfs.NewCrashableMem()
		},
		"copy of the running incarnation": func(_ *restartScenario, servers []*simcluster.Node) *vfs.MemFS {
			servers[2].Stop()
			return servers[0].CopyDisk()
		},
		"clean stop before a resumption": func(_ *restartScenario, servers []*simcluster.Node) *vfs.MemFS {
			applyToNodes((*simcluster.Node).Stop, servers...)
			defer applyToNodes((*simcluster.Node).Start, servers[:2]...)
			return servers[0].CopyDisk()
		},
		"clean stop before a barrier that no storage server hears of": func(s *restartScenario, servers []*simcluster.Node) *vfs.MemFS {
			servers[0].Stop()
			disk := servers[0].CopyDisk()
			time.Sleep(3 * time.Second)
			s.cluster.Net.Partition([]string{"meta1"}, listNodeNames(s.cluster.Storage))
			servers[0].Start()
			time.Sleep(2 * time.Second)
			servers[2].Stop()
			return disk
		},
	} {
		for endName, endProcess := range processEnds {
			t.Run(name+"/"+endName, func(t *testing.T) {
				runRestartScenario(t, 3, func(s *restartScenario, servers []*simcluster.Node) {
					oldDisk := takeOldDisk(s, servers)
					s.requireService()
					applyToNodes(endProcess, servers[:2]...)
					s.cluster.Net.Heal()
					servers[0].Disk = oldDisk
					applyToNodes((*simcluster.Node).Start, servers[0], servers[2])
					s.requireNoLeader(servers[0], servers[2])

					// The end of a process that has not rejoined makes no disk current.
					endProcess(servers[0])
					servers[0].Start()
					s.requireNoLeader(servers[0], servers[2])
					servers[1].Start()
					s.requireService()
				})
			})
		}
	}
}

func TestResumeCommandEndsWaitAfterPowerCut(t *testing.T) {
	runRestartScenario(t, 5, func(s *restartScenario, servers []*simcluster.Node) {
		s.cluster.CrashAll()
		applyToNodes((*simcluster.Node).Start, servers[:3]...)
		s.requireNoLeader(servers[:3]...)
		require.Contains(s, getConsensusStatus(servers[0]).RejoinBlocker, "blindfs cluster resume")
		require.ErrorContains(s, s.runResumeCommand(), "storage servers")
		applyToNodes((*simcluster.Node).Start, s.cluster.Storage...)
		time.Sleep(2 * time.Second)
		require.NoError(s, s.runResumeCommand())
		s.requireService()
		require.NoError(s, s.runResumeCommand(), "a repetition")
	})
}

func TestResumeCommandNeedsMajorityOfDisks(t *testing.T) {
	runRestartScenario(t, 3, func(s *restartScenario, servers []*simcluster.Node) {
		applyToNodes((*simcluster.Node).Crash, servers...)
		servers[1].Disk = vfs.NewCrashableMem()
		applyToNodes((*simcluster.Node).Start, servers[:2]...)
		require.ErrorContains(s, s.runResumeCommand(), "has no leader")
		s.requireNoLeader(servers[:2]...)
	})
}

func TestResumeCommandIsRefusedIfWitnessKnowsLaterPosition(t *testing.T) {
	runRestartScenario(t, 3, func(s *restartScenario, servers []*simcluster.Node) {
		servers[2].Crash()
		oldDisk := servers[0].CopyDisk()
		s.requireService()
		time.Sleep(5 * time.Second)
		applyToNodes((*simcluster.Node).Crash, servers[:2]...)
		servers[0].Disk = oldDisk
		applyToNodes((*simcluster.Node).Start, servers[0], servers[2])
		err := s.runResumeCommand()
		require.ErrorIs(s, err, errcode.Conflict)
		require.ErrorContains(s, err, "meta1")
		s.requireNoLeader(servers[0], servers[2])
	})
}

// Each step runs a random majority, and one server at most has an old disk. No acknowledged file may be lost.
func TestRandomMajoritiesLoseNoFile(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runRestartScenario(t, 3, func(s *restartScenario, servers []*simcluster.Node) {
				random, volume := rand.New(rand.NewPCG(seed, 0)), s.cluster.OpenVolume("writer")
				restored, oldDisks := servers[random.IntN(3)], []*vfs.MemFS{vfs.NewCrashableMem()}
				for step := range 16 {
					for _, node := range servers {
						if node.IsRunning() && random.IntN(3) > 0 {
							processEnds[[]string{"stop", "kill"}[random.IntN(2)]](node)
						}
					}
					if oldDisks = append(oldDisks, restored.CopyDisk()); !restored.IsRunning() && random.IntN(3) == 0 {
						restored.Disk = oldDisks[max(len(oldDisks)-2-random.IntN(2), 0)].CrashClone(vfs.CrashCloneCfg{})
					}
					applyToNodes((*simcluster.Node).Start, slices.Delete(slices.Clone(servers), step%3, step%3+random.IntN(2))...)
					ctx, cancel := context.WithTimeout(s.Context(), 4*time.Second)
					if _, err := volume.Create(ctx, format.RootID, fmt.Sprint("step", step), namespace.NewInode{Data: []byte{1}}); err == nil {
						s.names = append(s.names, fmt.Sprint("step", step))
					}
					cancel()
					time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
				}
				applyToNodes((*simcluster.Node).Start, servers...)
				s.requireService()
				require.Greater(s, len(s.names), 6)
			})
		})
	}
}
