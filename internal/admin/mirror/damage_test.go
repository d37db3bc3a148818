package mirror_test

// Files that cannot be copied, and standbys that differ from their primaries.

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// eraseStorage restarts every storage server on an empty disk.
func eraseStorage(c *simcluster.Cluster) {
	for _, node := range c.Storage {
		node.Crash()
		node.Disk = pebblevfs.NewCrashableMem()
	}
	for _, node := range c.Storage {
		node.Start()
	}
	time.Sleep(30 * time.Second)
}

func purgeFile(t *testing.T, volume *vfs.Volume, path string) {
	require.NoError(t, volume.Remove(t.Context(), path))
	entries, err := volume.ListTrash(t.Context())
	require.NoError(t, err)
	require.NoError(t, volume.PurgeTrash(t.Context(), entries[0].ID))
}

func TestUnreadableBlocksStopNoOtherFile(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, volume := t.Context(), p.openDefault(p.east)
		require.NoError(t, volume.WriteFile(ctx, "/damaged", make([]byte, 3*format.BlockSize+1), 0o644))
		require.NoError(t, volume.CreateSnapshot(ctx, "monday"))
		eraseStorage(p.east)
		file, err := volume.OpenFile(ctx, "/damaged", os.O_RDWR, 0)
		require.NoError(t, err)
		rewritten := bytes.Repeat([]byte{1}, format.BlockSize)
		_, err = file.WriteAt(rewritten, format.BlockSize)
		require.NoError(t, err)
		require.NoError(t, volume.WriteFile(ctx, "/intact", []byte("intact"), 0o644))
		p.mirrorOnce(p.east, p.west)
		require.ErrorContains(t, p.trySwitch(p.east, p.west, mirror.Options{}), "is known to have every block")

		p.promote(p.west)
		volume = p.openDefault(p.west)
		data, err := volume.ReadFile(ctx, "/intact")
		require.NoError(t, err)
		require.Equal(t, "intact", string(data))
		_, err = volume.ReadFile(ctx, "/damaged")
		require.ErrorIs(t, err, errcode.DataMissing)
		file, err = volume.OpenFile(ctx, "/damaged", os.O_RDONLY, 0)
		require.NoError(t, err)
		data = make([]byte, format.BlockSize)
		_, err = file.ReadAt(data, format.BlockSize)
		require.NoError(t, err)
		require.Equal(t, rewritten, data)
	})
}

func TestRemovalOfOversizedFileResumesMirror(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, east *simcluster.Cluster) {
		p := &pair{t: t, east: east, west: simcluster.Start(t, simcluster.Options{MetaCount: 1, StorageCount: 3, Primary: east, ConfigureStorage: func(config *storage.Config) {
			config.CapacityBytes = 16 << 20
		}})}
		volume := p.openDefault(east)
		require.NoError(t, volume.WriteFile(t.Context(), "/large", make([]byte, 20<<20), 0o644))
		p.startMirror(east, p.west, mirror.Options{})
		time.Sleep(time.Minute)
		volumes, err := mirror.ListVolumes(t.Context(), p.dialOperator(p.west))
		require.NoError(t, err)
		require.Nil(t, volumes[0].Checkpoint)
		purgeFile(t, volume, "/large")
		require.NoError(t, volume.WriteFile(t.Context(), "/brief", []byte("brief"), 0o644))
		p.waitUntilMirrored(p.west)
		expected := readTree(t, volume)
		p.promote(p.west)
		require.Equal(t, expected, readTree(t, p.openDefault(p.west)))
	})
}

func TestStandbyGetsLostBlocksAgain(t *testing.T) {
	for name, isSwitch := range map[string]bool{"switch": true, "promotion": false} {
		t.Run(name, func(t *testing.T) {
			runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
				expected := p.createEvidence(p.east, "monday")
				p.mirrorOnce(p.east, p.west)
				if eraseStorage(p.west); isSwitch {
					p.switchSites(p.east, p.west)
				} else {
					p.startMirror(p.east, p.west, mirror.Options{})
					time.Sleep(time.Minute)
					p.promote(p.west)
				}
				p.checkBlocks(p.west)
				require.Equal(t, expected, readSnapshot(t, p.openDefault(p.west), "monday"))
			})
		})
	}
}

