package main

import (
	"context"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestInterruptedAddMetaReportsItsEffect(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	interruptAtEachStep(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster, delay time.Duration) bool {
		observer := simulatedHost{cluster: cluster, name: "observer", directory: createDeployment(t)}
		file, err := config.Load(filepath.Join(observer.directory, "client.toml"))
		require.NoError(t, err)
		stored, err := file.ClientConfig()
		require.NoError(t, err)
		observer.credentials = stored.Credentials
		return observer.checkInterruptedCommand(t, "cluster add-meta --dir DIR b.invalid:1", delay)
	})
}

func TestInterruptedMoveShardReportsItsEffect(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	directory := createDeployment(t)
	options := simcluster.Options{MetaCount: 4, ConfigureMeta: func(config *meta.Config) { config.ReplicaCount = 3 }}
	interruptAtEachStep(t, options, func(t *testing.T, cluster *simcluster.Cluster, delay time.Duration) bool {
		info, err := cluster.Dial("setup", nil).RefreshCluster(t.Context())
		require.NoError(t, err)
		servers := info.Groups[1].Servers
		source, target := servers[2], 0+1+2+3-servers[0]-servers[1]-servers[2]
		observer := simulatedHost{cluster: cluster, name: "observer", directory: directory}
		return observer.checkInterruptedCommand(t, "cluster move-shard 1 "+info.MetaNames[source]+" "+info.MetaNames[target], delay)
	})
}

func TestInterruptedRestoreReportsItsEffect(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	directory := createDeployment(t)
	simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		for _, line := range []string{"volume create legal", "put - legal:/file", "backup create legal DIR/backup"} {
			_, err := simulatedHost{cluster: cluster, name: "source", directory: directory}.runCommand(t.Context(), line)
			require.NoError(t, err, line)
		}
	})
	interruptAtEachStep(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster, delay time.Duration) bool {
		caller := simulatedHost{cluster, "caller", directory, func() { isolateCaller(t, cluster, delay) }, nil}
		_, restoreErr := caller.runCommand(t.Context(), "backup restore DIR/backup")
		time.Sleep(3 * time.Second)
		observer := simulatedHost{cluster: cluster, name: "observer", directory: directory}
		if restoreErr == nil || getExitCode(restoreErr) == exitOutcomeUnknown {
			_, err := observer.runCommand(t.Context(), "backup restore DIR/backup")
			require.NoError(t, err, "the same command resumes")
			_, err = observer.runCommand(t.Context(), "volume create legal")
			require.ErrorIs(t, err, errcode.Exists)
		} else {
			require.Equal(t, exitUnavailable, getExitCode(restoreErr), "after %v: %v", delay, restoreErr)
			_, err := observer.runCommand(t.Context(), "volume create legal")
			require.NoError(t, err, "after %v, the restore has reserved the name: %v", delay, restoreErr)
		}
		return restoreErr != nil
	})
}

func TestInterruptedForceRejoinReportsItsEffect(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	interruptAtEachStep(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster, delay time.Duration) bool {
		for _, node := range cluster.Meta[1:] {
			node.Crash()
			node.Disk = vfs.NewCrashableMem()
		}
		for _, node := range cluster.Meta[1:] {
			node.Start()
		}
		time.Sleep(10 * time.Second)
		runForceRejoin := func(host string) (hasEffect bool, err error) {
			pool := rpc.NewPool(cluster.NewClientConfig(host).Network)
			defer pool.Close()
			ctx, cancel := context.WithTimeout(t.Context(), defaultTimeout)
			defer cancel()
			err = deployment.ForceRejoin(ctx, pool, func() { hasEffect = true }, cluster.GetMetaAddresses(), []string{"meta2", "meta3"}, nil)
			time.Sleep(30 * time.Second)
			return hasEffect, err
		}
		isServing := func() bool {
			pool := rpc.NewPool(cluster.NewClientConfig("observer").Network)
			defer pool.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			meta := metaclient.New(pool, cluster.GetMetaAddresses())
			_, err := meta.GetCluster(ctx)
			if err == nil {
				_, err = metaclient.Call(ctx, meta, 0, wire.GetVolume, &wire.GetVolumeRequest{Name: simcluster.VolumeName})
			}
			return err == nil
		}
		isolateCaller(t, cluster, 4*delay)
		hasEffect, firstErr := runForceRejoin("caller")
		require.True(t, hasEffect || !isServing(), "after %v: %v", 4*delay, firstErr)
		if firstErr != nil && !isServing() {
			_, err := runForceRejoin("operator")
			require.NoError(t, err, "after %v: %v", 4*delay, firstErr)
		}
		require.True(t, isServing(), "after %v: %v", 4*delay, firstErr)
		return firstErr != nil
	})
}

// The revocation is in the directory, and the next renewal delivers it.
func TestUndeliveredServerRevocationExitsWith6(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var nodes []deployment.NodePlan
	for range 4 {
		listener, err := net.Listen("tcp", "127.0.0.1:0") // It never answers.
		require.NoError(t, err)
		defer listener.Close()
		nodes = append(nodes, deployment.NodePlan{Address: listener.Addr().String()})
	}
	_, err := deployment.Create(directory, deployment.Plan{Meta: nodes[:1], Storage: nodes[1:]})
	require.NoError(t, err)
	_, err = simulatedHost{directory: directory}.runCommand(t.Context(), "--timeout 1s cluster revoke-server --dir DIR storage-1")
	require.Equal(t, exitOutcomeUnknown, getExitCode(err), err)
}
