package dav

import (
	"io"
	"net/http"
	"strconv"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

// sendAsRclone returns the status of a request without a body.
func (s *testServer) sendAsRclone(method, path string, headers ...string) int {
	return <-s.startRequest(method, path, http.NoBody, append(headers, "User-Agent", rcloneAgent)...)
}

// These are rclone's requests if its verification finds another client's write.
func TestRcloneRetryKeepsAnotherClientsWrite(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/job", "TODO", "User-Agent", rcloneAgent)
		s.appendOutsideWebDAV("/job", " comment")
		time.Sleep(verificationTimeout)
		require.Contains(t, s.describeForRclone("/job"), formatSHA1("TODO comment"))
		require.Equal(t, http.StatusConflict, s.sendAsRclone("DELETE", "/job"))
		s.listForRclone(http.StatusMultiStatus, owncloudQuery)
		status := s.sendAsRclone("PUT", "/job")
		knownbug.ExpectFailure(t, "dav1", func(t require.TestingT) { require.Equal(t, http.StatusConflict, status) })
	})
}

func TestRcloneLookupAfterUploadGetsCurrentVersion(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/job", "TODO", "User-Agent", rcloneAgent)
		s.appendOutsideWebDAV("/job", " comment")
		body := s.describeForRclone("/job")
		knownbug.ExpectFailure(t, "dav2", func(t require.TestingT) { require.Contains(t, body, formatSHA1("TODO comment")) })
	})
}

func TestRcloneUploadKeepsRecentTime(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		expected := time.Now().Unix()
		s.requireStatus(http.StatusCreated, "PUT", "/brief", "new", "User-Agent", rcloneAgent, modifyTimeHeader, strconv.FormatInt(expected, 10))
		info, err := s.volume.Stat(s.Context(), "/brief")
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "dav3", func(t require.TestingT) { require.Equal(t, expected, info.ModTime().Unix()) })
	})
}

func TestRcloneSucceedsWhereNothingWouldBeLost(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		expectSuccess := func(status int) {
			knownbug.ExpectFailure(t, "dav5", func(t require.TestingT) { require.Less(t, status, http.StatusMultipleChoices) })
		}
		expectSuccess(s.sendAsRclone("PROPFIND", "/", "Depth", "1")) // It has no vendor.

		s.requireStatus(http.StatusCreated, "PUT", "/brief", "old")
		require.Equal(t, http.StatusBadRequest, <-s.startRequest("PUT", "/brief", iotest.ErrReader(io.ErrUnexpectedEOF), "User-Agent", rcloneAgent))
		time.Sleep(5 * time.Minute) // That rclone was killed, so it has sent no DELETE.
		expectSuccess(s.sendAsRclone("DELETE", "/brief"))

		s.requireStatus(http.StatusCreated, "MKCOL", "/links", "")
		require.NoError(t, s.volume.Symlink(s.Context(), "/", "/links/root"))
		expectSuccess(s.sendAsRclone("PUT", "/links/root/new"))

		s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/links/", owncloudQuery, "Depth", "1", "User-Agent", rcloneAgent)
		time.Sleep(time.Minute)
		expectSuccess(s.sendAsRclone("DELETE", "/links/")) // This is rclone purge.
	})
}

func TestLockHolderUploadsLargeFileWithHardLinks(t *testing.T) {
	s := startServerWithLinks(t)
	token := s.acquireLock(http.StatusOK, "/hard", lockInfo)
	request := s.newRequest("PUT", "/hard", iotest.ErrReader(io.ErrUnexpectedEOF), "If", token)
	s.url, request.ContentLength = "", 2<<30
	response, err := s.sendRequest(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	// A server that accepts the size reads the body, which fails.
	knownbug.ExpectFailure(t, "dav4", func(t require.TestingT) { require.Equal(t, http.StatusBadRequest, response.StatusCode) })
}

// These are the requests of rclone moveto from a file to a symbolic link to it. It takes the link for a complete copy.
func TestRcloneMoveToLinkOfSourceKeepsFile(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/real", "100")
		require.NoError(t, s.volume.Symlink(s.Context(), "real", "/alias"))
		s.describeForRclone("/real")
		s.describeForRclone("/alias")
		status := s.sendAsRclone("DELETE", "/real")
		knownbug.ExpectFailure(t, "dav6", func(t require.TestingT) { require.Equal(t, http.StatusConflict, status) })
	})
}
