package dav

import (
	"io"
	"net/http"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestRcloneCleanupKeepsOldFile(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, _, s *testServer) {
		failUpload := func() {
			require.Equal(t, http.StatusBadRequest, <-s.startRequest("PUT", "/brief", iotest.ErrReader(io.ErrUnexpectedEOF), "User-Agent", rcloneAgent))
		}
		s.requireStatus(http.StatusCreated, "PUT", "/brief", "old", "User-Agent", rcloneAgent)
		failUpload()
		failUpload()
		s.requireStatus(http.StatusNotFound, "DELETE", "/other", "", "User-Agent", rcloneAgent)
		for range 2 {
			for range 3 { // The copies of a DELETE that timed out during a pause of the server arrive together.
				s.requireStatus(http.StatusConflict, "DELETE", "/brief", "", "User-Agent", rcloneAgent)
			}
			time.Sleep(11 * time.Second)
		}
		s.requireContent("/brief", "old")
		s.requireStatus(http.StatusNoContent, "DELETE", "/brief", "", "User-Agent", rcloneAgent)

		// A killed rclone sends no DELETE.
		failUpload()
		s.requireStatus(http.StatusNotFound, "DELETE", "/brief", "")
		time.Sleep(11 * time.Minute)
		s.requireStatus(http.StatusNotFound, "DELETE", "/brief", "", "User-Agent", rcloneAgent)
	})
}

func TestSuccessfulUploadExpiresEarlierFailure(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		for _, path := range []string{"/early", "/late"} {
			require.Equal(s, http.StatusBadRequest, <-s.startRequest("PUT", path, iotest.ErrReader(io.ErrUnexpectedEOF), "User-Agent", rcloneAgent))
			s.requireStatus(http.StatusCreated, "PUT", path, "new", "User-Agent", rcloneAgent)
		}
		time.Sleep(time.Second) // The cleanup of the failure must not remove another rclone's upload.
		require.Equal(s, http.StatusConflict, s.sendAsRclone("DELETE", "/early"))
		time.Sleep(verificationTimeout)
		require.Equal(s, http.StatusNoContent, s.sendAsRclone("DELETE", "/late"))
	})
}

// uploadAfterFailure sends a PUT of path that fails, and one that succeeds.
func (s *testServer) uploadAfterFailure(path string) {
	require.Equal(s, http.StatusBadRequest, <-s.startRequest("PUT", path, iotest.ErrReader(io.ErrUnexpectedEOF), "User-Agent", rcloneAgent))
	s.requireStatus(http.StatusCreated, "PUT", path, "new", "User-Agent", rcloneAgent)
}

func (s *testServer) deleteOnOtherConnection(path string) (status int) {
	request := s.newRequest("DELETE", path, http.NoBody, "User-Agent", rcloneAgent)
	request.RemoteAddr = "127.0.0.1:2"
	response, err := s.sendRequest(request)
	require.NoError(s, err)
	require.NoError(s, response.Body.Close())
	return response.StatusCode
}

func TestDelayedCleanupKeepsAnotherRclonesUpload(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithSimulatedServer(t, func(s *testServer) {
		for _, delay := range []time.Duration{time.Second, 11 * time.Second, 9 * time.Minute} {
			path := "/" + delay.String()
			s.uploadAfterFailure(path)
			time.Sleep(delay)
			require.Equal(s, http.StatusConflict, s.deleteOnOtherConnection(path), "delay %v", delay)
			s.requireContent(path, "new")
		}
		s.uploadAfterFailure("/expired")
		time.Sleep(11 * time.Minute)
		s.deleteOnOtherConnection("/expired")
		s.requireRestorable("/expired", "new")
	})
}

// rclone mount sends no cleanup for an upload that a later save has cancelled.
func TestRcloneDeletesItsUploadAfterEarlierFailure(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		expectDeletion := func(status int) {
			knownbug.ExpectFailure(t, "round4", func(t require.TestingT) { require.Equal(t, http.StatusNoContent, status) })
		}
		s.uploadAfterFailure("/early")
		s.uploadAfterFailure("/late")
		time.Sleep(5 * time.Second)
		expectDeletion(s.sendAsRclone("DELETE", "/early"))
		time.Sleep(verificationTimeout)
		expectDeletion(s.deleteOnOtherConnection("/late")) // One process can have several.
	})
}

func TestRcloneSucceedsWhereNothingWouldBeLost(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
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

		for _, status := range []int{http.StatusCreated, http.StatusNoContent} {
			s.requireStatus(status, "PUT", "/repeated", "TODO", "User-Agent", rcloneAgent)
			s.describeOnOtherConnection("/repeated")
		}
		require.Equal(s, http.StatusNoContent, s.sendAsRclone("DELETE", "/repeated"))

		s.requireStatus(http.StatusCreated, "MKCOL", "/links", "")
		require.NoError(t, s.volume.Symlink(s.Context(), "/", "/links/root"))
		expectSuccess(s.sendAsRclone("PUT", "/links/root/new"))

		s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/links/", owncloudQuery, "Depth", "1", "User-Agent", rcloneAgent)
		time.Sleep(time.Minute)
		expectSuccess(s.sendAsRclone("DELETE", "/links/")) // This is rclone purge.
	})
}
