package pki_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

var testPeer = rpc.Peer{Role: rpc.RoleStorage, Name: "storage-1"}

type paths struct{ authority, authorityKey, certificate, key string }

// saveCluster saves a new authority, and credentials that the reloaded authority has issued.
func saveCluster(t testing.TB) paths {
	directory := t.TempDir()
	p := paths{filepath.Join(directory, "ca.pem"), filepath.Join(directory, "ca.key"), filepath.Join(directory, "node.pem"), filepath.Join(directory, "node.key")}
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	require.NoError(t, authority.Save(p.authority, p.authorityKey))
	authority, err = pki.LoadAuthority(p.authority, p.authorityKey)
	require.NoError(t, err)
	credentials, err := authority.Issue(testPeer)
	require.NoError(t, err)
	require.NoError(t, credentials.Save(p.authority, p.certificate, p.key))
	return p
}

func readFile(t testing.TB, path string) []byte {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return text
}

func TestCredentialsSurviveWindowsTextEncoding(t *testing.T) {
	p := saveCluster(t)
	for _, path := range []string{p.authority, p.certificate, p.key} {
		text := "\ufeff" + strings.ReplaceAll(string(readFile(t, path)), "\n", "\r\n") + "\r\n"
		if path == p.certificate { // As Windows PowerShell's > writes it.
			text, _ = unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(text)
		}
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	}
	credentials, err := pki.LoadCredentials(p.authority, p.certificate, p.key)
	require.NoError(t, err)
	require.Equal(t, testPeer, credentials.Peer)
}

func TestKeyFileIsPrivateAndNeverReplaced(t *testing.T) {
	p := saveCluster(t)
	if info, err := os.Stat(p.authorityKey); runtime.GOOS != "windows" {
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
	}
	original := readFile(t, p.authorityKey)
	other, err := pki.NewAuthority()
	require.NoError(t, err)
	require.ErrorIs(t, other.Save(p.authority, p.authorityKey), errcode.Exists)
	require.Equal(t, original, readFile(t, p.authorityKey))
}

func TestMismatchedFilesAreNamed(t *testing.T) {
	p, other := saveCluster(t), saveCluster(t)
	for name, c := range map[string]struct{ authority, certificate, key, named string }{
		"foreign authority": {other.authority, p.certificate, p.key, other.authority},
		"foreign key":       {p.authority, p.certificate, other.key, other.key},
		"swapped paths":     {p.authority, p.key, p.certificate, p.key},
		"authority as node": {p.authority, p.authority, p.authorityKey, p.authority},
	} {
		_, err := pki.LoadCredentials(c.authority, c.certificate, c.key)
		require.ErrorIs(t, err, errcode.InvalidArgument, name)
		require.ErrorContains(t, err, c.named, name)
	}
	_, err := pki.LoadAuthority(p.certificate, p.key)
	require.ErrorIs(t, err, errcode.InvalidArgument)
}

func TestExpiredCertificateIsRefusedOnLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := saveCluster(t)
		time.Sleep(11 * 365 * 24 * time.Hour)
		_, err := pki.LoadCredentials(p.authority, p.certificate, p.key)
		require.ErrorContains(t, err, "expired")
	})
}

func TestIssueRefusesInvalidIdentity(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	for _, peer := range []rpc.Peer{{Name: "no role"}, {Role: rpc.RoleMeta}, {Role: rpc.RoleMeta, Name: strings.Repeat("x", 65)}} {
		_, err := authority.Issue(peer)
		require.ErrorIs(t, err, errcode.InvalidArgument, "%+v", peer)
	}
}

// FuzzLoadCredentials checks that no change to a certificate file yields another identity.
func FuzzLoadCredentials(f *testing.F) {
	p := saveCluster(f)
	certificate := readFile(f, p.certificate)
	f.Add(uint16(0), []byte{})
	f.Add(uint16(200), []byte("AAAA"))
	f.Fuzz(func(t *testing.T, offset uint16, patch []byte) {
		text := bytes.Clone(certificate)
		copy(text[int(offset)%len(text):], patch)
		require.NoError(t, os.WriteFile(p.certificate, text, 0o600))
		credentials, err := pki.LoadCredentials(p.authority, p.certificate, p.key)
		if errors.Is(err, errcode.Unavailable) { // The patch has moved the start of the validity.
			require.ErrorContains(t, err, "not yet valid")
			return
		} else if err != nil {
			require.ErrorIs(t, err, errcode.InvalidArgument)
			return
		}
		require.Equal(t, testPeer, credentials.Peer)
	})
}
