package vfs_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// runVersionTest is runTrashTest once the cluster has reached its feature level.
func runVersionTest(t *testing.T, options simcluster.Options, test func(*testing.T, trashFixture)) {
	runTrashTest(t, options, func(t *testing.T, f trashFixture) {
		time.Sleep(trashDelay)
		test(t, f)
	})
}

func (f trashFixture) saveInPlace(filePath, contents string) {
	f.t.Helper()
	require.NoError(f.t, f.OverwriteFile(f.t.Context(), filePath, []byte(contents)))
}

// addTrashVersion adds one of /brief, without a save.
func addTrashVersion(t *testing.T, volume *vfs.Volume, expected os.FileInfo) error {
	return volume.OverwriteInPlace(t.Context(), "/brief", expected, func() error { return nil })
}

func (f trashFixture) setQuota(limitBlocks uint64) {
	_, err := session.CallCluster(f.t.Context(), f.client.Client, wire.SetQuota, &wire.Quota{Volume: uint64(f.openSessionVolume().ID), LimitBlocks: limitBlocks})
	require.NoError(f.t, err)
	time.Sleep(trashDelay) // The shards learn the limit.
}

// countReferencedBlocks waits for the cleanups that are due, and sums the blocks that the shards reference.
func (f trashFixture) countReferencedBlocks() uint64 {
	time.Sleep(time.Minute)
	report, err := fsck.Check(f.t.Context(), f.client.Pool(), f.client.Meta(), fsck.Options{})
	require.NoError(f.t, err)
	require.Empty(f.t, report.LostFiles)
	return report.BlockCount
}

func TestTrashVersionIsRestorable(t *testing.T) {
	for _, size := range []int{0, format.BlockSize, content.ChunkSize + 1} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runVersionTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
				ctx, data := t.Context(), generateData(size)
				f.putFile("/a/brief", data)
				require.NoError(t, f.SetExtendedAttribute(ctx, "/a/brief", "user.note", []byte("note")))
				require.NoError(t, f.Chmod(ctx, "/a/brief", 0o640))
				original := requireStat(t, f.Volume, "/a/brief")
				f.saveInPlace("/a/brief", "second")
				f.saveInPlace("/a/brief", "third")
				require.NoError(t, f.RemoveExtendedAttribute(ctx, "/a/brief", "user.note"))
				time.Sleep(time.Minute) // Storage servers delete the superseded blocks.

				f = newTrashFixture(t, f.cluster, f.cluster.Dial("restorer", nil), simcluster.VolumeName)
				first := f.listEntries()[1]
				require.Equal(t, vfs.TrashEntry{ID: first.ID, Time: first.Time, Path: "/a/brief", WasReplaced: true, Mode: 0o640, Size: int64(size)}, first)
				_, err := f.RestoreTrash(ctx, first.ID, "")
				require.ErrorIs(t, err, errcode.Exists)
				_, err = f.RestoreTrash(ctx, first.ID, "/restored")
				require.NoError(t, err)
				requireContents(t, f.Volume, "/restored", data)
				restored := requireStat(t, f.Volume, "/restored")
				require.Equal(t, []any{original.ModTime(), original.Mode()}, []any{restored.ModTime(), restored.Mode()})
				attributes, err := f.ExtendedAttributes(ctx, "/restored")
				require.NoError(t, err)
				require.Equal(t, map[string][]byte{"user.note": []byte("note")}, attributes)
				requireContents(t, f.Volume, "/a/brief", "third")
				require.Len(t, f.listEntries(), 1)
			})
		})
	}
}

