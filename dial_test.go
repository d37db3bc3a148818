package blindfs_test

import (
	"bytes"
	"crypto/rand"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/config"
)

func TestDialConnectsFromValues(t *testing.T) {
	file, err := config.Load("")
	require.NoError(t, err)
	identity, err := os.ReadFile(file.Keys.Identity)
	require.NoError(t, err)
	ctx, values := t.Context(), blindfs.Config{
		MetaAddresses: file.MetaAddresses, RootKey: file.Keys.RootKey, HeadDirectory: t.TempDir(), Volume: "test-" + rand.Text(),
		Identity:      append([]byte("\ufeff"), bytes.ReplaceAll(identity, []byte("\n"), []byte("\r\n"))...),
		AuthorityPath: file.TLS.Authority, CertificatePath: file.TLS.Certificate, KeyPath: file.TLS.Key,
		RecoveryRecipientPath: file.Keys.RecoveryRecipient, CreatorApproval: file.Keys.CreatorApproval,
	}
	client, err := blindfs.Dial(ctx, values)
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.CreateVolume(ctx, values.Volume))
	volume, err := client.Volume(ctx, "")
	require.NoError(t, err)
	require.NoError(t, volume.WriteFile(ctx, "/file", []byte("data"), 0o600))
	requireContents(t, volume, "/file", "data")

	for expected, change := range map[string]func(*blindfs.Config){
		"Config.HeadDirectory is empty": func(c *blindfs.Config) { c.HeadDirectory = "" },
		"expected host:port":            func(c *blindfs.Config) { c.MetaAddresses = []string{"localhost"} },
		"identity":                      func(c *blindfs.Config) { c.Identity = []byte("text") },
	} {
		invalid := values
		change(&invalid)
		_, err := blindfs.Dial(ctx, invalid)
		require.ErrorContains(t, err, expected)
	}
}
