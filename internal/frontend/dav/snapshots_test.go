package dav

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// openClientVolume opens the volume of startServer through a new client.
func openClientVolume(t *testing.T) *client.Volume {
	file, err := config.Load("")
	require.NoError(t, err)
	clientConfig, err := file.ClientConfig()
	require.NoError(t, err)
	connection, err := client.Dial(t.Context(), clientConfig)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	volume, err := connection.OpenVolume(t.Context(), strings.ToLower(t.Name()))
	require.NoError(t, err)
	return volume
}

func TestSnapshotsDirectory(t *testing.T) {
	t.Parallel()
	s := startServer(t)
	s.requireStatus(http.StatusCreated, "MKCOL", "/directory", "")
	s.requireStatus(http.StatusCreated, "PUT", "/directory/file", "old")
	s.requireStatus(http.StatusNotFound, "PROPFIND", "/.snapshots", "", "Depth", "0")
	require.NoError(t, s.volume.CreateSnapshot(t.Context(), "monday"))
	require.NoError(t, s.volume.WriteFile(t.Context(), "/directory/file", []byte("newer"), 0))

	const past = "/.snapshots/monday/directory/file"
	for path, expected := range map[string]string{
		"/.snapshots": "/.snapshots/monday/<", "/.snapshots/monday": "/.snapshots/monday/directory/<", "/.snapshots/monday/directory": "getcontentlength>3<",
	} {
		body, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", path, "", "Depth", "1")
		require.Contains(t, body, expected)
	}
	body, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/", "", "Depth", "1")
	require.NotContains(t, body, ".snapshots")
	body, _ = s.requireStatus(http.StatusOK, "GET", past, "")
	require.Equal(t, "old", body)
	s.requireStatus(http.StatusNotFound, "GET", "/.snapshots/tuesday/directory/file", "")
	for _, method := range []string{"PUT", "DELETE", "MKCOL", "MOVE", "PROPPATCH", "LOCK"} {
		s.requireStatus(http.StatusForbidden, method, past, "", "Destination", "/moved")
	}
	s.requireStatus(http.StatusForbidden, "COPY", "/directory/file", "", "Destination", past)
	s.requireStatus(http.StatusForbidden, "COPY", "/.snapshots", "", "Destination", "/copy")
	s.requireStatus(http.StatusForbidden, "COPY", "/.snapshots/monday", "", "Destination", "/")
	s.requireContent("/directory/file", "newer")
	s.requireStatus(http.StatusNoContent, "COPY", "/.snapshots/monday/directory", "", "Destination", "/directory")
	s.requireContent("/directory/file", "old")

	require.ErrorContains(t, s.volume.Mkdir(t.Context(), "/.snapshots", 0o755), "reserved")
	s.requireStatus(http.StatusForbidden, "PUT", "/.snapshots/stored", "")

	// Servers cannot keep a modified client from storing the name.
	require.NoError(t, s.volume.Mkdir(t.Context(), "/forged", 0o755))
	require.NoError(t, openClientVolume(t).AllowReservedName().Rename(t.Context(), format.RootID, "forged", format.RootID, ".snapshots", 0))
	require.NoError(t, s.volume.Mkdir(t.Context(), "/.snapshots/tuesday", 0o755))
	s.requireStatus(http.StatusNotFound, "PROPFIND", "/.snapshots/tuesday", "", "Depth", "0")
	body, _ = s.requireStatus(http.StatusOK, "GET", past, "")
	require.Equal(t, "old", body)
}
