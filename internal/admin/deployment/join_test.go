package deployment

import (
	"bytes"
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/process"
)

func createDeployment(t testing.TB) (directory string) {
	directory = t.TempDir()
	_, err := Create(directory, Plan{Meta: []NodePlan{{Address: "a:1"}}, Storage: []NodePlan{{Address: "a:2"}, {Address: "a:3"}, {Address: "a:4"}}})
	require.NoError(t, err)
	return directory
}

func issueBundle(t testing.TB, directory, name string) []byte {
	text, err := IssueBundle(directory, name)
	require.NoError(t, err)
	return text
}

func TestJoin(t *testing.T) {
	source, target := createDeployment(t), filepath.Join(t.TempDir(), "node")
	text, overrides := issueBundle(t, source, "storage-2"), process.Config{MetricsAddress: ":7101"}
	_, authorityKeyPath := getAuthorityPaths(source)
	authorityKey, err := os.ReadFile(authorityKeyPath)
	require.NoError(t, err)
	require.NotContains(t, string(text), string(bytes.Split(authorityKey, []byte("\n"))[1]))

	server, err := Join(target, bytes.NewReader(append([]byte("\ufeff"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))...)), overrides)
	require.NoError(t, err)
	require.Equal(t, []string{"storage-2", "a:3", ":7101", filepath.Join(target, "data")}, []string{server.Name, server.Address, server.MetricsAddress, server.DataDirectory})
	authority, err := os.ReadFile(server.TLS.Authority)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(server.TLS.Authority, append([]byte("\ufeff"), authority...), 0o600))
	_, err = Join(target, bytes.NewReader(text), overrides)
	require.NoError(t, err)
	installed, err := os.ReadFile(server.TLS.Certificate)
	require.NoError(t, err)

	for description, test := range map[string]struct {
		input     []byte
		overrides process.Config
		expected  errcode.Code
	}{
		"another server":  {input: issueBundle(t, source, "storage-1"), expected: errcode.Exists},
		"another cluster": {input: issueBundle(t, createDeployment(t), "storage-2"), expected: errcode.Exists},
		"other settings":  {input: issueBundle(t, source, "storage-2"), overrides: process.Config{Address: "b:1"}, expected: errcode.Exists},
		"another's name":  {input: bytes.ReplaceAll(issueBundle(t, source, "storage-1"), []byte("storage-1"), []byte("storage-2")), expected: errcode.InvalidArgument},
		"truncated":       {input: text[:len(text)/2], expected: errcode.InvalidArgument},
		"empty":           {expected: errcode.InvalidArgument},
		"too large":       {input: make([]byte, 2*maxBundleSize), expected: errcode.TooLarge},
	} {
		_, err := Join(target, bytes.NewReader(test.input), test.overrides)
		require.ErrorIs(t, err, test.expected, description)
		current, err := os.ReadFile(server.TLS.Certificate)
		require.NoError(t, err)
		require.Equal(t, installed, current, description)
	}
}

func TestRenewalAppliesToNewConnections(t *testing.T) {
	directory := createDeployment(t)
	server, err := process.LoadConfig(filepath.Join(GetNodeDirectory(directory, "meta-1"), ServerConfigName))
	require.NoError(t, err)
	source, err := server.OpenCredentials()
	require.NoError(t, err)
	listener, err := source.GetNetwork().Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	getServedCertificate := func() []byte {
		go func() {
			if conn, err := listener.Accept(); err == nil {
				_, _ = conn.Handshake(t.Context())
				conn.Close()
			}
		}()
		conn, err := tls.Dial("tcp", listener.Address(), source.GetCredentials().TLSConfig())
		require.NoError(t, err)
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0].Raw
	}
	original := getServedCertificate()

	require.NoError(t, os.WriteFile(server.TLS.Key, []byte("damaged"), 0o600))
	require.ErrorIs(t, source.Reload(), errcode.InvalidArgument)
	require.Equal(t, original, getServedCertificate())

	_, err = Join(GetNodeDirectory(directory, "meta-1"), bytes.NewReader(issueBundle(t, directory, "meta-1")), process.Config{})
	require.NoError(t, err)
	require.NoError(t, source.Reload())
	require.NotEqual(t, original, getServedCertificate())
}
