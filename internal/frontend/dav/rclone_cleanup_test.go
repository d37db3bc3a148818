package dav

import (
	"io"
	"net/http"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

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
