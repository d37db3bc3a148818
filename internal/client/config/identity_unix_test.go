//go:build unix

package config

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/keyring"
)

func createTestIdentity(t *testing.T) (string, *keyring.Identity) {
	path := filepath.Join(t.TempDir(), "identity.txt")
	identity, err := CreateIdentity(path, "")
	require.NoError(t, err)
	return path, identity
}

func TestWriteIdentityEncryptsTargetOfSymbolicLink(t *testing.T) {
	target, identity := createTestIdentity(t)
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(target, link+"2"))
	require.NoError(t, os.Symlink("link2", link))
	require.NoError(t, WriteIdentity(link, identity, "secret"))
	text, err := os.ReadFile(target)
	require.NoError(t, err)
	require.Contains(t, string(text), "BEGIN AGE ENCRYPTED FILE")
	_, err = os.Readlink(link)
	require.NoError(t, err)

	require.NoError(t, os.Remove(target))
	require.ErrorIs(t, WriteIdentity(link, identity, ""), fs.ErrNotExist)
}

func TestWriteIdentityRefusesHardLinks(t *testing.T) {
	path, identity := createTestIdentity(t)
	require.NoError(t, os.Link(path, path+"2"))
	require.ErrorContains(t, WriteIdentity(path, identity, "secret"), "2 hard links")
}

func TestWriteIdentityOnlyNarrowsMode(t *testing.T) {
	path, identity := createTestIdentity(t)
	for mode, expected := range map[fs.FileMode]fs.FileMode{0o666: 0o600, 0o400: 0o400} {
		require.NoError(t, os.Chmod(path, mode))
		require.NoError(t, WriteIdentity(path, identity, ""))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, expected, info.Mode())
	}
}
