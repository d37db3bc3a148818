package config

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/configfile"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

var sample = `meta_addresses = ["meta1:7000", "meta2:7000"]
timeout = "5s"
[keys]
identity = "secret/identity.txt"
root_key = "ed25519:` + strings.Repeat("ab", 32) + `"
[tls]
authority = "ca.pem"
certificate = "client.pem"
key = "client-key.pem"
`

func loadText(t *testing.T, directory, text string) (*File, error) {
	t.Helper()
	path := filepath.Join(directory, "client.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Load(path)
}

// listEditorVariants returns text as different editors save it.
func listEditorVariants(t *testing.T, text string) map[string]string {
	crlf := strings.ReplaceAll(text, "\n", "\r\n")
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlf)
	require.NoError(t, err)
	return map[string]string{
		"CRLF":             crlf,
		"byte order mark":  "\ufeff" + crlf,
		"UTF-16":           utf16,
		"blank lines":      "\n" + strings.ReplaceAll(text, "\n", "\n \t\n\n"),
		"no final newline": strings.TrimSpace(text),
	}
}

func TestLoadResolvesPathsAndDefaults(t *testing.T) {
	directory := t.TempDir()
	file, err := loadText(t, directory, sample)
	require.NoError(t, err)
	require.Equal(t, []string{"meta1:7000", "meta2:7000"}, file.MetaAddresses)
	require.Equal(t, DefaultVolume, file.Volume)
	require.Equal(t, 5*time.Second, file.Timeout.Duration)
	require.Equal(t, filepath.Join(directory, "secret", "identity.txt"), file.Keys.Identity)
	require.Equal(t, filepath.Join(directory, "keyring-heads"), file.Keys.HeadDirectory)
	require.Empty(t, file.Keys.RecoveryRecipient)

	t.Setenv(EnvironmentVariable, filepath.Join(directory, "client.toml"))
	fromEnvironment, err := Load("")
	require.NoError(t, err)
	require.Equal(t, file, fromEnvironment)
	_, err = Load(filepath.Join(directory, "missing.toml"))
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestEditorVariantsLoadIdentically(t *testing.T) {
	directory := t.TempDir()
	expected, err := loadText(t, directory, sample)
	require.NoError(t, err)
	for name, text := range listEditorVariants(t, sample) {
		actual, err := loadText(t, directory, text)
		require.NoError(t, err, name)
		require.Equal(t, expected, actual, name)
	}

	keys, err := CreateKeys(directory)
	require.NoError(t, err)
	expectedIdentity, expectedTrust, err := keys.Load()
	require.NoError(t, err)
	for path, text := range map[string]string{
		keys.Identity:          string(expectedIdentity.Marshal()),
		keys.RecoveryRecipient: expectedTrust.Recovery.String() + "\n",
	} {
		for name, variant := range listEditorVariants(t, text) {
			require.NoError(t, os.WriteFile(path, []byte(variant), 0o600))
			identity, trust, err := keys.Load()
			require.NoError(t, err, name)
			require.Equal(t, expectedIdentity.VerifyingKey(), identity.VerifyingKey(), name)
			require.Equal(t, expectedTrust.Recovery.String(), trust.Recovery.String(), name)
		}
	}
}

func TestLoadNamesTheCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"timeout", "timeuot", `line 2: unknown key "timeuot"`},
		{"authority", "ca", `line 7: unknown key "tls.ca"`},
		{`"5s"`, `"5"`, "missing unit"},
		{`"5s"`, `5`, "missing unit"},
		{`timeout = "5s"`, "version = 2", "version is 2, expected 1"},
		{`timeout = "5s"`, "version = 2\nnewer_key = 1", "version is 2, expected 1"},
		{`timeout = "5s"`, "cache_bytes = -1", "cache_bytes is -1"},
		{"meta2:7000", "meta2", `meta_addresses has "meta2", expected host:port`},
		{`"meta1:7000", "meta2:7000"`, "", "meta_addresses is missing"},
		{"ed25519:ab", "ed25519:", "keys.root_key"},
		{"client.pem", "", "tls.certificate is missing"},
		{"[tls]", "[tls", "line 6"},
		{"timeout", "timeout\u00a0", "line 2, column 8: unexpected character U+00A0"},
	} {
		_, err := loadText(t, t.TempDir(), strings.Replace(sample, test.old, test.replacement, 1))
		require.ErrorIs(t, err, errcode.InvalidArgument, test.expected)
		require.ErrorContains(t, err, test.expected)
	}
	_, err := loadText(t, t.TempDir(), strings.Repeat("#", configfile.MaxSize+1))
	require.ErrorIs(t, err, errcode.TooLarge)
}

func TestWrittenDirectoryCanBeMoved(t *testing.T) {
	original, moved := filepath.Join(t.TempDir(), "original"), filepath.Join(t.TempDir(), "moved")
	file, err := loadText(t, t.TempDir(), sample)
	require.NoError(t, err)
	file.Timeout = configfile.Duration{}
	file.Keys, err = CreateKeys(original)
	require.NoError(t, err)
	require.NoError(t, file.Write(filepath.Join(original, "client.toml")))
	require.NoError(t, os.Rename(original, moved))

	loaded, err := Load(filepath.Join(moved, "client.toml"))
	require.NoError(t, err)
	identity, trust, err := loaded.Keys.Load()
	require.NoError(t, err)
	require.Equal(t, file.Keys.RootKey, trust.Root.String())
	_, err = keyring.Create("volume", identity, trust)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(moved, "keyring-heads"), trust.HeadDirectory)
}

func TestCreateKeysKeepsExistingIdentity(t *testing.T) {
	directory := t.TempDir()
	keys, err := CreateKeys(directory)
	require.NoError(t, err)
	_, err = CreateKeys(directory)
	require.ErrorIs(t, err, fs.ErrExist)
	identity, trust, err := keys.Load()
	require.NoError(t, err)
	_, err = keyring.Create("volume", identity, trust)
	require.NoError(t, err, "the identity is the one that the root key approved")
}

func FuzzLoad(f *testing.F) {
	f.Add([]byte(sample))
	f.Fuzz(func(t *testing.T, text []byte) {
		file, err := loadText(t, t.TempDir(), string(text))
		if err != nil {
			return
		}
		path := filepath.Join(t.TempDir(), "client.toml")
		require.NoError(t, file.Write(path))
		loaded, err := Load(path)
		require.NoError(t, err)
		require.Equal(t, file.MetaAddresses, loaded.MetaAddresses)
		require.Equal(t, file.Timeout, loaded.Timeout)
	})
}
