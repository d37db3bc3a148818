package backup_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestFinishedRestoreCanBeRepeatedUntilItsConfirmation(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		stream, otherStream, operator := f.writeBackup(), f.writeBackup(), dialWithoutKeys(f.target, "repeater")
		expected, err := backup.Restore(f.ctx, operator, bytes.NewReader(stream))
		require.NoError(t, err)
		actual, err := backup.Restore(f.ctx, operator, bytes.NewReader(stream))
		require.NoError(t, err)
		expected.WasRestored = true
		require.Equal(t, expected, actual)
		_, err = backup.Restore(f.ctx, operator, bytes.NewReader(otherStream))
		require.ErrorIs(t, err, errcode.Exists)

		require.NoError(t, backup.ConfirmMembers(f.ctx, dialWithoutKeys(f.target, "confirmer"), volumeName, func([]*wire.Approval) error { return nil }))
		_, err = backup.Restore(f.ctx, operator, bytes.NewReader(stream))
		require.ErrorIs(t, err, errcode.Exists, "members may have changed the volume")
	})
}
