package config

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestInvitationAsPeopleSaveIt(t *testing.T) {
	expected := &wire.InvitationSecret{Version: format.Version, Seed: bytes.Repeat([]byte{1}, 32), RootKey: bytes.Repeat([]byte{2}, 32), MemberName: "alice"}
	word, err := keyring.FormatInvitation(expected)
	require.NoError(t, err)
	wrap := func(separator string) string {
		return string(bytes.Join(slices.Collect(slices.Chunk([]byte(word), 13)), []byte(separator)))
	}
	variants := listEditorVariants(t, word+"\n")
	variants["wrapped"] = wrap("\r\n")
	variants["in a reply"] = "Hello,\n\n> > " + wrap("\n> > ") + "\n\nRegards"
	variants["with invisible breaks"] = wrap("\u200b\u00ad\u00a0")
	variants["capitalized and quoted"] = "\u201c" + strings.ToUpper(word) + "\u201d."
	variants["quoted again below"] = word + "\n\n> " + word
	for name, text := range variants {
		actual, err := ReadInvitation(strings.NewReader(text))
		require.NoError(t, err, name)
		require.True(t, proto.Equal(expected, actual), name)
	}

	expected.MemberName = "bob"
	other, err := keyring.FormatInvitation(expected)
	require.NoError(t, err)
	for cause, text := range map[string]string{
		"has no invitation": "",
		"truncated":         word[:len(word)-10],
		"checksum":          word[:40] + word[48:],
		"several different": word + "\n" + other,
		"larger than":       strings.Repeat(word, 1<<14),
	} {
		_, err := ReadInvitation(strings.NewReader(text))
		require.ErrorContains(t, err, cause)
	}
}

func TestProtectedIdentitySurvivesAnEditor(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	path, passphrasePath := filepath.Join(t.TempDir(), "identity.txt"), filepath.Join(t.TempDir(), "passphrase")
	expected, err := CreateIdentity(path, "correct horse")
	require.NoError(t, err)
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte("\ufeff\r\n"+strings.ReplaceAll(string(text), "\n", "\r\n\r\n")), 0o600))

	t.Setenv(PassphraseVariable, passphrasePath)
	_, err = CreateIdentity(path, "")
	require.ErrorIs(t, err, os.ErrNotExist, "a missing passphrase file must not replace the identity")
	require.NoError(t, os.WriteFile(passphrasePath, []byte("\ufeffcorrect horse\r\n"), 0o600))
	actual, err := LoadIdentity(path)
	require.NoError(t, err)
	require.Equal(t, expected.Fingerprint(), actual.Fingerprint())
}