func TestRestoreOfTrashVersionKeepsHoles(t *testing.T) {
	runVersionTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		const offset = 1 << 40
		file, err := f.Create(t.Context(), "/image")
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("data"), offset)
		require.NoError(t, err)
		require.NoError(t, file.Truncate(2*offset))
		require.NoError(t, file.Close())
		original, err := f.tree.Stat(t.Context(), f.lookUpID("image"))
		require.NoError(t, err)
		f.saveInPlace("/image", "new")
		f.restorePath("/image", "/restored")

		info, err := f.tree.Stat(t.Context(), f.lookUpID("restored"))
		require.NoError(t, err)
		require.EqualValues(t, 2*offset, info.Size)
		require.Equal(t, original.StoredBlockCount, info.StoredBlockCount)
		file, err = f.OpenFile(t.Context(), "/restored", os.O_RDONLY, 0)
		require.NoError(t, err)
		defer file.Close()
		data := make([]byte, 6)
		_, err = file.ReadAt(data, offset-1)
		require.NoError(t, err)
		require.Equal(t, "\x00data\x00", string(data))
	})
}

func TestTrashVersionOutlastsItsFileAndEndsWithItsEntry(t *testing.T) {
	runVersionTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", generateData(10*format.BlockSize))
		f.saveInPlace("/brief", "second")
		f.saveInPlace("/brief", "third")
		f.removePaths("/brief")
		require.NoError(t, f.PurgeTrash(t.Context(), f.findID("/brief")))
		require.EqualValues(t, 11+1, f.countReferencedBlocks())
		require.EqualValues(t, (11+1)*format.BlockSize, f.getStatus().StoredBytes)
		f.restorePath("/brief", "")
		requireContents(t, f.Volume, "/brief", "second")
		f.removePaths("/brief")
		require.NoError(t, f.EmptyTrash(t.Context()))
		require.Zero(t, f.countReferencedBlocks())
	})
}

func TestTrashVersionOfReplacedFileIsRefused(t *testing.T) {
	runVersionTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", generateData(10*format.BlockSize))
		original := requireStat(t, f.Volume, "/brief")
		require.NoError(t, f.Rename(t.Context(), "/brief", "/moved"))
		f.putFile("/brief", "another file")
		require.ErrorIs(t, addTrashVersion(t, f.Volume, original), content.ErrNameChanged)
		require.Empty(t, f.listEntries())
		require.NoError(t, f.WriteFile(t.Context(), "/moved", nil, 0))
		require.EqualValues(t, 2, f.countReferencedBlocks(), "the pin has ended")
	})
}

func TestTrashVersionOfCrashedClientEnds(t *testing.T) {
	var onChange atomic.Pointer[func()]
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if _, isChange := request.(*wire.ChangeNamespaceRequest); isChange && onChange.Load() != nil {
			(*onChange.Load())()
		}
	}
	runVersionTest(t, simcluster.Options{Observe: observe}, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", generateData(10*format.BlockSize))
		saver := openSimulatedVolume(t, f.cluster, "saver")
		onChange.Store(new(func() {
			f.cluster.Net.Isolate("saver")
			time.Sleep(time.Minute) // The request arrives after the session has ended.
		}))
		require.Error(t, addTrashVersion(t, saver, requireStat(t, saver, "/brief")))
		require.NoError(t, f.WriteFile(t.Context(), "/brief", nil, 0))
		require.EqualValues(t, 1, f.countReferencedBlocks())
		require.Empty(t, f.listEntries())
	})
}

func TestTrashVersionIncludesWriteThatPrecedesOverwrite(t *testing.T) {
	var beforeOverwrite atomic.Pointer[func()]
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if commit, isCommit := request.(*wire.CommitRequest); isCommit && len(commit.TrashVersion) > 0 && beforeOverwrite.Load() != nil {
			(*beforeOverwrite.Load())()
		}
	}
	runVersionTest(t, simcluster.Options{Observe: observe}, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", "original")
		other, resumed := openSimulatedVolume(t, f.cluster, "other"), make(chan struct{})
		beforeOverwrite.Store(new(func() { <-resumed }))
		result := startCall(func() error { return f.OverwriteFile(t.Context(), "/brief", []byte("last")) })
		time.Sleep(100 * time.Millisecond)
		beforeOverwrite.Store(nil)
		err := other.OverwriteFile(t.Context(), "/brief", []byte("concurrent"))
		close(resumed)
		require.NoError(t, errors.Join(err, <-result))
		requireContents(t, f.Volume, "/brief", "last")
		require.EqualValues(t, 3, f.countReferencedBlocks())
		for index, expected := range []string{"original", "concurrent"} {
			restoration := f.restorePath("/brief", fmt.Sprint("/restored", index))
			requireContents(t, f.Volume, restoration.Path, expected)
		}
		require.EqualValues(t, 3, f.countReferencedBlocks())
	})
}

