package deployment

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/process"
)

// FuzzLoadServer checks that a file that loads has the same meaning once it is written again.
func FuzzLoadServer(f *testing.F) {
	directory := createDeployment(f)
	for _, name := range []string{"meta-1", "storage-1"} {
		text, err := os.ReadFile(filepath.Join(directory, "nodes", name, "server.toml"))
		require.NoError(f, err)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		path := filepath.Join(t.TempDir(), "server.toml")
		require.NoError(t, os.WriteFile(path, text, 0o600))
		if loaded, err := process.LoadConfig(path); err == nil {
			require.NoError(t, loaded.Write(path))
			reloaded, err := process.LoadConfig(path)
			require.NoError(t, err)
			require.Equal(t, loaded, reloaded)
		}
	})
}

// FuzzReadBundle checks that no input leaves a file, which could hold a key.
func FuzzReadBundle(f *testing.F) {
	f.Add(issueBundle(f, createDeployment(f), "storage-1"))
	f.Fuzz(func(t *testing.T, text []byte) {
		directory := t.TempDir()
		_, _ = readBundle(directory, bytes.NewReader(text))
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries)
	})
}
