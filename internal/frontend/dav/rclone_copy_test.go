package dav

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// rclone takes the name of a directory for free if its source is a file.
func TestRcloneReplacesNoDirectory(t *testing.T) {
	s := startServerWithLinks(t)
	for _, method := range []string{"COPY", "MOVE"} {
		s.requireStatus(http.StatusConflict, method, "/source", "", "Destination", "/dir", "Overwrite", "T", "User-Agent", rcloneAgent)
		s.requireContent("/dir/f", "kept")
	}
	s.requireStatus(http.StatusConflict, "MOVE", "/other/", "", "Destination", "/source/", "Overwrite", "T", "User-Agent", rcloneAgent)

	s.requireStatus(http.StatusForbidden, "PROPFIND", "/dir", "", "User-Agent", rcloneAgent)
	s.requireStatus(http.StatusMethodNotAllowed, "MKCOL", "/dir/", "", "User-Agent", rcloneAgent) // rclone takes this for success.
}

func TestRcloneVerifiesNoCopyAgainstALaterWrite(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/source", "TODO")
		require.Equal(s, http.StatusCreated, s.sendAsRclone("COPY", "/source", "Destination", "/unhashed", omitChecksumsHeader, "1"))
		s.appendOutsideWebDAV("/unhashed", " comment")
		body, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/unhashed", owncloudQuery, "User-Agent", rcloneAgent, omitChecksumsHeader, "1")
		require.Contains(s, body, "getcontentlength>4<")

		s.describeForRclone("/source")
		require.Equal(s, http.StatusCreated, s.sendAsRclone("COPY", "/source", "Destination", "/job"))
		s.appendOutsideWebDAV("/job", " comment")
		require.Contains(s, s.describeForRclone("/job"), formatSHA1("TODO"))
		require.Contains(s, s.describeForRclone("/job"), formatSHA1("TODO comment"))
	})
}

func TestRcloneKeepsCopyOfAChangedSource(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/source", "TODO")
		s.requireStatus(http.StatusCreated, "PUT", "/backup", "old")
		s.describeForRclone("/source")
		s.appendOutsideWebDAV("/source", " comment")
		require.Equal(s, http.StatusNoContent, s.sendAsRclone("COPY", "/source", "Destination", "/backup"))
		s.describeForRclone("/backup")
		require.Equal(s, http.StatusConflict, s.sendAsRclone("DELETE", "/backup"))
		s.requireContent("/backup", "TODO comment")
	})
}
