package disk

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFileInNewDirectorySurvivesCrash(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	require.NoError(t, fileSystem.MkdirAll("/unsynced", 0o700))
	require.NoError(t, CreateDirectory(fileSystem, "/unsynced/parent/child"))
	for _, expected := range []string{"created", "replaced"} {
		require.NoError(t, WriteFile(fileSystem, "/unsynced/parent/child", "file", []byte(expected)))
		file, err := fileSystem.CrashClone(vfs.CrashCloneCfg{}).Open("/unsynced/parent/child/file")
		require.NoError(t, err)
		actual, err := io.ReadAll(file)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}
