package vfs_test

import (
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func runIgnoringCase(t *testing.T, test func(*testing.T, *simcluster.Cluster, *vfs.Volume)) {
	t.Parallel()
	simcluster.Run(t, simcluster.Options{IgnoresCase: true}, func(t *testing.T, cluster *simcluster.Cluster) {
		test(t, cluster, openSimulatedVolume(t, cluster, "writer"))
	})
}

func requireNames(t *testing.T, volume *vfs.Volume, directory string, expected ...string) {
	t.Helper()
	entries, err := volume.ReadDir(t.Context(), directory)
	require.NoError(t, err)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	require.Equal(t, expected, names)
}

func TestSpellingsNameOneEntry(t *testing.T) {
	runIgnoringCase(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		ctx := t.Context()
		require.NoError(t, volume.MkdirAll(ctx, "/Matter", 0o755))
		require.NoError(t, volume.WriteFile(ctx, "/MATTER/R\u00e9sum\u00e9", []byte("first"), 0o644))
		_, err := volume.Put(ctx, "/matter/RE\u0301SUME\u0301", strings.NewReader("second"), vfs.PutOptions{})
		require.NoError(t, err)
		requireNames(t, volume, "/matter", "R\u00e9sum\u00e9")
		requireContents(t, volume, "/mAtter/r\u00c9sum\u00c9", "second")
		_, err = volume.OpenFile(ctx, "/Matter/r\u00e9sum\u00e9", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		require.ErrorIs(t, err, fs.ErrExist)
		require.ErrorIs(t, volume.Mkdir(ctx, "/.SNAPSHOTS", 0o755), errcode.InvalidArgument)

		before, snapshot := requireStat(t, volume, "/"), createSnapshot(t, volume)
		require.NoError(t, volume.RenameNoReplace(ctx, "/matter", "/MATTER"))
		require.NoError(t, volume.Rename(ctx, "/matter/r\u00e9sum\u00e9", "/Matter/Re\u0301sume\u0301"))
		require.False(t, vfs.IsDirectoryUnchanged(before, requireStat(t, volume, "/")))
		requireNames(t, volume, "/", "MATTER")
		requireNames(t, volume, "/matter", "Re\u0301sume\u0301")
		requireNames(t, snapshot, "/MATTER", "R\u00e9sum\u00e9")

		require.NoError(t, volume.Remove(ctx, "/matter/r\u00e9sum\u00e9"))
		restored, err := volume.RestoreTrashBelow(ctx, "/matter", time.Time{})
		require.NoError(t, err)
		require.Equal(t, 1, restored.RestoredCount)
		requireContents(t, volume, "/Matter/R\u00e9sum\u00e9", "second")
	})
}

func TestLeasesCoverEverySpelling(t *testing.T) {
	runIgnoringCase(t, func(t *testing.T, cluster *simcluster.Cluster, writer *vfs.Volume) {
		ctx, holder := t.Context(), cluster.OpenVolume("holder")
		clienttest.EnableReadLeases(holder)
		requireEntry := func(expected ...string) {
			t.Helper()
			for range 10 { // The later rounds are answered under a lease.
				for _, name := range []string{"brief", "Brief", "BRIEF"} {
					_, err := holder.Lookup(ctx, format.RootID, name)
					require.Equal(t, len(expected) > 0, err == nil, "%s: %v", name, err)
				}
				entries, _, err := holder.ReadDirectory(ctx, format.RootID, nil)
				require.NoError(t, err)
				require.Len(t, entries, len(expected))
				for index, entry := range entries {
					require.Equal(t, expected[index], entry.Name)
				}
				time.Sleep(200 * time.Millisecond)
			}
		}
		requireEntry()
		_, err := holder.Create(ctx, format.RootID, "bRief", namespace.NewInode{Mode: 0o644})
		require.NoError(t, err)
		requireEntry("bRief")
		require.NoError(t, holder.Rename(ctx, format.RootID, "brief", format.RootID, "BRIEF", 0))
		requireEntry("BRIEF")
		require.NoError(t, writer.Rename(ctx, "/brief", "/Brief"))
		requireEntry("Brief")
		require.NoError(t, holder.Unlink(ctx, format.RootID, "briEF"))
		requireEntry()
	})
}

func TestRekeyKeepsConcurrentChangeOfSpelling(t *testing.T) {
	var beforeReseal func()
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if change, ok := request.(*wire.ChangeNamespaceRequest); ok && change.GetResealName() != nil {
			beforeReseal()
		}
	}
	simcluster.Run(t, simcluster.Options{IgnoresCase: true, Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, volume := t.Context(), openSimulatedVolume(t, cluster, "writer")
		require.NoError(t, volume.Mkdir(ctx, "/matter", 0o755))
		require.NoError(t, cluster.Dial("rotator", nil).RotateKey(ctx, simcluster.VolumeName))
		renamed := make(chan error, 16)
		beforeReseal = func() { renamed <- volume.Rename(ctx, "/matter", "/MATTER") }
		_, err := cluster.OpenVolume("rekeyer").Rekey(ctx, &namespace.RekeyProgress{})
		require.NoError(t, err)
		require.NoError(t, <-renamed)
		requireNames(t, volume, "/", "MATTER")
		require.ErrorIs(t, volume.Mkdir(ctx, "/Matter", 0o755), fs.ErrExist)
	})
}

func TestRestoreSkipsCollidingNames(t *testing.T) {
	runIgnoringCase(t, func(t *testing.T, cluster *simcluster.Cluster, volume *vfs.Volume) {
		ctx, session := t.Context(), vfs.NewClient(cluster.Dial("other", nil), "")
		require.NoError(t, session.CreateVolume(ctx, "exact"))
		source, err := session.Volume(ctx, "exact")
		require.NoError(t, err)
		for _, name := range []string{"/brief", "/BRIEF", "/memo"} {
			require.NoError(t, source.WriteFile(ctx, name, []byte(name), 0o644))
		}
		require.ErrorIs(t, volume.Restore(ctx, createSnapshot(t, source), "/", "/copy"), fs.ErrExist)
		requireNames(t, volume, "/copy", "memo")
	})
}

func TestIgnoringCaseNeedsFeatureLevel3(t *testing.T) {
	simcluster.Run(t, simcluster.Options{FeatureLevel: format.FeatureLevel2}, func(t *testing.T, cluster *simcluster.Cluster) {
		administrator := cluster.Dial("creator", nil)
		require.ErrorIs(t, administrator.CreateVolumeWithFolding(t.Context(), "first", naming.Unicode15), errcode.UnsupportedVersion)
		// This skips the client's check.
		require.ErrorIs(t, administrator.Client.CreateVolume(t.Context(), "second", naming.Unicode15), errcode.UnsupportedVersion)
	})
}

func TestRestoreBringsBackSpelling(t *testing.T) {
	runIgnoringCase(t, func(t *testing.T, _ *simcluster.Cluster, volume *vfs.Volume) {
		ctx := t.Context()
		require.NoError(t, volume.Mkdir(ctx, "/Matter", 0o755))
		require.NoError(t, volume.WriteFile(ctx, "/Matter/Report", nil, 0o644))
		snapshot := createSnapshot(t, volume)
		require.NoError(t, volume.Rename(ctx, "/Matter/Report", "/Matter/REPORT"))
		require.NoError(t, volume.Rename(ctx, "/Matter", "/MATTER"))
		require.NoError(t, volume.Restore(ctx, snapshot, "/matter", "/matter"))
		requireNames(t, volume, "/", "Matter")
		requireNames(t, volume, "/Matter", "Report")
	})
}
