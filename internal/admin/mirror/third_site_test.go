package mirror_test

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// replaceStandby detaches the standby of primary, and mirrors to a new cluster, which it returns.
func (p *pair) replaceStandby(primary *simcluster.Cluster) *simcluster.Cluster {
	replacement := simcluster.Start(p.t, simcluster.Options{Primary: p.east, NamePrefix: "north-"})
	require.NoError(p.t, mirror.Detach(p.t.Context(), p.dialOperator(primary)))
	p.mirrorOnce(primary, replacement)
	return replacement
}

// promoteWithUnmirroredChanges crashes east after it has changed the default volume and created another, and promotes west.
func (p *pair) promoteWithUnmirroredChanges() (unmirrored map[string]string) {
	p.mirrorOnce(p.east, p.west)
	volume := p.openDefault(p.east)
	require.NoError(p.t, volume.WriteFile(p.t.Context(), "/unmirrored", []byte("acknowledged"), 0o644))
	require.NoError(p.t, p.dial(p.east).CreateVolume(p.t.Context(), "matter"))
	unmirrored = readTree(p.t, volume)
	p.east.CrashAll()
	p.promote(p.west)
	return unmirrored
}

func TestFailbackKeepsChangesAfterSwitchWithAnotherStandby(t *testing.T) {
	runPair(t, 1, func(t *testing.T, p *pair) {
		expected := p.promoteWithUnmirroredChanges()
		north := p.replaceStandby(p.west)
		p.switchSites(p.west, north)
		p.switchSites(north, p.west)
		require.NoError(t, mirror.Detach(t.Context(), p.dialOperator(p.west)))
		startAll(p.east)
		time.Sleep(10 * time.Second)

		options := mirror.Options{BackupDirectory: t.TempDir()}
		require.NoError(t, p.trySwitch(p.west, p.east, options))
		require.Equal(t, expected, readSnapshot(t, p.openDefault(p.east), "unmirrored-3"))
		backups, err := os.ReadDir(options.BackupDirectory)
		require.NoError(t, err)
		require.Len(t, backups, 1)
	})
}

func TestRefusedFailbackChangesNothing(t *testing.T) {
	runPair(t, 1, func(t *testing.T, p *pair) {
		p.promoteWithUnmirroredChanges()
		p.replaceStandby(p.west)
		startAll(p.east)
		time.Sleep(10 * time.Second)

		err := mirror.Run(t.Context(), p.dialOperator(p.west), p.dial(p.east), mirror.Options{BackupDirectory: t.TempDir()})
		require.ErrorContains(t, err, "the primary has another standby")
		require.NoError(t, mirror.PromoteFenced(t.Context(), p.dialOperator(p.east)))
		require.Empty(t, listSnapshotNames(t, p.openDefault(p.east)))
	})
}

func TestDetachedStandbyDoesNotFencePrimary(t *testing.T) {
	runPair(t, 1, func(t *testing.T, p *pair) {
		ctx := t.Context()
		runMirror := func() error { return mirror.Run(ctx, p.dialOperator(p.east), p.dialOperator(p.west), mirror.Options{}) }
		p.mirrorOnce(p.east, p.west)
		require.NoError(t, mirror.Detach(ctx, p.dialOperator(p.east)))
		p.promote(p.west)
		require.ErrorContains(t, runMirror(), "the standby was detached and then promoted")
		p.replaceStandby(p.east)
		require.ErrorIs(t, runMirror(), errcode.Exists)
		require.NoError(t, p.openDefault(p.east).WriteFile(ctx, "/brief", []byte("current"), 0o644))
	})
}

func TestRefusedMirrorLeavesPrimaryDetached(t *testing.T) {
	runPair(t, 1, func(t *testing.T, p *pair) {
		ctx := t.Context()
		p.mirrorOnce(p.east, p.west)
		p.west.Meta[0].Crash()
		p.forceRejoin(p.west, p.west.Meta[0])
		require.NoError(t, mirror.Detach(ctx, p.dialOperator(p.east)))
		require.ErrorContains(t, mirror.Run(ctx, p.dialOperator(p.east), p.dialOperator(p.west), mirror.Options{}), "force-rejoin")
		site, err := mirror.GetSite(ctx, p.dialOperator(p.east))
		require.NoError(t, err)
		require.Zero(t, site.PeerId)
	})
}

