package atomicfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRenameNoReplace(t *testing.T) {
	directory := t.TempDir()
	source, target := filepath.Join(directory, "source"), filepath.Join(directory, "target")
	require.ErrorIs(t, RenameNoReplace(source, target), fs.ErrNotExist)
	require.NoFileExists(t, target)
	require.NoError(t, os.WriteFile(source, []byte("first"), 0o600))
	require.NoError(t, RenameNoReplace(source, target))
	require.NoError(t, os.WriteFile(source, []byte("second"), 0o600))
	require.ErrorIs(t, RenameNoReplace(source, target), fs.ErrExist)
	actual, err := os.ReadFile(target)
	require.NoError(t, err)
	require.Equal(t, "first", string(actual))
}
