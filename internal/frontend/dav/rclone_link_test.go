package dav

import (
	"io"
	"net/http"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestUnconditionalPutKeepsOtherHardLinks(t *testing.T) {
	s := startServerWithLinks(t)
	for _, agent := range []string{rcloneAgent, "curl/8"} {
		s.requireStatus(http.StatusNoContent, "PUT", "/hard", "edit", "User-Agent", agent)
		s.requireContent("/hard", "edit")
		s.requireContent("/dir/f", "kept")
		require.NoError(t, s.volume.Remove(t.Context(), "/hard"))
		require.NoError(t, s.volume.Link(t.Context(), "/dir/f", "/hard"))
	}
}

func TestRcloneWritesThroughNoSymbolicLink(t *testing.T) {
	s := startServerWithLinks(t)
	require.NoError(t, s.volume.Symlink(t.Context(), "dir/new", "/dangling"))
	for _, path := range []string{"/other/link", "/alias/f", "/alias/new", "/dangling"} {
		body, _ := s.requireStatus(http.StatusForbidden, "PUT", path, "edit", "User-Agent", rcloneAgent)
		require.Contains(t, body, "symbolic link")
		s.requireStatus(http.StatusConflict, "DELETE", path, "", "User-Agent", rcloneAgent) // This is rclone's cleanup.
		for _, method := range []string{"COPY", "MOVE"} {
			s.requireStatus(http.StatusForbidden, method, "/source", "", "Destination", path, "User-Agent", rcloneAgent)
		}
	}
	s.requireStatus(http.StatusForbidden, "MKCOL", "/alias/new", "", "User-Agent", rcloneAgent)
	s.requireStatus(http.StatusNotFound, "GET", "/dir/new", "")
	s.requireContent("/other/link", "kept")

	s.requireStatus(http.StatusCreated, "COPY", "/alias/f", "", "Destination", "/copy", "User-Agent", rcloneAgent)
	s.requireStatus(http.StatusNoContent, "PUT", "/other/link", "edit")
	s.requireContent("/dir/f", "edit")
}

func TestRcloneCleanupThroughSymbolicLinkKeepsOldFile(t *testing.T) {
	s := startServerWithLinks(t)
	s.url = ""
	require.GreaterOrEqual(t, <-s.startRequest("PUT", "/alias/f", iotest.ErrReader(io.ErrUnexpectedEOF), "User-Agent", rcloneAgent), http.StatusBadRequest)
	s.requireStatus(http.StatusConflict, "DELETE", "/alias/f", "", "User-Agent", rcloneAgent)
	s.requireContent("/dir/f", "kept")
}

// rclone deletes the destination before it sends a MOVE.
func TestRcloneMoveThroughSymbolicLinkKeepsDestination(t *testing.T) {
	s := startServerWithLinks(t)
	body, _ := s.requireStatus(http.StatusForbidden, "DELETE", "/alias/f", "", "User-Agent", rcloneAgent)
	require.Contains(t, body, `"/dir/f"`)
	s.requireStatus(http.StatusForbidden, "MOVE", "/source", "", "Destination", "/alias/f", "User-Agent", rcloneAgent)
	s.requireContent("/dir/f", "kept")

	// Each accepted DELETE is followed by an accepted MOVE: onto the name of a link, and from a path through one.
	s.requireStatus(http.StatusNoContent, "DELETE", "/other/link", "", "User-Agent", rcloneAgent)
	s.requireStatus(http.StatusCreated, "MOVE", "/alias/f", "", "Destination", "/other/link", "User-Agent", rcloneAgent)
	s.requireContent("/other/link", "kept")
}

func TestRcloneMovesSymbolicLinkItself(t *testing.T) {
	s := startServerWithLinks(t)
	require.NoError(t, s.volume.Symlink(t.Context(), "f", "/dir/current"))
	s.requireStatus(http.StatusCreated, "MOVE", "/dir/current", "", "Destination", "/moved", "User-Agent", rcloneAgent, modifyTimeHeader, "1700000000")
	target, err := s.volume.Readlink(t.Context(), "/moved")
	require.NoError(t, err)
	require.Equal(t, "f", target)
	s.requireContent("/dir/f", "kept")
	s.requireStatus(http.StatusNotFound, "GET", "/dir/current", "")
	s.requireStatus(http.StatusForbidden, "MOVE", "/alias/", "", "Destination", "/other/moved/", "User-Agent", rcloneAgent)
}

// These are the requests of rclone moveto from a file to a symbolic link to it. It takes the link for a complete copy.
func TestSourceOfRcloneMoveToItsLinkIsRestorable(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/real", "100")
		require.NoError(t, s.volume.Symlink(s.Context(), "real", "/alias"))
		s.describeForRclone("/real")
		s.describeForRclone("/alias")
		require.Equal(s, http.StatusNoContent, s.sendAsRclone("DELETE", "/real"))
		s.requireRestorable("/real", "100")
	})
}