func TestTrashVersionIsOmitted(t *testing.T) {
	for _, level := range []uint32{format.FeatureLevel3, 0} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			runVersionTest(t, simcluster.Options{FeatureLevel: level}, func(t *testing.T, f trashFixture) {
				if level == 0 { // The current one.
					f.changePolicy(func(policy *vfs.TrashPolicy) { policy.Retention = 0 })
				}
				f.putFile("/brief", "old")
				f.saveInPlace("/brief", "new")
				require.Empty(t, f.listEntries())
			})
		})
	}
}

func TestTrashVersionNeedsNoQuota(t *testing.T) {
	runVersionTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		original, edited := generateData(40*format.BlockSize), strings.Repeat("y", 80*format.BlockSize)
		f.putFile("/brief", original)
		f.setQuota(81)
		f.saveInPlace("/brief", edited)
		f.saveInPlace("/brief", strings.ToUpper(edited))
		requireContents(t, f.Volume, "/brief", strings.ToUpper(edited))
		entries := f.listEntries()
		require.Len(t, entries, 2)

		_, err := f.RestoreTrash(t.Context(), entries[1].ID, "/restored")
		require.ErrorIs(t, err, errcode.NoSpace)
		f.setQuota(81 + 41)
		_, err = f.RestoreTrash(t.Context(), entries[1].ID, "/restored")
		require.NoError(t, err)
		requireContents(t, f.Volume, "/restored", original)
	})
}

func TestTrashVersionNeedsNoStorageServer(t *testing.T) {
	runVersionTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", "old")
		original, startTime := requireStat(t, f.Volume, "/brief"), time.Now()
		for _, node := range f.cluster.Storage {
			f.cluster.Net.Pause(node.Name)
			defer f.cluster.Net.Resume(node.Name)
		}
		require.NoError(t, addTrashVersion(t, f.Volume, original))
		require.Less(t, time.Since(startTime), time.Second)
		require.Equal(t, []string{"/brief"}, f.listPaths())
	})
}

func TestTrashVersionDoesNotPreventOverwriteOfDamagedFile(t *testing.T) {
	runVersionTest(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", "lost")
		loseAllBlocks(f.cluster)
		f = newTrashFixture(t, f.cluster, f.cluster.Dial("uncached", nil), simcluster.VolumeName)
		f.saveInPlace("/brief", "new")
		requireContents(t, f.Volume, "/brief", "new")
		_, err := f.RestoreTrash(t.Context(), f.findID("/brief"), "/restored")
		require.ErrorIs(t, err, errcode.DataMissing)
	})
}

func TestVersionsMergesTrashVersionWithSnapshot(t *testing.T) {
	runVersionTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", "first")
		require.NoError(t, f.CreateSnapshot(t.Context(), "before"))
		f.saveInPlace("/brief", "second")
		require.NoError(t, f.CreateSnapshot(t.Context(), "after"))
		versions, err := f.ListVersions(t.Context(), "/brief")
		require.NoError(t, err)
		require.Len(t, versions, 2)
		require.Equal(t, vfs.Version{SnapshotNames: []string{"before"}, TrashID: f.findID("/brief"), ModifyTime: versions[1].ModifyTime, Size: 5}, *versions[1])

		require.NoError(t, f.EmptyTrash(t.Context()))
		require.EqualValues(t, 2, f.countReferencedBlocks())
		require.NoError(t, f.DeleteSnapshot(t.Context(), "before"))
		require.EqualValues(t, 1, f.countReferencedBlocks())
	})
}

