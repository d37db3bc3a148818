package backup_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

func TestMergedIncrementsEqualTheirSnapshot(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		createSnapshot := func(name string) {
			_, err := f.CreateSnapshot(f.ctx, name)
			require.NoError(t, err)
		}
		directory := f.create(format.RootID, "directory", namespace.NewInode{Mode: fs.ModeDir})
		large := f.create(format.RootID, "large", namespace.NewInode{Data: f.newData(12 << 20)})
		for index := range 80 {
			f.create(directory, fmt.Sprint(index), namespace.NewInode{Data: f.newData(index)})
		}
		unnamed, handle, err := f.CreateUnlinked(f.ctx, namespace.NewInode{Data: f.newData(9)})
		require.NoError(t, err)
		defer handle.Close()
		createSnapshot("first")

		require.NoError(t, f.WriteAt(f.ctx, large, f.newData(10), 3<<20))
		require.NoError(t, f.Unlink(f.ctx, directory, "1"))
		_, err = f.Link(f.ctx, unnamed.ID, directory, "named", false)
		require.NoError(t, err)
		createSnapshot("second")

		require.NoError(t, f.Truncate(f.ctx, large, 5<<20))
		require.NoError(t, f.Truncate(f.ctx, large, 10<<20))
		require.NoError(t, f.Rename(f.ctx, directory, "2", format.RootID, "moved", 0))
		createSnapshot("third")
		expected := f.readTree(f.Volume)

		require.NoError(t, f.Unlink(f.ctx, format.RootID, "large"))
		for index := range 80 {
			f.create(directory, fmt.Sprint("later", index), namespace.NewInode{})
		}
		time.Sleep(10 * time.Second)

		operator := dialWithoutKeys(f.source, "backup")
		writeSnapshot := func(name, baseName string) []byte {
			var output bytes.Buffer
			_, err := backup.WriteSnapshot(f.ctx, operator, volumeName, name, baseName, &output)
			require.NoError(t, err)
			return output.Bytes()
		}
		full, increments := writeSnapshot("first", ""), [][]byte{writeSnapshot("second", "first"), writeSnapshot("third", "second")}
		_, err = backup.Merge(bytes.NewReader(full), bytes.NewReader(increments[1]), io.Discard)
		require.ErrorIs(t, err, errcode.InvalidArgument)
		_, err = backup.Restore(f.ctx, dialWithoutKeys(f.target, "early"), bytes.NewReader(increments[0]))
		require.ErrorIs(t, err, errcode.InvalidArgument)
		for _, increment := range increments {
			require.Less(t, len(increment), 3<<20/2)
			var merged bytes.Buffer
			_, err := backup.Merge(bytes.NewReader(full), bytes.NewReader(increment), &merged)
			require.NoError(t, err)
			full = merged.Bytes()
		}
		actual := f.readTree(f.restore(full))
		require.Len(t, actual, len(expected))
		for path, n := range expected {
			n.StoredBlockCount = actual[path].StoredBlockCount // The source counts the blocks of snapshots.
			require.Equal(t, n.Info, actual[path].Info, path)
			require.True(t, bytes.Equal(n.data, actual[path].data), path)
		}
	})
}
