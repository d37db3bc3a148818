package mirror_test

import (
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/fsck/keyed"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// detachAndAttach changes primary as 'mirror detach' does, and then a second mirror that waits for standby.
func (p *pair) detachAndAttach(primary *client.Client, standby *wire.Site) {
	assert.NoError(p.t, mirror.Detach(p.t.Context(), primary))
	peer := &wire.SiteCommand_Peer{Id: standby.ClusterId, Addresses: standby.Addresses}
	_, err := session.CallCluster(p.t.Context(), primary.Client, wire.ChangeSite, &wire.SiteCommand{Command: &wire.SiteCommand_AttachStandby{AttachStandby: peer}})
	assert.NoError(p.t, err)
}

func (p *pair) getSite(c *simcluster.Cluster) *wire.Site {
	operator := p.dialOperator(c)
	defer operator.Close()
	site, err := mirror.GetSite(p.t.Context(), operator)
	require.NoError(p.t, err)
	return site
}

func TestMirrorCopiesChangesAfterDetachAndSecondMirror(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.detachAndAttach(p.dialOperator(p.east), p.getSite(p.west))
		time.Sleep(5 * time.Second)
		evidence := p.createEvidence(p.east, "monday")
		p.placeHold(p.dial(p.east), "monday")
		expected := readTree(t, p.openDefault(p.east))
		p.waitUntilMirrored(p.west)
		p.east.CrashAll()
		p.promote(p.west)
		require.Equal(t, expected, readTree(t, p.openDefault(p.west)))
		p.requireHeld(p.west, "monday", evidence)
	})
}

// Each iteration delays another request of a new mirror, until the primary has been detached and attached again.
func TestDetachBetweenAnyTwoStepsOfMirror(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const requestCount = 40
	var remainingCount atomic.Int64
	var interrupt func()
	observe := func(_ *simcluster.Node, caller rpc.Peer, request rpc.Message) {
		switch request.(type) {
		case *wire.SiteCommand, *wire.GetSiteRequest, *wire.ReadCatalogRequest, *wire.ListMirroredVolumesRequest, *wire.ListChangedVolumesRequest:
			if caller.Role == rpc.RoleClient && remainingCount.Add(-1) == 0 {
				interrupt()
			}
		}
	}
	runSmallPair(t, simcluster.Options{Observe: observe}, func(t *testing.T, p *pair) {
		p.mirrorOnce(p.east, p.west)
		operator, standby, volume, interrupted := p.dialOperator(p.east), p.getSite(p.west), p.openDefault(p.east), make(chan struct{}, 1)
		interrupt = func() {
			p.detachAndAttach(operator, standby)
			interrupted <- struct{}{}
		}
		expected, standbyOperator := map[string]map[string]string{}, p.dialOperator(p.west)
		for index := range int64(requestCount) {
			name := fmt.Sprint("day", index)
			expected[name] = p.createEvidence(p.east, name)
			remainingCount.Store(index + 1)
			m := p.startMirror(p.east, p.west, mirror.Options{})
			<-interrupted
			p.waitUntilMirrored(p.west)
			writeTime := time.Now()
			require.NoError(t, volume.WriteFile(t.Context(), "/brief", []byte(name), 0o644))
			p.waitUntilMirrored(p.west)
			copies, err := mirror.ListVolumes(t.Context(), standbyOperator)
			require.NoError(t, err)
			require.Greater(t, copies[0].Checkpoint.TimeNs, writeTime.UnixNano(), "request %d", index)
			require.NoError(t, m.stop())
		}
		p.promote(p.west)
		promoted := p.openDefault(p.west)
		for name, tree := range expected {
			require.Equal(t, tree, readSnapshot(t, promoted, name))
		}
	})
}

func TestRefusedMirrorDoesNotUndoDetachAfterForceRejoin(t *testing.T) {
	runPair(t, 1, func(t *testing.T, p *pair) {
		ctx, survivor := t.Context(), p.east.Meta[0]
		p.mirrorOnce(p.east, p.west)
		survivor.Crash()
		require.NoError(t, p.dial(p.east).RotateKey(ctx, simcluster.VolumeName)) // The standby's cursor passes the survivor's log.
		p.mirrorOnce(p.east, p.west)
		p.forceRejoin(p.east, survivor)
		require.NoError(t, mirror.Detach(ctx, p.dialOperator(p.east)))
		require.ErrorContains(t, mirror.Run(ctx, p.dialOperator(p.east), p.dialOperator(p.west), mirror.Options{}), "force-rejoin")
		p.promote(p.west)
		time.Sleep(10 * time.Second)
		require.Equal(t, wire.Site_PRIMARY, p.getSite(p.east).Role)
	})
}

// startFailback returns once standby has the catalog of primary, and has begun a round that it will not end.
func (p *pair) startFailback(primary, standby *simcluster.Cluster, backupDirectory string) {
	require.NoError(p.t, p.openDefault(primary).WriteFile(p.t.Context(), "/large", make([]byte, 4<<20), 0o644))
	m := p.startMirror(primary, standby, mirror.Options{BytesPerSecond: 10 << 10, BackupDirectory: backupDirectory})
	time.Sleep(20 * time.Second)
	p.killMirror(m)
	require.NoError(p.t, m.stop())
}

