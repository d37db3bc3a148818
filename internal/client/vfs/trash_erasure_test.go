package vfs_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func (f trashFixture) lookUpID(names ...string) format.FileID {
	infos, err := f.tree.Resolve(f.t.Context(), names)
	require.NoError(f.t, err)
	return infos[len(infos)-1].ID
}

func (f trashFixture) requireErased(id format.FileID) {
	f.t.Helper()
	_, err := f.tree.Stat(f.t.Context(), id)
	require.ErrorIs(f.t, err, errcode.FileDeleted)
	_, err = f.tree.StatContent(f.t.Context(), id)
	require.ErrorIs(f.t, err, errcode.FileDeleted)
}

func (f trashFixture) getStatus() vfs.TrashStatus {
	status, err := f.GetTrashStatus(f.t.Context())
	require.NoError(f.t, err)
	return status
}

func (f trashFixture) changePolicy(change func(*vfs.TrashPolicy)) {
	policy := f.getStatus().TrashPolicy
	change(&policy)
	require.NoError(f.t, f.SetTrashPolicy(f.t.Context(), policy))
}

func (f trashFixture) listAuditDetails(action wire.AuditEntry_Action) (details []string) {
	page, err := session.CallCluster(f.t.Context(), f.client.Client, wire.ReadAudit, &wire.ReadAuditRequest{})
	require.NoError(f.t, err)
	for _, entry := range page.Entries {
		if entry.Action == action {
			details = append(details, entry.VolumeName+": "+entry.Detail)
		}
	}
	return details
}

func (f trashFixture) openSessionVolume() *session.Volume {
	volume, err := f.client.Client.OpenVolume(f.t.Context(), simcluster.VolumeName)
	require.NoError(f.t, err)
	return volume
}

func TestPurgeErasesTree(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		f.putFile("/tree/sub/file", "erased")
		f.putFile("/tree/shared", "linked")
		f.putFile("/other", "other")
		require.NoError(t, f.Link(t.Context(), "/tree/shared", "/link"))
		erased, other := f.lookUpID("tree", "sub", "file"), f.lookUpID("other")
		f.removePaths("/other", "/tree")
		_, err := f.Put(t.Context(), "/failed", io.MultiReader(strings.NewReader(generateData(2*chunkSize)), iotest.ErrReader(errors.ErrUnsupported)), vfs.PutOptions{})
		require.ErrorIs(t, err, errors.ErrUnsupported)
		time.Sleep(trashDelay)

		require.ErrorIs(t, f.PurgeTrash(t.Context(), f.findID("/other"), 99), errcode.NotFound)
		require.NoError(t, f.PurgeTrash(t.Context(), f.findID("/tree")))
		require.Equal(t, []string{"/other"}, f.listPaths())
		require.EqualValues(t, format.BlockSize, f.getStatus().StoredBytes)
		require.NoError(t, f.EmptyTrash(t.Context()))
		time.Sleep(time.Second)
		f.requireErased(erased)
		f.requireErased(other)
		requireContents(t, f.Volume, "/link", "linked")
		require.Zero(t, f.getStatus().StoredBytes+f.getStatus().EntryCount)
		require.Equal(t, []string{"default: 4 entries", "default: 1 entries"}, f.listAuditDetails(wire.AuditEntry_PURGE_TRASH))
	})
}

func TestTrashRetentionIgnoresClockJump(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		require.Equal(t, 7*24*time.Hour, f.getStatus().Retention)
		f.changePolicy(func(policy *vfs.TrashPolicy) { policy.Retention = time.Minute })
		f.putFile("/old", "data")
		f.putFile("/new", "data")
		id := f.lookUpID("old")
		f.removePaths("/old")
		for _, node := range f.cluster.Meta {
			node.SetClockOffset(30 * 24 * time.Hour)
		}
		time.Sleep(time.Minute)
		f.removePaths("/new")
		require.Equal(t, []string{"/new", "/old"}, f.listPaths())
		time.Sleep(30 * time.Second)
		require.Equal(t, []string{"/new"}, f.listPaths())
		f.requireErased(id)

		f.changePolicy(func(policy *vfs.TrashPolicy) { policy.Retention = 0 })
		time.Sleep(trashDelay)
		f.putFile("/unprotected", "data")
		f.removePaths("/unprotected")
		require.Empty(t, f.listPaths())
		require.Len(t, f.listAuditDetails(wire.AuditEntry_SET_TRASH_POLICY), 2)
	})
}

