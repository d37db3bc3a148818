package dav

import (
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/longtest"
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
		s := newTestServer(t, vfs.NewClient(cluster.Dial("dav", nil), ""))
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

// The verification finds the file, and then cannot read it for its checksums.
func TestRcloneRepeatsUploadAfterUnreadableVerification(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newTestServer(t, vfs.NewClient(cluster.Dial("dav", nil), ""))
		contents := strings.Repeat("new", 1<<20)
		s.requireStatus(http.StatusCreated, "PUT", "/upload", contents, "User-Agent", rcloneAgent)
		for _, node := range cluster.Storage {
			node.Crash()
		}
		time.Sleep(verificationTimeout)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		response, err := s.sendRequest(s.newRequest("PROPFIND", "/upload", strings.NewReader(owncloudQuery), "User-Agent", rcloneAgent).WithContext(ctx))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.GreaterOrEqual(t, response.StatusCode, http.StatusInternalServerError)
		for _, node := range cluster.Storage {
			node.Start()
		}
		time.Sleep(time.Minute)
		s.requireStatus(http.StatusNoContent, "PUT", "/upload", contents, "User-Agent", rcloneAgent)
	})
}

func TestOverwriteAfterAnotherRclonesListingIsRestorable(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/report", "old")
		require.Equal(s, http.StatusForbidden, s.sendAsRclone("PROPFIND", "/report"))
		s.listForRclone(http.StatusMultiStatus, owncloudQuery)
		require.Equal(s, http.StatusNoContent, s.sendAsRclone("PUT", "/report"))
		s.requireRestorable("/report", "old")
	})
}

// After a failed listing of its destination, rclone 1.73 uploads every file, despite --ignore-existing or --update.
func TestOverwriteAfterListingWithoutVendorIsRefused(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/report", "kept")
		s.listForRclone(http.StatusForbidden, "")
		body, _ := s.requireStatus(http.StatusForbidden, "PUT", "/report", "stale", "User-Agent", rcloneAgent, modifyTimeHeader, "")
		require.Contains(s, body, "--webdav-vendor owncloud")
		require.Equal(s, http.StatusConflict, s.sendAsRclone("DELETE", "/report")) // This is rclone's cleanup.
		s.requireContent("/report", "kept")
		s.requireStatus(http.StatusCreated, "PUT", "/disk.img", "", "User-Agent", rcloneAgent, modifyTimeHeader, "")
	})
}

// rclone move --checksum would take an entry without a checksum for a complete copy, and delete its source.
// After an omitted entry, rclone sync would delete its copy, and rclone rmdir the whole directory.
func TestRcloneGetsNoRemovedFileWithoutChecksum(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "MKCOL", "/inbox", "")
		s.requireStatus(http.StatusCreated, "PUT", "/inbox/kept", "100")
		s.requireStatus(http.StatusCreated, "PUT", "/inbox/removed", "900")
		e := &exchange{server: s.handler.(*server), volumeRecords: newVolumeRecords(), volume: routedVolume{Volume: s.volume}, ctx: s.Context(), path: "/inbox", request: s.newRequest("PROPFIND", "/inbox/", nil, "User-Agent", rcloneAgent)}
		require.NoError(s, e.routeRequest())
		infos, err := e.listResources()
		require.NoError(s, err)
		query := propertyQuery{names: []xml.Name{checksumsName}}
		requireListedEntries := func(changeErr error) {
			s.Helper()
			require.NoError(s, changeErr)
			e.cachedChecksums.Purge()
			responses := make([]string, len(infos))
			require.NoError(s, e.describeEntries(infos, query, responses))
			require.Contains(s, responses[0], formatSHA1("100"))
			require.Contains(s, responses[1], formatSHA1("900"))
		}

		requireListedEntries(s.volume.Rename(s.Context(), "/inbox/removed", "/inbox/renamed"))
		requireListedEntries(s.volume.Remove(s.Context(), "/inbox/renamed"))
		requireListedEntries(s.volume.Rename(s.Context(), "/inbox/kept", "/inbox/removed"))
		requireListedEntries(s.volume.Rename(s.Context(), "/inbox", "/moved"))
		requireListedEntries(s.volume.Mkdir(s.Context(), "/inbox", 0o755))

		time.Sleep(time.Minute)
		e.cachedChecksums.Purge()
		err = e.describeEntries(infos, query, make([]string, len(infos)))
		require.ErrorContains(s, err, "/inbox/removed")
		require.Equal(s, http.StatusServiceUnavailable, getStatus(err))
	})
}

// The reads of the first entries wait for the storage servers until the inode of the last entry is reclaimed.
func TestListingIsRepeatedAfterListedInodeIsReclaimed(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newTestServer(t, vfs.NewClient(cluster.Dial("dav", nil), ""))
		contents := strings.Repeat("x", 256<<10)
		s.requireStatus(http.StatusCreated, "PUT", "/file", contents)
		for index := range listingConcurrency - 1 {
			require.NoError(t, s.volume.Link(t.Context(), "/file", fmt.Sprint("/file", index)))
		}
		s.requireStatus(http.StatusCreated, "PUT", "/version1", "old")
		time.Sleep(2 * stableTimeAge)
		for _, node := range cluster.Storage {
			node.Crash()
		}
		request, bodies := s.newRequest("PROPFIND", "/", strings.NewReader(owncloudQuery), "Depth", "1", "User-Agent", rcloneAgent), make(chan []byte, 1)
		go func() {
			defer close(bodies)
			if response, err := s.sendRequest(request); err == nil {
				defer response.Body.Close()
				body, _ := io.ReadAll(response.Body)
				bodies <- body
			}
		}()
		time.Sleep(time.Second)
		require.NoError(t, s.volume.Link(t.Context(), "/file", "/version2"))
		require.NoError(t, s.volume.Remove(t.Context(), "/version1"))
		require.NoError(t, s.volume.EmptyTrash(t.Context()))
		time.Sleep(15 * time.Second)
		for _, node := range cluster.Storage {
			node.Start()
		}
		body := string(<-bodies)
		require.Equal(t, listingConcurrency+1, strings.Count(body, formatSHA1(contents)), body)
		require.Contains(t, body, "version2")
		require.NotContains(t, body, "version1")
		require.Contains(t, body, multistatusEnd)
	})
}

func TestRcloneGetsNoListingThatItTakesForEmpty(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	s := startServerWithLinks(t)
	s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/./", owncloudQuery, "Depth", "1", "User-Agent", rcloneAgent)
	for _, path := range []string{"//dir/", "/dir//", "/source/"} {
		s.requireStatus(http.StatusBadRequest, "PROPFIND", path, owncloudQuery, "Depth", "1", "User-Agent", rcloneAgent)
		s.requireStatus(http.StatusMultiStatus, "PROPFIND", path, owncloudQuery, "Depth", "1")
	}
}

func TestListingHasExactNameWithControlCharacter(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		require.NoError(s, s.volume.WriteFile(s.Context(), "/a\tb", nil, 0o644))
		listing := s.listForRclone(http.StatusMultiStatus, owncloudQuery)
		require.Contains(t, listing, "/a%09b")
	})
}