func TestSwitchRefusesStandbyThatLacksBlocks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		p.createEvidence(p.east, "monday")
		p.mirrorOnce(p.east, p.west)
		eraseStorage(p.east)
		eraseStorage(p.west)
		require.ErrorContains(t, p.trySwitch(p.east, p.west, mirror.Options{}), "is known to have every block")
		require.NoError(t, p.openDefault(p.east).WriteFile(t.Context(), "/not-fenced", nil, 0o644))
	})
}

func TestSwitchRefusesStandbyThatHasMissedChange(t *testing.T) {
	changes := map[string]func(context.Context, *vfs.Volume) error{
		"truncation": func(ctx context.Context, volume *vfs.Volume) error { return volume.Truncate(ctx, "/brief", 0) },
		"removal":    func(ctx context.Context, volume *vfs.Volume) error { return volume.Remove(ctx, "/brief") },
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			var skipsKeys atomic.Bool
			observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
				if listing, ok := request.(*wire.ListChangedKeysRequest); ok && skipsKeys.Load() {
					listing.After = bytes.Repeat([]byte{0xff}, format.IDSize)
				}
			}
			runSmallPair(t, simcluster.Options{Observe: observe}, func(t *testing.T, p *pair) {
				volume := p.openDefault(p.east)
				require.NoError(t, volume.WriteFile(t.Context(), "/brief", []byte("brief"), 0o644))
				p.mirrorOnce(p.east, p.west)
				require.NoError(t, change(t.Context(), volume))
				skipsKeys.Store(true)
				p.mirrorOnce(p.east, p.west)
				skipsKeys.Store(false)
				require.ErrorContains(t, p.trySwitch(p.east, p.west, mirror.Options{}), "the standby's copy differs")

				// A comparison of all files repairs the live volume, but no snapshot that the standby has cut meanwhile.
				require.NoError(t, volume.CreateSnapshot(t.Context(), "monday"))
				require.NoError(t, volume.CreateSnapshot(t.Context(), "tuesday"))
				require.Error(t, p.trySwitch(p.east, p.west, mirror.Options{}))
				require.NoError(t, mirror.Detach(t.Context(), p.dialOperator(p.east)))
				require.NoError(t, volume.CreateSnapshot(t.Context(), "wednesday"))
				err := p.trySwitch(p.east, p.west, mirror.Options{})
				require.ErrorContains(t, err, "the clusters have 2 differences")
				for _, name := range []string{"monday", "tuesday"} {
					require.ErrorContains(t, err, fmt.Sprintf("snapshot %q", name))
					require.NoError(t, volume.DeleteSnapshot(t.Context(), name))
				}
				p.switchSites(p.east, p.west)
			})
		})
	}
}

func TestSwitchRefusesStandbyThatHasMissedRevocation(t *testing.T) {
	var dropsRecords atomic.Bool
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if command, ok := request.(*wire.SiteCommand); ok && command.GetApplyCatalog() != nil && dropsRecords.Load() {
			page := command.GetApplyCatalog()
			page.Records = slices.DeleteFunc(page.Records, (*wire.CatalogRecord).GetIsDeleted)
		}
	}
	runSmallPair(t, simcluster.Options{Observe: observe}, func(t *testing.T, p *pair) {
		administrator := p.dial(p.east)
		_, alice := p.east.AddMember(administrator, simcluster.VolumeName, "alice", wire.Role_WRITER)
		p.mirrorOnce(p.east, p.west)
		require.NoError(t, administrator.Revoke(t.Context(), simcluster.VolumeName, "alice", ""))
		dropsRecords.Store(true)
		p.mirrorOnce(p.east, p.west)
		dropsRecords.Store(false)
		require.ErrorContains(t, p.trySwitch(p.east, p.west, mirror.Options{}), "records of keyrings, roles or people differ")

		require.NoError(t, mirror.Detach(t.Context(), administrator))
		p.switchSites(p.east, p.west)
		require.ErrorIs(t, p.openAs(p.west, alice), errcode.PermissionDenied)
	})
}

