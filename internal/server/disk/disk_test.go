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

// scramblingFS modifies the argument of Write, as vfs.File allows, and as vfs.MemFS does under the race detector.
type scramblingFS struct{ vfs.FS }

type scramblingFile struct{ vfs.File }

func (f scramblingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return scramblingFile{file}, err
}

func (f scramblingFile) Write(data []byte) (int, error) {
	defer clear(data)
	return f.File.Write(data)
}

func TestWriteFileDoesNotModifyContent(t *testing.T) {
	content := []byte("content")
	require.NoError(t, WriteFile(scramblingFS{vfs.NewMem()}, "/", "file", content))
	require.Equal(t, "content", string(content))
}
