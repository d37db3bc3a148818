package mirror_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// forceRejoin erases all metadata servers but survivor, which is down, and continues the cluster from its disk.
func (p *pair) forceRejoin(c *simcluster.Cluster, survivor *simcluster.Node) {
	var lostNames []string
	for _, node := range c.Meta {
		if node != survivor {
			node.Crash()
			node.Disk, lostNames = vfs.NewCrashableMem(), append(lostNames, node.Name)
		}
	}
	for _, node := range c.Meta {
		node.Start()
	}
	pool := rpc.NewPool(c.NewClientConfig(p.newHost()).Network)
	defer pool.Close()
	require.NoError(p.t, deployment.ForceRejoin(p.t.Context(), pool, func() {}, c.GetMetaAddresses(), lostNames, nil))
}

// TestMirrorStopsAfterForceRejoinOfPrimary loses changes that the standby has, and with stage 0 also the pairing.
func TestMirrorStopsAfterForceRejoinOfPrimary(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for stage := range uint64(3) {
		t.Run(fmt.Sprint("stage", stage), func(t *testing.T) {
			runPair(t, stage, func(t *testing.T, p *pair) {
				volume, survivor := p.openDefault(p.east), p.east.Meta[0]
				w, m := newWorkload(volume, stage), (*runningMirror)(nil)
				for step := range uint64(3) {
					if w.runChanges(t, 20); step == stage {
						survivor.Crash()
					}
					if w.runChanges(t, 20); m == nil {
						m = p.startMirror(p.east, p.west, mirror.Options{})
					}
					p.waitUntilMirrored(p.west)
				}
				expected := readTree(t, volume)
				p.forceRejoin(p.east, survivor)
				select {
				case <-m.done:
				case <-time.After(5 * time.Minute):
				}
				require.ErrorContains(t, m.stop(), "force-rejoin may have lost changes in the primary")
				_, err := mirror.Switch(t.Context(), p.dialOperator(p.east), p.dial(p.west), mirror.Options{})
				require.ErrorContains(t, err, "force-rejoin may have lost changes in the primary")

				p.promote(p.west)
				require.Equal(t, expected, readTree(t, p.openDefault(p.west)))
				time.Sleep(time.Minute)
				_, err = mirror.Switch(t.Context(), p.dialOperator(p.west), p.dial(p.east), mirror.Options{BackupDirectory: t.TempDir()})
				require.NoError(t, err)
				p.checkBlocks(p.east)
				require.Equal(t, expected, readTree(t, p.openDefault(p.east)))
			})
		})
	}
}
