package mirror_test

// Failbacks between sites whose histories have forked.

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// runSmallPair is runPair with the fewest servers. Each cluster also gets options.
func runSmallPair(t *testing.T, options simcluster.Options, test func(t *testing.T, p *pair)) {
	options.MetaCount, options.StorageCount = max(options.MetaCount, 1), 3
	simcluster.Run(t, options, func(t *testing.T, east *simcluster.Cluster) {
		options.Primary = east
		test(t, &pair{t: t, east: east, west: simcluster.Start(t, options)})
	})
}

// mirrorOnce returns once standby is current, and no mirror runs.
func (p *pair) mirrorOnce(primary, standby *simcluster.Cluster) {
	m := p.startMirror(primary, standby, mirror.Options{})
	p.waitUntilMirrored(standby)
	require.NoError(p.t, m.stop())
}

func (p *pair) trySwitch(primary, standby *simcluster.Cluster, options mirror.Options) error {
	_, err := mirror.Switch(p.t.Context(), p.dialOperator(primary), p.dial(standby), options)
	return err
}

// createEvidence creates a snapshot that has the only copy of a file, and returns its tree.
func (p *pair) createEvidence(c *simcluster.Cluster, name string) map[string]string {
	ctx, volume := p.t.Context(), p.openDefault(c)
	require.NoError(p.t, volume.WriteFile(ctx, "/evidence", []byte(name), 0o644))
	require.NoError(p.t, volume.CreateSnapshot(ctx, name))
	require.NoError(p.t, volume.Truncate(ctx, "/evidence", 0))
	return readSnapshot(p.t, volume, name)
}

func (p *pair) requireHeld(c *simcluster.Cluster, name string, expected map[string]string) {
	p.t.Helper()
	time.Sleep(10 * time.Second) // The shards drop what is discarded.
	volume := p.openDefault(c)
	require.Equal(p.t, expected, readSnapshot(p.t, volume, name))
	require.ErrorContains(p.t, volume.DeleteSnapshot(p.t.Context(), name), "legal hold")
}

// switchLeavingSnapshot switches to standby, which cannot get the snapshot with the given name.
func (p *pair) switchLeavingSnapshot(primary, standby *simcluster.Cluster, name string) {
	require.ErrorContains(p.t, p.trySwitch(primary, standby, mirror.Options{}), `snapshot "`+name+`"`)
	require.NoError(p.t, p.openDefault(primary).WriteFile(p.t.Context(), "/not-fenced", nil, 0o644))
	require.NoError(p.t, p.trySwitch(primary, standby, mirror.Options{AllowsDifferences: true}))
}

func TestSnapshotThatFormerPrimaryHasDeletedSurvivesFailback(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		expected := p.createEvidence(p.east, "monday")
		p.mirrorOnce(p.east, p.west)
		require.NoError(t, p.openDefault(p.east).DeleteSnapshot(t.Context(), "monday"))
		p.promote(p.west)
		p.placeHold(p.dial(p.west), "monday")
		p.switchLeavingSnapshot(p.west, p.east, "monday")
		p.mirrorOnce(p.east, p.west)
		require.ErrorContains(t, p.dial(p.east).DeleteVolume(t.Context(), simcluster.VolumeName), "legal hold")
		p.switchSites(p.east, p.west)
		p.requireHeld(p.west, "unmirrored-2-monday", expected)
	})
}

func TestSnapshotOfReturnedPrimarySurvivesSwitches(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		p.mirrorOnce(p.east, p.west)
		expected := p.createEvidence(p.east, "monday")
		p.placeHold(p.dial(p.east), "monday")
		p.promote(p.west)
		time.Sleep(10 * time.Second)
		require.NoError(t, mirror.PromoteFenced(t.Context(), p.dialOperator(p.east)))
		p.confirm(p.east, "")
		require.ErrorContains(t, p.trySwitch(p.east, p.west, mirror.Options{BackupDirectory: t.TempDir()}), `snapshot "monday"`)
		p.switchLeavingSnapshot(p.east, p.west, "monday")
		p.switchSites(p.west, p.east)
		p.requireHeld(p.east, "unmirrored-3-monday", expected)
	})
}

func TestFailbackAfterDetachMatchesSnapshotsByID(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		expected := p.createEvidence(p.east, "monday")
		p.mirrorOnce(p.east, p.west)
		p.promote(p.west)
		time.Sleep(10 * time.Second)
		require.NoError(t, mirror.Detach(t.Context(), p.dialOperator(p.west)))
		p.placeHold(p.dial(p.west), "monday")
		p.switchSites(p.west, p.east)
		p.requireHeld(p.east, "monday", expected)
		p.switchSites(p.east, p.west)
		p.requireHeld(p.west, "monday", expected)
	})
}

