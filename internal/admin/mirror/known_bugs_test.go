package mirror_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The keyring of the restored volume has site epoch 1 already, with which the new pair starts again.
func TestConfirmationOfRestoredVolumeGivesUpLostKey(t *testing.T) {
	t.Run("at once", func(t *testing.T) { testConfirmationOfRestoredVolume(t, false) })
	t.Run("after a repeated revocation", func(t *testing.T) { testConfirmationOfRestoredVolume(t, true) })
}

func testConfirmationOfRestoredVolume(t *testing.T, repeatsRevocation bool) {
	heads, otherHeads := t.TempDir(), t.TempDir()
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx := t.Context()
		p.mirrorOnce(p.east, p.west)
		p.promote(p.west)
		var archive bytes.Buffer
		_, err := backup.Write(ctx, p.dial(p.west), backup.Source{VolumeName: simcluster.VolumeName}, &archive)
		require.NoError(t, err)
		north := simcluster.Start(t, simcluster.Options{MetaCount: 1, StorageCount: 3, Primary: p.east, NamePrefix: "north-"})
		south := simcluster.Start(t, simcluster.Options{MetaCount: 1, StorageCount: 3, Primary: p.east, NamePrefix: "south-"})
		_, err = backup.Restore(ctx, p.dial(north), &archive)
		require.NoError(t, err)
		p.confirm(north, heads)
		p.mirrorOnce(north, south)
		require.NoError(t, north.Dial(p.newHost(), func(config *client.Config) { config.Trust.HeadDirectory = heads }).RotateKey(ctx, simcluster.VolumeName))
		_, err = north.Dial(p.newHost(), func(config *client.Config) { config.Trust.HeadDirectory = otherHeads }).OpenVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		_, err = mirror.Promote(ctx, p.dialOperator(south))
		require.NoError(t, err)
		administrator := south.Dial(p.newHost(), func(config *client.Config) { config.Trust.HeadDirectory, config.Trust.Promotion.SiteEpoch = heads, 1 })
		if repeatsRevocation {
			_, err = mirror.ConfirmVolume(ctx, p.dialOperator(south), simcluster.VolumeName)
			require.NoError(t, err)
			_, err = administrator.OpenKeyring(ctx, simcluster.VolumeName) // So does 'mirror confirm' without --yes.
			require.NoError(t, err)
			require.NoError(t, south.Dial(p.newHost(), func(config *client.Config) { config.Trust.HeadDirectory = heads }).RotateKey(ctx, simcluster.VolumeName))
		}
		isWritable, err := mirror.ConfirmVolume(ctx, administrator, simcluster.VolumeName)
		require.NoError(t, err)
		require.True(t, isWritable)
		_, err = south.Dial(p.newHost(), func(config *client.Config) { config.Trust.HeadDirectory = otherHeads }).OpenVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err, "a device that has seen the lost key accepts the confirmation")
	})
}
