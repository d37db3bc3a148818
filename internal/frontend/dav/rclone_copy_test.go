package dav

import (
	"net/http"
	"strings"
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

func TestEditedCopyThatRcloneDeletesIsRestorable(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/source", "TODO")
		s.describeForRclone("/source")
		require.Equal(s, http.StatusCreated, s.sendAsRclone("COPY", "/source", "Destination", "/job"))
		s.appendOutsideWebDAV("/job", " comment")
		s.verifyAsRclone("/job", "TODO")
		s.requireRestorable("/job", "TODO comment")
	})
}

// rclone 1.73 verifies a COPY on another connection.
func TestRcloneDeletesRepeatedCopy(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/source", "TODO")
		for range 2 {
			require.Equal(s, http.StatusCreated, s.sendAsRclone("COPY", "/source", "Destination", "/copy"))
			s.describeOnOtherConnection("/copy")
			require.Equal(s, http.StatusNoContent, s.sendAsRclone("DELETE", "/copy"))
		}
	})
}

func TestCopyOfAChangedSourceIsRestorable(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/source", "TODO")
		s.requireStatus(http.StatusCreated, "PUT", "/backup", "old")
		s.describeForRclone("/source")
		s.appendOutsideWebDAV("/source", " comment")
		if s.sendAsRclone("COPY", "/source", "Destination", "/backup") == http.StatusNoContent {
			s.verifyAsRclone("/backup", "TODO")
		}
		s.requireRestorable("/backup", "TODO comment", "old")
	})
}

func TestResizedCopyThatRcloneDeletesIsRestorable(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/source", "TODO")
		require.Equal(s, http.StatusCreated, s.sendAsRclone("COPY", "/source", "Destination", "/unhashed", omitChecksumsHeader, "1"))
		s.appendOutsideWebDAV("/unhashed", " comment")
		body, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/unhashed", owncloudQuery, "User-Agent", rcloneAgent, omitChecksumsHeader, "1")
		if !strings.Contains(body, "getcontentlength>4<") {
			s.sendAsRclone("DELETE", "/unhashed", omitChecksumsHeader, "1")
		}
		s.requireRestorable("/unhashed", "TODO comment")
	})
}

func TestRcloneDeletesUploadThatItHasReplaced(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/source", "replacement")
		for _, method := range []string{"COPY", "MOVE"} {
			path := "/" + method
			s.requireStatus(http.StatusCreated, "PUT", path, "old", "User-Agent", rcloneAgent)
			require.True(s, s.verifyAsRclone(path, "old"))
			require.Equal(s, http.StatusNoContent, s.sendAsRclone(method, "/source", "Destination", path))
			require.True(s, s.verifyAsRclone(path, "replacement"))
			require.Equal(s, http.StatusNoContent, s.sendAsRclone("DELETE", path))
		}
	})
}

func TestRcloneDeletesFileBelowDirectoryThatItHasReplaced(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		for _, method := range []string{"DELETE", "MOVE"} {
			directory := "/" + method + "/"
			s.requireStatus(http.StatusCreated, "MKCOL", directory, "")
			s.requireStatus(http.StatusCreated, "PUT", directory+"file", "old", "User-Agent", rcloneAgent)
			require.True(s, s.verifyAsRclone(directory+"file", "old"))
			require.Less(s, s.sendAsRclone(method, directory, "Destination", "/moved/"), http.StatusMultipleChoices)
			s.requireStatus(http.StatusCreated, "MKCOL", directory, "")
			s.requireStatus(http.StatusCreated, "PUT", directory+"file", "replacement")
			require.True(s, s.verifyAsRclone(directory+"file", "replacement"))
			require.Equal(s, http.StatusNoContent, s.sendAsRclone("DELETE", directory+"file"), method)
		}
	})
}