func TestChangesDuringComparisonAreNoDifferences(t *testing.T) {
	changes := make(chan func(), 2)
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		catalog, _ := request.(*wire.ReadCatalogRequest)
		export, _ := request.(*wire.ExportRecordsRequest)
		if isSnapshot := export.GetSnapshot() != 0 && !format.IsHiddenSnapshot(export.GetSnapshot()); isSnapshot && len(changes) == 2 || catalog.GetScansMembers() && len(changes) == 1 {
			(<-changes)()
		}
	}
	runSmallPair(t, simcluster.Options{Observe: observe}, func(t *testing.T, p *pair) {
		ctx, administrator, volume := t.Context(), p.dial(p.east), p.openDefault(p.east)
		p.east.AddMember(administrator, simcluster.VolumeName, "alice", wire.Role_WRITER)
		for _, name := range []string{"monday", "tuesday", "wednesday"} {
			p.createEvidence(p.east, name)
		}
		p.mirrorOnce(p.east, p.west)
		changes <- func() {
			assert.NoError(t, volume.DeleteSnapshot(ctx, "wednesday"))
			time.Sleep(time.Second) // The shards drop it.
		}
		changes <- func() { assert.NoError(t, administrator.Revoke(ctx, simcluster.VolumeName, "alice", "")) }
		p.switchSites(p.east, p.west)
		require.Empty(t, changes)
		require.Equal(t, []string{"monday", "tuesday"}, listSnapshotNames(t, p.openDefault(p.west)))
	})
}

func TestFileWithLostCommitsStaysDamaged(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	var nameShard atomic.Uint32
	runWithLaggingShards(t, func(shard uint32) bool { return shard != nameShard.Load() }, func(t *testing.T, p *pair, isolate, loseMajority func()) {
		const fileCount = 24
		ctx, administrator, volume := t.Context(), p.dial(p.east), p.openDefault(p.east)
		stored, err := administrator.FetchVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		nameShard.Store(format.GetVolumeShard(format.VolumeID(stored.Id), administrator.ShardCount()))
		for index := range fileCount {
			require.NoError(t, volume.WriteFile(ctx, fmt.Sprint("/temporary", index), []byte("first half"), 0o644))
		}
		require.NoError(t, volume.CreateSnapshot(ctx, "nightly"))
		isolate()
		for index := range fileCount {
			require.NoError(t, volume.Truncate(ctx, fmt.Sprint("/temporary", index), 5))
			require.NoError(t, volume.Rename(ctx, fmt.Sprint("/temporary", index), fmt.Sprint("/file", index)))
			require.NoError(t, volume.WriteFile(ctx, fmt.Sprint("/file", fileCount+index), []byte("first"), 0o644))
		}
		loseMajority()
		p.switchSites(p.east, p.west)
		p.confirm(p.west, "")
		volume = p.openDefault(p.west)
		damagedCount := 0
		for index := range 2 * fileCount {
			if data, err := volume.ReadFile(ctx, fmt.Sprint("/file", index)); err == nil {
				require.Equal(t, "first", string(data))
			} else {
				require.ErrorIs(t, err, errcode.DataMissing)
				damagedCount++
			}
		}
		require.NotZero(t, damagedCount)
	})
}

func TestTrashReturnsNoBytesThatOtherSiteHasTruncated(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, volume := t.Context(), p.openDefault(p.east)
		for _, path := range []string{"/incoming", "/unrelated"} {
			require.NoError(t, volume.WriteFile(ctx, path, []byte("privileged text"), 0o644))
		}
		require.NoError(t, volume.Link(ctx, "/incoming", "/message"))
		require.NoError(t, volume.Remove(ctx, "/incoming"))
		require.NoError(t, volume.Remove(ctx, "/unrelated"))
		p.switchSites(p.east, p.west)
		volume = p.openDefault(p.west)
		require.NoError(t, volume.Truncate(ctx, "/message", 0))
		require.NoError(t, volume.Remove(ctx, "/message"))
		p.switchSites(p.west, p.east)
		entries, err := p.openDefault(p.east).ListTrash(ctx)
		require.NoError(t, err)
		require.Len(t, entries, 1)
		require.Equal(t, "/unrelated", entries[0].Path)
	})
}

