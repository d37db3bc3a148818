package mirror_test

// Failbacks that must write backups of damaged volumes.

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// extractBackup copies the backup at path to target in the default volume of c.
func (p *pair) extractBackup(c *simcluster.Cluster, path, target string) error {
	ctx, administrator := p.t.Context(), p.dial(c)
	data, err := os.ReadFile(path)
	require.NoError(p.t, err)
	archive, err := backup.OpenArchive(ctx, administrator, bytes.NewReader(data))
	require.NoError(p.t, err)
	defer archive.Close()
	volume, err := administrator.OpenVolume(ctx, simcluster.VolumeName)
	require.NoError(p.t, err)
	return archive.Extract(ctx, "/", volume, target, false)
}

// requireRestoredAsDamaged restores the backup at path in a new cluster, where each file must have its name as contents, or be damaged.
func (p *pair) requireRestoredAsDamaged(path string) {
	t, ctx := p.t, p.t.Context()
	north := simcluster.Start(t, simcluster.Options{MetaCount: 1, StorageCount: 3, Primary: p.east, NamePrefix: "north-"})
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	_, err = backup.Restore(ctx, p.dial(north), bytes.NewReader(data))
	require.NoError(t, err)
	require.NoError(t, backup.ConfirmMembers(ctx, p.dial(north), simcluster.VolumeName, func([]*wire.Approval) error { return nil }))
	volume, damagedCount := p.openDefault(north), 0
	entries, err := volume.ReadDir(ctx, "/")
	require.NoError(t, err)
	for _, entry := range entries {
		if data, err := volume.ReadFile(ctx, "/"+entry.Name()); errcode.IsDamage(err) {
			damagedCount++
		} else {
			require.Equal(t, entry.Name(), string(data))
		}
	}
	require.Positive(t, damagedCount)
}

func listBackups(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	return paths
}

func TestFailbackBacksUpVolumeWithLostBlocks(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, options := t.Context(), mirror.Options{BackupDirectory: t.TempDir()}
		p.mirrorOnce(p.east, p.west)
		require.NoError(t, p.dial(p.east).CreateVolume(ctx, "matter"))
		volume := p.openVolume(p.dial(p.east), "matter")
		require.NoError(t, volume.WriteFile(ctx, "/damaged", make([]byte, 2*format.BlockSize), 0o644))
		eraseStorage(p.east)
		file, err := volume.OpenFile(ctx, "/damaged", os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("a readable edge block"), 2*format.BlockSize)
		require.NoError(t, err)
		require.NoError(t, volume.WriteFile(ctx, "/intact", []byte("intact"), 0o644))
		p.promote(p.west)
		require.NoError(t, p.trySwitch(p.west, p.east, options))

		paths := listBackups(t, options.BackupDirectory)
		require.Len(t, paths, 1)
		err = p.extractBackup(p.east, paths[0], "/matter")
		require.ErrorIs(t, err, errcode.Corrupt)
		require.ErrorContains(t, err, "/matter/damaged")
		data, err := p.openDefault(p.east).ReadFile(ctx, "/matter/intact")
		require.NoError(t, err)
		require.Equal(t, "intact", string(data))
	})
}

func TestFailbackBacksUpVolumeWithLostCommits(t *testing.T) {
	for name, losesNames := range map[string]bool{"every shard": true, "the shards of contents": false} {
		t.Run(name, func(t *testing.T) {
			var volumeShard uint32
			isLagging := func(shard uint32) bool { return losesNames || shard != volumeShard }
			runWithLaggingShards(t, isLagging, func(t *testing.T, p *pair, isolate, loseMajority func()) {
				ctx, volume, options := t.Context(), p.openDefault(p.east), mirror.Options{BackupDirectory: t.TempDir(), AllowsDifferences: true}
				administrator := p.dial(p.east)
				stored, err := administrator.FetchVolume(ctx, simcluster.VolumeName)
				require.NoError(t, err)
				volumeShard = format.GetVolumeShard(format.VolumeID(stored.Id), administrator.ShardCount())
				p.mirrorOnce(p.east, p.west)
				require.NoError(t, volume.WriteFile(ctx, "/intact", []byte("intact"), 0o644))
				isolate()
				for index := range 8 {
					require.NoError(t, volume.WriteFile(ctx, fmt.Sprint("/lost", index), fmt.Append(nil, "lost", index), 0o644))
				}
				require.NoError(t, volume.CreateSnapshot(ctx, "monday"))
				loseMajority()
				require.NoError(t, backup.ConfirmMembers(ctx, p.dial(p.east), simcluster.VolumeName, func([]*wire.Approval) error { return nil }))
				require.NoError(t, p.dial(p.east).RotateKey(ctx, simcluster.VolumeName))
				p.promote(p.west)
				require.NoError(t, p.trySwitch(p.west, p.east, options))

				paths := listBackups(t, options.BackupDirectory)
				if err := p.extractBackup(p.east, paths[0], "/unmirrored"); losesNames {
					require.NoError(t, err)
					require.Len(t, paths, 1)
				} else {
					require.ErrorIs(t, err, errcode.DataMissing)
					require.ErrorContains(t, err, "/unmirrored/lost")
					require.Len(t, paths, 2)
					p.requireRestoredAsDamaged(paths[0])
				}
				data, err := p.openDefault(p.east).ReadFile(ctx, "/unmirrored/intact")
				require.NoError(t, err)
				require.Equal(t, "intact", string(data))
			})
		})
	}
}