func TestFailbackAppliesLoggedDeletionsAndReleases(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, administrator := t.Context(), p.dial(p.east)
		_, second := p.east.AddMember(administrator, simcluster.VolumeName, "alice", wire.Role_ADMIN)
		for _, name := range []string{"deleted", "replaced", "released"} {
			p.createEvidence(p.east, name)
		}
		p.placeHold(administrator, "released")
		p.switchSites(p.east, p.west)

		administrator = p.dial(p.west)
		volume := p.openDefault(p.west)
		require.NoError(t, volume.DeleteSnapshot(ctx, "deleted"))
		require.NoError(t, volume.DeleteSnapshot(ctx, "replaced"))
		expected := p.createEvidence(p.west, "replaced")
		stored, err := administrator.FetchVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		info, err := administrator.GetSnapshot(ctx, stored.Id, "released")
		require.NoError(t, err)
		alice, err := p.redial(p.west, second)
		require.NoError(t, err)
		for _, approver := range []*client.Client{administrator, alice} {
			_, err = approver.ApproveRelease(ctx, &wire.SnapshotReference{Volume: stored.Id, Name: info.Name, Id: info.Id}, info.Hold.Id)
			require.NoError(t, err)
		}
		p.switchSites(p.west, p.east)
		volume = p.openDefault(p.east)
		require.Equal(t, []string{"released", "replaced"}, listSnapshotNames(t, volume))
		require.Equal(t, expected, readSnapshot(t, volume, "replaced"))
		require.NoError(t, volume.DeleteSnapshot(ctx, "released"))
		p.switchSites(p.east, p.west)
		require.Equal(t, []string{"replaced"}, listSnapshotNames(t, p.openDefault(p.west)))
	})
}

func TestHeldCheckpointHasOneRecordAfterFailback(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		p.mirrorOnce(p.east, p.west)
		expected := p.createEvidence(p.east, "monday")
		require.NoError(t, p.openDefault(p.east).WriteFile(t.Context(), "/large", make([]byte, 4<<20), 0o644))
		m := p.startMirror(p.east, p.west, mirror.Options{BytesPerSecond: 10 << 10})
		time.Sleep(20 * time.Second)
		p.killMirror(m)
		p.placeHold(p.dial(p.east), "monday")
		require.False(t, format.IsHiddenSnapshot(p.promote(p.west)[0].Checkpoint.Id))
		p.switchSites(p.west, p.east)
		require.Equal(t, []string{"unmirrored-1-monday", "unmirrored-1"}, listSnapshotNames(t, p.openDefault(p.east)))
		p.requireHeld(p.east, "unmirrored-1-monday", expected)
	})
}

func TestFailbackDoesNotPurgeHeldVolume(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx := t.Context()
		p.mirrorOnce(p.east, p.west)
		expected := p.createEvidence(p.east, "monday")
		p.placeHold(p.dial(p.east), "monday")
		p.promote(p.west)
		require.NoError(t, p.dial(p.west).DeleteVolume(ctx, simcluster.VolumeName))
		require.NoError(t, p.dial(p.west).PurgeVolume(ctx, simcluster.VolumeName))
		require.ErrorContains(t, p.trySwitch(p.west, p.east, mirror.Options{BackupDirectory: t.TempDir()}), "legal hold")
		require.NoError(t, mirror.Detach(ctx, p.dialOperator(p.west)))
		p.promote(p.east)
		p.requireHeld(p.east, "unmirrored-1-monday", expected)
	})
}

func TestUsedClusterIsNoStandby(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, west := t.Context(), p.dial(p.west)
		require.NoError(t, west.CreateVolume(ctx, "trial"))
		require.NoError(t, p.openVolume(west, "trial").CreateSnapshot(ctx, "trial"))
		require.NoError(t, west.DeleteVolume(ctx, "trial"))
		require.NoError(t, west.PurgeVolume(ctx, "trial"))
		require.ErrorContains(t, p.trySwitch(p.east, p.west, mirror.Options{}), "expected an empty cluster")
	})
}

func TestFailbackAfterDetachCanBePromotedBeforeItsFirstRound(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		evidence := p.createEvidence(p.east, "monday")
		p.placeHold(p.dial(p.east), "monday")
		expected := readTree(t, p.openDefault(p.east))
		p.switchSites(p.east, p.west)
		require.NoError(t, mirror.Detach(t.Context(), p.dialOperator(p.west)))
		require.NoError(t, p.openDefault(p.west).WriteFile(t.Context(), "/large", make([]byte, 4<<20), 0o644))
		p.isFailback = true
		m := p.startMirror(p.west, p.east, mirror.Options{BytesPerSecond: 10 << 10})
		time.Sleep(20 * time.Second)
		p.killMirror(m)
		require.NotEmpty(t, p.promote(p.east)[0].Pending)
		require.Equal(t, expected, readTree(t, p.openDefault(p.east)))
		p.requireHeld(p.east, "monday", evidence)
	})
}

