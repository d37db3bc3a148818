package dav

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var sharedLockInfo = strings.Replace(lockInfo, "exclusive", "shared", 1)

func TestSaveOfOneSharedLockHolderLeavesOtherLockOutdated(t *testing.T) {
	s := startServer(t)
	for _, lockedPath := range []string{"/brief", "/"} {
		require.NoError(t, s.volume.WriteFile(t.Context(), "/brief", nil, 0o644))
		first, second := s.acquireLock(http.StatusOK, lockedPath, sharedLockInfo), s.acquireLock(http.StatusOK, lockedPath, sharedLockInfo)
		s.requireStatus(http.StatusNoContent, "PUT", "/brief", "first", "If", first)
		s.requireStatus(http.StatusNoContent, "PUT", "/brief", "draft", "If", second)

		s.appendOutsideWebDAV("/brief", " note")
		s.requireStatus(http.StatusNoContent, "PUT", "/brief", "edit note", "If", first, "If-Match", s.getTag("/brief"))
		s.requireStatus(http.StatusPreconditionFailed, "PUT", "/brief", "stale", "If", second)
		s.requireStatus(http.StatusNoContent, "PUT", "/brief", "final note", "If", first)
		if lockedPath == "/" {
			s.requireStatus(http.StatusCreated, "MOVE", "/brief", "", "Destination", "/moved", "If", first)
			s.requireStatus(http.StatusPreconditionFailed, "DELETE", "/moved", "", "If", second)
			s.requireStatus(http.StatusCreated, "PUT", "/brief", "final note", "If", first)
		}
		s.requireStatus(http.StatusPreconditionFailed, "PUT", "/brief", "stale", "If", second)
		s.requireContent("/brief", "final note")
		s.requireStatus(http.StatusNoContent, "PUT", "/brief", "merged", "If", second, "If-Match", s.getTag("/brief"))
		for _, token := range []string{first, second} {
			s.requireStatus(http.StatusNoContent, "PUT", "/brief", "merged", "If", token)
			s.requireStatus(http.StatusNoContent, "UNLOCK", lockedPath, "", "Lock-Token", strings.Trim(token, "()"))
		}
	}
}

func TestDepthZeroTokenRemovesNoLockedTree(t *testing.T) {
	s := startServer(t)
	require.NoError(t, s.volume.MkdirAll(t.Context(), "/case/drafts", 0o755))
	s.requireStatus(http.StatusCreated, "PUT", "/case/drafts/brief", "draft")
	s.requireStatus(http.StatusCreated, "PUT", "/file", "")
	treeToken := s.acquireLock(http.StatusOK, "/case", sharedLockInfo)
	tokens := s.acquireLock(http.StatusOK, "/case", sharedLockInfo, "Depth", "0") + s.acquireLock(http.StatusOK, "/case/drafts", sharedLockInfo, "Depth", "0")
	for _, path := range []string{"/case/drafts", "/case"} {
		s.requireStatus(http.StatusLocked, "DELETE", path, "", "If", tokens)
		s.requireStatus(http.StatusLocked, "MOVE", path, "", "Destination", "/moved", "If", tokens)
		s.requireStatus(http.StatusLocked, "COPY", "/file", "", "Destination", path, "If", tokens)
	}
	s.requireContent("/case/drafts/brief", "draft")
	s.requireStatus(http.StatusNoContent, "DELETE", "/case", "", "If", treeToken)

	// The depth of a lock on a file has no effect.
	s.acquireLock(http.StatusOK, "/file", sharedLockInfo)
	s.requireStatus(http.StatusNoContent, "DELETE", "/file", "", "If", s.acquireLock(http.StatusOK, "/file", sharedLockInfo, "Depth", "0"))
}
