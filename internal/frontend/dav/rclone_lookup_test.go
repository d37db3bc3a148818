package dav

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/sdkclient"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// requireOverwriteRefused sends each request by which rclone creates a file that it takes for absent.
func (s *testServer) requireOverwriteRefused(path string) {
	expected, err := s.volume.Stat(s.Context(), path)
	require.NoError(s, err)
	require.NoError(s, s.volume.WriteFile(s.Context(), "/source", []byte("stale"), 0o644))
	for range 2 {
		s.requireStatus(http.StatusConflict, "PUT", path, "stale", "User-Agent", rcloneAgent)
		s.requireStatus(http.StatusConflict, "DELETE", path, "", "User-Agent", rcloneAgent) // This is rclone's cleanup.
		for _, method := range []string{"COPY", "MOVE"} {
			s.requireStatus(http.StatusConflict, method, "/source", "", "Destination", path, "User-Agent", rcloneAgent)
		}
	}
	actual, err := s.volume.Stat(s.Context(), path)
	require.NoError(s, err)
	require.Equal(s, formatFileTag(expected), formatFileTag(actual))
}

func TestRcloneOverwritesNoFileWithoutChecksum(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		file, err := s.volume.Create(s.Context(), "/disk.img")
		require.NoError(s, err)
		require.NoError(s, file.Truncate(2<<30))
		require.NoError(s, file.Close())
		s.requireStatus(http.StatusForbidden, "PROPFIND", "/disk.img", owncloudQuery, "User-Agent", rcloneAgent)
		s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/disk.img", owncloudQuery, "User-Agent", rcloneAgent, omitChecksumsHeader, "1")
		s.requireOverwriteRefused("/disk.img")
		s.requireStatus(http.StatusNoContent, "PUT", "/disk.img", "new", "User-Agent", rcloneAgent, omitChecksumsHeader, "1")
	})
}

func TestRcloneWithoutVendorOverwritesNoFile(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		for _, describedPath := range []string{"/", "/report"} {
			require.Equal(s, http.StatusForbidden, s.sendAsRclone("PROPFIND", "/report"))
			s.requireStatus(http.StatusCreated, "PUT", "/report", "old")
			s.requireOverwriteRefused("/report")
			s.requireStatus(http.StatusMultiStatus, "PROPFIND", describedPath, owncloudQuery, "Depth", "1", "User-Agent", rcloneAgent)
			s.requireStatus(http.StatusNoContent, "PUT", "/report", "new", "User-Agent", rcloneAgent)
			s.describeForRclone("/report")
			require.NoError(s, s.volume.Remove(s.Context(), "/report"))
		}
		require.Equal(s, http.StatusForbidden, s.sendAsRclone("PROPFIND", "/absent"))
		s.requireStatus(http.StatusCreated, "PUT", "/absent", "new", "User-Agent", rcloneAgent)
	})
}

func TestRcloneOverwritesOnlyItsOwnUploadAfterOutage(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newTestServer(t, (*blindfs.Client)(sdkclient.New(cluster.Dial("dav", nil), "")))
		s.requireStatus(http.StatusCreated, "PUT", "/report", "old")
		s.requireStatus(http.StatusCreated, "PUT", "/upload", "new", "User-Agent", rcloneAgent)
		for _, node := range cluster.Meta {
			node.Crash()
		}
		time.Sleep(time.Minute)
		for _, path := range []string{"/upload", "/report"} {
			s.requireStatus(http.StatusServiceUnavailable, "PROPFIND", path, owncloudQuery, "User-Agent", rcloneAgent)
		}
		for _, node := range cluster.Meta {
			node.Start()
		}
		time.Sleep(time.Minute)
		s.requireOverwriteRefused("/report")
		s.requireStatus(http.StatusNoContent, "PUT", "/upload", "new", "User-Agent", rcloneAgent)
	})
}

func TestListingByAnotherRclonePermitsNoOverwrite(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/report", "old")
		require.Equal(s, http.StatusForbidden, s.sendAsRclone("PROPFIND", "/report"))
		s.listForRclone(http.StatusMultiStatus, owncloudQuery)
		status := s.sendAsRclone("PUT", "/report")
		knownbug.ExpectFailure(t, "share5", func(t require.TestingT) { require.Equal(t, http.StatusConflict, status) })
	})
}

func TestRcloneGetsNoListingThatItTakesForEmpty(t *testing.T) {
	s := startServerWithLinks(t)
	s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/./", owncloudQuery, "Depth", "1", "User-Agent", rcloneAgent)
	for _, path := range []string{"//dir/", "/dir//", "/source/"} {
		s.requireStatus(http.StatusBadRequest, "PROPFIND", path, owncloudQuery, "Depth", "1", "User-Agent", rcloneAgent)
		s.requireStatus(http.StatusMultiStatus, "PROPFIND", path, owncloudQuery, "Depth", "1")
	}
}

// By default, rclone copies such a file under one name and then deletes the copy under another.
func TestRcloneGetsNoNameWithControlCharacter(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		require.NoError(s, s.volume.WriteFile(s.Context(), "/a\tb", nil, 0o644))
		listing := s.listForRclone(http.StatusMultiStatus, owncloudQuery)
		knownbug.ExpectFailure(t, "remote5", func(t require.TestingT) { require.NotContains(t, listing, "/a%09b") })
	})
}
