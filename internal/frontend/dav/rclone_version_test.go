package dav

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

// These are the requests of rclone move out of the volume.
func TestRcloneDeletesOnlyTheListedVersion(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		for _, listedPath := range []string{"/", "/ledger"} {
			s.requireStatus(http.StatusCreated, "PUT", "/ledger", "100")
			s.getTimeForRclone(listedPath)
			require.Equal(s, http.StatusOK, s.sendAsRclone("GET", "/ledger"))
			s.appendOutsideWebDAV("/ledger", " 900")
			require.Equal(s, http.StatusConflict, s.sendAsRclone("DELETE", "/ledger"))
			s.requireContent("/ledger", "100 900")
			s.getTimeForRclone(listedPath)
			require.Equal(s, http.StatusNoContent, s.sendAsRclone("DELETE", "/ledger"))
		}
	})
}

func TestListingByAnotherRclonePermitsNoDeletion(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/ledger", "100")
		s.describeForRclone("/ledger")
		s.appendOutsideWebDAV("/ledger", " 900")
		s.listForRclone(http.StatusMultiStatus, owncloudQuery)
		status := s.sendAsRclone("DELETE", "/ledger")
		knownbug.ExpectFailure(t, "share5", func(t require.TestingT) { require.Equal(t, http.StatusConflict, status) })
	})
}

func TestRcloneWithoutChecksumsReadsRangesOfOneVersion(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/ledger", "100")
		for range 2 {
			s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/ledger", owncloudQuery, "User-Agent", rcloneAgent, omitChecksumsHeader, "1")
			require.Equal(s, http.StatusPartialContent, s.sendAsRclone("GET", "/ledger", "Range", "bytes=0-1", omitChecksumsHeader, "1"))
			s.requireStatus(http.StatusNoContent, "PUT", "/ledger", "999")
			require.Equal(s, http.StatusConflict, s.sendAsRclone("GET", "/ledger", "Range", "bytes=2-", omitChecksumsHeader, "1"))
			require.Equal(s, http.StatusOK, s.sendAsRclone("GET", "/ledger", omitChecksumsHeader, "1"))
		}
	})
}

// The header has the checksum from rclone's listing of a source that has changed since. rclone would delete that upload.
func TestRcloneUploadWithWrongChecksumKeepsOldFile(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/ledger", "100")
		for _, body := range []string{"900", ""} {
			s.requireStatus(http.StatusBadRequest, "PUT", "/ledger", body, "User-Agent", rcloneAgent, "OC-Checksum", formatSHA1("500"))
			require.Equal(s, http.StatusConflict, s.sendAsRclone("DELETE", "/ledger"))
			s.requireContent("/ledger", "100")
		}
		s.requireStatus(http.StatusNoContent, "PUT", "/ledger", "500", "User-Agent", rcloneAgent, "OC-Checksum", formatSHA1("500"))
	})
}

// These are rclone's requests if its source changes between the last byte of the upload and the verification.
func TestRcloneKeepsAVersionIfItsSourceChanges(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		for _, isListed := range []bool{false, true} {
			require.NoError(s, s.volume.WriteFile(s.Context(), "/brief", []byte("old"), 0o644))
			s.requireStatus(http.StatusNoContent, "PUT", "/brief", "new", "User-Agent", rcloneAgent)
			s.describeForRclone("/brief")
			if isListed { // This is rclone delete.
				s.listForRclone(http.StatusMultiStatus, owncloudQuery)
			} else {
				require.Equal(s, http.StatusConflict, s.sendAsRclone("DELETE", "/brief"))
				s.requireContent("/brief", "new")
			}
			require.Equal(s, http.StatusNoContent, s.sendAsRclone("DELETE", "/brief"))
		}
		s.requireStatus(http.StatusCreated, "PUT", "/mounted", "old")
		for _, method := range []string{"PUT", "DELETE"} {
			require.Equal(s, http.StatusNoContent, s.sendAsRclone(method, "/mounted", omitChecksumsHeader, "1"))
		}
	})
}