func TestPromotionDuringFailbackReturnsKeyringOfCheckpoint(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		const name = simcluster.VolumeName
		ctx, east, directory := t.Context(), p.dial(p.east), t.TempDir()
		_, alice := p.east.AddPersonDevice(east, "alice", p.newHost())
		_, bob := p.east.AddMember(east, name, "bob", wire.Role_WRITER)
		require.NoError(t, east.CreateGroup(ctx, "staff"))
		require.NoError(t, east.AddToGroup(ctx, "staff", []string{"alice"}, false))
		require.NoError(t, east.GrantGroup(ctx, name, "staff", wire.Role_READER))
		p.mirrorOnce(p.east, p.west)
		p.detachAndAttach(east, p.getSite(p.west))
		require.NoError(t, east.CreateGroup(ctx, "unmirrored"))
		require.NoError(t, east.GrantGroup(ctx, name, "unmirrored", wire.Role_READER))
		require.NoError(t, east.RotateKey(ctx, "group:staff"))
		require.NoError(t, east.RotateKey(ctx, name))
		require.NoError(t, p.openDefault(p.east).WriteFile(ctx, "/brief", []byte("unmirrored"), 0o644))
		expected := readTree(t, p.openDefault(p.east))

		p.promote(p.west)
		west := p.dial(p.west)
		for range 2 {
			require.NoError(t, west.RotateKey(ctx, name))
		}
		_, err := west.Disable(ctx, "bob", member.DisableOptions{})
		require.NoError(t, err)
		_, carol := p.west.AddMember(west, name, "carol", wire.Role_WRITER)
		p.startFailback(p.west, p.east, directory)
		require.NotEmpty(t, p.promote(p.east)[0].Pending)

		groupMember, err := p.redial(p.east, alice)
		require.NoError(t, err)
		require.Equal(t, expected, readTree(t, p.openVolume(groupMember, name)))
		require.ErrorIs(t, p.openAs(p.east, bob), errcode.PermissionDenied)
		require.ErrorIs(t, p.openAs(p.east, carol), errcode.PermissionDenied)
		require.NoError(t, p.openDefault(p.east).WriteFile(ctx, "/letter", []byte("new"), 0o644))
		expected = readTree(t, p.openDefault(p.east))
		east = p.dial(p.east)
		_, err = keyed.Run(ctx, &keyed.Cluster{Client: east, Network: east.Config().Network}, "")
		require.NoError(t, err)

		require.NoError(t, p.trySwitch(p.east, p.west, mirror.Options{BackupDirectory: directory}))
		require.Equal(t, expected, readTree(t, p.openDefault(p.west)))
	})
}

func TestPromotionDuringFailbackKeepsRevocationOfContinuedKeyring(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		_, bob := p.east.AddMember(p.dial(p.east), simcluster.VolumeName, "bob", wire.Role_WRITER)
		p.mirrorOnce(p.east, p.west)
		p.detachAndAttach(p.dialOperator(p.east), p.getSite(p.west))
		p.promote(p.west)
		require.NoError(t, p.dial(p.west).Revoke(t.Context(), simcluster.VolumeName, "bob", ""))
		p.startFailback(p.west, p.east, "")
		require.NotEmpty(t, p.promote(p.east)[0].Pending)
		require.ErrorIs(t, p.openAs(p.east, bob), errcode.PermissionDenied)
	})
}

// The successor's checkpoint is a cut of its own state, with a higher ID than snapshots that it never got.
func TestFailbackAfterAbortedFailbackKeepsSnapshotsUnderUnmirroredKey(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, directory := t.Context(), t.TempDir()
		shared := p.createEvidence(p.east, "shared")
		p.mirrorOnce(p.east, p.west)
		require.NoError(t, p.dial(p.east).RotateKey(ctx, simcluster.VolumeName))
		require.NoError(t, p.openDefault(p.east).WriteFile(ctx, "/brief", []byte("unmirrored"), 0o644))
		held := p.createEvidence(p.east, "held")
		p.placeHold(p.dial(p.east), "held")
		p.createEvidence(p.east, "unheld")
		stored, err := p.dial(p.east).FetchVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		unheld, err := p.dial(p.east).GetSnapshot(ctx, stored.Id, "unheld")
		require.NoError(t, err)

		p.promote(p.west)
		time.Sleep(10 * time.Second)
		p.detachAndAttach(p.dialOperator(p.west), p.getSite(p.east))
		require.NoError(t, mirror.PromoteFenced(ctx, p.dialOperator(p.east)))
		p.confirm(p.east, "")
		p.startFailback(p.east, p.west, t.TempDir())
		require.Zero(t, p.promote(p.west)[0].Checkpoint.TimeNs)

		require.NoError(t, p.trySwitch(p.west, p.east, mirror.Options{BackupDirectory: directory}))
		p.requireHeld(p.east, "unmirrored-3-held", held)
		volume := p.openDefault(p.east)
		require.Equal(t, []string{"shared", "unmirrored-3-held"}, listSnapshotNames(t, volume))
		require.Equal(t, shared, readSnapshot(t, volume, "shared"))
		backups, err := filepath.Glob(filepath.Join(directory, fmt.Sprintf("*-%d.backup", unheld.Id)))
		require.NoError(t, err)
		require.Len(t, backups, 1)
	})
}
