package acceptance

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func listDependencies(t *testing.T, patterns ...string) []string {
	output, err := exec.Command("go", append([]string{"list", "-deps"}, patterns...)...).Output()
	require.NoError(t, err)
	return strings.Fields(string(output))
}

func TestServersImportNoKeyHandling(t *testing.T) {
	t.Parallel()
	internal := modulePath + "/internal/"
	servers := listDependencies(t, internal+"meta/...", internal+"storage/...", internal+"consensus/...")
	client := listDependencies(t, internal+"client")
	require.Contains(t, servers, internal+"rpc")
	for _, forbidden := range []string{internal + "seal", internal + "keyring", internal + "client", "filippo.io/age", "golang.org/x/crypto/chacha20poly1305"} {
		require.Contains(t, client, forbidden)
		require.NotContains(t, servers, forbidden)
	}
}