// west and north both start site epoch 1, so they give one ID to different snapshots.
func TestFailbackRefusesSnapshotsWithOneID(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		p.mirrorOnce(p.east, p.west)
		north := p.replaceStandby(p.east)
		p.promote(p.west)
		drill := p.createEvidence(p.west, "drill")
		p.placeHold(p.dial(p.west), "drill")
		p.switchSites(p.east, north)
		p.createEvidence(north, "monday")
		p.switchSites(north, p.east)
		require.NoError(t, mirror.Detach(t.Context(), p.dialOperator(p.east)))

		require.ErrorContains(t, p.trySwitch(p.east, p.west, mirror.Options{BackupDirectory: t.TempDir()}), "have the same ID")
		require.NoError(t, mirror.Detach(t.Context(), p.dialOperator(p.east)))
		p.promote(p.west)
		p.requireHeld(p.west, "unmirrored-2-drill", drill)
	})
}

// runWithDelayedCommand mirrors east once. It then stops the first site command that isDelayed accepts, and sends the function that resumes it.
func runWithDelayedCommand(t *testing.T, isDelayed func(*wire.SiteCommand) bool, test func(t *testing.T, p *pair, delayed <-chan func())) {
	var isArmed atomic.Bool
	var delayed chan func()
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if command, ok := request.(*wire.SiteCommand); ok && isDelayed(command) && isArmed.CompareAndSwap(true, false) {
			resumed := make(chan struct{})
			delayed <- func() { close(resumed) }
			<-resumed
		}
	}
	runSmallPair(t, simcluster.Options{Observe: observe}, func(t *testing.T, p *pair) {
		p.mirrorOnce(p.east, p.west)
		delayed = make(chan func(), 1)
		isArmed.Store(true)
		test(t, p, delayed)
	})
}

func TestDelayedSwitchDoesNotFencePrimaryOfNewPair(t *testing.T) {
	isFence := func(command *wire.SiteCommand) bool {
		_, ok := command.Command.(*wire.SiteCommand_Fence)
		return ok
	}
	runWithDelayedCommand(t, isFence, func(t *testing.T, p *pair, delayed <-chan func()) {
		source, target, result := p.dialOperator(p.east), p.dial(p.west), make(chan error, 1)
		go func() {
			_, err := mirror.Switch(t.Context(), source, target, mirror.Options{})
			result <- err
		}()
		resume := <-delayed
		p.replaceStandby(p.east)
		resume()
		require.ErrorContains(t, <-result, "the primary has another standby")
		require.Equal(t, wire.Site_PRIMARY, p.getSite(p.east).Role)
		require.NoError(t, p.openDefault(p.east).WriteFile(t.Context(), "/brief", []byte("text"), 0o644))
	})
}

func TestDelayedAcknowledgementReleasesNoSnapshotOfNewPair(t *testing.T) {
	isAcknowledgement := func(command *wire.SiteCommand) bool {
		return format.IsHiddenSnapshot(command.GetAcknowledgeRound().GetCheckpoint())
	}
	runWithDelayedCommand(t, isAcknowledgement, func(t *testing.T, p *pair, delayed <-chan func()) {
		ctx, operator := t.Context(), p.dialOperator(p.east)
		north := simcluster.Start(t, simcluster.Options{MetaCount: 1, StorageCount: 3, Primary: p.east, NamePrefix: "north-"})
		evidence := p.createEvidence(p.east, "monday")
		m := p.startMirror(p.east, p.west, mirror.Options{})
		resume := <-delayed
		p.detachAndAttach(operator, p.getSite(north))
		volumes, err := mirror.ListVolumes(ctx, operator)
		require.NoError(t, err)
		_, err = session.CallCluster(ctx, operator.Client, wire.ChangeSite, &wire.SiteCommand{Command: &wire.SiteCommand_PrepareRound{PrepareRound: &wire.SiteCommand_Volume{Id: volumes[0].Id}}})
		require.NoError(t, err)
		resume()
		<-m.done
		require.ErrorContains(t, m.stop(), "the primary has another standby")

		p.mirrorOnce(p.east, north)
		p.promote(north)
		require.Equal(t, evidence, readSnapshot(t, p.openDefault(north), "monday"))
	})
}
