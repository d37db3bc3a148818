package vfs_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// setCapacity sets CapacityBytes, because a simulated disk has no size and a trash copy needs known space.
func setCapacity(config *storage.Config) { config.CapacityBytes = 512 << 20 }

func TestTrashCopyIsRestorable(t *testing.T) {
	runTrashTest(t, simcluster.Options{ConfigureStorage: setCapacity}, func(t *testing.T, f trashFixture) {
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
	runTrashTest(t, simcluster.Options{FeatureLevel: format.FeatureLevel3, ConfigureStorage: setCapacity}, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", "old")
		time.Sleep(trashDelay)
		require.NoError(t, f.CopyToTrash(t.Context(), "/brief", requireStat(t, f.Volume, "/brief")))
		require.Empty(t, f.listEntries())
	})
}

func TestTrashCopyDoesNotPreventOverwriteAtFullQuota(t *testing.T) {
	runTrashTest(t, simcluster.Options{ConfigureStorage: setCapacity}, func(t *testing.T, f trashFixture) {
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

func TestTrashCopyLeavesQuotaForLargerSave(t *testing.T) {
	runTrashTest(t, simcluster.Options{ConfigureStorage: setCapacity}, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", generateData(40*format.BlockSize))
		_, err := session.CallCluster(t.Context(), f.client.Client, wire.SetQuota, &wire.Quota{Volume: uint64(f.openSessionVolume().ID), LimitBlocks: 100})
		require.NoError(t, err)
		time.Sleep(trashDelay)
		edited := strings.Repeat("y", 80*format.BlockSize)
		require.NoError(t, f.CopyToTrash(t.Context(), "/brief", requireStat(t, f.Volume, "/brief")))
		require.NoError(t, f.OverwriteFile(t.Context(), "/brief", []byte(edited)))
		requireContents(t, f.Volume, "/brief", edited)
	})
}

func TestTrashCopyUploadsNothingWithoutAmpleSpace(t *testing.T) {
	options := simcluster.Options{StorageCount: 3, ConfigureStorage: func(config *storage.Config) { config.CapacityBytes = 64 << 20 }}
	runTrashTest(t, options, func(t *testing.T, f trashFixture) {
		f.putFile("/small", "old")
		f.putFile("/large", generateData(4<<20))
		time.Sleep(trashDelay)
		require.NoError(t, f.CopyToTrash(t.Context(), "/large", requireStat(t, f.Volume, "/large")))
		require.NoError(t, f.CopyToTrash(t.Context(), "/small", requireStat(t, f.Volume, "/small")))
		require.Equal(t, []string{"/small"}, f.listPaths())
	})
}

func TestTrashCopyFailsIfSpaceRunsOutAfterCheck(t *testing.T) {
	var delaysChanges atomic.Bool
	options := simcluster.Options{ConfigureStorage: setCapacity, Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		switch request.(type) {
		case *wire.ChangeNamespaceRequest, *wire.CommitRequest:
			for delaysChanges.Load() {
				time.Sleep(100 * time.Millisecond)
			}
		}
	}}
	runTrashTest(t, options, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", generateData(60*format.BlockSize))
		time.Sleep(trashDelay)
		original, result := requireStat(t, f.Volume, "/brief"), make(chan error, 1)
		quota := &wire.Quota{Volume: uint64(f.openSessionVolume().ID), LimitBlocks: 100}
		administrator := f.cluster.Dial("administrator", nil)
		delaysChanges.Store(true)
		go func() { result <- f.CopyToTrash(t.Context(), "/brief", original) }()
		time.Sleep(time.Second) // The check of the space passes.
		_, err := session.CallCluster(t.Context(), administrator.Client, wire.SetQuota, quota)
		time.Sleep(5 * time.Second) // The shards learn the limit.
		delaysChanges.Store(false)
		require.NoError(t, err)
		require.ErrorIs(t, <-result, errcode.NoSpace)
	})
}

func TestTrashCopyIsAddedWithStorageServerDown(t *testing.T) {
	runTrashTest(t, simcluster.Options{StorageCount: 4, ConfigureStorage: setCapacity}, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", "old")
		time.Sleep(trashDelay)
		f.cluster.Storage[0].Crash()
		require.NoError(t, f.CopyToTrash(t.Context(), "/brief", requireStat(t, f.Volume, "/brief")))
		require.Equal(t, []string{"/brief"}, f.listPaths())
	})
}

func TestTrashCopyDoesNotPreventOverwriteOfDamagedFile(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3, ConfigureStorage: setCapacity}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := openSimulatedVolume(t, cluster, "near")
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		require.NoError(t, volume.WriteFile(t.Context(), "/brief", []byte("lost"), 0o644))
		loseAllBlocks(cluster)
		volume = openSimulatedVolume(t, cluster, "uncached")
		require.NoError(t, volume.CopyToTrash(t.Context(), "/brief", requireStat(t, volume, "/brief")))
		require.NoError(t, volume.OverwriteFile(t.Context(), "/brief", []byte("new")))
		requireContents(t, volume, "/brief", "new")
	})
}