func TestFailbackCanBePromotedBeforeItsCatalogIsWhole(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		p.createEvidence(p.east, "monday")
		expected := readTree(t, p.openDefault(p.east))
		p.switchSites(p.east, p.west)
		err := mirror.Run(t.Context(), p.dialOperator(p.west), p.dial(p.east), mirror.Options{Volumes: []string{"misspelt"}})
		require.ErrorIs(t, err, errcode.NotFound)
		p.promote(p.east)
		require.Equal(t, expected, readTree(t, p.openDefault(p.east)))
		require.Equal(t, []string{"monday"}, listSnapshotNames(t, p.openDefault(p.east)))
	})
}

// runWithLaggingShards gives test a function from whose call on east's first server gets no entry of a shard, until that of the other.
func runWithLaggingShards(t *testing.T, isLagging func(shard uint32) bool, test func(t *testing.T, p *pair, isolate, loseMajority func())) {
	var isIsolated atomic.Bool
	observe := func(server *simcluster.Node, caller rpc.Peer, request rpc.Message) {
		if batch, ok := request.(*wire.RaftBatch); ok && isIsolated.Load() && (server.Name == "meta1" || caller.Name == "meta1") {
			batch.Messages = slices.DeleteFunc(batch.Messages, func(m *wire.RaftMessage) bool { return m.Group != format.ClusterGroup && isLagging(m.Group) })
		}
	}
	runSmallPair(t, simcluster.Options{MetaCount: 3, Observe: observe}, func(t *testing.T, p *pair) {
		isolate := func() {
			time.Sleep(5 * time.Second)
			isIsolated.Store(true)
			time.Sleep(10 * time.Second)
		}
		test(t, p, isolate, func() {
			time.Sleep(5 * time.Second)
			for _, node := range p.east.Meta {
				node.Crash()
			}
			isIsolated.Store(false)
			p.forceRejoin(p.east, p.east.Meta[0])
			time.Sleep(30 * time.Second)
		})
	})
}

func TestFailbackReturnsCommitsThatOnlyShardsHaveLost(t *testing.T) {
	runWithLaggingShards(t, func(uint32) bool { return true }, func(t *testing.T, p *pair, isolate, loseMajority func()) {
		ctx, volume := t.Context(), p.openDefault(p.east)
		require.NoError(t, volume.WriteFile(ctx, "/log", []byte("header, privileged text"), 0o644))
		require.NoError(t, volume.CreateSnapshot(ctx, "nightly"))
		nightly := readTree(t, volume)
		p.mirrorOnce(p.east, p.west)
		isolate()
		require.NoError(t, volume.Truncate(ctx, "/log", 6))
		require.NoError(t, volume.WriteFile(ctx, "/letter", []byte("letter"), 0o644))
		expected := readTree(t, volume)
		p.mirrorOnce(p.east, p.west)
		loseMajority()
		p.promote(p.west)
		p.switchSites(p.west, p.east)
		p.checkBlocks(p.east)
		require.Equal(t, expected, readTree(t, p.openDefault(p.east)))
		require.Equal(t, nightly, readSnapshot(t, p.openDefault(p.east), "nightly"))
	})
}

func TestFailbackReplacesUnfinishedRestore(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	var archive bytes.Buffer
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, source := t.Context(), p.dial(p.west)
		require.NoError(t, source.CreateVolume(ctx, "acme"))
		require.NoError(t, p.openVolume(source, "acme").WriteFile(ctx, "/memo", []byte("privileged text"), 0o644))
		_, err := backup.Write(ctx, source, backup.Source{VolumeName: "acme"}, &archive)
		require.NoError(t, err)
		p.west.CrashAll()
		p.west = simcluster.Start(t, simcluster.Options{MetaCount: 1, StorageCount: 3, Primary: p.east, NamePrefix: "north-"})

		p.mirrorOnce(p.east, p.west)
		_, err = backup.Restore(ctx, p.dial(p.east), bytes.NewReader(archive.Bytes()[:archive.Len()-10]))
		require.Error(t, err)
		p.promote(p.west)
		_, err = backup.Restore(ctx, p.dial(p.west), &archive)
		require.NoError(t, err)
		p.confirm(p.west, "")
		volume := p.openVolume(p.dial(p.west), "acme")
		require.NoError(t, volume.Remove(ctx, "/memo"))
		require.NoError(t, volume.Mkdir(ctx, "/kept", 0o755))
		expected := readTree(t, volume)
		p.switchSites(p.west, p.east)
		require.Equal(t, expected, readTree(t, p.openVolume(p.dial(p.east), "acme")))
	})
}

