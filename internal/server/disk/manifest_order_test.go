package disk

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestManifestIsDurableBeforeItsMarker(t *testing.T) {
	memory, markerCount := vfs.NewCrashableMem(), 0
	require.NoError(t, CreateDirectory(memory, "/db"))
	var fileSystem vfs.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, number, isMarker := strings.Cut(op.Path, "."+manifestName); isMarker && op.Kind == errorfs.OpCreate {
			markerCount++
			_, err := memory.CrashClone(vfs.CrashCloneCfg{}).Stat("/db/" + manifestName + number)
			assert.NoError(t, err, op.Path)
		}
		return nil
	}))
	fileSystem = NewManifestGuard().WrapFS(fileSystem, func() bool { return false })
	for range 2 {
		database, err := OpenPebble("/db", NewPebbleOptions(fileSystem, slog.Default(), "test", func(err error) { t.Error(err) }))
		require.NoError(t, err)
		require.NoError(t, database.Close())
	}
	require.Equal(t, 2, markerCount)
}