func TestFailbackErasesTrashEntryOfDirectoryThatHasItsNameAgain(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, volume := t.Context(), p.openDefault(p.east)
		require.NoError(t, volume.Mkdir(ctx, "/scratch", 0o755))
		p.mirrorOnce(p.east, p.west)
		require.NoError(t, volume.Remove(ctx, "/scratch"))
		p.promote(p.west)
		p.switchSites(p.west, p.east)
		entries, err := p.openDefault(p.east).ListTrash(ctx)
		require.NoError(t, err)
		require.Empty(t, entries)
	})
}

func TestSwitchContinuesItsPromotion(t *testing.T) {
	var interrupt atomic.Pointer[context.CancelFunc]
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if command, ok := request.(*wire.SiteCommand); ok && command.GetFinishPromotion() != 0 {
			if cancel := interrupt.Swap(nil); cancel != nil {
				command.Command = nil
				(*cancel)()
			}
		}
	}
	runSmallPair(t, simcluster.Options{Observe: observe}, func(t *testing.T, p *pair) {
		p.createEvidence(p.east, "monday")
		expected := readTree(t, p.openDefault(p.east))
		ctx, cancel := context.WithCancel(t.Context())
		interrupt.Store(&cancel)
		_, err := mirror.Switch(ctx, p.dialOperator(p.east), p.dial(p.west), mirror.Options{})
		require.Error(t, err)
		site, err := mirror.GetSite(t.Context(), p.dialOperator(p.west))
		require.NoError(t, err)
		require.Equal(t, wire.Site_PROMOTING, site.Role)
		for range 2 {
			p.switchSites(p.east, p.west)
			require.Equal(t, expected, readTree(t, p.openDefault(p.west)))
		}
	})
}

func TestSwitchAtFeatureLevel3(t *testing.T) {
	runSmallPair(t, simcluster.Options{FeatureLevel: format.FeatureLevel3}, func(t *testing.T, p *pair) {
		p.createEvidence(p.east, "deleted")
		p.mirrorOnce(p.east, p.west)
		require.NoError(t, p.openDefault(p.east).DeleteSnapshot(t.Context(), "deleted"))
		expected := p.createEvidence(p.east, "monday")
		p.switchSites(p.east, p.west)
		require.Equal(t, []string{"monday"}, listSnapshotNames(t, p.openDefault(p.west)))
		require.Equal(t, expected, readSnapshot(t, p.openDefault(p.west), "monday"))
		require.ErrorContains(t, p.trySwitch(p.west, p.east, mirror.Options{}), "a failback needs feature level 4")
	})
}
func TestSwitchCopiesBlocksOfDeletedVolume(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		p.createEvidence(p.east, "monday")
		expected := readSnapshot(t, p.openDefault(p.east), "monday")
		require.NoError(t, p.dial(p.east).DeleteVolume(t.Context(), simcluster.VolumeName))
		p.switchSites(p.east, p.west)
		require.NoError(t, p.dial(p.west).UndeleteVolume(t.Context(), simcluster.VolumeName))
		require.Equal(t, expected, readSnapshot(t, p.openDefault(p.west), "monday"))
	})
}

func TestSwitchReleasesLostBlocksOfFileThatStandbyHasDeleted(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		volume := p.openDefault(p.east)
		require.NoError(t, volume.WriteFile(t.Context(), "/draft", []byte("draft"), 0o644))
		p.mirrorOnce(p.east, p.west)
		purgeFile(t, volume, "/draft")
		time.Sleep(2 * time.Minute) // The primary deletes the file, and the standby does so after the next round.
		p.mirrorOnce(p.east, p.west)
		time.Sleep(2 * time.Minute)
		p.mirrorOnce(p.east, p.west)
		eraseStorage(p.west)
		p.switchSites(p.east, p.west)
		p.checkBlocks(p.west)
	})
}