func TestFailbackUndoesNoDisablingOrWall(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, east, options := t.Context(), p.dial(p.east), mirror.Options{BackupDirectory: t.TempDir()}
		_, alice := p.east.AddMember(east, simcluster.VolumeName, "alice", wire.Role_WRITER)
		_, bob := p.east.AddMember(east, simcluster.VolumeName, "bob", wire.Role_WRITER)
		p.mirrorOnce(p.east, p.west)
		_, err := east.Disable(ctx, "alice", member.DisableOptions{})
		require.NoError(t, err)
		_, err = east.Deny(ctx, simcluster.VolumeName, "bob")
		require.NoError(t, err)
		p.promote(p.west)

		require.ErrorContains(t, p.trySwitch(p.west, p.east, options), `walls of volume "default" against bob`)
		_, err = p.dial(p.west).Deny(ctx, simcluster.VolumeName, "bob")
		require.NoError(t, err)
		require.ErrorContains(t, p.trySwitch(p.west, p.east, options), `"alice", whose disabling was not mirrored`)
		_, err = p.dial(p.west).Disable(ctx, "alice", member.DisableOptions{})
		require.NoError(t, err)
		p.switchSites(p.west, p.east)
		require.ErrorIs(t, p.openAs(p.east, alice), errcode.PermissionDenied)
		require.ErrorIs(t, p.openAs(p.east, bob), errcode.PermissionDenied)
	})
}

func TestWallAgainstUnmirroredMemberCanBeRepeated(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, east, options := t.Context(), p.dial(p.east), mirror.Options{BackupDirectory: t.TempDir()}
		p.mirrorOnce(p.east, p.west)
		_, carol := p.east.AddMember(east, simcluster.VolumeName, "carol", wire.Role_READER)
		_, err := east.Deny(ctx, simcluster.VolumeName, "carol")
		require.NoError(t, err)
		p.promote(p.west)

		require.ErrorContains(t, p.trySwitch(p.west, p.east, options), "after 'blindfs member invite'")
		west := p.dial(p.west)
		invitation, err := west.Invite(ctx, simcluster.VolumeName, "carol", wire.Role_READER, time.Hour)
		require.NoError(t, err)
		_, err = west.Deny(ctx, simcluster.VolumeName, "carol")
		require.NoError(t, err)
		if applicant, err := p.west.Join("applicant", invitation); err == nil {
			_, err = west.Approve(ctx, simcluster.VolumeName, "carol", applicant.Identity.Fingerprint())
			require.Error(t, err)
		}
		require.NoError(t, p.trySwitch(p.west, p.east, options))
		require.ErrorIs(t, p.openAs(p.east, carol), errcode.PermissionDenied)
	})
}

func TestFailbackKeepsHeldSnapshotsWithLongestNames(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		p.mirrorOnce(p.east, p.west)
		volume, expected := p.openDefault(p.east), []map[string]string{}
		for _, suffix := range []string{"a", "b"} {
			name := strings.Repeat("é", 127) + suffix
			require.NoError(t, volume.WriteFile(t.Context(), "/brief", []byte(suffix), 0o644))
			require.NoError(t, volume.CreateSnapshot(t.Context(), name))
			expected = append(expected, readTree(t, volume))
			p.placeHold(p.dial(p.east), name)
		}
		p.promote(p.west)
		p.switchSites(p.west, p.east)
		names := slices.DeleteFunc(listSnapshotNames(t, p.openDefault(p.east)), func(name string) bool { return !strings.HasPrefix(name, "unmirrored-1-é") })
		require.Len(t, names, len(expected))
		for index, name := range names {
			p.requireHeld(p.east, name, expected[index])
		}
	})
}

func TestSecondFailbackKeepsBackupOfFirst(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, options := t.Context(), mirror.Options{BackupDirectory: t.TempDir(), BytesPerSecond: 10 << 10}
		p.mirrorOnce(p.east, p.west)
		for _, sites := range [][2]*simcluster.Cluster{{p.east, p.west}, {p.west, p.east}} {
			require.NoError(t, p.dial(sites[0]).RotateKey(ctx, simcluster.VolumeName))
			require.NoError(t, p.openDefault(sites[0]).WriteFile(ctx, "/unmirrored", []byte("data"), 0o644))
			p.promote(sites[1])
			require.NoError(t, p.openDefault(sites[1]).WriteFile(ctx, "/large", make([]byte, 4<<20), 0o644))
			m := p.startMirror(sites[1], sites[0], options)
			time.Sleep(20 * time.Second)
			p.killMirror(m)
		}
		paths, err := filepath.Glob(filepath.Join(options.BackupDirectory, "*.backup"))
		require.NoError(t, err)
		require.Len(t, paths, 2)
	})
}