func TestRekeyReplacesTrashVersionsByCopies(t *testing.T) {
	runVersionTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		createContents := func(index int) string { return strings.Repeat(fmt.Sprint(index), 9*format.BlockSize+1) }
		f.putFile("/brief", createContents(0))
		f.setQuota(10) // It has no room for a copy.
		f.saveInPlace("/brief", createContents(1))
		f.rotateKey()
		f.saveInPlace("/brief", createContents(2))
		f.saveInPlace("/brief", createContents(3))
		entries := f.listEntries()
		var progress namespace.RekeyProgress
		_, err := f.tree.Rekey(t.Context(), &progress)
		require.NoError(t, err)
		require.EqualValues(t, 2*10, progress.BlockCount.Load())
		require.Equal(t, entries, f.listEntries())
		require.EqualValues(t, 4*10, f.countReferencedBlocks(), "the blocks under the retired key are gone")

		f.setQuota(0)
		for index, entry := range entries {
			result, err := f.RestoreTrash(t.Context(), entry.ID, fmt.Sprint("/restored", index))
			require.NoError(t, err)
			requireContents(t, f.Volume, result.Path, createContents(2-index))
		}
	})
}

func TestTrashVersionThatSpansRekeyHasNoRetiredBlocks(t *testing.T) {
	var beforeCreation atomic.Pointer[func()]
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if change, isChange := request.(*wire.ChangeNamespaceRequest); isChange && len(change.GetCreate().GetVersionOf()) > 0 && beforeCreation.Load() != nil {
			(*beforeCreation.Load())()
		}
	}
	runVersionTest(t, simcluster.Options{Observe: observe}, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", "text")
		saver, resumed := openSimulatedVolume(t, f.cluster, "saver"), make(chan struct{})
		resume, expected := sync.OnceFunc(func() { close(resumed) }), requireStat(t, saver, "/brief")
		defer resume()
		beforeCreation.Store(new(func() { <-resumed }))
		result := startCall(func() error { return addTrashVersion(t, saver, expected) })
		time.Sleep(100 * time.Millisecond)
		f.rotateKey()
		_, err := f.tree.Rekey(t.Context(), new(namespace.RekeyProgress))
		resume()
		require.NoError(t, errors.Join(err, <-result))
		require.Len(t, f.listEntries(), 1)
		require.EqualValues(t, 1, f.countReferencedBlocks(), "the version shares the resealed block")
	})
}

func TestTrashKeepsNewestVersionsOfFile(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runVersionTest(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, f trashFixture) {
		f.putFile("/other", "old")
		f.saveInPlace("/other", "new")
		f.putFile("/status", "0")
		for index := range wire.MaxTrashVersions + 2 {
			f.saveInPlace("/status", fmt.Sprint(index+1))
		}
		entries := f.listEntries()
		require.Len(t, entries, 1+wire.MaxTrashVersions)
		require.EqualValues(t, 2+len(entries), f.countReferencedBlocks())
		_, err := f.RestoreTrash(t.Context(), entries[wire.MaxTrashVersions-1].ID, "/oldest")
		require.NoError(t, err)
		requireContents(t, f.Volume, "/oldest", "2")
	})
}

func TestPurgeOfVolumeEndsTrashVersions(t *testing.T) {
	runVersionTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", "first")
		f.saveInPlace("/brief", "second")
		require.NoError(t, f.CreateSnapshot(t.Context(), "between"))
		f.saveInPlace("/brief", "third")
		require.NoError(t, f.client.DeleteVolume(t.Context(), simcluster.VolumeName))
		require.NoError(t, f.client.PurgeVolume(t.Context(), simcluster.VolumeName))
		require.Zero(t, f.countReferencedBlocks())
	})
}

func TestRepeatedRefusalOfSaveKeepsNoPinAndReplacesPurgedVersion(t *testing.T) {
	runVersionTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		f.putFile("/brief", "old")
		f.setQuota(1)
		for range 2 {
			for range 3 {
				require.ErrorIs(t, f.OverwriteFile(t.Context(), "/brief", make([]byte, format.BlockSize)), errcode.NoSpace)
			}
			require.Len(t, f.listEntries(), 1)
			require.NoError(t, f.EmptyTrash(t.Context()))
		}
		require.NoError(t, f.WriteFile(t.Context(), "/brief", []byte("new"), 0))
		require.EqualValues(t, 1, f.countReferencedBlocks())
	})
}
