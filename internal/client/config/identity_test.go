package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestNewPassphraseMustBeText(t *testing.T) {
	path := filepath.Join(t.TempDir(), "passphrase")
	for _, text := range []string{"pä", "\ufeffpä\r\n", "pä\r", "\xff\xfep\x00\xe4\x00\r\x00\n\x00"} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		passphrase, err := ReadNewPassphrase(path)
		require.NoError(t, err)
		require.Equal(t, "pä", passphrase)
	}
	for encoding, text := range map[string]string{
		"Latin-1":                          "p\xe4\n",
		"Latin-1 after a byte order mark":  "\ufeffp\xe4\n",
		"UTF-16 without a byte order mark": "p\x00a\x00\n\x00",
		"UTF-32":                           "\xff\xfe\x00\x00p\x00\x00\x00",
	} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := ReadNewPassphrase(path)
		require.ErrorIs(t, err, errcode.InvalidArgument, encoding)
		require.ErrorContains(t, err, "UTF-8", encoding)
	}
}

// The first release accepted any bytes as a passphrase.
func TestExistingPassphraseNeedNotBeText(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	directory := t.TempDir()
	path, passphrasePath := filepath.Join(directory, "identity.txt"), filepath.Join(directory, "passphrase")
	_, err := CreateIdentity(path, "p\xe4")
	require.NoError(t, err)
	t.Setenv(PassphraseVariable, passphrasePath)
	require.NoError(t, os.WriteFile(passphrasePath, []byte("p\xe4\n"), 0o600))
	_, err = LoadIdentity(path)
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(passphrasePath, []byte("p\xf6\n"), 0o600))
	_, err = LoadIdentity(path)
	require.ErrorIs(t, err, errcode.PermissionDenied)
	require.ErrorContains(t, err, "UTF-8")
}
