package vfs_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestTrashCopyIsRestorable(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		ctx, data := t.Context(), generateData(content.ChunkSize+1)
		time.Sleep(trashDelay) // The cluster reaches its feature level.
		f.putFile("/a/brief", data)
		require.NoError(t, f.SetExtendedAttribute(ctx, "/a/brief", "user.note", []byte("note")))
		original := requireStat(t, f.Volume, "/a/brief")
		require.NoError(t, f.CopyToTrash(ctx, "/a/brief", original))
		require.NoError(t, f.WriteFileIfUnchanged(ctx, "/a/brief", []byte("new"), original))
		time.Sleep(trashDelay)
		require.True(t, f.listEntries()[0].WasReplaced)
		f.restorePath("/a/brief", "/restored")
		requireContents(t, f.Volume, "/restored", data)
		require.Equal(t, original.ModTime(), requireStat(t, f.Volume, "/restored").ModTime())
		attributes, err := f.ExtendedAttributes(ctx, "/restored")
		require.NoError(t, err)
		require.Equal(t, map[string][]byte{"user.note": []byte("note")}, attributes)

		f.putFile("/a/brief", "another file")
		require.ErrorIs(t, f.CopyToTrash(ctx, "/a/brief", original), content.ErrNameChanged)
		require.Len(t, f.listEntries(), 1)
	})
}

func TestTrashCopyIsOmittedBelowFeatureLevel4(t *testing.T) {
	runTrashTest(t, simcluster.Options{FeatureLevel: format.FeatureLevel3}, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", "old")
		time.Sleep(trashDelay)
		require.NoError(t, f.CopyToTrash(t.Context(), "/brief", requireStat(t, f.Volume, "/brief")))
		require.Empty(t, f.listEntries())
	})
}

func TestTrashCopyDoesNotPreventOverwriteAtFullQuota(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", generateData(60*format.BlockSize))
		_, err := session.CallCluster(t.Context(), f.client.Client, wire.SetQuota, &wire.Quota{Volume: uint64(f.openSessionVolume().ID), LimitBlocks: 100})
		require.NoError(t, err)
		time.Sleep(trashDelay)
		original, edited := requireStat(t, f.Volume, "/brief"), strings.Repeat("y", 60*format.BlockSize)
		require.NoError(t, f.CopyToTrash(t.Context(), "/brief", original))
		require.NoError(t, f.WriteFileIfUnchanged(t.Context(), "/brief", []byte(edited), original))
		requireContents(t, f.Volume, "/brief", edited)
		entries := f.listEntries()
		knownbug.ExpectFailure(t, "win8", func(t require.TestingT) { require.Len(t, entries, 1) })
	})
}

func TestTrashCopyDoesNotPreventOverwriteOfDamagedFile(t *testing.T) {
	runWithSmallCluster(t, func(t *testing.T, cluster *simcluster.Cluster, volume *vfs.Volume) {
		require.NoError(t, volume.WriteFile(t.Context(), "/brief", []byte("lost"), 0o644))
		loseAllBlocks(cluster)
		volume = openSimulatedVolume(t, cluster, "uncached")
		require.NoError(t, volume.CopyToTrash(t.Context(), "/brief", requireStat(t, volume, "/brief")))
		require.NoError(t, volume.OverwriteFile(t.Context(), "/brief", []byte("new")))
		requireContents(t, volume, "/brief", "new")
	})
}