func TestTrashLimitsEvictOldestEntries(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		f.changePolicy(func(policy *vfs.TrashPolicy) { policy.MaxEntryCount = 3 })
		for _, name := range []string{"/1", "/2", "/3", "/4"} {
			f.putFile(name, generateData(9*format.BlockSize))
			f.removePaths(name)
		}
		time.Sleep(trashDelay)
		require.Equal(t, []string{"/4", "/3", "/2"}, f.listPaths())
		f.changePolicy(func(policy *vfs.TrashPolicy) { policy.MaxBytes = 15 * format.BlockSize })
		time.Sleep(trashDelay)
		require.Equal(t, []string{"/4"}, f.listPaths())
		require.Len(t, f.listAuditDetails(wire.AuditEntry_EVICT_TRASH), 2)
	})
}

func TestTrashIsOutsideQuota(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		_, err := session.CallCluster(t.Context(), f.client.Client, wire.SetQuota, &wire.Quota{Volume: uint64(f.openSessionVolume().ID), LimitBlocks: 100})
		require.NoError(t, err)
		data := generateData(70 * format.BlockSize)
		f.putFile("/first", data)
		f.removePaths("/first")
		time.Sleep(trashDelay)
		f.putFile("/second", data)
		_, err = f.RestoreTrash(t.Context(), f.findID("/first"), "")
		require.ErrorIs(t, err, errcode.NoSpace)

		f.removePaths("/second")
		time.Sleep(trashDelay)
		require.EqualValues(t, 2*71*format.BlockSize, f.getStatus().StoredBytes)
		f.restorePath("/first", "")
		requireContents(t, f.Volume, "/first", data)
		require.NoError(t, f.EmptyTrash(t.Context()))
		time.Sleep(trashDelay)
		freeBlockCount, err := f.tree.GetFreeQuotaBlocks(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 29, freeBlockCount)
	})
}

func TestTrashIsEvictedBeforeWritesFail(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	options := simcluster.Options{StorageCount: 3, ConfigureStorage: func(config *storage.Config) { config.CapacityBytes = 64 << 20 }}
	runTrashTest(t, options, func(t *testing.T, f trashFixture) {
		require.NoError(t, f.client.CreateVolume(t.Context(), "small"))
		small, data := newTrashFixture(t, f.cluster, f.client, "small"), generateData(4<<20)
		small.putFile("/oldest", data)
		small.removePaths("/oldest")
		for index := range 10 {
			f.putFile(fmt.Sprint("/removed", index), data)
			f.removePaths(fmt.Sprint("/removed", index))
		}
		time.Sleep(trashDelay)
		require.Len(t, f.listPaths(), 10)
		capacity, err := f.tree.GetCapacity(t.Context())
		require.NoError(t, err)
		require.Greater(t, capacity.AvailableBlocks*format.BlockSize, uint64(44<<20))

		for index := range 6 {
			f.putFile(fmt.Sprint("/live", index), data)
		}
		require.NotContains(t, f.listPaths(), "/removed0")
		require.Contains(t, f.listPaths(), "/removed9")
		require.Equal(t, []string{"/oldest"}, small.listPaths())
		require.Regexp(t, "^default: .* the storage servers lack space", f.listAuditDetails(wire.AuditEntry_EVICT_TRASH)[0])

		for index := 0; err == nil; index++ {
			_, err = f.Put(t.Context(), fmt.Sprint("/more", index), strings.NewReader(data), vfs.PutOptions{})
		}
		require.ErrorIs(t, err, errcode.NoSpace)
		require.Empty(t, append(f.listPaths(), small.listPaths()...))
	})
}

