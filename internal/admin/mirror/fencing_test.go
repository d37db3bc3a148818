package mirror_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// replaceMetaServers moves c to new metadata servers, with other addresses.
func (p *pair) replaceMetaServers(c *simcluster.Cluster) {
	t, ctx, operator, oldNodes := p.t, p.t.Context(), p.dialOperator(c).Client, c.Meta
	_, err := session.CallCluster(ctx, operator, wire.ResizeMetadata, &wire.ResizeMetadataRequest{ReplicaCount: 3})
	require.NoError(t, err)
	for range oldNodes {
		added := c.AddMeta()
		_, err := session.CallCluster(ctx, operator, wire.AddMetaServer, &wire.MetaMember{Name: added.Name, Address: added.GetAddress()})
		require.NoError(t, err)
	}
	time.Sleep(time.Minute) // Running nodes learn the addresses.
	operator = p.dialOperator(c).Client
	for _, node := range oldNodes {
		_, err := session.CallCluster(ctx, operator, wire.DrainServer, &wire.DrainServerRequest{Name: node.Name})
		require.NoError(t, err)
		p.waitUntil("the server is drained", func() bool {
			status, _ := session.CallCluster(ctx, operator, wire.GetStatus, &wire.Empty{})
			return status.GetHealthy()
		})
		node.Crash()
		_, err = session.CallCluster(ctx, operator, wire.RemoveServer, &wire.RemoveServerRequest{Name: node.Name})
		require.NoError(t, err)
	}
}

// requireRefusal checks that the first write to c fails.
func (p *pair) requireRefusal(c *client.Client) {
	volume, err := vfs.NewClient(c, simcluster.VolumeName).Volume(p.t.Context(), simcluster.VolumeName)
	if err == nil {
		err = volume.WriteFile(p.t.Context(), "/brief", []byte("stale"), 0o644)
	}
	require.ErrorIs(p.t, err, errcode.PermissionDenied)
}

func TestMirrorOutlastsItsSessionInStandby(t *testing.T) {
	t.Parallel()
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		m := p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.east.Net.Isolate(m.hosts[1])
		time.Sleep(time.Minute)
		p.east.Net.Heal()
		require.NoError(t, p.openDefault(p.east).WriteFile(t.Context(), "/brief", []byte("text"), 0o644))
		p.waitUntilMirrored(p.west)
		require.NoError(t, m.stop())
	})
}

func TestMirrorFindsClusterThatHasMovedDuringItsPause(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for index, name := range []string{"primary", "standby"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runPair(t, 1, func(t *testing.T, p *pair) {
				m := p.startMirror(p.east, p.west, mirror.Options{})
				p.waitUntilMirrored(p.west)
				p.east.Net.Isolate(m.hosts[index])
				p.replaceMetaServers([]*simcluster.Cluster{p.east, p.west}[index])
				p.east.Net.Heal()
				volume := p.openDefault(p.east)
				require.NoError(t, volume.WriteFile(t.Context(), "/brief", []byte("text"), 0o644))
				expected := readTree(t, volume)
				p.waitUntilMirrored(p.west)
				require.NoError(t, m.stop())
				p.promote(p.west)
				require.Equal(t, expected, readTree(t, p.openDefault(p.west)))
			})
		})
	}
}

func TestOldPrimaryIsFencedAfterStandbyHasMoved(t *testing.T) {
	for name, isMovedFirst := range map[string]bool{"before the promotion": true, "after the promotion": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runPair(t, 1, func(_ *testing.T, p *pair) {
				p.mirrorOnce(p.east, p.west)
				if isMovedFirst {
					p.replaceMetaServers(p.west)
				}
				p.east.CrashAll()
				p.promote(p.west)
				if !isMovedFirst {
					p.replaceMetaServers(p.west)
				}
				startAll(p.east)
				p.requireRefusal(p.dial(p.east))
			})
		})
	}
}

func TestSitesThatWereBothPromotedAreFencedUntilOperatorChooses(t *testing.T) {
	runPair(t, 1, func(t *testing.T, p *pair) {
		ctx := t.Context()
		p.mirrorOnce(p.east, p.west)
		p.west.CrashAll()
		_, err := session.CallCluster(ctx, p.dialOperator(p.east).Client, wire.ChangeSite, &wire.SiteCommand{Command: &wire.SiteCommand_Fence{}})
		require.NoError(t, err)
		require.NoError(t, mirror.PromoteFenced(ctx, p.dialOperator(p.east)))
		p.confirm(p.east, "")
		p.east.CrashAll()
		startAll(p.west)
		p.promote(p.west)
		require.NoError(t, p.openDefault(p.west).WriteFile(ctx, "/brief", []byte("final"), 0o644))

		startAll(p.east)
		p.requireRefusal(p.dial(p.east))
		time.Sleep(10 * time.Second)
		p.requireRefusal(p.dial(p.west))
		require.ErrorContains(t, mirror.Run(ctx, p.dialOperator(p.east), p.dial(p.west), mirror.Options{}), "both clusters were promoted")

		require.NoError(t, mirror.PromoteFenced(ctx, p.dialOperator(p.west)))
		p.confirm(p.west, "")
		_, err = mirror.Switch(ctx, p.dialOperator(p.west), p.dial(p.east), mirror.Options{BackupDirectory: t.TempDir()})
		require.NoError(t, err)
		data, err := p.openDefault(p.east).ReadFile(ctx, "/brief")
		require.NoError(t, err)
		require.Equal(t, "final", string(data))
	})
}

func TestPromotionAfterInterruptedSwitchNeedsConfirmation(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, operator := t.Context(), p.dialOperator(p.west)
		_, bob := p.east.AddMember(p.dial(p.east), simcluster.VolumeName, "bob", wire.Role_WRITER)
		p.mirrorOnce(p.east, p.west)
		sessionID, err := operator.GetSessionID(ctx)
		require.NoError(t, err)
		follow := &wire.SiteCommand_Follow{Follow: &wire.SiteCommand_Peer{Id: p.getSite(p.east).ClusterId, TakesOver: true}}
		_, err = session.CallCluster(ctx, p.dialOperator(p.east).Client, wire.ChangeSite, &wire.SiteCommand{Command: &wire.SiteCommand_Fence{}})
		require.NoError(t, err)
		for _, command := range []*wire.SiteCommand{{Command: follow}, {Command: &wire.SiteCommand_BeginPromotion{BeginPromotion: true}}} {
			command.Session = sessionID
			_, err = session.CallCluster(ctx, operator.Client, wire.ChangeSite, command)
			require.NoError(t, err)
		}
		p.west.CrashAll()
		require.NoError(t, mirror.PromoteFenced(ctx, p.dialOperator(p.east)))
		p.confirm(p.east, "")
		require.NoError(t, p.dial(p.east).Revoke(ctx, simcluster.VolumeName, "bob", ""))
		p.east.CrashAll()

		startAll(p.west)
		_, err = mirror.Promote(ctx, p.dialOperator(p.west))
		require.NoError(t, err)
		require.ErrorContains(t, p.openAs(p.west, bob), "mirror confirm")
	})
}
