package dav

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// These are the requests of rclone move out of the volume.
func TestWriteDuringRcloneMoveIsRestorable(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/ledger", "100")
		s.describeForRclone("/ledger")
		downloaded, _ := s.requireStatus(http.StatusOK, "GET", "/ledger", "", "User-Agent", rcloneAgent)
		s.appendOutsideWebDAV("/ledger", " 900")
		s.sendAsRclone("DELETE", "/ledger")
		require.Equal(s, "100", downloaded)
		s.requireRestorable("/ledger", "100 900")
	})
}

// rclone mount deletes without a listing, and reports no refusal to a program if it has a pending upload of the file.
func TestRcloneMountDeletesChangedFile(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		for name, writerAgent := range map[string]string{"/own": rcloneAgent, "/shared": "other"} {
			s.requireStatus(http.StatusCreated, "PUT", name, "100")
			s.describeForRclone(name)
			s.requireStatus(http.StatusNoContent, "PUT", name, "900", "User-Agent", writerAgent)
			if writerAgent == rcloneAgent {
				s.describeForRclone(name) // This is the verification.
			}
			require.Equal(s, http.StatusNoContent, s.sendAsRclone("DELETE", name), writerAgent)
		}
	})
}

func (s *testServer) readLedgerRangeAsRclone(byteRange string) string {
	body, _ := s.requireStatus(http.StatusPartialContent, "GET", "/ledger", "", "Range", "bytes="+byteRange, "User-Agent", rcloneAgent, omitChecksumsHeader, "1")
	return body
}

// After a refusal, rclone mount would lose a cached write, and rclone 1.60 the previous local copy.
func TestRcloneReadsRangeOfChangedFile(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/ledger", "100")
		s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/ledger", owncloudQuery, "User-Agent", rcloneAgent, omitChecksumsHeader, "1")
		s.appendOutsideWebDAV("/ledger", " 900")
		require.Equal(s, "100", s.readLedgerRangeAsRclone("0-2"))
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

// rclone sends OC-Checksum even with --ignore-checksum.
func TestRcloneUploadsChangingFile(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/ledger", "100", "User-Agent", rcloneAgent, "OC-Checksum", formatSHA1("500"))
		s.requireContent("/ledger", "100")
		s.requireStatus(http.StatusNoContent, "PUT", "/ledger", "900", "User-Agent", rcloneAgent, "OC-Checksum", formatSHA1("500"), omitChecksumsHeader, "1")
		s.requireContent("/ledger", "900")
		<-s.startRequest("PUT", "/ledger", strings.NewReader("700"), "User-Agent", rcloneAgent, "OC-Checksum", formatSHA1("500"))
		contents := s.readIfExists("/ledger")
		knownbug.ExpectFailure(t, "guard5", func(t require.TestingT) { require.Equal(t, "700", contents) })
	})
}

// The source changes between the last byte of the upload and the verification.
func TestBothVersionsAreRestorableIfRcloneSourceChanges(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/brief", "old")
		s.requireStatus(http.StatusNoContent, "PUT", "/brief", "new", "User-Agent", rcloneAgent)
		s.verifyAsRclone("/brief", "new edit")
		s.requireRestorable("/brief", "new", "old")
	})
}

// rclone sends no condition with a range, so each gets the version of its time. A client that sends one is protected.
func TestRangesOfReplacedFile(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/ledger", "100")
		firstTag := s.getTag("/ledger")
		require.Equal(s, "10", s.readLedgerRangeAsRclone("0-1"))
		s.requireStatus(http.StatusNoContent, "PUT", "/ledger", "25999")
		require.Equal(s, "9", s.readLedgerRangeAsRclone("2-2"))
		s.requireStatus(http.StatusPreconditionFailed, "GET", "/ledger", "", "Range", "bytes=2-2", "If-Match", firstTag)
	})
}

// rclone repeats an upload whose verification finds another client's write. rclone mount likewise uploads its cached copy.
func TestWriteThatRcloneRetryReplacesIsRestorable(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithSimulatedServer(t, func(s *testServer) {
		for _, delay := range []time.Duration{0, verificationTimeout} {
			path := "/" + delay.String()
			s.requireStatus(http.StatusCreated, "PUT", path, "TODO", "User-Agent", rcloneAgent)
			s.appendOutsideWebDAV(path, " comment")
			time.Sleep(delay)
			require.False(s, s.verifyAsRclone(path, "TODO"))
			s.requireContent(path, "TODO comment")
			s.listForRclone(http.StatusMultiStatus, owncloudQuery)
			s.requireStatus(http.StatusNoContent, "PUT", path, "TODO", "User-Agent", rcloneAgent)
			s.requireRestorable(path, "TODO comment")
		}
	})
}

func TestRcloneRetryKeepsWriteOfOtherClient(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/brief", "TODO", "User-Agent", rcloneAgent)
		s.appendOutsideWebDAV("/brief", " comment")
		require.False(s, s.verifyAsRclone("/brief", "TODO"))
		s.requireContent("/brief", "TODO comment")
		s.listForRclone(http.StatusMultiStatus, owncloudQuery)
		<-s.startRequest("PUT", "/brief", strings.NewReader("TODO"), "User-Agent", rcloneAgent)
		contents := s.readIfExists("/brief")
		knownbug.ExpectFailure(t, "dav1", func(t require.TestingT) { require.Equal(t, "TODO comment", contents) })
	})
}