func TestTrashInSnapshotIsNeitherFreeNorEvicted(t *testing.T) {
	options := simcluster.Options{StorageCount: 3, ConfigureStorage: func(config *storage.Config) { config.CapacityBytes = 64 << 20 }}
	runTrashTest(t, options, func(t *testing.T, f trashFixture) {
		const fileSize = 4 << 20
		ctx, data := t.Context(), generateData(fileSize)
		requireFreeFiles := func(expected int) {
			t.Helper()
			time.Sleep(trashDelay)
			capacity, err := f.tree.GetCapacity(ctx)
			require.NoError(t, err)
			require.InDelta(t, expected*fileSize, capacity.AvailableBlocks*format.BlockSize, fileSize*3/4)
		}
		createSnapshot := func(name string) {
			_, err := f.tree.CreateSnapshot(ctx, name)
			require.NoError(t, err)
		}
		time.Sleep(trashDelay) // The storage servers report their capacity.
		empty, err := f.tree.GetCapacity(ctx)
		require.NoError(t, err)
		fileCount := int((empty.AvailableBlocks*format.BlockSize + fileSize/2) / fileSize)
		for index := range 4 {
			f.putFile(fmt.Sprint("/retained/", index), data)
		}
		createSnapshot("first")
		f.putFile("/reclaimable/0", data)
		f.putFile("/reclaimable/1", data)
		f.removePaths("/retained", "/reclaimable")
		requireFreeFiles(fileCount - 4)
		createSnapshot("second")
		requireFreeFiles(fileCount - 6)
		require.NoError(t, f.tree.DeleteSnapshot(ctx, "second"))
		requireFreeFiles(fileCount - 4)

		for index := 0; err == nil; index++ {
			_, err = f.Put(ctx, fmt.Sprint("/live", index), strings.NewReader(data), vfs.PutOptions{})
		}
		require.ErrorIs(t, err, errcode.NoSpace)
		require.NotContains(t, f.listPaths(), "/reclaimable/0")
		require.NotContains(t, f.listPaths(), "/reclaimable/1")
		require.Subset(t, f.listPaths(), []string{"/retained", "/retained/0", "/retained/1", "/retained/2", "/retained/3"})

		require.NoError(t, f.tree.DeleteSnapshot(ctx, "first"))
		time.Sleep(trashDelay)
		f.putFile("/last", data)
		require.Less(t, f.getStatus().StoredBytes, uint64(4*fileSize))
	})
}

func TestWriterCannotDestroyTrash(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		member, _ := f.cluster.AddMember(f.client, simcluster.VolumeName, "writer", wire.Role_WRITER)
		ctx, writer := t.Context(), newTrashFixture(t, f.cluster, member, simcluster.VolumeName)
		writer.putFile("/file", "data")
		id := writer.lookUpID("file")
		writer.removePaths("/file")
		time.Sleep(trashDelay)

		require.ErrorIs(t, writer.EmptyTrash(ctx), errcode.PermissionDenied)
		require.ErrorIs(t, writer.SetTrashPolicy(ctx, vfs.TrashPolicy{MaxEntryCount: 1, MaxBytes: 1 << 20}), errcode.PermissionDenied)
		_, err := writer.tree.OpenHeld(ctx, id, nil)
		require.ErrorIs(t, err, errcode.FileDeleted)
		err = writer.tree.Truncate(ctx, id, 0)
		require.ErrorIs(t, err, errcode.FileDeleted)
		_, err = writer.tree.SetAttributes(ctx, id, namespace.AttributeChange{Mode: new(fs.FileMode(0))})
		require.ErrorIs(t, err, errcode.FileDeleted)
		f.rotateKey()
		_, err = writer.tree.Rekey(ctx, new(namespace.RekeyProgress))
		require.ErrorIs(t, err, errcode.PermissionDenied)
		require.ErrorIs(t, writer.tree.RekeyContent(ctx, id, 2, true, &new(namespace.RekeyProgress).BlockCount), errcode.PermissionDenied)

		writer.restorePath("/file", "")
		requireContents(t, writer.Volume, "/file", "data")
	})
}

