package backup_test

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func TestRestoredNamesOfEveryEpochAreFound(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		expected := map[string]format.FileID{}
		for _, name := range []string{"first", "second"} {
			expected[name] = f.create(format.RootID, name, namespace.NewInode{Mode: 0o644, Data: f.newData(10)})
			f.source.AddMember(f.member, volumeName, name, wire.Role_READER)
			require.NoError(t, f.member.Revoke(f.ctx, volumeName, name, ""))
		}
		restored := f.restore(f.writeBackup())
		f.requireEqualTrees(restored)
		f.confirmMembers()
		for name, id := range expected {
			_, err := restored.Create(f.ctx, format.RootID, name, namespace.NewInode{Mode: 0o644})
			require.ErrorIs(t, err, errcode.Exists, name)
			info, err := restored.Lookup(f.ctx, format.RootID, name)
			require.NoError(t, err)
			require.Equal(t, id, info.ID)
		}
	})
}

// A device that joined after the backup and was revoked since holds the restored key.
func TestRestoredKeySealsNoNewData(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		file := f.create(format.RootID, "file", namespace.NewInode{Mode: 0o644, Data: f.newData(10)})
		restored, owner := f.restore(f.writeBackup()), f.dialTarget("owner")
		requireReadOnly := func(state string) {
			require.ErrorIs(t, restored.WriteAt(f.ctx, file, []byte("new"), 0), errcode.PermissionDenied, state)
			_, err := restored.Create(f.ctx, format.RootID, "directory", namespace.NewInode{Mode: fs.ModeDir})
			require.ErrorContains(t, err, "rekey --rotate", state)
			f.requireEqualTrees(restored)
		}
		requireReadOnly("restored")
		require.NoError(t, owner.RotateKey(f.ctx, volumeName))
		requireReadOnly("with a key that unconfirmed devices have")
		require.NoError(t, backup.ConfirmMembers(f.ctx, dialWithoutKeys(f.target, "operator"), volumeName, func([]*wire.Approval) error { return nil }))
		requireReadOnly("confirmed without a new key")
		require.NoError(t, owner.RotateKey(f.ctx, volumeName))
		require.NoError(t, restored.WriteAt(f.ctx, file, []byte("new"), 0))
	})
}
