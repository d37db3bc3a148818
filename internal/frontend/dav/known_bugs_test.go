package dav

import (
	"io"
	"net/http"
	"strings"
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

// readIfExists returns the contents of path, or "" if it is missing.
func (s *testServer) readIfExists(path string) string {
	contents, err := s.volume.ReadFile(s.Context(), path)
	if !isMissing(err) {
		require.NoError(s, err)
	}
	return string(contents)
}

// verifyAsRclone ends a transfer as rclone does: it sends a DELETE unless path has the checksum of sourceContents.
func (s *testServer) verifyAsRclone(path, sourceContents string) (isVerified bool) {
	if isVerified = strings.Contains(s.describeForRclone(path), formatSHA1(sourceContents)); !isVerified {
		s.sendAsRclone("DELETE", path)
	}
	return isVerified
}

// Another client writes between rclone's upload and a late verification.
func TestRcloneRetryKeepsAnotherClientsWrite(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/job", "TODO", "User-Agent", rcloneAgent)
		s.appendOutsideWebDAV("/job", " comment")
		time.Sleep(verificationTimeout)
		if !s.verifyAsRclone("/job", "TODO") {
			s.listForRclone(http.StatusMultiStatus, owncloudQuery)
			<-s.startRequest("PUT", "/job", strings.NewReader("TODO"), "User-Agent", rcloneAgent)
		}
		contents := s.readIfExists("/job")
		knownbug.ExpectFailure(t, "dav1", func(t require.TestingT) { require.Equal(t, "TODO comment", contents) })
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

func TestRcloneGetsTrueTimeOfABusyFile(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		sleepUntilFraction(time.Millisecond)
		s.requireStatus(http.StatusCreated, "PUT", "/ledger", "100")
		response := make(chan string, 1)
		go func() { response <- s.getTimeForRclone("/") }()
		time.Sleep(recentTimeLimit)
		s.appendOutsideWebDAV("/ledger", " 900")
		listedTime, err := http.ParseTime(<-response)
		require.NoError(s, err)
		expected := s.getStoredTime("/ledger")
		knownbug.ExpectFailure(t, "dav3", func(t require.TestingT) { require.Equal(t, expected, listedTime.Unix()) })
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

		s.requireStatus(http.StatusCreated, "PUT", "/job", "TODO", "User-Agent", rcloneAgent)
		require.True(s, s.verifyAsRclone("/job", "TODO"))
		s.appendOutsideWebDAV("/job", " comment")
		s.describeForRclone("/job")
		expectSuccess(s.sendAsRclone("DELETE", "/job")) // This is rclone deletefile.

		for _, status := range []int{http.StatusCreated, http.StatusNoContent} { // This is round5.
			s.requireStatus(status, "PUT", "/repeated", "TODO", "User-Agent", rcloneAgent)
			s.describeOnOtherConnection("/repeated")
		}
		expectSuccess(s.sendAsRclone("DELETE", "/repeated"))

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