func (f trashFixture) rotateKey() {
	require.NoError(f.t, f.client.RotateKey(f.t.Context(), simcluster.VolumeName))
}

func TestRekeyResealsTrash(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		f.putFile("/tree/file", "data")
		f.putFile("/taken", "old")
		f.putFile("/taken", "new")
		f.removePaths("/tree")
		time.Sleep(trashDelay)
		f.rotateKey()
		_, err := f.RestoreTrash(t.Context(), f.findID("/taken"), "")
		require.ErrorIs(t, err, errcode.Exists, "the entry in the way has the name hash of epoch 1")

		var progress namespace.RekeyProgress
		_, err = f.tree.Rekey(t.Context(), &progress)
		require.NoError(t, err)
		require.EqualValues(t, 3, progress.BlockCount.Load())
		volume := f.openSessionVolume()
		page, err := session.Call(t.Context(), f.client.Client, volume.Shard, wire.ListTrash, &wire.ListTrashRequest{Volume: uint64(volume.ID)})
		require.NoError(t, err)
		require.Len(t, page.Records, 3)
		for index, record := range page.Records {
			require.Equal(t, []uint32{2, 2}, []uint32{seal.GetEpoch(record.SealedName), seal.GetEpoch(page.Views[index].Inode.Attributes.Sealed)})
		}
		f.restorePath("/tree", "")
		requireContents(t, f.Volume, "/tree/file", "data")
	})
}

func TestEvictionForSpaceKeepsDirectories(t *testing.T) {
	options := simcluster.Options{StorageCount: 3, ConfigureStorage: func(config *storage.Config) { config.CapacityBytes = 32 << 20 }}
	runTrashTest(t, options, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", "text")
		_, err := f.tree.CreateSnapshot(t.Context(), "first")
		require.NoError(t, err)
		require.NoError(t, f.Mkdir(t.Context(), "/closed", 0o755))
		require.NoError(t, f.Rename(t.Context(), "/brief", "/closed/brief"))
		data := generateData(4 << 20)
		f.putFile("/large", data)
		f.removePaths("/closed", "/large")
		time.Sleep(trashDelay)
		for index := 0; slices.Contains(f.listPaths(), "/large"); index++ {
			require.Less(t, index, 20, "the trash was not evicted")
			// The file that starts the eviction can be one that does not fit even afterwards.
			if _, err := f.Put(t.Context(), fmt.Sprint("/live", index), strings.NewReader(data), vfs.PutOptions{}); err != nil {
				require.ErrorIs(t, err, errcode.NoSpace)
			}
		}
		require.Equal(t, []string{"/closed", "/closed/brief"}, f.listPaths())
	})
}

func TestAuditOmitsRefusedTrashPolicy(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		time.Sleep(trashDelay) // The cluster reaches its feature level.
		volume := f.openSessionVolume()
		var results []<-chan error
		for index := range uint64(4) {
			policy := &wire.TrashPolicy{Version: 1 + index/3*9, RetentionSeconds: 60, MaxRecordCount: 1 + index, MaxBlockCount: 1}
			request := &wire.SetTrashPolicyRequest{Volume: uint64(volume.ID), Policy: policy, DeviceProof: volume.Client.SignDeviceProof(uint64(volume.ID))}
			results = append(results, startCall(func() error {
				return discardResult(session.Call(t.Context(), volume.Client, volume.Shard, wire.SetTrashPolicy, request))
			}))
		}
		conflictCount := 0
		for _, result := range results {
			if err := <-result; err != nil {
				require.ErrorIs(t, err, errcode.Conflict)
				conflictCount++
			}
		}
		require.Equal(t, 3, conflictCount)
		require.Len(t, f.listAuditDetails(wire.AuditEntry_SET_TRASH_POLICY), 1)
	})
}
