package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
		for name, id := range expected {
			_, err := restored.Create(f.ctx, format.RootID, name, namespace.NewInode{Mode: 0o644})
			require.ErrorIs(t, err, errcode.Exists, name)
			info, err := restored.Lookup(f.ctx, format.RootID, name)
			require.NoError(t, err)
			require.Equal(t, id, info.ID)
		}
	})
}
